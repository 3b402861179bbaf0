package client

import (
	"slices"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"trunkline/internal/base/media"
	"trunkline/internal/clientcore/receive"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// Frame is one encoded picture. Each layer of a source needs a decoder of its own, or a new start
// at its keyframe.
type Frame struct {
	Source protocol.SourceID
	Layer  protocol.Layer
	Codec  Codec
	Key    bool
	// Passed says that it only leads up to a resting source's present picture. Decode it, and do not show it.
	Passed bool
	// Colour is what its sender has stated with it. A keyframe's holds until the next, and only VP8 needs it.
	Colour protocol.ColourSpace
	// Timestamp counts 90,000 a second. It takes a new base when the client changes relay.
	Timestamp uint32
	Data      []byte // the receiver's to keep
}

// Packet is one RTP payload.
type Packet struct {
	Source protocol.SourceID
	// Origin has the layer, and the packet's place in it.
	Origin    protocol.Origin
	Codec     Codec
	Timestamp uint32
	Marker    bool
	Payload   []byte // the receiver's to keep
}

// assembler copies what the core hands up, and joins payloads into frames.
type assembler struct {
	config           *Config
	callbacks        *callbackQueue
	requestKeyframes func()
	partial          map[protocol.SourceID]*partialFrame
	// skipping has the sources that lost a frame to a slow application, and how many more times to ask for their keyframe.
	skipping map[protocol.SourceID]int
	askAt    mono.Time
	copies   copies
}

// A request for a keyframe may be lost, so it is made every askEvery. A source that has fallen silent may be resting
// or out of the view, and gets silentAsks.
const askEvery, silentAsks = time.Second, 5

type partialFrame struct {
	depacketizer rtp.Depacketizer
	data         []byte
	failed       bool
}

func newAssembler(config *Config, callbacks *callbackQueue, requestKeyframes func()) *assembler {
	return &assembler{
		config: config, callbacks: callbacks, requestKeyframes: requestKeyframes,
		partial: map[protocol.SourceID]*partialFrame{}, skipping: map[protocol.SourceID]int{}, copies: newCopies(),
	}
}

func (a *assembler) hooks() receive.Hooks {
	return receive.Hooks{Packet: a.onPacket, Frame: a.onFrame, Sound: a.onSound}
}

func (a *assembler) onPacket(p *receive.Packet) {
	if a.config.OnPacket != nil {
		packet := Packet{
			Source: p.Source, Origin: p.Origin, Codec: Codec(codec.Name(p.Codec)),
			Timestamp: p.Timestamp, Marker: p.Last, Payload: slices.Clone(p.Payload),
		}
		a.callbacks.push(len(packet.Payload), func() { a.config.OnPacket(packet) })
	}
	if a.config.OnFrame == nil || !p.Decodable {
		return
	}
	if p.First {
		a.partial[p.Source] = &partialFrame{depacketizer: &codecs.VP8Packet{}}
		if p.Codec == media.H264 {
			a.partial[p.Source].depacketizer = &codecs.H264Packet{}
		}
	}
	if frame := a.partial[p.Source]; frame != nil && !frame.failed {
		piece, err := frame.depacketizer.Unmarshal(p.Payload)
		frame.data = append(frame.data, piece...)
		frame.failed = err != nil || len(frame.data) > maxQueuedMedia
	}
}

func (a *assembler) onFrame(whole *receive.Frame) {
	if a.config.OnFrame == nil {
		return
	}
	last := whole.Last
	assembled := a.partial[last.Source]
	delete(a.partial, last.Source)
	if _, skipping := a.skipping[last.Source]; skipping && !whole.Key {
		a.skip(last.Source)
		a.askForKeyframes(last.At)
		return
	}
	if assembled == nil || assembled.failed {
		a.skip(last.Source)
		return
	}
	frame := Frame{
		Source: last.Source, Layer: last.Origin.Layer(), Codec: Codec(codec.Name(last.Codec)),
		Key: whole.Key, Passed: last.Copy == protocol.EarlyCopy, Colour: last.Colour, Timestamp: last.Timestamp, Data: assembled.data,
	}
	for _, frame := range a.copies.sift(frame, last.Copy) {
		a.copies.note(frame)
		a.push(frame)
	}
}

func (a *assembler) push(frame Frame) {
	_, skipping := a.skipping[frame.Source]
	if (!skipping || frame.Key) && a.callbacks.push(len(frame.Data), func() { a.config.OnFrame(frame) }) {
		delete(a.skipping, frame.Source)
	} else {
		a.skip(frame.Source)
	}
}

func (a *assembler) skip(source protocol.SourceID) {
	a.skipping[source] = silentAsks
	delete(a.copies.chains, source)
}

// askForKeyframes asks for those that sources are skipping to, if that is due and the application has caught up.
func (a *assembler) askForKeyframes(now mono.Time) {
	if len(a.skipping) == 0 || now < a.askAt || !a.callbacks.hasRoom() {
		return
	}
	a.askAt = now.Add(askEvery)
	wanted := false
	for source, asks := range a.skipping {
		a.skipping[source], wanted = max(0, asks-1), wanted || asks > 0
	}
	if wanted {
		a.requestKeyframes()
	}
}
