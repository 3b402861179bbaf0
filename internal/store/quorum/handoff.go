package quorum

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/config/cluster"
	"trunkline/internal/sys/mono"
)

// Holders move their records off a member that is leaving. A record with no holder cannot move, and its token names
// only the old cell. So the member stops answering for good, and hands its last copies off to relays that stay.
//
// A resume that cannot get a majority asks every relay for those. Together with the promises of the members that
// stay, they include one of every majority, and the cell can take no later write. The holder goes on alone from the newest.
// A copy counts only while the layout names the process that made it. If its relay is back, every member must be heard too.
// A relay that is back answers like any member for a record that it has. For one that it lacks, only its last copy counts.

const (
	// moveSpan is how long holders get to move, before the member stops answering.
	moveSpan = 2 * time.Second
	// handOffWindow is how many copies are under way to an heir at a time.
	handOffWindow = 128
	// handOffCopies outlast one crash.
	handOffCopies = 2
)

// handOff is the progress of a member that leaves.
type handOff struct {
	stopsAt mono.Time
	stopped bool
	earlier retrieval
	copies  []message
	heirs   map[cluster.RelayID]*heir
}

type heir struct {
	sent    int            // how many of the copies
	unsaved map[ticket]int // which of those it has yet to confirm
	due     mono.Time
}

// lastCopy is what a member that has left held of a record. Its ages are those of the relay that has it.
type lastCopy struct {
	record
	boot uint32
}

// copyOwner has the boot, so that the copies of two leaves never replace each other: an heir cannot tell which is later.
type copyOwner struct {
	key    Key
	member cluster.RelayID
	boot   uint32
}

// inheritance is what a claim has found of such copies.
type inheritance struct {
	members uint8 // a bit for each
	kept    uint8 // and for each that stays, and cannot recover without them, but has its log
	blank   uint8 // and for each of those that has shown no write
	best    entry // of the copies, and of the answers that are not void
	askAt   mono.Time
}

func (i *inheritance) notePromise(member int, promise *message) {
	if !promise.entry.void() {
		i.best.absorb(&promise.entry)
	}
	if promise.fresh {
		i.kept |= 1 << member
		if promise.entry.blank() {
			i.blank |= 1 << member
		}
	}
}

// blank reports whether e shows no write, as after a return with an empty disk.
func (e *entry) blank() bool { return e.version == 0 || e.void() }

func (c *lastCopy) message(kind kind, member cluster.RelayID) message {
	m := copyOf(&replica{record: c.record})
	m.kind, m.sources, m.digest = kind, []cluster.RelayID{member}, uint64(c.boot)
	m.entry.value.Data = slices.Clone(m.entry.value.Data) // a tombstone may yet replace it
	return m
}

// HandOff has a relay that is leaving hand its records off. It returns the relay's boot once others have saved them, or else zero.
func (n *Node) HandOff(now mono.Time) uint32 {
	if n.handOff == nil {
		n.handOff = &handOff{stopsAt: now.Add(moveSpan), heirs: map[cluster.RelayID]*heir{}, earlier: retrieval{pulls: map[cluster.RelayID]*merge{}}}
	}
	h := n.handOff
	if !h.stopped && (!n.retrieve(now) || now < h.stopsAt && n.storesLive(now)) {
		return 0
	}
	if !h.stopped {
		h.stopped, h.copies = true, n.lastWords()
	}
	heirs, done := n.heirs(), 0
	for _, id := range heirs {
		if n.sendLastWords(now, id) {
			done++
		}
	}
	if done == 0 || done < min(handOffCopies, len(heirs)) || !n.Drained() {
		return 0
	}
	return n.boot
}

// answers is also false of a later process, until the others know that it is back.
func (n *Node) answers() bool {
	return (n.handOff == nil || !n.handOff.stopped) && !n.config.Layout.Unadmitted
}

func (n *Node) storesLive(now mono.Time) bool {
	for rep := range n.replica.all() {
		if rep.entry.liveAt(n.age(now)) {
			return true
		}
	}
	return false
}

// lastWords has this member's copies, and those that it has had from others.
func (n *Node) lastWords() (copies []message) {
	for own := range n.ownCopies().all() {
		copies = append(copies, (&lastCopy{*own, n.boot}).message(kindHandOff, n.config.Self))
	}
	for owner, last := range n.lastCopies.All() {
		copies = append(copies, last.message(kindHandOff, owner.member))
	}
	return copies
}

// heirs are the nearest active relays in reach, in as many zones as can be.
func (n *Node) heirs() (heirs []cluster.RelayID) {
	layout := n.config.Layout
	self, _ := layout.Find(n.config.Self)
	for _, region := range layout.Nearest(self.Region) {
		for _, relay := range cluster.Spread(cluster.ActiveOf(n.presentIn(layout.Regions[region])), self.ID) {
			if len(heirs) < minCell && relay.ID != self.ID {
				heirs = append(heirs, relay.ID)
			}
		}
	}
	return heirs
}

