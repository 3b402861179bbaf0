package wire

import (
	"bytes"
	"testing"
)

// FuzzHeaders checks that whatever is read is written back as the same bytes.
func FuzzHeaders(f *testing.F) {
	f.Add(append(Prefix{Type: Media, KeyID: 2, LinkID: 7, Counter: 1<<24 - 1}.Append(nil), bytes.Repeat([]byte{0xf3}, 40)...))
	f.Add([]byte{Version << 5})
	f.Fuzz(func(t *testing.T, packet []byte) {
		same := func(written []byte) {
			if !bytes.HasPrefix(packet, written) {
				t.Errorf("%x is written back as %x", packet, written)
			}
		}
		if prefix, err := ParsePrefix(packet); err == nil {
			same(prefix.Append(nil))
		}
		if header, err := ParseMediaHeader(packet); err == nil {
			same(header.Append(nil))
		}
		if header, err := ParseFECHeader(packet); err == nil {
			same(header.Append(nil))
		}
	})
}
