// Package mix makes one Opus track of a recording's voices, a piece at a time.
//
// The track has a packet for every 20 ms, silence included, because players count samples and do not follow their dates.
// Where voices take turns, it has the senders' own packets. Only a piece in which they overlap is decoded, added up and
// encoded again. The result depends only on that piece and the one before, so any relay can make any part.
// A track in a language has its interpreters too, and quietens the rest while they speak.
package mix

import (
	"math"
	"slices"
	"time"

	toc "github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/pion/opus"

	"trunkline/internal/base/matroska"
	"trunkline/internal/base/media"
	"trunkline/internal/recording"
	"trunkline/internal/webrtc/codec"
	"trunkline/internal/webrtc/ducking"
)

const (
	packetSpan = 20 * time.Millisecond
	packets    = int(recording.PieceSpan / packetSpan)
	// runUp is how many packets a decoder and an encoder need to settle.
	runUp = 8
	// A voice that stays below inaudible for a whole piece is left out.
	inaudible media.Level = 70
	// An interpreter speaks in a packet that is louder than this.
	speech media.Level = 40

	rate          = 48000
	packetSamples = rate / int(time.Second/packetSpan)
	pieceSamples  = packets * packetSamples
	mostSamples   = 6 * packetSamples // RFC 6716, section 3.2.5
	mostBytes     = 1275
	bitsAChannel  = 64000
)

var silence = []byte{0xf8, 0xff, 0xfe}

// packet starts at a sample of its piece.
type packet struct {
	voice         recording.Stream
	start, length int
	data          []byte
	level         media.Level
}

// audible moves each packet back to a multiple of its length, so that a voice lies alike in pieces that are mixed and in others.
func audible(samples []recording.Sample, language string) (found []packet) {
	heard := map[recording.Stream]bool{}
	for _, s := range samples {
		length := int(toc.PacketDuration2(s.Data))
		if !s.Track.IsSound() || s.Track == recording.Interpretation && s.Language != language || codec.IsSilentOpus(s.Data) || length == 0 {
			continue
		}
		start := int(s.At * rate / time.Second)
		found = append(found, packet{s.Stream, start - start%min(length, packetSamples), length, s.Data, s.Level})
		heard[s.Stream] = heard[s.Stream] || s.Level < inaudible
	}
	return slices.DeleteFunc(found, func(p packet) bool { return !heard[p.voice] || p.start >= pieceSamples })
}

// Copy gives a piece's track in no language, if that needs no mixing.
func Copy(samples []recording.Sample) (track [][]byte, ok bool) { return inTurns(audible(samples, "")) }

func inTurns(all []packet) (track [][]byte, ok bool) {
	track = slices.Repeat([][]byte{silence}, packets)
	var taken [packets]bool
	for _, p := range all {
		slot := p.start / packetSamples
		if p.length != packetSamples || taken[slot] {
			return nil, false
		}
		track[slot], taken[slot] = p.data, true
	}
	return track, true
}

// Track gives a piece's track. before is the piece before it, or nil. The language may be empty.
func Track(before, samples []recording.Sample, language string) [][]byte {
	both := [][]packet{audible(before, language), audible(samples, language)}
	gains := floorGains(both)
	if track, ok := inTurns(both[1]); ok && (gains == nil || !slices.ContainsFunc(both[1], packet.isFloor)) {
		return track
	}
	const shift, stereoFlag = runUp * packetSamples, 0x04
	var all []packet
	for i, piece := range both {
		for _, p := range piece {
			p.start += shift + (i-1)*pieceSamples
			if p.start >= 0 {
				all = append(all, p)
			}
		}
	}
	channels := 1
	if slices.ContainsFunc(all, func(p packet) bool { return p.data[0]&stereoFlag != 0 }) {
		channels = 2
	}
	return encode(add(all, gains, channels), channels)[runUp:]
}

func (p packet) isFloor() bool { return p.voice.Track == recording.Voice }

// floorGains takes two pieces, and gives a gain for each sample from the second's run-up on. It is nil if no interpreter speaks.
func floorGains(pieces [][]packet) []float32 {
	var speaks []bool
	for i, piece := range pieces {
		for _, p := range piece {
			if p.isFloor() || p.level >= speech {
				continue
			} else if speaks == nil {
				speaks = make([]bool, 2*pieceSamples+mostSamples)
			}
			for at := range p.length {
				speaks[i*pieceSamples+p.start+at] = true
			}
		}
	}
	if speaks == nil {
		return nil
	}
	gains, ducker := make([]float32, len(speaks)), ducking.New(rate)
	for at := range gains {
		gains[at] = ducker.Next(speaks[at])
	}
	return gains[pieceSamples-runUp*packetSamples:]
}

// add leaves out a packet that cannot be decoded, as if it were lost.
func add(all []packet, gains []float32, channels int) []float32 {
	length := (runUp + packets) * packetSamples * channels
	sum, decoded := make([]float32, length+mostSamples*channels), make([]float32, mostSamples*channels)
	decoders := map[recording.Stream]*opus.Decoder{}
	for _, p := range all {
		if decoders[p.voice] == nil {
			decoder, _ := opus.NewDecoderWithOutput(rate, channels) // only other numbers fail
			decoders[p.voice] = &decoder
		}
		count, err := decoders[p.voice].DecodeToFloat32(p.data, decoded)
		if err != nil {
			continue
		}
		for i, sample := range decoded[:count*channels] {
			if gains != nil && p.isFloor() {
				sample *= gains[p.start+i/channels]
			}
			sum[p.start*channels+i] += sample
		}
	}
	for i, sample := range sum {
		sum[i] = limit(sample)
	}
	return sum[:length]
}

// limit rounds off the peaks that would be clipped.
func limit(sample float32) float32 {
	const knee = 0.8
	over := math.Abs(float64(sample)) - knee
	if over <= 0 {
		return sample
	}
	return float32(math.Copysign(knee+(1-knee)*math.Tanh(over/(1-knee)), float64(sample)))
}

func encode(sound []float32, channels int) (track [][]byte) {
	encoder, _ := opus.NewEncoder(opus.WithChannels(channels), opus.WithBitrate(bitsAChannel*channels)) // only other numbers fail
	var out [mostBytes]byte
	for frame := range slices.Chunk(sound, packetSamples*channels) {
		data := silence
		if size, err := encoder.EncodeFloat32(frame, out[:]); err == nil {
			data = slices.Clone(out[:size])
		}
		track = append(track, data)
	}
	return track
}

// Blocks dates the packets of a piece's track.
func Blocks(track [][]byte, piece recording.Piece, number int) (blocks []matroska.Block) {
	for i, data := range track {
		if at := time.Duration(i) * packetSpan; at < piece.Duration {
			blocks = append(blocks, matroska.Block{Track: number, At: piece.Start + at, Key: true, Data: data})
		}
	}
	return blocks
}
