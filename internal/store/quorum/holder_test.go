package quorum

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

func TestCellsStayInTheRegionOrBorrowFromTheNearest(t *testing.T) {
	layout := chain(1, 1, 6, 4, 2)
	wantRegions := [][]int{{0, 1, 2}, {1, 0, 2}, {2, 2, 2, 2, 2}, {3, 3, 3, 3}, {4, 4, 3}}
	relays := layout.Relays()
	for _, home := range relays {
		cell := CellOf(layout, home.ID)
		var regions []int
		for _, member := range cell.Members() {
			regions = append(regions, relays[slices.IndexFunc(relays, func(r cluster.Relay) bool { return r.ID == member })].Region)
		}
		if cell.Members()[0] != home.ID || cell.Membership != layout.Epoch || !slices.Equal(regions, wantRegions[home.Region]) {
			t.Errorf("%s has cell %v, in regions %v", home.Name, cell, regions)
		}
	}
}

func TestResumeFromAFarRegionFencesTheOldHomeUnasked(t *testing.T) {
	w := runningWorld(t, 3, 3)
	w.trunkDelay = 250 * time.Millisecond
	old := w.join(w.relays[0], "view")
	moved, resume := old.resumeOn(w.relays[4])
	w.run(510 * time.Millisecond)
	if !slices.Equal(moved.found, []string{"view"}) || !errors.Is(old.fenced, ErrSuperseded) {
		t.Fatalf("after one round trip: found %q, and the old home was told %v", moved.found, old.fenced)
	}
	resume.gives("view")
	old.write(0, "stale").fails(ErrSuperseded)
	moved.write(0, "next").gives("next")
}

func TestATokenMayBeUsedAgainUntilItsSuccessorIs(t *testing.T) {
	w := runningWorld(t, 3)
	first := w.join(w.relays[0], "view")
	for range 5 {
		for _, r := range w.relays[1:] {
			again, resume := first.resumeOn(r)
			again.connect()
			resume.gives("view")
		}
	}
	second, _ := first.resumeOn(w.relays[1])
	third, resume := second.resumeOn(w.relays[2])
	resume.gives("view")
	for _, r := range w.relays {
		first.readOn(r).fails(ErrSuperseded)
	}
	third.recall().gives("view")
}

func TestAnAbandonedResumeDoesNotEndTheSessionLater(t *testing.T) {
	w := runningWorld(t, 3)
	first := w.join(w.relays[0], "view")
	first.abandonOn(w.relays[1])
	live, resume := first.resumeOn(w.relays[2])
	resume.gives("view")
	w.isolate(w.relays[0])
	live.write(1, "next").fails(ErrNoQuorum)
	w.isolate()
	live.write(2, "last").gives("last")
	live.readOn(w.relays[1]).gives("last")
}

func TestALowerRankNeverReplacesAHigherOne(t *testing.T) {
	w := runningWorld(t, 3)
	c := w.join(w.relays[0], "first")
	c.write(5, "fifth").gives("fifth")
	c.write(4, "fourth").fails(ErrOutranked)

	c, resume := c.resumeOn(w.relays[1])
	c.write(3, "restated").fails(ErrOutranked)
	resume.gives("fifth")
	c.recall().gives("fifth")

	c, resume = c.resumeOn(w.relays[2])
	c.write(6, "restated").gives("restated")
	resume.gives("fifth")
	c.readOn(w.relays[0]).gives("restated")
}

func TestTheLargestValueIsSavedAndRecoveredAndALargerRefused(t *testing.T) {
	w := runningWorld(t, 3)
	largest := strings.Repeat("x", MaxValue)
	c := w.join(w.relays[0], largest)
	c.write(0, largest+"x").fails(ErrTooLarge)
	for _, r := range w.relays {
		w.restart(r, nil)
		w.run(time.Second)
	}
	c.readOn(w.relays[1]).gives(largest)
}

func TestARefusedWriteIsSavedWhenAMajorityIsBack(t *testing.T) {
	w := runningWorld(t, 3)
	c := w.join(w.relays[0], "old")
	w.isolate(c.relay)
	c.write(0, "new").fails(ErrNoQuorum)
	c.detach()
	w.run(20 * time.Second)
	w.isolate()
	w.run(time.Second)
	w.crash(c.relay)
	c.readOn(w.relays[1]).gives("new")
}

