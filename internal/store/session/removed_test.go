package session

import (
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/lab/known"
)

func TestRelaysThatWereRemovedBeyondACutServeNoOlderView(t *testing.T) {
	r := startVirtual(t, 3, 3)
	c, before := r.connect(r.relays[2]), r.layout
	earlier := c.session.Token()
	for _, relay := range r.relays[:2] {
		relay.cut, relay.unsure, relay.removed = true, true, true
	}
	r.reload()
	for _, relay := range r.relays[:2] {
		relay.store.Reload(before, []cluster.Key{{1}})
	}
	c.savedWithin(5 * time.Second)
	if _, version, err := r.resume(r.relays[0], earlier, Events{}); err == nil && version == 1 {
		t.Errorf("an earlier token gives view %d", version)
	}
}

func TestASessionOutlastsTwoLostDisksWhileAThirdRelayIsOutOfTheFile(t *testing.T) {
	known.Bug(t, "bug-a-refill-beside-a-removal", "lost their disks", func(t *testing.T) {
		r := startVirtual(t, 3, 3)
		token, before := r.away(), r.layout
		r.remove(r.relays[2])
		r.relays[1].store.Reload(before, []cluster.Key{{1}})
		r.rebuild(r.relays[:2], 10*time.Second)
		r.start(r.relays[0])
		r.relays[2].removed = false
		r.reload()
		r.start(r.relays[2])
		r.run(5 * time.Second)
		_, _, err := r.resume(r.relays[3], token, Events{})
		must(t, err)
	})
}
