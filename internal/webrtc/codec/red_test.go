package codec

import (
	"bytes"
	"testing"
)

func TestREDWithTwoEarlierPackets(t *testing.T) {
	earlier, payload := ParseRED([]byte{0xef, 0x1e, 0, 1, 0xef, 0x0f, 0, 2, 0x6f, 1, 2, 2, 3, 3, 3})
	if earlier.By != 960 || !bytes.Equal(earlier.Payload, []byte{2, 2}) || !bytes.Equal(payload, []byte{3, 3, 3}) {
		t.Errorf("%+v and %x", earlier, payload)
	}
}

func FuzzRED(f *testing.F) {
	f.Add([]byte{0xef, 0x0f, 0, 2, 0x6f, 1}, []byte{3}, uint32(960))
	f.Fuzz(func(t *testing.T, first, second []byte, by uint32) {
		ParseRED(first)
		if sent := (Earlier{first, by}); sent.Fits(second, FitsEverywhere) {
			earlier, payload := ParseRED(AppendRED(nil, 111, sent, second))
			if earlier.By != by || !bytes.Equal(earlier.Payload, first) || !bytes.Equal(payload, second) {
				t.Errorf("%+v and %x", earlier, payload)
			}
		}
	})
}
