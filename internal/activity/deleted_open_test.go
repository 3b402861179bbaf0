package activity

import (
	"testing"

	"trunkline/internal/lab/known"
	"trunkline/protocol"
)

func TestADeletedItemLeavesTheDisks(t *testing.T) {
	known.Bug(t, "bug-a-deleted-item-stays-on-disks", "disks have it", func(t *testing.T) {
		w := newWorld(t, 1, 3)
		chair := w.hosts[0].open("ann", protocol.Host)
		chair.expect("", setState(chair.expect("", chat("a password")).ID, protocol.ItemDeleted))
		if w.run(2 * expireEvery); w.disksWith("a password") > 0 {
			t.Errorf("%d disks have it", w.disksWith("a password"))
		}
	})
}
