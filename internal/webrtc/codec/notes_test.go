package codec

import (
	"bytes"
	"testing"

	"trunkline/internal/base/media"
)

// FuzzNotes has a payload come from a sender, and as it is from another relay.
func FuzzNotes(f *testing.F) {
	f.Add([]byte{0x90, 0x80, 0x81, 2, 0x10, 9}, []byte{1, 13, 1, 0x20}, byte(0))
	f.Add([]byte{0xd0, 0x80, 0x81, 2, 0x10, 9}, []byte{}, byte(0))
	f.Add([]byte{0x7c, 0x45, 1, 2}, []byte{}, byte(3))
	f.Add(make([]byte, media.MaxPayload), []byte{1, 13, 1, 0x20}, byte(1))
	f.Fuzz(func(t *testing.T, payload, colour []byte, orientation byte) {
		for _, format := range []media.Codec{media.VP8, media.H264} {
			if _, ok := Inspect(format, payload); !ok || len(payload) > media.MaxPayload {
				continue
			}
			var d VP8
			if format == media.VP8 {
				d, _ = ParseVP8(payload)
			}
			packet := media.Packet{Header: media.Header{Codec: format}, Payload: payload}
			bare, _ := Detach(&packet)
			d.Rewrite(nil, bare, 1, 1)

			want := Notes{Orientation: orientation & orientationMask}
			if len(colour) >= ColourSize {
				want.Colour = colour[:ColourSize]
			}
			if len(payload)+len(want.Colour) >= media.MaxPayload {
				want = Notes{}
			}
			packet.Payload = Notes{Colour: colour, Orientation: orientation}.Attach(format, payload)
			bare, got := Detach(&packet)
			if len(packet.Payload) > media.MaxPayload || !bytes.Equal(got.Colour, want.Colour) || got.Orientation != want.Orientation ||
				!bytes.Equal(d.Rewrite(nil, bare, 1, 1), d.Rewrite(nil, payload, 1, 1)) {
				t.Errorf("%x with %x became %x with %x", payload, want, bare, got)
			}
		}
	})
}
