package quorum

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// dropFromFile gives one relay a file that lacks another.
func (w *world) dropFromFile(r, gone *relay) {
	file := *w.layout
	file.Epoch, file.Regions = file.Epoch+1, slices.Clone(file.Regions)
	region := &file.Regions[gone.Region]
	region.Relays = slices.DeleteFunc(slices.Clone(region.Relays), func(relay cluster.Relay) bool { return relay.ID == gone.ID })
	r.file = &file
	w.on(r, r.node, func(now mono.Time) { r.node.Reload(now, &file) })
}

// restoreFile gives a relay the whole cluster's file again.
func (w *world) restoreFile(r *relay) {
	r.file = nil
	w.on(r, r.node, func(now mono.Time) { r.node.Reload(now, w.layout) })
}

// scheduleReturns has relays drop one or another, and take that back. In the end all have the whole file.
func (s *simulation) scheduleReturns() {
	gone := s.anyRelay()
	for at := time.Second; at < stormLength; {
		if s.chance(0.2) {
			gone = s.anyRelay()
		}
		span, dropped := s.upTo(4*time.Second), gone
		for _, r := range s.relays {
			if r != gone && s.chance(0.8) {
				s.after(at+s.upTo(span/4), func() { s.dropFromFile(r, dropped) })
				s.after(at+span+s.upTo(span/4), func() { s.restoreFile(r) })
			}
		}
		at += span + s.upTo(5*time.Second)
	}
}

// scheduleRemoval leaves some relays with the old file to the end. Nobody moves a record here, so a cell may be left with no majority.
func (s *simulation) scheduleRemoval() {
	if len(s.relays) < minCell {
		return // what is left would have nobody to repair a rollback
	}
	if s.returns {
		s.scheduleReturns()
		return
	}
	gone, at := s.anyRelay(), 2*time.Second+s.upTo(10*time.Second)
	for _, r := range s.relays {
		if r != gone {
			s.after(at+s.upTo([]time.Duration{0, time.Second, stormLength}[s.random.IntN(3)]), func() { s.dropFromFile(r, gone) })
		}
	}
}

func TestSimulationOfRemovals(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		if _, err := simulateStorm(t, seed, storm{removal: true, givenUp: seed%2 == 0, disasters: seed%5 == 0}); err != nil {
			t.Errorf("-seed %d -seeds 1: %v", seed, err)
		}
	}
}

func TestSimulationOfRemovalsThatAreTakenBack(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		s, err := simulateStorm(t, seed, storm{removal: true, returns: true, givenUp: seed%2 == 0, disasters: seed%5 == 0})
		for _, r := range s.relays {
			for rep := range r.node.replica.all() {
				if err == nil && (rep.pledge != nil || rep.pledgedBy != 0) {
					err = fmt.Errorf("a pledge is left on %s", r.Name)
				}
			}
		}
		if err != nil {
			t.Errorf("-seed %d -seeds 1: %v", seed, err)
		}
	}
}

// pledged has a session whose cell is the first three relays, the third of which the first two have dropped.
func pledged(t *testing.T) (*world, *client) {
	w := runningWorld(t, 3, 3)
	c := w.join(w.relays[0], "old")
	w.dropFromFile(w.relays[0], w.relays[2])
	w.dropFromFile(w.relays[1], w.relays[2])
	w.run(time.Second)
	return w, c
}

// The removed relay still runs, and a holder with the old file counts it.
func TestAWriteWithARemovedRelaySurvivesARollback(t *testing.T) {
	w, first := pledged(t)
	c, resume := first.resumeOn(w.relays[3])
	resume.gives("old")
	snapshot := w.relays[0].disk
	w.cut = func(from, to *relay) bool { return from == w.relays[3] && to == w.relays[1] }
	c.write(1, "new").gives("new")
	c.detach()
	w.run(time.Second)
	w.crash(w.relays[2])
	w.restart(w.relays[0], snapshot)
	c.readOn(w.relays[4]).gives("new")
}

func TestAPledgedMemberVouchesForNothingThatItsPartnerLacks(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, first := pledged(t)
		c, resume := first.resumeOn(w.relays[3])
		resume.gives("old")
		if restarts {
			w.restart(w.relays[0], w.relays[0].disk)
			w.run(time.Second)
		}
		w.isolate(w.relays[1])
		c.write(1, "new").fails(ErrNoQuorum)
	}
}

func TestAResumeFindsThePledgedCopyWhileThePartnerIsDown(t *testing.T) {
	w, first := pledged(t)
	w.crash(w.relays[1])
	w.crash(w.relays[2])
	c, resume := first.resumeOn(w.relays[3])
	if resume.fails(ErrNoQuorum); strings.Join(c.found, " ") != "old" {
		t.Errorf("it found %q", c.found)
	}
}

// A rollback would bring the former record back, beside the copy.
func TestAResumeIsNotLedByATombstoneThatThePartnerLacks(t *testing.T) {
	w, first := pledged(t)
	c, resume := first.resumeOn(w.relays[3])
	resume.gives("old")
	successor := w.join(w.relays[3], "old")
	w.crash(w.relays[2])
	w.isolate(w.relays[1])
	c.begin(func(n *Node, now mono.Time, done Done) { n.Forward(now, c.holder, successor.holder, func() {}, done) })
	w.run(time.Second)
	next, resume := c.resumeOn(w.relays[4])
	next.holder.events.Followed = func(Key, Cell) {}
	resume.fails(ErrNoQuorum)
	w.isolate()
	next.recall().gives("old")
}

func TestASessionSurvivesAnyCrashOnceARemovalIsTakenBack(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		for victim := range minCell {
			w, first := pledged(t)
			w.restoreFile(w.relays[1])
			if restarts {
				w.crash(w.relays[0])
			}
			if w.restoreFile(w.relays[0]); restarts {
				w.start(w.relays[0])
			}
			w.run(time.Second)
			w.crash(w.relays[victim])
			c, resume := first.resumeOn(w.relays[3])
			resume.gives("old")
			c.write(1, "new").gives("new")
		}
	}
}

func TestAPledgeBindsUntilThePartnerHasItsWithdrawal(t *testing.T) {
	w, first := pledged(t)
	c, resume := first.resumeOn(w.relays[3])
	resume.gives("old")
	w.isolate(w.relays[1])
	w.restoreFile(w.relays[0])
	c.write(1, "new").fails(ErrNoQuorum)
}

// The second relay lacks a write, so it must not make the first whole after a rollback.
func TestAPledgeThatArrivesAfterItsWithdrawalRestoresNothing(t *testing.T) {
	w, first := pledged(t)
	c, resume := first.resumeOn(w.relays[3])
	resume.gives("old")
	member, usual := w.relays[0], w.delay
	w.delay = 500 * time.Millisecond
	w.on(member, member.node, func(now mono.Time) {
		for rep := range member.node.replica.all() {
			member.node.sendPledge(now, rep)
		}
	})
	w.delay = usual
	w.restoreFile(member)
	w.restoreFile(w.relays[1])
	w.run(time.Second)
	snapshot := member.disk
	w.isolate(w.relays[1])
	c.write(1, "new").gives("new")
	c.detach()
	w.crash(w.relays[2])
	w.crash(w.relays[3])
	w.isolate()
	w.restart(member, snapshot)
	w.run(time.Second)
	_, resume = c.resumeOn(w.relays[4])
	resume.fails(ErrNoQuorum)
}
