package activity

import (
	"testing"

	"trunkline/internal/base/pack"
	"trunkline/internal/lab/known"
	"trunkline/protocol"
)

func TestADiskDoesNotShowHowASubjectVoted(t *testing.T) {
	known.Bug(t, "bug-a-disk-shows-a-vote", "disks have a hash", func(t *testing.T) {
		w := newWorld(t, 1, 3)
		ann := w.hosts[0].open("ann", protocol.Host)
		ann.expect("", vote(ann.expect("", poll("yes", "no")).ID, 2, 0))
		if count := w.disksWith(string(pack.Writer{}.Uint64(hash(allHands.topic(), "ann")))); count > 0 {
			t.Errorf("%d disks have a hash of her name beside her choice", count)
		}
	})
}
