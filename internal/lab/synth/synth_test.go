package synth

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp/codecs"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

var usual = scenario.Media{
	Layers: []units.Rate{150 * units.Kbps, 500 * units.Kbps, 1500 * units.Kbps}, FPS: []int{15, 30, 30},
	FrameVariation: 0.3, KeyframeRatio: 6,
}

func newEncoder(media scenario.Media, layer protocol.Layer) *Encoder {
	return NewEncoder(media, 7, layer, rand.New(rand.NewPCG(1, 2)))
}

func TestTheRateHoldsWithAndWithoutKeyframes(t *testing.T) {
	const length = 2 * time.Minute
	for _, every := range []time.Duration{0, time.Second} {
		for layer := range protocol.Layer(protocol.LayerCount) {
			media := usual
			media.KeyframeEvery = every
			encoder, bytes, keys := newEncoder(media, layer), 0, 0
			for now := time.Duration(0); now < length; now += encoder.Interval() {
				frame := encoder.Encode(1, mono.Time(now))
				if bytes += len(frame.Payloads) * len(frame.Payloads[0]); frame.Key {
					keys++
				}
			}
			if got := units.RateOf(bytes, length); math.Abs(float64(got)/float64(media.Layers[layer])-1) > 0.02 {
				t.Errorf("%v with a keyframe every %v ran at %v", layer, every, got)
			}
			if every == 0 && keys != 1 || every != 0 && (keys < 110 || keys > 121) {
				t.Errorf("%v with a keyframe every %v made %d", layer, every, keys)
			}
		}
	}
}

func TestPacketsSayWhatTheyAre(t *testing.T) {
	encoder, seq := newEncoder(usual, protocol.High), uint32(0)
	for number := range uint32(6) {
		if number == 4 {
			encoder.RequestKeyframe()
		}
		frame, key := encoder.Encode(9, 1234), number%4 == 0
		for index, payload := range frame.Payloads {
			seq++
			var got Tag
			want := Tag{Sender: 7, Source: 9, Layer: protocol.High, Seq: seq, Frame: number, Captured: 1234, Index: index, Count: len(frame.Payloads), Key: key}
			if !key {
				want.Needs = 1
			}
			if err := got.Read(payload); err != nil || got != want || len(payload) > MaxPayload {
				t.Fatalf("got %+v, %v in %d bytes; want %+v", got, err, len(payload), want)
			}
			var vp8 codecs.VP8Packet
			body, err := vp8.Unmarshal(payload)
			if err != nil || (vp8.S == 1) != (index == 0) || uint32(vp8.PictureID) != number || index == 0 && (body[0]&1 == 0) != key {
				t.Fatalf("pion read packet %d of frame %d as %+v, %v", index, number, vp8, err)
			}
		}
	}
}

func TestOnlyTheCountersMayChange(t *testing.T) {
	payload := newEncoder(usual, protocol.Low).Encode(1, 1).Payloads[0]
	for i := range payload {
		changed := slices.Clone(payload)
		changed[i] ^= 0x10
		if i == 1 { // that bit would only add a field to a byte that is there
			changed[i] ^= 0x50
		}
		if err := new(Tag).Read(changed); (err == nil) != (i >= 2 && i < descriptorSize) {
			t.Errorf("with byte %d changed, the error is %v", i, err)
		}
	}
	if new(Tag).Read(payload[:len(payload)-1]) == nil || new(Tag).Read(append(payload, 0)) == nil {
		t.Error("a payload of the wrong length passed")
	}
}

func FuzzRead(f *testing.F) {
	f.Add(newEncoder(usual, protocol.Low).Encode(1, 1).Payloads[0])
	f.Fuzz(func(t *testing.T, payload []byte) {
		var tag Tag
		if tag.Read(payload) == nil && tag.Layer >= protocol.LayerCount {
			t.Errorf("accepted %+v", tag)
		}
	})
}

func FuzzReadSound(f *testing.F) {
	f.Add(Sound{Sender: 1, Seq: 2, Spoken: 3, Captured: 4}.Payload(40))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if sound, err := ReadSound(payload); err == nil {
			if again, err := ReadSound(sound.Payload(240)); err != nil || again != sound {
				t.Errorf("%+v came back as %+v: %v", sound, again, err)
			}
		}
	})
}
