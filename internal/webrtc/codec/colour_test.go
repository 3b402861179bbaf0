package codec

import (
	"bytes"
	"testing"

	"trunkline/internal/base/media"
)

// FuzzColour has a payload come from a sender, and as it is from another relay.
func FuzzColour(f *testing.F) {
	f.Add([]byte{0x90, 0x80, 0x81, 2, 0x10, 9}, []byte{1, 13, 1, 0x20})
	f.Add([]byte{0xd0, 0x80, 0x81, 2, 0x10, 9}, []byte{})
	f.Add(make([]byte, media.MaxPayload), []byte{1, 13, 1, 0x20})
	f.Fuzz(func(t *testing.T, payload, colour []byte) {
		d, ok := ParseVP8(payload)
		if !ok || len(payload) > media.MaxPayload {
			return
		}
		bare, _ := DetachColour(&media.Packet{Payload: payload})
		d.Rewrite(nil, bare, 1, 1)

		carried := AttachColour(media.VP8, payload, colour)
		bare, stated := DetachColour(&media.Packet{Payload: carried})
		fits := len(colour) >= ColourSize && len(payload)+ColourSize <= media.MaxPayload
		if len(carried) > media.MaxPayload || (stated != nil) != fits || !bytes.HasPrefix(colour, stated) ||
			!bytes.Equal(d.Rewrite(nil, bare, 1, 1), d.Rewrite(nil, payload, 1, 1)) {
			t.Errorf("%x with %x became %x with %x", payload, colour, bare, stated)
		}
	})
}