// sendLastWords reports whether an heir has saved them all.
func (n *Node) sendLastWords(now mono.Time, to cluster.RelayID) bool {
	copies, h := n.handOff.copies, n.handOff.heirs[to]
	if h == nil {
		h = &heir{unsaved: map[ticket]int{}}
		n.handOff.heirs[to] = h
	}
	if len(h.unsaved) == 0 {
		h.due = now
		for ; h.sent < len(copies) && len(h.unsaved) < handOffWindow; h.sent++ {
			h.unsaved[n.newTicket(now)] = h.sent
		}
	}
	if now >= h.due {
		h.due = now.Add(pingInterval)
		for _, t := range slices.Sorted(maps.Keys(h.unsaved)) {
			m := copies[h.unsaved[t]]
			m.ticket = t
			n.peer(now, to).outbox.add(&m)
		}
	}
	return len(h.unsaved) == 0
}

func (n *Node) handleHandOff(now mono.Time, p *peer, h *header, m *message) {
	switch m.kind {
	case kindHandOff:
		n.onHandOff(now, p, h, m)
	case kindHandedOff:
		if n.handOff != nil && n.handOff.heirs[p.id] != nil {
			delete(n.handOff.heirs[p.id].unsaved, m.ticket)
			n.sendLastWords(now, p.id)
		}
	case kindSeek:
		for _, member := range m.cell.Members() {
			if last := n.lastCopies.Get(n.currentOwner(m.key, member)); last != nil {
				answer := last.message(kindLastCopy, member)
				answer.ticket = m.ticket
				p.outbox.add(&answer)
			}
		}
	case kindLastCopy:
		n.onLastCopy(now, h, m)
	case kindRetrieve:
		n.onRetrieve(p, m)
	case kindRetrieved:
		n.onRetrieved(now, p, h, m)
	case kindRetire:
		n.onRetire(now, p, m)
	case kindRetired:
		n.onRetired(now, p, m)
	default:
	}
}

// rebase gives an age of another relay's count by one's own.
func rebase(theirs age, from *header, own age) age { return max(own+theirs, from.age) - from.age }

// rebased copies a message's record, with this relay's ages.
func (n *Node) rebased(now mono.Time, from *header, m *message) record {
	rec := *m.record()
	rec.keep, rec.entry.expires = rebase(m.keep, from, n.age(now)), rebase(m.entry.expires, from, n.age(now))
	rec.entry.value.Data = slices.Clone(m.entry.value.Data)
	return rec
}

// onHandOff takes nothing once this relay has said its own last words.
func (n *Node) onHandOff(now mono.Time, p *peer, h *header, m *message) {
	if len(m.sources) != 1 || m.cell.size == 0 || !n.answers() {
		return
	}
	last := &lastCopy{n.rebased(now, h, m), uint32(m.digest)}
	owner := copyOwner{m.key, m.sources[0], last.boot}
	if held := n.lastCopies.Get(owner); held == nil || last.entry.newerThan(&held.entry) {
		n.lastCopies.Set(owner, last)
		n.disk.lastCopies = append(n.disk.lastCopies, owner)
	}
	n.disk.whenSaved(p, &message{kind: kindHandedOff, ticket: m.ticket})
}

func (n *Node) onLastCopy(now mono.Time, from *header, m *message) {
	h := n.holders.get(m.key)
	if h == nil || h.claim == nil || len(m.sources) != 1 || !n.issued(m.ticket, h.round.began) {
		return
	}
	c, member := h.claim, slices.Index(h.cell.Members(), m.sources[0])
	switch {
	case member < 0 || n.config.Layout.Departed[m.sources[0]] != uint32(m.digest):
	case m.promised.counter > h.entry.epoch.counter:
		n.close(h, ErrSuperseded)
	default:
		m.entry.expires = rebase(m.entry.expires, from, c.age)
		c.inherited.members |= 1 << member
		c.inherited.best.absorb(&m.entry)
		c.best.absorb(&m.entry)
		n.driveBy(now)
	}
}

