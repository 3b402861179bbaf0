package quorum

import (
	"bytes"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// A relay cannot know that its disk is old, so after every start it pulls the records that it shares
// with each fellow member. It counts in a cell once it has heard out enough of that cell, and goes
// on with the rest. That also restores the copies that a lost disk held.

const (
	// lanes is how many ranges of keys are pulled from one peer at a time, a packet each.
	lanes = 32
	// laneWidth is how many values of a key's first byte are in one lane.
	laneWidth = 256 / lanes
	// pageRoom is what a page's records may take, unless it has only one.
	pageRoom = maxBody - 48
	// maxCopies cannot fit in a page, since each has at least a key and a cell of two.
	maxCopies = pageRoom / (len(Key{}) + 2*4)
)

// merge is the progress of pulling from one peer.
type merge struct {
	lanes   []lane            // those that are unfinished
	commit  uint64            // the one that holds all that was pulled
	partial bool              // the peer was, at some page
	begun   bool              // a page has come
	sources []cluster.RelayID // of the peer, at every page; nil if its release lists none
}

type lane struct {
	next  Key
	since ticket // pages asked for earlier are of another position
	retry retry
}

func laneOf(key Key) byte { return key[0] / laneWidth }

// join starts pulling from those members of a cell of ours that are new. A cell may be of an
// earlier membership, and so not in the layout.
func (a *acceptor) join(now mono.Time, cell *Cell) {
	for _, member := range cell.Members() {
		if member == a.config.Self {
			continue
		}
		if p := a.peers.get(now, member); p.merge == nil {
			a.startMerge(now, p)
		}
	}
	a.peers.get(now, a.config.Self)
}

func (a *acceptor) startMerge(now mono.Time, p *peer) {
	p.merge = a.newMerge(now)
	a.timer.driveBy(now)
}

func (a *acceptor) newMerge(now mono.Time) *merge {
	m, since := &merge{lanes: make([]lane, lanes)}, a.tickets.next(now)
	for i := range m.lanes {
		m.lanes[i] = lane{next: Key{byte(i * laneWidth)}, since: since}
	}
	return m
}

// hurryMerge asks a peer that has just started at once, however long it has been silent.
func (a *acceptor) hurryMerge(now mono.Time, p *peer) {
	if p.merge == nil || p.unanswered == 0 || now.Sub(p.unanswered) < maxTimeout {
		return
	}
	p.refill = now
	for i := range p.merge.lanes {
		p.merge.lanes[i].retry = retry{}
	}
	a.timer.driveBy(now)
}

func (p *peer) merged() bool { return p.merge != nil && len(p.merge.lanes) == 0 }

func (a *acceptor) recovered(cell *Cell) bool {
	merged := 0
	for _, member := range cell.Members() {
		if a.peers.byID[member].merged() {
			merged++
		}
	}
	return merged >= a.sourcesNeeded(cell)
}

// Recovered reports whether all that every fellow member holds has been merged and saved.
func (a *acceptor) Recovered() bool {
	for _, p := range a.peers.all {
		if p.merge != nil && (len(p.merge.lanes) > 0 || p.merge.commit > a.disk.saved) {
			return false
		}
	}
	return a.disk.saved > 0 && !a.partial
}

func (a *acceptor) driveMerges(now mono.Time) mono.Time {
	next := mono.Never
	for _, p := range a.peers.all {
		if p.merge == nil {
			continue
		}
		for i := range p.merge.lanes {
			next = min(next, a.pull(now, p, &p.merge.lanes[i]))
		}
	}
	return next
}

// pull asks for a lane's next page if that is due, and returns when it will be again.
func (a *acceptor) pull(now mono.Time, p *peer, l *lane) mono.Time {
	if l.retry.ready(now, p) {
		p.outbox.add(&message{kind: kindPull, key: l.next, ticket: a.tickets.next(now), digest: a.endings.keys.digests[laneOf(l.next)]})
	}
	return l.retry.next(p)
}

// onPull answers whether or not this relay has recovered itself; else a cold start would never end.
func (a *acceptor) onPull(now mono.Time, p *peer, h *header, m *message) {
	if p.pulledBy != h.boot {
		// What p acknowledged before its restart may reach us only after this page has left. Then it
		// has lost a write that it was counted for, so holders must ask it again: see onAnswer.
		p.pulledBy, p.pulledAt, a.disturbed = h.boot, a.tickets.next(now), now
		p.running = 0
		a.reviewPledges(now)
		p.outbox.add(&message{kind: kindPing, ticket: p.pulledAt})
	}
	page := message{kind: kindPage, key: m.key, ticket: m.ticket, lag: a.lag(now), sources: a.sourcesFor(p)}
	page.fill(a.copiesFor(p, m.key, m.digest))
	p.outbox.add(&page)
}

// fill gives a page the first of some copies, and says where to go on.
func (m *message) fill(copies []message) {
	var encoded []byte
	for _, copied := range copies {
		encoded = copied.append(encoded)
		if len(encoded)+4*len(m.copies)+4*len(m.sources) > pageRoom && len(m.copies) > 0 {
			m.key = copied.key
			return
		}
		m.copies = append(m.copies, copied)
	}
	m.last = true
}

// copiesFor lists the records that p shares, in order from start: the rest of its lane, or more than fill a page.
// The lane's blocks are among them, unless p's have the same digest.
func (a *acceptor) copiesFor(p *peer, start Key, digest uint64) (copies []message) {
	for rep := range a.replica.from(start) {
		if laneOf(rep.key) != laneOf(start) || len(copies) > maxCopies {
			break
		}
		if rep.cell.has(p.id) {
			copies = append(copies, copyOf(rep))
			copies[len(copies)-1].pledged = rep.pledgedBy == p.id && !rep.unheeded
		}
	}
	records := len(copies)
	for b := range a.endings.keys.from(start) {
		if laneOf(b.key) != laneOf(start) || len(copies)-records > maxCopies || digest == a.endings.keys.digests[laneOf(start)] {
			break
		}
		copies = append(copies, a.endings.copyOfBlock(b))
	}
	sortByKey(copies)
	return copies
}

func sortByKey(copies []message) {
	slices.SortFunc(copies, func(a, b message) int { return bytes.Compare(a.key[:], b.key[:]) })
}

// laneFor returns the index of the lane that awaits a page, or -1.
func (a *acceptor) laneFor(m *merge, page *message) int {
	return slices.IndexFunc(m.lanes, func(l lane) bool { return laneOf(l.next) == laneOf(page.key) && a.tickets.issued(page.ticket, l.since) })
}

func (a *acceptor) onPage(now mono.Time, p *peer, h *header, m *message) {
	if p.merge == nil {
		return
	}
	i := a.laneFor(p.merge, m)
	if i < 0 {
		return
	}
	current := &p.merge.lanes[i]
	p.measure(now.Sub(a.tickets.timeOf(m.ticket)))
	a.horizon = max(a.horizon, horizonOf(h, m)) // what it has forgotten, this relay may have lost
	for j := range m.copies {
		if rep := a.takeCopy(now, p, &m.copies[j]); rep != nil && m.copies[j].pledged {
			rep.restore(p)
		}
	}
	p.merge.noteSources(m.sources)
	p.merge.partial, p.merge.begun = p.merge.partial || h.partial, true
	if m.last {
		p.merge.lanes = append(p.merge.lanes[:i], p.merge.lanes[i+1:]...)
	} else {
		*current = lane{next: m.key, since: a.tickets.next(now)}
		a.timer.driveBy(a.pull(now, p, current))
	}
	if len(p.merge.lanes) == 0 {
		a.resolveAll(now)
		a.reviewPledges(now)
	}
	p.merge.commit = a.disk.covering()
}
