package codec

import (
	"bytes"
	"testing"

	"github.com/pion/rtp/codecs"

	"trunkline/internal/base/media"
)

func TestInspect(t *testing.T) {
	start, key := Info{MayStart: true}, Info{MayStart: true, Key: true}
	for _, c := range []struct {
		name    string
		format  media.Codec
		payload []byte
		want    Info
		ok      bool
	}{
		{"VP8 keyframe", media.VP8, []byte{0x90, 0xe0, 0x81, 2, 3, 0, 0x10}, key, true},
		{"VP8 interframe", media.VP8, []byte{0x10, 0x11}, start, true},
		{"VP8 second partition", media.VP8, []byte{0x11, 0}, Info{}, true},
		{"VP8 with no frame", media.VP8, []byte{0x90, 0x80, 0x81, 2}, Info{}, false},
		{"H.264 parameter sets", media.H264, []byte{24, 0, 2, 9, 0, 0, 2, 0x67, 1, 0, 2, 0x68, 1}, key, true},
		{"H.264 SEI then IDR", media.H264, []byte{24, 0, 2, 6, 0, 0, 2, 0x65, 0x88}, key, true},
		{"H.264 first IDR fragment", media.H264, []byte{28, 0x85, 0x88}, key, true},
		{"H.264 later fragment", media.H264, []byte{28, 0x05, 0x88}, Info{}, true},
		{"H.264 first slice", media.H264, []byte{0x41, 0x9a}, start, true},
		{"H.264 second slice", media.H264, []byte{0x41, 0x1a}, Info{}, true},
		{"H.264 delimiter", media.H264, []byte{9, 0xf0}, Info{Filler: true}, true},
		{"H.264 cut aggregate", media.H264, []byte{24, 0, 9, 0x67}, Info{}, false},
		{"Opus", media.Opus, []byte{1}, Info{MayStart: true, Key: true, Whole: true}, true},
	} {
		if got, ok := Inspect(c.format, c.payload); got != c.want || ok != c.ok {
			t.Errorf("%s: got %+v, %v; want %+v, %v", c.name, got, ok, c.want, c.ok)
		}
	}
}

// FuzzPayload holds a rewritten VP8 payload against pion's reading of it.
func FuzzPayload(f *testing.F) {
	f.Add([]byte{0x90, 0xe0, 0x81, 2, 3, 0x40, 0x10, 9})
	f.Add([]byte{0x90, 0xc0, 0x01, 3, 0x10, 9})
	f.Add([]byte{0x90, 0x40, 3, 0x10, 9})
	f.Add([]byte{0x10, 1, 2, 3})
	f.Add([]byte{24, 0, 2, 6, 0, 0, 2, 0x65, 0x88})
	f.Fuzz(func(t *testing.T, payload []byte) {
		Inspect(media.H264, payload)
		d, ok := ParseVP8(payload)
		if !ok {
			return
		}
		rewritten := d.Rewrite(nil, payload, 0x9234, 77)
		var before, after codecs.VP8Packet
		if _, err := before.Unmarshal(payload); err != nil {
			t.Skip("pion is stricter")
		}
		if _, err := after.Unmarshal(rewritten); err != nil {
			t.Fatal(err)
		}
		if len(rewritten) != len(payload)+d.Growth() || !bytes.Equal(before.Payload, after.Payload) || before.TID != after.TID ||
			before.I == 1 && after.PictureID != 0x1234 || before.L == 1 && after.TL0PICIDX != 77 {
			t.Fatalf("%x became %x", payload, rewritten)
		}
	})
}
