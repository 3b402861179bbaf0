package quorum

import (
	"bytes"
	"slices"

	"trunkline/internal/config/cluster"
	"trunkline/internal/sys/mono"
)

// The layout names one boot for each relay, so a second leave would void the copies of the first. The relay may have
// come back with an empty disk. So it first pulls those copies from all relays, and hands them off again with its own.

// retrieval is the progress of that.
type retrieval struct {
	pulls  map[cluster.RelayID]*merge
	copies table[record]
}

// retrieve reports whether the earlier copies are here. It does without too few relays to be all heirs of one,
// and after a Lease without any.
func (n *Node) retrieve(now mono.Time) bool {
	h, missing := n.handOff, 0
	if !n.departed(n.config.Self) {
		return true
	}
	for _, relay := range n.config.Layout.Relays() {
		if h.earlier.pulls[relay.ID] == nil {
			h.earlier.pulls[relay.ID] = n.newMerge(now)
		}
		lanes, p := h.earlier.pulls[relay.ID].lanes, n.peer(now, relay.ID)
		for i := range lanes {
			n.askForEarlier(now, p, &lanes[i])
		}
		missing += min(1, len(lanes))
	}
	return missing == 0 || missing < handOffCopies && now >= h.stopsAt || now.Sub(h.stopsAt) >= Lease
}

func (n *Node) askForEarlier(now mono.Time, p *peer, l *lane) {
	if n.present(p.id) && l.retry.ready(now, p) {
		p.outbox.add(&message{kind: kindRetrieve, key: l.next, ticket: n.newTicket(now), digest: uint64(n.config.Layout.Departed[n.config.Self])})
	}
}

func (n *Node) onRetrieve(p *peer, m *message) {
	var copies []message
	for owner, last := range n.lastCopies.All() {
		if owner.member == p.id && last.boot == uint32(m.digest) && laneOf(last.key) == laneOf(m.key) && bytes.Compare(last.key[:], m.key[:]) >= 0 {
			copies = append(copies, copyOf(&replica{record: last.record}))
		}
	}
	sortByKey(copies)
	page := message{kind: kindRetrieved, key: m.key, ticket: m.ticket}
	page.fill(copies)
	p.outbox.add(&page)
}

func (n *Node) onRetrieved(now mono.Time, p *peer, from *header, m *message) {
	if n.handOff == nil || n.handOff.earlier.pulls[p.id] == nil {
		return
	}
	earlier := &n.handOff.earlier
	pull := earlier.pulls[p.id]
	i := n.laneFor(pull, m)
	if i < 0 {
		return
	}
	for j := range m.copies {
		if rec := n.rebased(now, from, &m.copies[j]); rec.cell.size > 0 && earlier.copies.get(rec.key) == nil {
			earlier.copies.insert(rec.key, &rec)
		}
	}
	if m.last {
		pull.lanes = slices.Delete(pull.lanes, i, i+1)
	} else {
		pull.lanes[i] = lane{next: m.key, since: n.newTicket(now)}
		n.askForEarlier(now, p, &pull.lanes[i])
	}
}

// ownCopies are the records that this member counts for, and its earlier copies with all that it has taken since.
func (n *Node) ownCopies() *table[record] {
	copies := &n.handOff.earlier.copies
	for rep := range n.replica.all() {
		last := copies.get(rep.key)
		switch {
		case last == nil && n.counts(rep):
			last = &record{key: rep.key, cell: rep.cell}
			copies.insert(rep.key, last)
		case last == nil, rep.entry.void(): // coming back with empty disks voids a record
			continue
		}
		if rep.promised.compare(last.promised) > 0 {
			last.promised = rep.promised
		}
		last.keep = max(last.keep, rep.keep)
		last.entry.absorb(&rep.entry)
	}
	return copies
}