func TestAResumeWithNoMajorityOffersWhatItFindsAndGoesOnTrying(t *testing.T) {
	w := runningWorld(t, 3)
	c := w.join(w.relays[0], "view")
	w.isolate(w.relays[1])
	c, resume := c.resumeOn(w.relays[1])
	if w.run(guessAfter + 10*time.Millisecond); !slices.Equal(c.found, []string{"view"}) {
		t.Fatalf("found %q", c.found)
	}
	resume.fails(ErrNoQuorum)
	w.isolate()
	c.write(1, "next").gives("next")
}

func TestWritesFasterThanTheRoundTripAreAllAcknowledged(t *testing.T) {
	w := runningWorld(t, 1, 1, 1)
	w.trunkDelay = 250 * time.Millisecond
	c := w.join(w.relays[0], "view")
	var writes []*outcome
	for range 100 {
		writes = append(writes, c.write(0, "view"))
		w.run(50 * time.Millisecond)
	}
	for _, write := range writes {
		write.gives("view")
	}
}

func TestAWriteOutlastsAGatewayTakeoverOnALongLossyTrunk(t *testing.T) {
	w := runningWorld(t, 1, 1, 1)
	w.trunkDelay, w.loss = 250*time.Millisecond, 0.05
	c := w.join(w.relays[0], "view")
	for range 50 {
		w.isolate(c.relay)
		w.after(800*time.Millisecond, func() { w.isolate() })
		c.write(0, "view").gives("view")
	}
}

func TestABurstOfWritesSharesPacketsAndCommits(t *testing.T) {
	const attendees = 250
	w := runningWorld(t, 6)
	var clients []*client
	for _, r := range w.relays {
		for range attendees {
			clients = append(clients, w.join(r, "view"))
		}
	}
	w.run(100 * time.Millisecond)
	w.packets, w.commits = 0, 0
	var writes []*outcome
	for _, c := range clients {
		w.after(w.upTo(30*time.Millisecond), func() { writes = append(writes, c.write(1, strings.Repeat("v", 64))) })
	}
	w.run(45 * time.Millisecond)
	if slices.ContainsFunc(writes, func(o *outcome) bool { return !o.answered || o.err != nil }) {
		t.Error("a write was not acknowledged within 15 ms of the burst's end")
	}
	t.Logf("%d packets and %d commits for each relay", w.packets/len(w.relays), w.commits/len(w.relays))
	if w.packets > len(writes) || w.commits > 9*len(w.relays) {
		t.Errorf("%d writes took %d packets and %d commits", len(writes), w.packets, w.commits)
	}
}

func TestAHeldRecordOutlivesItsLeaseAndADetachedOneDoesNot(t *testing.T) {
	w := runningWorld(t, 3, 3)
	held, detached := w.join(w.relays[0], "held"), w.join(w.relays[0], "detached")
	held, resume := held.resumeOn(w.relays[3])
	resume.gives("held")
	detached.detach()
	w.run(Lease + time.Second)
	detached.readOn(w.relays[1]).fails(ErrEnded)
	w.run(2 * Retention)
	held.readOn(w.relays[1]).gives("held")
}

func TestAHomeThatSleptThroughTheEndRevivesNothing(t *testing.T) {
	w := runningWorld(t, 3)
	sleeper := w.join(w.relays[0], "view")
	w.isolate(sleeper.relay)
	sleeper.write(0, "pending").fails(ErrNoQuorum)
	sleeper.relay.pausedUntil = w.now + 2*Retention
	moved, _ := sleeper.resumeOn(w.relays[1])
	moved.end().gives("")
	w.run(2*Retention - time.Second)
	w.isolate()
	if w.run(5 * time.Second); !errors.Is(sleeper.fenced, ErrEnded) {
		t.Errorf("the sleeper was told %v", sleeper.fenced)
	}
	moved.readOn(w.relays[2]).fails(ErrEnded)
}

func TestAWriteWithASpentLeaseIsRepeatedBeforeItCounts(t *testing.T) {
	w := runningWorld(t, 3, 1)
	c, resume := w.join(w.relays[0], "old").resumeOn(w.relays[3])
	resume.gives("old")
	for _, r := range w.relays[:3] {
		r.node.ageZero -= mono.Time(time.Hour)
	}
	c.write(0, "new").gives("new")
	c.readOn(w.relays[1]).gives("new")
}

// The leap spends the lease of a write that is under way, like any other.
func TestAWriteAtALeapOfTheAgeIsRenewed(t *testing.T) {
	w := runningWorld(t, 3)
	c := w.join(w.relays[0], "old")
	write := c.write(1, "new")
	w.run(time.Millisecond)
	w.relays[1].node.ageZero -= mono.Time(time.Hour)
	write.gives("new")
	w.run(2 * sweepInterval)
	c.readOn(w.relays[2]).gives("new")
}
