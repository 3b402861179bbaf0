package quorum

import (
	"maps"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// A resume cannot tell a last copy that was never made from one that is out of reach. So a member leaves one for every
// live record whose cell names it, and first pulls three things from all relays:
//
//   - The records of its fellow members, which it may have missed.
//   - The keys of the last copies of those that have left.
//   - Its own copies from an earlier leave. The layout names one boot for each relay, so this leave will void those.

// retrieval is the progress of that.
type retrieval struct {
	cells   map[Cell]bool // those that are known to name it
	pulls   map[cluster.RelayID]*merge
	earlier table[lastCopy]
}

func (lv *leaver) newRetrieval() retrieval {
	r := retrieval{cells: map[Cell]bool{}, pulls: map[cluster.RelayID]*merge{}}
	before := lv.config.Layout.Only(func(cluster.Relay) bool { return true })
	for _, region := range before.Regions {
		for i, relay := range region.Relays {
			if relay.Stage == cluster.Leaving {
				region.Relays[i].Stage = cluster.Active
			}
		}
	}
	for _, relay := range before.Relays() {
		if cell := CellOf(before, relay.ID); cell.has(lv.config.Self) {
			r.cells[cell] = true
		}
	}
	for rep := range lv.acceptor.replica.all() {
		r.cells[rep.cell] = true
	}
	return r
}

// retrieve reports whether all is here. It does without too few relays to be a cell's majority or all heirs of an
// earlier copy, and after a Lease without any.
func (lv *leaver) retrieve(now mono.Time) bool {
	h, r, missing := lv.progress, &lv.progress.pulled, 0
	unheard := func(relay cluster.RelayID) bool { return r.pulls[relay] != nil && len(r.pulls[relay].lanes) > 0 }
	for relay := range r.pulls {
		if unheard(relay) && !lv.roster.stays(relay) {
			clear(r.pulls) // its heirs may have been heard before they had its copies
		}
	}
	for _, relay := range lv.config.Layout.Relays() {
		if r.pulls[relay.ID] == nil {
			r.pulls[relay.ID] = lv.acceptor.newMerge(now)
		}
		lanes, p := r.pulls[relay.ID].lanes, lv.peers.get(now, relay.ID)
		for i := range lanes {
			lv.askToRetrieve(now, p, &lanes[i])
		}
		missing += min(1, len(lanes))
	}
	mayLack := lv.roster.departed(lv.config.Self) && missing >= handOffCopies ||
		slices.ContainsFunc(slices.Collect(maps.Keys(r.cells)), func(cell Cell) bool { return cell.count(unheard) >= cell.majority() })
	return missing == 0 || !mayLack && now >= h.stopsAt || now.Sub(h.stopsAt) >= Lease
}

func (lv *leaver) askToRetrieve(now mono.Time, p *peer, l *lane) {
	if lv.roster.present(p.id) && l.retry.ready(now, p) {
		p.outbox.add(&message{kind: kindRetrieve, key: l.next, ticket: lv.tickets.next(now), digest: uint64(lv.config.Layout.Departed[lv.config.Self]), able: true})
	}
}

// onRetrieve answers with one item for each key, since a page can end only between two keys.
func (a *acceptor) onRetrieve(p *peer, m *message) {
	items, inherited, own := map[Key]message{}, 0, 0
	add := func(key Key, count *int) bool {
		if laneOf(key) != laneOf(m.key) {
			return false
		}
		if item := a.retrievable(p, m, key); item.kind != 0 {
			items[key], *count = item, *count+1
		}
		return *count <= maxCopies
	}
	a.lastCopies.byKey.from(m.key)(func(held *[]*lastCopy) bool { return add((*held)[0].key, &inherited) })
	a.replica.from(m.key)(func(rep *replica) bool { return add(rep.key, &own) })
	copies, page := slices.Collect(maps.Values(items)), message{kind: kindRetrieved, key: m.key, ticket: m.ticket}
	sortByKey(copies)
	page.fill(copies)
	p.outbox.add(&page)
}

// retrievable returns what a leaver needs of a key, or else a message of no kind.
func (a *acceptor) retrievable(p *peer, request *message, key Key) (item message) {
	if held := a.lastCopies.byKey.get(key); held != nil {
		for _, last := range *held {
			if last.member == p.id && last.boot() == uint32(request.digest) && (request.able || last.counts()) {
				return last.message(kindLastCopy)
			}
			if !last.entry.ended {
				item = message{key: key, cell: last.cell, keep: max(item.keep, last.keep)}
			}
		}
	}
	if rep := a.replica.get(key); rep != nil && !p.self && rep.entry.version > 0 && !rep.entry.ended {
		item = copyOf(rep)
	}
	if !request.able || !item.cell.has(p.id) {
		return message{}
	}
	item.kind = kindAccept
	return item
}

func (lv *leaver) onRetrieved(now mono.Time, p *peer, from *header, m *message) {
	if lv.progress == nil || lv.acceptor.hasStopped || lv.progress.pulled.pulls[p.id] == nil {
		return
	}
	pull := lv.progress.pulled.pulls[p.id]
	i := lv.acceptor.laneFor(pull, m)
	if i < 0 {
		return
	}
	for j := range m.copies {
		lv.takeRetrieved(now, p, from, &m.copies[j])
	}
	if m.last {
		pull.lanes = slices.Delete(pull.lanes, i, i+1)
	} else {
		pull.lanes[i] = lane{next: m.key, since: lv.tickets.next(now)}
		lv.askToRetrieve(now, p, &pull.lanes[i])
	}
}

func (lv *leaver) takeRetrieved(now mono.Time, p *peer, from *header, item *message) {
	rec, earlier := lv.acceptor.rebased(now, from, item), &lv.progress.pulled.earlier
	switch {
	case !rec.cell.has(lv.config.Self):
	case item.kind == kindAccept && rec.entry.version == 0:
		lv.acceptor.store(now, &rec)
	case item.kind == kindAccept:
		item.keep, item.entry = rec.keep, rec.entry
		lv.acceptor.takeCopy(now, p, item)
	case earlier.get(rec.key) == nil: // a kindCopy is from release 93fcb809, and counts
		earlier.insert(rec.key, lv.ownCopy(rec, item.kind == kindCopy || item.digest&1 == 1))
	}
}

func (lv *leaver) ownCopy(rec record, counts bool) *lastCopy {
	if counts {
		return &lastCopy{rec, lv.config.Self, lv.acceptor.boot}
	}
	return &lastCopy{rec, lv.config.Self, lv.acceptor.boot - 1}
}

// ownCopies are this member's records, and its earlier copies with all that it has taken since.
func (lv *leaver) ownCopies() *table[lastCopy] {
	copies := &lv.progress.pulled.earlier
	for rep := range lv.acceptor.replica.all() {
		last := copies.get(rep.key)
		if last == nil || last.lost() {
			rec := rep.record
			unsure := lv.roster.departed(lv.config.Self) && rep.entry.blank() // an earlier copy may be out of reach
			lost := unsure || rep.doubt != nil || rep.entry.void()
			if lost {
				rec.entry = voidEntry
			}
			copies.remove(rep.key)
			copies.insert(rep.key, lv.ownCopy(rec, lv.acceptor.counts(rep) && !lost))
		} else if !rep.entry.void() { // coming back with empty disks voids a record
			if rep.promised.compare(last.promised) > 0 {
				last.promised = rep.promised
			}
			last.keep = max(last.keep, rep.keep)
			last.entry.absorb(&rep.entry)
		}
	}
	return copies
}
