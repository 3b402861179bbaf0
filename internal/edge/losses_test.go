package edge

import (
	"testing"

	"trunkline/internal/media"
)

// A microphone that is muted and allowed again keeps its incarnation, so relays would drop lower numbers as old.
func TestNumbersRiseWhenATrackIsPublishedAgain(t *testing.T) {
	var u uplink
	var last media.Seq
	for _, number := range []uint16{65534, 65535, 0, 1, 40000, 7, 7} {
		u.restart()
		seq, fresh := u.losses.arrive(1, number, false)
		if !fresh || seq <= last || uint16(seq) != number {
			t.Errorf("%d became %d, after %d", number, seq, last)
		}
		last = seq
	}
}
