package quorum

import (
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

const (
	// A member of this relay's cell that has not answered for quietSpan is pinged, every pingInterval.
	quietSpan    = time.Second
	pingInterval = 500 * time.Millisecond
	// reachSpan is how long a member is in reach after the last request that it has answered.
	reachSpan = 3 * time.Second
)

// refill is a relay's way from its start to having, on its disk, all that the members in reach can give it.
type refill struct {
	since  mono.Time // when the cell was first seen to run
	commit uint64    // the one that completes it, once that is known
}

func (p *peer) inReach(now mono.Time) bool {
	return p.answeredAt != 0 && now.Sub(p.answeredAt) < reachSpan
}

func (a *acceptor) running(now mono.Time) bool {
	return a.peers.mostOf(now, a.Cell(), func(*peer) bool { return true })
}

// longCutOff reports whether a holder has no majority without members that have left requests or pings unanswered
// for a reachSpan, and to which no path has led since its oldest operation began.
func (pr *proposer) longCutOff(now mono.Time, h *Holder) bool {
	gone := 0
	for _, member := range h.cell.Members() {
		p := pr.peers.get(now, member)
		silentSince := p.unanswered
		if pr.acceptor.cell.has(member) {
			silentSince = max(p.heardAt, pr.acceptor.started)
		}
		if p.cutOffAt >= h.operations[0].began && silentSince != 0 && now.Sub(silentSince) >= reachSpan {
			gone++
		}
	}
	return gone >= h.cell.Witnesses()
}

// CanSave reports whether, at the last Poll, a majority of Cell was in reach and had working disks.
func (a *acceptor) CanSave() bool { return a.canSave }

// Refilled reports whether the relay has saved what it has missed or lost before its start.
func (a *acceptor) Refilled() bool { return a.refill.commit != 0 && a.disk.saved >= a.refill.commit }

// Ready reports whether the relay is Refilled and CanSave.
func (a *acceptor) Ready() bool { return a.Refilled() && a.CanSave() }

// watchCell keeps track of who is in reach, and returns when it must next be called.
func (a *acceptor) watchCell(now mono.Time) mono.Time {
	if now >= a.pingAt {
		a.pingAt = now.Add(pingInterval)
		others := slices.DeleteFunc(slices.Clone(a.standIn.Members()), a.cell.has)
		for _, member := range slices.Concat(a.cell.Members(), others) {
			if p := a.peers.get(now, member); member != a.config.Self && now.Sub(p.answeredAt) >= quietSpan {
				p.outbox.add(&message{kind: kindPing, ticket: a.tickets.next(now)})
			}
		}
	}
	a.peers.byID[a.config.Self].failing = a.disk.failing(now)
	a.canSave = a.peers.mostOf(now, a.Cell(), func(p *peer) bool { return !p.failing })
	a.keepAging(now)
	if a.refill.commit == 0 && a.running(now) {
		if a.refill.since == 0 {
			a.refill.since = now
		}
		if a.mergedAllInReach(now) {
			a.refill.commit = a.disk.covering()
			if a.disk.compact { // the log may still have the mark of a partial one
				a.refill.commit = a.disk.started + 1
			}
		}
	}
	return a.pingAt
}

// mergedAllInReach gives the members that are needed, and have not answered yet, a quietSpan to do so.
func (a *acceptor) mergedAllInReach(now mono.Time) bool {
	firstStart := a.partial && a.replica.size == 0
	for _, p := range a.peers.all {
		switch m := p.merge; {
		case m == nil:
		case len(m.lanes) == 0:
			firstStart = firstStart && m.partial
		case p.inReach(now):
			return false
		}
	}
	wanting := a.partial || slices.ContainsFunc(a.cells, func(cell Cell) bool { return !a.recovered(&cell) })
	if wanting && !firstStart && now.Sub(a.refill.since) < quietSpan {
		return false
	}
	return !a.doubts
}