// inherit ends a resume's claim that the members who have left would have had to answer. It returns when it must next be called.
func (n *Node) inherit(now mono.Time, h *Holder) mono.Time {
	c, layout := h.claim, n.config.Layout
	if c == nil || c.held != (epoch{}) || h.closed != nil || !h.seated || h.cell.count(n.departed) == 0 {
		return mono.Never
	}
	if guess := c.began.Add(guessAfter); now < guess && h.cell.count(n.stays) >= h.cell.majority() {
		return guess
	}
	if now.Sub(c.began) >= Timeout && !c.postponed && h.round.reached(n.votesNeeded(&h.cell)) != 0 {
		n.adopt(now, h) // see awaitsLastCopies
		return now.Add(guessAfter)
	}
	if n.mayInherit(h) {
		c.best = entry{}
		c.best.absorb(&c.inherited.best)
		if c.best.final() {
			n.setBit(h.name)
			n.close(h, ErrEnded)
			return mono.Never
		}
		if h.inUse && !h.entry.ended && c.best.liveAt(c.age) && c.best.value.Rank >= h.floor {
			h.inherits = true
			n.goOnFrom(now, h, c.value(), false)
			return mono.Never
		}
	}
	if now >= c.inherited.askAt {
		c.inherited.askAt = now.Add(max(guessAfter, now.Sub(c.began)/2))
		for _, relay := range layout.Relays() {
			n.peer(now, relay.ID).outbox.add(&message{kind: kindSeek, key: h.key, cell: h.cell, ticket: n.newTicket(now)})
		}
	}
	return c.inherited.askAt
}

func (n *Node) currentOwner(key Key, member cluster.RelayID) copyOwner {
	return copyOwner{key, member, n.config.Layout.Departed[member]}
}

func (n *Node) departed(member cluster.RelayID) bool { return n.config.Layout.Departed[member] != 0 }

func (n *Node) hasLeft(member cluster.RelayID) bool { return n.departed(member) && !n.stays(member) }

// awaitsLastCopies reports whether a majority that has shown nothing may be relays that have left, and are back with empty disks.
func (n *Node) awaitsLastCopies(now mono.Time, h *Holder) bool {
	c := h.claim
	return c.best.blank() && c.held == (epoch{}) && h.cell.count(n.departed) > 0 && now.Sub(c.began) < Timeout
}

// mayInherit wants most relays in reach, since the layout may otherwise be old.
func (n *Node) mayInherit(h *Holder) bool {
	c, witnesses := h.claim, h.claim.inherited.members
	anyBack := slices.ContainsFunc(h.cell.Members(), func(member cluster.RelayID) bool { return n.departed(member) && n.stays(member) })
	for i, member := range h.cell.Members() {
		if n.stays(member) && (anyBack || n.present(member)) && c.heard&(1<<i) == 0 {
			return false
		}
		lost := c.promises[i].void()
		if n.departed(member) {
			lost = c.promises[i].blank()
			c.inherited.kept &^= c.inherited.blank & (1 << i)
		}
		if answered := h.round.votes[i].answered; answered != 0 && answered >= h.round.floor && !lost {
			witnesses |= 1 << i
		}
	}
	recovers := bits.OnesCount8(witnesses|c.inherited.kept) > h.cell.mergeSources() // as many copies as a restarted member would merge
	enough := c.inherited.members != 0 && (bits.OnesCount8(witnesses) >= h.cell.majority() || recovers)
	outdated := n.retired(h) || n.ended.has(outdatedKey(h.key, c.inherited.best.epoch.counter))
	return enough && c.rival == (epoch{}) && !outdated && 2*len(n.absent) < len(n.config.Layout.Relays())
}

// lastCopyNotes has two for each: one with all but the value, and then one with that, unless it is empty.
func (n *Node) lastCopyNotes(snapshot bool) (notes []record) {
	owners := n.disk.lastCopies
	if snapshot {
		owners = nil
		for owner := range n.lastCopies.All() {
			owners = append(owners, owner)
		}
	}
	for _, owner := range owners {
		last := n.lastCopies.Get(owner)
		if last == nil {
			continue
		}
		bare, cell := last.record, n.noteCell()
		bare.entry.value.Data, cell.Membership = nil, uint32(owner.member)
		notes = append(notes, newNote(noteLastCopy, owner.key, cell, bare.append(pack.Writer{}.Uint32(last.boot))))
		if value := last.entry.value.Data; len(value) > 0 {
			notes = append(notes, newNote(noteLastValue, owner.key, cell, value))
		}
	}
	return notes
}

func (n *Node) loadLastCopy(note *record, r *pack.Reader) {
	if note.entry.value.Rank == noteLastCopy {
		n.lastLoaded = copyOwner{note.key, cluster.RelayID(note.cell.Membership), r.Uint32()}
		n.lastCopies.Set(n.lastLoaded, &lastCopy{readRecord(r), n.lastLoaded.boot})
	} else if last := n.lastCopies.Get(n.lastLoaded); last != nil {
		last.entry.value.Data = slices.Clone(r.Rest())
	}
}

// forgetLastCopies returns the size of those that it keeps, and whether it has dropped any.
func (n *Node) forgetLastCopies(clock age) (size int, dropped bool) {
	for owner, last := range n.lastCopies.All() {
		if last.keep < clock {
			n.lastCopies.Delete(owner)
			dropped = true
		} else {
			size += 2 * last.size()
		}
	}
	return size, dropped
}
