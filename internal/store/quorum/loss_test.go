package quorum

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// loseDisks has relays down together, and then back with empty disks.
func (w *world) loseDisks(relays ...*relay) {
	for _, r := range relays {
		w.crash(r)
	}
	for _, r := range relays {
		w.restart(r, nil)
	}
	w.run(time.Second)
}

func TestAfterTooManyLostDisksNothingGoesBack(t *testing.T) {
	for _, size := range []int{3, 4, 5} {
		w := runningWorld(t, size)
		lost, survivors := w.relays[:size/2+1], w.relays[size/2+1:]
		changed, left := w.join(lost[0], "old"), w.join(lost[0], "old")
		w.run(10 * time.Millisecond)
		w.isolate(survivors...)
		changed.write(1, "new").gives("new")
		left.end().gives("")
		w.loseDisks(lost...)
		w.restart(lost[1], lost[1].disk) // its log must say that it is not whole
		w.isolate()
		w.run(time.Second)
		changed.readOn(survivors[0]).fails(ErrLost)
		left.readOn(survivors[0]).fails(ErrLost)
		w.join(lost[0], "after").readOn(survivors[0]).gives("after")
	}
}

func TestASecondLossBeforeTheFirstIsMadeGood(t *testing.T) {
	w := runningWorld(t, 3)
	first, second, third := w.relays[0], w.relays[1], w.relays[2]
	c := w.join(first, "old")
	w.run(10 * time.Millisecond)
	w.isolate(third)
	c.write(1, "new").gives("new")
	w.isolate(second)
	w.loseDisks(first)
	w.isolate()
	w.loseDisks(second)
	c.readOn(third).fails(ErrLost)
}

func TestFiveSurviveTwoLostDisks(t *testing.T) {
	w := runningWorld(t, 5)
	c := w.join(w.relays[0], "old")
	w.isolate(w.relays[3:]...)
	c.write(1, "new").gives("new")
	w.loseDisks(w.relays[:2]...)
	w.isolate()
	c.readOn(w.relays[4]).gives("new")
}

func TestARecordMadeBetweenTwoLossesIsFound(t *testing.T) {
	w := runningWorld(t, 3)
	first, second, third := w.relays[0], w.relays[1], w.relays[2]
	w.crash(second)
	w.loseDisks(first)
	c := w.join(first, "view")
	w.restart(first, first.disk)
	w.loseDisks(second)
	c.readOn(third).gives("view")
}

func TestALiveHolderHearsAtOnceThatItsRecordIsVoid(t *testing.T) {
	w := runningWorld(t, 3)
	c := w.join(w.relays[2], "view")
	w.loseDisks(w.relays[:2]...)
	if value, _, ok := c.holder.Settled(); !c.lost || !ok || string(value.Data) != "view" {
		t.Fatalf("told: %v; it has %q to copy: %v", c.lost, value.Data, ok)
	}
	c.write(1, "next").fails(ErrNoQuorum)
	c.end().gives("")
}

func TestAFencedHolderDoesNotRefillACellThatHasLostEverything(t *testing.T) {
	w := runningWorld(t, 3, 1)
	far := w.relays[3]
	first := w.join(w.relays[0], "old")
	second, resume := first.resumeOn(w.relays[1])
	resume.gives("old")
	old, resume := second.resumeOn(far)
	old.connect()
	resume.gives("old")
	w.isolate(far)
	moved, _ := old.resumeOn(w.relays[0])
	moved.write(1, "new").gives("new")
	w.loseDisks(w.relays[:3]...)
	w.isolate()
	first.readOn(w.relays[2]).fails(ErrEnded) // an older token leaves a tombstone, under a lower epoch
	old.write(0, "stale").fails(ErrNoQuorum)
	if !old.lost {
		t.Error("it was not told to go on under a key of its own")
	}
	moved.readOn(w.relays[1]).fails(ErrEnded)
}

func TestAHolderOutsideItsCellWinsTheVoteOfAMemberThatMissedEverything(t *testing.T) {
	w := runningWorld(t, 3, 1)
	w.isolate(w.relays[2])
	c, resume := w.join(w.relays[0], "view").resumeOn(w.relays[3])
	c.connect()
	resume.gives("view")
	w.isolate(w.relays[0])
	c.write(1, "next").gives("next")
}

func TestPacketsOfAnEarlierLifeNeitherRefillACellNorStopIt(t *testing.T) {
	w := newWorld(t, 1, 3)
	home, second, third := w.relays[0], w.relays[1], w.relays[2]
	var heldUp [][]byte
	for _, r := range w.relays {
		w.start(r)
	}
	send := home.node.config.Send
	home.node.config.Send = func(to cluster.RelayID, packet []byte) {
		if to == third.ID {
			heldUp = append(heldUp, slices.Clone(packet))
		}
		send(to, packet)
	}
	w.run(time.Second)
	w.isolate(third)
	c := w.join(home, "old")
	home.node.config.Send = send
	c.write(1, "new").gives("new")
	w.isolate()
	w.loseDisks(home, second)
	for _, packet := range heldUp {
		w.on(third, third.node, func(now mono.Time) { _ = third.node.Receive(now, home.ID, packet) })
	}
	w.isolate(second)
	c.readOn(third).fails(ErrEnded)
	w.join(home, "after")
}

func TestARelayWithANewDiskIsReadyThoughItsFormerCellHasLostAMember(t *testing.T) {
	w := runningWorld(t, 3, 3)
	c := w.join(w.relays[0], "old")
	w.isolate(w.relays[0])
	later, outcome := c.resumeOn(w.relays[1])
	outcome.gives("old")
	later.write(1, "new").gives("new")
	later.detach()
	w.crash(w.relays[2])
	w.isolate()
	w.layout = &cluster.Layout{Epoch: w.layout.Epoch + 1, Regions: slices.Clone(w.layout.Regions), Trunks: w.layout.Trunks}
	w.layout.Regions[0].Relays = w.layout.Regions[0].Relays[:2]
	w.crash(w.relays[1])
	for _, r := range w.relays {
		w.on(r, r.node, func(now mono.Time) { r.node.Reload(now, w.layout) })
	}
	w.restart(w.relays[1], nil)
	if w.run(3 * time.Second); !w.relays[1].node.Ready() {
		t.Error("it is not ready")
	}
	w.join(w.relays[1], "other").readOn(w.relays[3]).gives("other")
	later.readOn(w.relays[3]).fails(ErrNoQuorum) // the only copy that is left is old
}
