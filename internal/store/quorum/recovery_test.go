package quorum

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

func TestALostDisksCopiesAreRestoredBeforeTheNextCrash(t *testing.T) {
	w := runningWorld(t, 3)
	home, second, third := w.relays[0], w.relays[1], w.relays[2]
	c := w.join(home, "old")
	w.isolate(third)
	c.write(0, "new").gives("new")
	w.run(10 * time.Millisecond)
	w.isolate()
	w.restart(second, nil)
	w.run(100 * time.Millisecond)
	w.crash(home)
	c.readOn(third).gives("new")
}

func TestAnOldDiskDoesNotCountUntilItHasMerged(t *testing.T) {
	w := runningWorld(t, 3)
	home, second, third := w.relays[0], w.relays[1], w.relays[2]
	c := w.join(home, "old")
	w.run(10 * time.Millisecond)
	backup := second.disk
	w.isolate(third)
	c.write(0, "new").gives("new")
	w.crash(home)
	w.restart(second, backup)
	w.isolate()
	c, resume := c.resumeOn(third)
	resume.fails(ErrNoQuorum)
	w.start(home)
	c.recall().gives("new")
}

// The second relay's answer is real, but it has lost the write by the time that the third gives its own.
func TestAnAnswerFromBeforeARestartIsNotCounted(t *testing.T) {
	w := runningWorld(t, 3, 1)
	first, second, third, home := w.relays[0], w.relays[1], w.relays[2], w.relays[3]
	c, resume := w.join(first, "old").resumeOn(home)
	resume.gives("old")
	reachOnly := func(r *relay) { w.cut = func(from, to *relay) bool { return from == home && to != r } }
	reachOnly(second)
	write := c.write(0, "new")
	w.run(100 * time.Millisecond)
	reachOnly(third)
	w.run(50 * time.Millisecond)
	w.restart(second, nil)
	write.fails(ErrNoQuorum)
}

func TestOneMemberDeadAndAnotherRestarted(t *testing.T) {
	for _, size := range []int{3, 4, 5} {
		w := runningWorld(t, size)
		before := w.join(w.relays[0], "before")
		w.crash(w.relays[0])
		w.restart(w.relays[1], w.relays[1].disk)
		w.run(100 * time.Millisecond)
		if size == 3 {
			before.readOn(w.relays[2]).fails(ErrNoQuorum)
		} else {
			before.readOn(w.relays[2]).gives("before")
		}
		w.join(w.relays[1], "after").readOn(w.relays[2]).gives("after")
		w.join(w.relays[2], "after").readOn(w.relays[1]).gives("after")
	}
}

func TestAMajorityIsReadyWithoutTheRest(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.start(w.relays[0])
	if w.run(time.Second); w.relays[0].node.Ready() {
		t.Error("one of three is ready")
	}
	w.start(w.relays[1])
	if w.run(10 * time.Millisecond); !w.relays[0].node.Ready() || !w.relays[1].node.Ready() {
		t.Error("two of three are not ready")
	}
	w.join(w.relays[0], "view")
}

func TestRecordsSurviveALongStopOfTheWholeCluster(t *testing.T) {
	w := runningWorld(t, 5)
	live, gone := w.join(w.relays[0], "view"), w.join(w.relays[0], "view")
	gone.end().gives("")
	for _, r := range w.relays {
		w.crash(r)
	}
	w.run(24 * time.Hour)
	w.relays[0].disk = nil
	for _, r := range w.relays {
		w.start(r)
	}
	live.readOn(w.relays[0]).gives("view")
	gone.readOn(w.relays[0]).fails(ErrEnded)
}

func TestOneOfAPairAnswersReadsButRefusesWrites(t *testing.T) {
	w := runningWorld(t, 2)
	c := w.join(w.relays[0], "view")
	w.crash(w.relays[0])
	c, resume := c.resumeOn(w.relays[1])
	resume.gives("view")
	c.recall().gives("view")
	c.write(1, "next").fails(ErrNoQuorum)
	w.start(w.relays[0])
	c.recall().gives("next")
}

