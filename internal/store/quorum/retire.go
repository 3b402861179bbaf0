package quorum

import (
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// Last copies take no promises, so two things keep a resume from going on from ones that are out of date.
//
//   - A holder that moves its record and leaves such copies behind acknowledges nothing until all relays in reach have the retired bit.
//     Each also writes the way to the new key into its copies, for a client that misses its new token.
//   - A holder that writes under the old key, since enough members stay or are back, sets a bit for the epoch that it found.

// retireSpan is how long a relay can be silent before it counts as cut off.
const retireSpan = 5 * time.Second

// retirement is the progress of telling others the retired bit.
type retirement struct {
	began   mono.Time
	retries map[cluster.RelayID]retry
	told    map[cluster.RelayID]bool
}

// leavesLastCopies reports whether a resume could take the record from those, without meeting its tombstone.
func (pr *proposer) leavesLastCopies(h *Holder) bool {
	heard := func(member cluster.RelayID) bool { return pr.roster.stays(member) || pr.roster.departed(member) }
	mayBeVoid := h.lost || h.inherits || h.mayHaveEnded // such a member answers a tombstone, but does not keep it
	return h.cell.count(pr.roster.departed) > 0 && (mayBeVoid || pr.exposed(h, heard))
}

// retire reports whether all relays that are present have been told.
func (pr *proposer) retire(now mono.Time, h *Holder) bool {
	if h.retirement == nil {
		h.retirement = &retirement{now, map[cluster.RelayID]retry{}, map[cluster.RelayID]bool{}}
		pr.endings.setRetired(h.key, h.entry.epoch)
	}
	all := true
	for _, relay := range pr.config.Layout.Relays() {
		if h.retirement.told[relay.ID] || !pr.roster.present(relay.ID) {
			continue
		}
		p, again := pr.peers.get(now, relay.ID), h.retirement.retries[relay.ID]
		if again.ready(now, p) {
			p.outbox.add(&message{kind: kindRetire, key: h.key, cell: h.cell, entry: h.entry, ticket: pr.tickets.next(now)})
		}
		all, h.retirement.retries[relay.ID] = false, again
		pr.timer.driveBy(again.next(p))
	}
	return all || now.Sub(h.retirement.began) >= retireSpan
}

func (a *acceptor) onRetire(now mono.Time, p *peer, m *message) {
	a.endings.setRetired(m.key, m.entry.epoch)
	m.entry.expires = 0
	for _, last := range a.lastCopies.current(m.key) {
		if m.entry.newerThan(&last.entry) {
			last.entry.absorb(&m.entry)
			a.disk.lastCopies = append(a.disk.lastCopies, last)
		}
	}
	if answer := (&message{kind: kindRetired, key: m.key, ticket: m.ticket}); a.disk.failing(now) {
		p.outbox.add(answer)
	} else {
		a.disk.whenSaved(p, answer)
	}
}

func (pr *proposer) onRetired(now mono.Time, p *peer, m *message) {
	if h := pr.holders.get(m.key); h != nil && h.retirement != nil && pr.tickets.issued(m.ticket, h.endedAt) {
		h.retirement.told[p.id] = true
		pr.timer.driveBy(now)
	}
}

// outdatedKey is the one whose ended bit says that a majority has saved a record under a later counter.
func outdatedKey(key Key, counter uint32) Key { return supersededKey(retiredKey(key), counter) }
