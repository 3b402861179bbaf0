package protocol

import "testing"

func TestOriginsKeepTheirOrderAcrossWraps(t *testing.T) {
	for _, pair := range [][2]Origin{
		{NewOrigin(High, 5, 1<<24-1), NewOrigin(High, 5, 1<<24)},
		{NewOrigin(High, 63, 9000), NewOrigin(High, 64, 1)},
		{NewOrigin(Low, 1<<32-1, 7), NewOrigin(Low, 0, 7)},
	} {
		if earlier, later := pair[0], pair[1]; !later.After(earlier) || earlier.After(later) || later.Layer() != earlier.Layer() {
			t.Errorf("%x is not before %x", earlier, later)
		}
	}
}
