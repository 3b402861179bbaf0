package quorum

import (
	"maps"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// Fellow members share one age, by leaping to the highest. A leap is mostly time that the relay has missed, and its
// records grow older by it. But regions count apart until a cell joins them, and a cell with no majority stands still.
// Then the younger skips, and takes its records along.

// maxIdleRecords bounds what a relay keeps for a cell that is not running. With more, its age goes on.
const maxIdleRecords = 100000

// age is the time that leases are measured in: milliseconds with a majority that can save. It advances with the
// monotonic clock and is saved with every commit. So it ignores the wall clock, and an old disk's leases run out
// as soon as it meets its cell.
type age uint64

// maxAge keeps an age within a time.Duration, with room to add to it.
const maxAge = 1 << 42

func ageOf(d time.Duration) age { return age(max(0, d.Milliseconds())) }

func (a age) duration() time.Duration { return time.Duration(a) * time.Millisecond }

func (a *acceptor) age(now mono.Time) age { return ageOf(min(now, a.ageStops).Sub(a.ageZero)) }

// keepAging has the age go on, from where it may have stopped, for as long as the cell can renew leases.
func (a *acceptor) keepAging(now mono.Time) {
	overfull := a.replica.size > maxIdleRecords
	if cell := a.Cell(); !cell.has(a.config.Self) && !overfull {
		return
	}
	if a.running(now) || overfull {
		if now > a.inTouchUntil {
			a.wentOn = now
		}
		a.inTouchUntil = now.Add(reachSpan)
	}
	if !a.canSave && !overfull {
		return
	}
	if stop := now.Sub(a.ageStops); stop > 0 {
		a.ageZero, a.stopped, a.wentOn = a.ageZero.Add(stop), a.stopped+ageOf(stop), now
	}
	a.ageStops = now.Add(reachSpan)
}

// upToDate reports whether a record's cell cannot have run without this relay's knowing.
func (a *acceptor) upToDate(now mono.Time, rep *replica) bool {
	heard, cell := 0, &rep.cell
	for _, member := range cell.Members() {
		if member == a.config.Self || a.peers.byID[member].heardAt >= a.wentOn.Add(-reachSpan) {
			heard++
		}
	}
	return now <= a.inTouchUntil && heard >= cell.majority() && (a.recovered(cell) || rep.pledge != nil)
}

// mustWait reports whether a fellow member cannot be listened to yet. It would have this relay leap, and only the cells
// on the disk can tell whether that is time that they have run. They are awaited for at most a Lease after the start.
func (a *acceptor) mustWait(now mono.Time, p *peer, h *header) bool {
	if p.merge == nil || now > a.started.Add(Lease) || h.age <= a.age(now)+ageOf(leaseSlack) {
		return false
	}
	waits := false
	for cell := range a.loaded {
		if cell.has(p.id) && (!a.roster.doesWithout(&cell, p.id) || a.awaitsOnly(&cell, p)) {
			return false
		}
		givenUp := a.roster.doesWithout(&cell, a.config.Self) && now.Sub(a.started) >= quietSpan
		waits = waits || !a.recovered(&cell) && !a.roster.depleted(&cell) && !givenUp
	}
	return waits
}

// doesWithout reports whether a member has been moved to another region than a majority of a cell. It then
// need not wait for them, since they do not follow its age until they have merged among themselves.
func (r *roster) doesWithout(cell *Cell, moved cluster.RelayID) bool {
	relay, found := r.config.Layout.Find(moved)
	together := map[int]int{}
	for _, member := range cell.Members() {
		if other, stays := r.config.Layout.Find(member); found && stays && other.Region != relay.Region {
			together[other.Region]++
			if together[other.Region] >= cell.majority() {
				return true
			}
		}
	}
	return false
}

// awaitsOnly reports whether this relay has merged all of a cell but one member that has been moved, and needs that one too.
func (a *acceptor) awaitsOnly(cell *Cell, moved *peer) bool {
	unmerged := cell.count(func(member cluster.RelayID) bool { return member != a.config.Self && !a.peers.byID[member].merged() })
	return unmerged == 1 && cell.has(moved.id) && !moved.merged() && !a.recovered(cell) && a.roster.doesWithout(cell, moved.id)
}

// followAge leaps to a fellow member's age, if that is ahead. It returns how far.
func (a *acceptor) followAge(now mono.Time, p *peer, h *header) age {
	own := a.age(now)
	leap := max(h.age, own) - own
	skip := leap
	// The cell may have run for as long as a moved member has, with a disk that has since been rolled back.
	witness := !p.met && slices.ContainsFunc(slices.Collect(maps.Keys(a.loaded)), func(cell Cell) bool { return a.awaitsOnly(&cell, p) })
	if witness {
		skip = min(leap, h.skipped)
	} else if p.met {
		explained := max(h.skipped, p.skipped) - p.skipped
		if p.heardAt <= a.wentOn { // else the two have been level since it stood still
			explained += a.stopped
		}
		skip = min(leap, explained)
	}
	p.met, p.skipped = true, max(p.skipped, h.skipped)
	a.ageZero, a.stopped = a.ageZero.Add(-leap.duration()), a.stopped-min(leap, a.stopped)
	if skip.duration() > leaseSlack {
		a.skip(now, p, skip)
	}
	return leap
}

// skip takes records along on a leap. Those of a cell that may have run without this relay stay behind, and a merge of them starts again.
func (a *acceptor) skip(now mono.Time, to *peer, span age) {
	a.skipped += span
	if slices.ContainsFunc(a.peers.all, (*peer).merged) { // else it is about to get the horizons of those that have skipped
		a.horizon = min(a.horizon+span, maxAge)
	}
	left := map[Cell]bool{}
	for rep := range a.replica.all() {
		if rep.pledge != nil {
			rep.pledge.held = nil // like those below
		}
		if !a.recovered(&rep.cell) {
			left[rep.cell] = true
		}
		along := a.upToDate(now, rep) || a.awaitsOnly(&rep.cell, to)
		if !along && !a.roster.doesWithout(&rep.cell, a.config.Self) { // a moved member's writes may be needed, but not its leases
			continue
		}
		rep.keep = min(rep.keep+span, maxAge)
		if along && rep.entry.expires != 0 {
			rep.entry.expires = min(rep.entry.expires+span, maxAge)
		}
		a.disk.mark(rep)
	}
	for _, p := range a.peers.all {
		p.outbox.reset() // these have leases from before the skip, and will be sent or asked for again
		p.held[0].reset()
		p.held[1].reset()
		if p.merge == nil {
			continue
		}
		p.outbox.add(&message{kind: kindPing, ticket: a.tickets.next(now)}) // so that it skips too
		for cell := range left {
			if cell.has(p.id) && p.merge.begun && p.inReach(now) {
				a.startMerge(now, p)
			}
		}
	}
}
