package quorum

import (
	"math/bits"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// A resume that cannot get a majority asks every relay for the last copies of the members that have left. It needs what
// it would need if those still ran: a majority whose word counts, or else what a recovery would read, which the members
// that stay can no longer finish. Either includes one of every majority, and the cell can take no later write.
// The holder goes on alone from the newest.
//
// A copy is used only while the layout names the process that made it. If its relay is back, every member must be heard too.
// A relay that is back answers like any member for a record that it has. For one that it lacks, only its last copy speaks.

// inheritance is what a claim has found. Each set has a bit for each member.
type inheritance struct {
	copies   uint8 // its last copy has come
	logged   uint8 // and is from a log that it had kept
	counting uint8 // and counts
	kept     uint8 // its answer does not count, but is from a log that it has kept
	blank    uint8 // its latest answer shows no write
	best     entry // of the copies, and of the answers that are not void
	askAt    mono.Time
}

func (i *inheritance) notePromise(member int, promise *message) {
	i.blank &^= 1 << member
	if promise.entry.blank() {
		i.blank |= 1 << member
	}
	if promise.entry.void() {
		return
	}
	i.best.absorb(&promise.entry)
	if promise.fresh {
		i.kept |= 1 << member
	}
}

// blank reports whether e shows no write, as after a return with an empty disk.
func (e *entry) blank() bool { return e.version == 0 || e.void() }

func (pr *proposer) onLastCopy(now mono.Time, from *header, m *message) {
	h := pr.holders.get(m.key)
	if h == nil || h.claim == nil || len(m.sources) != 1 || !pr.tickets.issued(m.ticket, h.round.began) {
		return
	}
	c, last := h.claim, &lastCopy{*m.record(), m.sources[0], uint32(m.digest)}
	member := slices.Index(h.cell.Members(), last.member)
	if member < 0 || !pr.roster.isCurrent(last) {
		return
	}
	if last.promised.counter > h.entry.epoch.counter {
		pr.close(h, ErrSuperseded)
		return
	}
	c.inherited.copies |= 1 << member
	if last.counts() {
		c.inherited.counting |= 1 << member
	}
	if !last.lost() {
		last.entry.expires = rebase(last.entry.expires, from, c.age)
		c.inherited.logged |= 1 << member
		c.inherited.best.absorb(&last.entry)
		c.best.absorb(&last.entry)
	}
	pr.timer.driveBy(now)
}

// inherit ends a resume's claim that the members who have left would have had to answer. It returns when it must next be called.
func (pr *proposer) inherit(now mono.Time, h *Holder) mono.Time {
	c, layout := h.claim, pr.config.Layout
	if c == nil || c.held != (epoch{}) || h.closed != nil || !h.seated || h.cell.count(pr.roster.departed) == 0 {
		return mono.Never
	}
	if guess := c.began.Add(guessAfter); now < guess && h.cell.count(pr.roster.stays) >= h.cell.majority() {
		return guess
	}
	if now.Sub(c.began) >= Timeout && !c.postponed && h.round.reached(pr.votesNeeded(&h.cell)) != 0 {
		pr.adopt(now, h) // see awaitsLastCopies
		return now.Add(guessAfter)
	}
	if pr.mayInherit(h) {
		c.best = entry{}
		c.best.absorb(&c.inherited.best)
		if c.best.final() {
			pr.endings.setBit(h.name)
			pr.close(h, ErrEnded)
			return mono.Never
		}
		if h.inUse && !h.entry.ended && c.best.liveAt(c.age) && c.best.value.Rank >= h.floor {
			h.inherits = true
			pr.goOnFrom(now, h, c.value(), false)
			return mono.Never
		}
	}
	if now >= c.inherited.askAt {
		c.inherited.askAt = now.Add(max(guessAfter, now.Sub(c.began)/2))
		for _, relay := range layout.Relays() {
			pr.peers.get(now, relay.ID).outbox.add(&message{kind: kindSeek, key: h.key, cell: h.cell, ticket: pr.tickets.next(now)})
		}
	}
	return c.inherited.askAt
}

// awaitsLastCopies reports whether a majority that has shown nothing may be relays that have left, and are back with empty disks.
func (pr *proposer) awaitsLastCopies(now mono.Time, h *Holder) bool {
	c := h.claim
	return c.best.blank() && c.held == (epoch{}) && h.cell.count(pr.roster.departed) > 0 && now.Sub(c.began) < Timeout
}

// mayInherit wants most relays in reach, since the layout may otherwise be old.
func (pr *proposer) mayInherit(h *Holder) bool {
	c, found := h.claim, &h.claim.inherited
	counting, kept := found.counting, found.kept
	anyBack := slices.ContainsFunc(h.cell.Members(), func(member cluster.RelayID) bool { return pr.roster.departed(member) && pr.roster.stays(member) })
	for i, member := range h.cell.Members() {
		if pr.roster.stays(member) && (anyBack || pr.roster.present(member)) && c.heard&(1<<i) == 0 {
			return false
		}
		lost := c.promises[i].void()
		if pr.roster.departed(member) {
			lost = c.promises[i].blank()
			kept &^= found.blank & (1 << i)
		}
		if answered := h.round.votes[i].answered; answered != 0 && answered >= h.round.floor && !lost {
			counting |= 1 << i
		}
	}
	logs := counting | kept | found.logged
	recovers := bits.OnesCount8(logs) >= h.cell.Witnesses() && bits.OnesCount8(logs|c.heard|found.copies) > h.cell.mergeSources()
	enough := found.copies != 0 && (bits.OnesCount8(counting) >= h.cell.majority() || recovers)
	outdated := pr.endings.retiredFor(h, &found.best) || pr.endings.keys.has(outdatedKey(h.key, found.best.epoch.counter))
	return enough && c.rival == (epoch{}) && !outdated && 2*len(pr.roster.absent) < len(pr.config.Layout.Relays())
}
