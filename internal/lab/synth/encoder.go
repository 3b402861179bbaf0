package synth

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// MaxPayload leaves room for an RTP header and its extensions in a 1,200-byte packet.
	MaxPayload = 1200 - 12 - 20
	minPayload = descriptorSize + pictureSize + tagSize + checksumSize
	// maxSaving is the most of a frame that goes to pay for keyframes.
	maxSaving = 0.9
)

// Frame is one encoded frame. Its payloads are valid until the next frame.
type Frame struct {
	Key      bool
	Payloads [][]byte
}

// Encoder makes the frames of one layer. Its rate counts RTP payloads.
type Encoder struct {
	media  scenario.Media
	next   Tag
	sizes  *rand.Rand
	filler *rand.ChaCha8

	pattern    []place
	sinceKey   int   // frames
	baseFrames uint8 // of the lowest temporal layer

	keyWanted bool
	lastKey   mono.Time
	debt      float64 // bytes that keyframes have taken beyond the rate
	saving    float64 // of the debt, per frame

	buffer   []byte
	payloads [][]byte
}

// NewEncoder returns an encoder whose first frame is a keyframe.
func NewEncoder(media scenario.Media, sender int, layer protocol.Layer, random *rand.Rand) *Encoder {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], random.Uint64())
	return &Encoder{
		media:     media,
		next:      Tag{Sender: sender, Layer: layer, Seq: 1},
		sizes:     rand.New(rand.NewPCG(random.Uint64(), random.Uint64())),
		filler:    rand.NewChaCha8(seed),
		pattern:   patterns[max(1, media.TemporalLayers)-1],
		keyWanted: true,
	}
}

// Interval is the time between frames.
func (e *Encoder) Interval() time.Duration {
	return time.Second / time.Duration(e.media.FPS[e.next.Layer])
}

// RequestKeyframe makes the next frame a keyframe.
func (e *Encoder) RequestKeyframe() { e.keyWanted = true }

// Encode returns the next frame, cut into packets of equal size as libwebrtc does.
func (e *Encoder) Encode(source protocol.SourceID, captured mono.Time) Frame {
	tag := &e.next
	tag.Source, tag.Captured = source, captured
	tag.Key = e.keyWanted || e.media.KeyframeEvery > 0 && captured.Sub(e.lastKey) >= e.media.KeyframeEvery
	if tag.Key {
		e.keyWanted, e.lastKey, e.sinceKey = false, captured, 0
	}
	at := e.pattern[e.sinceKey%len(e.pattern)]
	e.sinceKey++
	if at.level == 0 {
		e.baseFrames++
	}
	tag.Needs = at.needs
	if tag.Key {
		tag.Needs = 0
	}
	bytes := max(minPayload, e.drawSize(tag.Key, at.level))
	tag.Count = (bytes + MaxPayload - 1) / MaxPayload
	size := (bytes + tag.Count - 1) / tag.Count

	e.buffer = slices.Grow(e.buffer[:0], size*tag.Count)[:size*tag.Count]
	_, _ = e.filler.Read(e.buffer) // never fails
	putPicture(e.buffer[descriptorSize:], tag.Layer, tag.Key)
	e.payloads = slices.AppendSeq(e.payloads[:0], slices.Chunk(e.buffer, size))
	for index, payload := range e.payloads {
		tag.Index = index
		putDescriptor(payload, tag.Frame, e.baseFrames, at, index == 0)
		tag.seal(payload)
		tag.Seq++
	}
	tag.Frame++
	return Frame{Key: tag.Key, Payloads: e.payloads}
}

// drawSize keeps the mean rate: the frames of the second after a keyframe pay for it.
func (e *Encoder) drawSize(key bool, level uint8) int {
	mean := float64(e.media.Layers[e.next.Layer].Bytes(e.Interval()))
	variation := 1 + e.media.FrameVariation*(2*e.sizes.Float64()-1)
	if key {
		e.debt += max(0, e.media.KeyframeRatio-e.weight(0)) * mean
		e.saving = min(maxSaving*mean, e.debt/float64(max(1, e.media.FPS[e.next.Layer]-1)))
		return int(e.media.KeyframeRatio * mean * variation)
	}
	saved := min(e.debt, e.saving)
	e.debt -= saved
	return int((mean - saved) * e.weight(level) * variation)
}

// weight is the size of a temporal layer's frames over the mean of all.
func (e *Encoder) weight(level uint8) float64 {
	ratio, baseShare := max(1, e.media.TemporalRatio), 1/float64(int(1)<<(max(1, e.media.TemporalLayers)-1))
	weight := 1 / (1 + (ratio-1)*baseShare)
	if level == 0 {
		return ratio * weight
	}
	return weight
}