func TestOneOfAPairAnswersReadsWhenTheOtherDiesInTheMiddleOfAResume(t *testing.T) {
	w := runningWorld(t, 2)
	c, resume := w.join(w.relays[0], "view").resumeOn(w.relays[1])
	for c.holder.claim != nil {
		w.run(10 * time.Microsecond)
	}
	w.crash(w.relays[0])
	resume.gives("view")
	c.recall().gives("view")
}

func TestOneOfAPairGivesAResumeNoViewThatTheOtherLacks(t *testing.T) {
	w := runningWorld(t, 2)
	c := w.join(w.relays[0], "first")
	c.write(1, "saved").gives("saved")
	w.isolate(w.relays[0])
	c, resume := c.resumeOn(w.relays[0])
	resume.gives("saved")
	w.isolate()
	c.recall().gives("saved")
	w.isolate(w.relays[0])
	c.write(2, "unsaved").fails(ErrNoQuorum)
	c, resume = c.resumeOn(w.relays[0])
	resume.gives("saved")
	c.readOn(w.relays[1]).gives("saved")
}

func TestAFullDiskAcknowledgesNothingUntilItHasRoom(t *testing.T) {
	w := runningWorld(t, 1)
	only := w.relays[0]
	c := w.join(only, "old")
	only.diskFull = true
	c.write(0, "new").fails(ErrNoQuorum)
	c.recall().fails(ErrNoQuorum)
	only.diskFull = false
	c.recall().gives("new")
	w.restart(only, only.disk)
	c.readOn(only).gives("new")
}

func TestARecordKeepsItsCellWhenTheClusterGrows(t *testing.T) {
	w := runningWorld(t, 3)
	c := w.join(w.relays[0], "view")
	w.layout = chain(12)
	w.layout.Epoch++
	for _, member := range w.layout.Relays()[3:] {
		w.relays = append(w.relays, &relay{Relay: member})
	}
	for _, r := range w.relays {
		w.restart(r, r.disk)
	}
	c.readOn(w.relays[11]).gives("view")
}

func TestTenThousandRecordsAreRecoveredInFewRoundTrips(t *testing.T) {
	const records = 10000
	w := runningWorld(t, 3)
	for range records {
		w.create(w.relays[0]).write(0, string(make([]byte, 64)))
	}
	w.run(time.Second)
	w.delay = time.Millisecond
	w.restart(w.relays[1], nil)
	w.run(300 * time.Millisecond)
	if _, stored := w.relays[1].node.Size(); stored != records || !w.relays[1].node.Recovered() {
		t.Errorf("%d records were recovered", stored)
	}
}

func TestARecordIsNotNewToAMemberThatRestartedUnnoticed(t *testing.T) {
	w := runningWorld(t, 3)
	home, second, third := w.relays[0], w.relays[1], w.relays[2]
	old := w.join(home, "old")
	w.isolate(home)
	old.readOn(third).gives("old")
	w.crash(third)
	w.restart(second, nil)
	w.isolate()
	old.write(0, "stale").fails(ErrNoQuorum)
}

func TestAWriteHeldUpUntilItsRecordIsForgottenRevivesNothing(t *testing.T) {
	w := runningWorld(t, 3)
	home := w.relays[0]
	var sent [][]byte
	send := home.node.config.Send
	home.node.config.Send = func(to cluster.RelayID, packet []byte) {
		sent = append(sent, slices.Clone(packet))
		send(to, packet)
	}
	c := w.join(home, "view")
	heldUp := sent
	c.end().gives("")
	w.run(Retention + 2*sweepInterval)
	for _, r := range w.relays[1:] {
		for _, packet := range heldUp {
			w.on(r, r.node, func(now mono.Time) { _ = r.node.Receive(now, home.ID, packet) })
		}
	}
	c.readOn(w.relays[1]).fails(ErrEnded)
}

func TestHeldRecordsSurviveMeetingAMuchOlderMember(t *testing.T) {
	w := runningWorld(t, 3)
	elder := w.relays[2]
	w.isolate(elder)
	elder.node.ageZero -= mono.Time(time.Hour)
	c := w.join(w.relays[0], "view")
	w.run(time.Second)
	w.isolate()
	w.join(elder, "other")
	w.run(100 * time.Millisecond)
	c.readOn(w.relays[1]).gives("view")
}
