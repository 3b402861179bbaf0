package subscribe

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/edge/transport"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// tape keeps every packet of RTP, and counts those whose payload was not built behind its header.
type tape struct {
	link
	packets [][]byte
	shared  int
}

func (t *tape) SendRTP(header, payload []byte) {
	t.packets = append(t.packets, slices.Concat(header, payload))
	if &header[:len(header)+1][len(header)] != &payload[0] {
		t.shared++
	}
}

// Each form of VP8's descriptor, the last in a higher temporal layer.
var descriptors = [][]byte{{0x10}, {0x90, 0x80, 5}, {0x90, 0xe0, 0x81, 2, 3, 0}, {0x90, 0x60, 3, 0}, {0x90, 0xe0, 1, 3, 0x40}}

func nextFrame(random *rand.Rand, src *Source, recent []*media.Frame) *media.Frame {
	frame := new(media.Frame)
	header := media.Header{Source: src.Key, Seq: media.FirstCycle, Timestamp: uint32(3000 * len(recent)), Key: len(recent)%50 == 0}
	if len(recent) > 0 {
		frame.Previous = recent[len(recent)-1].LastSeq()
		header.Seq = frame.Previous + 1
	}
	for left := random.IntN(4); left >= 0; left-- {
		payload := append(slices.Clone(descriptors[random.IntN(len(descriptors))]), bytes.Repeat([]byte{byte(header.Seq) | 1}, 10+random.IntN(1100))...)
		header.First, header.Last = frame.Packets == nil, left == 0
		frame.Packets, frame.Bytes = append(frame.Packets, &media.Packet{Header: header, Payload: payload}), frame.Bytes+len(payload)
		header.Seq++
	}
	return frame
}

// playTwoCameras flushes a viewer after every few frames.
func playTwoCameras(extensions transport.Extensions, share bool) *tape {
	sub, _ := newSubscriber(extensions)
	sent, random, recent := new(tape), rand.New(rand.NewPCG(3, 4)), map[*Source][]*media.Frame{}
	sub.conn.Link, sub.mile.opening.over = sent, true
	sub.scheduler.SetPacked(true)
	for id := range protocol.SourceID(2) {
		sub.meeting.ChangeSource(now, feed.SourceChanged{Source: feed.Source{ID: id + 1, Rates: [protocol.LayerCount]units.Rate{50 * units.Kbps}}})
		if src := sub.meeting.Source(id + 1); share { // as if it had a second viewer
			src.subscriptions = append(src.subscriptions, subscription{slot: src.subscriptions[0].slot, place: sub.place, held: media.Only(protocol.Low)})
		}
	}
	for at := now; at < now.Add(20000*ms); at = at.Add(33 * ms) {
		for _, s := range sub.showing {
			src := s.source
			frame := nextFrame(random, src, recent[src])
			frame.Ready, recent[src] = at, append(recent[src], frame)
			src.TakeFrames(at, &feed.Frames{Recent: recent[src]})
		}
		if random.IntN(2) == 0 {
			sub.scheduler.Poll(at)
		}
	}
	return sent
}

func TestSharedFramesLeaveAsTheSameBytes(t *testing.T) {
	for _, extensions := range []transport.Extensions{{}, {TransportCC: 1}, {TransportCC: 1, Origin: 2}} {
		plain, shared := playTwoCameras(extensions, false), playTwoCameras(extensions, true)
		if plain.shared > 0 || shared.shared < 1000 {
			t.Errorf("%+v: %d and %d packets were shared", extensions, plain.shared, shared.shared)
		}
		if !slices.EqualFunc(plain.packets, shared.packets, bytes.Equal) {
			t.Errorf("%+v: the packets differ", extensions)
		}
		for _, packet := range shared.packets {
			if p := new(rtp.Packet); p.Unmarshal(packet) != nil || len(p.Payload) > 0 && p.Payload[len(p.Payload)-1] != p.Payload[len(p.Payload)-10] {
				t.Fatalf("%+v: padding has spoilt %x", extensions, packet)
			}
		}
	}
}
