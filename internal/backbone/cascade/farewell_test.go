package cascade_test

import (
	"strings"
	"testing"
	"time"

	"trunkline/internal/backbone/link"
)

// A gateway is cut off from its region, and the far one closes their link during a burst of loss.
func TestACloseThatIsLostIsRepeated(t *testing.T) {
	w := newWorld(t, []int{3, 3}, "ab")
	var gateways [2]*relay
	for _, r := range w.relays {
		if r.log.Reset(); len(r.Ways(w.now)) > 0 {
			gateways[r.Region] = r
		}
	}
	near, far := gateways[0], gateways[1]
	hasLost := func(r, other *relay) bool { return strings.Contains(r.log.String(), `"link lost" peer=`+other.Name) }
	deafenTo := func(region int) {
		for name, r := range w.relays {
			if r.Region == region {
				w.cut[[2]string{name, near.Name}] = true
			}
		}
	}
	w.cut = map[[2]string]bool{}
	deafenTo(near.Region)
	w.run(link.Lease * 3 / 4)
	deafenTo(far.Region)
	for until := w.now.Add(link.Lease); !hasLost(far, near) && w.now < until; {
		w.run(time.Millisecond)
	}
	if hasLost(near, far) {
		t.Fatal("the link ended at the wrong end first")
	}
	delete(w.cut, [2]string{far.Name, near.Name})
	if w.run(70 * time.Millisecond); !hasLost(near, far) {
		t.Errorf("%s still uses a link that %s has closed", near.Name, far.Name)
	}
}
