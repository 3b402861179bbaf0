package quorum

import (
	"maps"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// Holders move their records off a member that is leaving. A record with no holder cannot move, and its token names
// only the old cell. So the member catches up (retrieve.go), stops answering for good, and hands its last copies off to
// relays that stay. A resume takes those for the answers that the member would have given (inherit.go).

const (
	// moveSpan is how long holders get to move, before the member stops answering.
	moveSpan = 2 * time.Second
	// handOffWindow is how many copies are under way to an heir at a time.
	handOffWindow = 128
	// handOffCopies outlast one crash.
	handOffCopies = 2
)

// leaver hands off an acceptor's records when its relay leaves.
type leaver struct {
	*common
	acceptor   *acceptor
	endings    *endings
	lastCopies *lastCopies
	progress   *handOff // nil unless it is leaving
}

// handOff is the progress of a member that leaves.
type handOff struct {
	stopsAt mono.Time
	pulled  retrieval
	copies  []message
	heirs   map[cluster.RelayID]*heir
}

type heir struct {
	sent    int            // how many of the copies
	unsaved map[ticket]int // which of those it has yet to confirm
	due     mono.Time
}

// HandOff has a relay that is leaving hand its records off. It returns the relay's boot once others have saved them, or else zero.
func (lv *leaver) HandOff(now mono.Time) uint32 {
	if lv.progress == nil {
		lv.progress = &handOff{stopsAt: now.Add(moveSpan), heirs: map[cluster.RelayID]*heir{}, pulled: lv.newRetrieval()}
	}
	h := lv.progress
	if !lv.acceptor.hasStopped && (!lv.retrieve(now) || now < h.stopsAt && lv.acceptor.storesLive(now)) {
		return 0
	}
	if !lv.acceptor.hasStopped {
		lv.acceptor.hasStopped, h.copies = true, lv.lastWords()
	}
	heirs, done := lv.heirs(now), 0
	for _, id := range heirs {
		if lv.sendLastWords(now, id) {
			done++
		}
	}
	if done == 0 || done < min(handOffCopies, len(heirs)) || !lv.endings.Drained() {
		return 0
	}
	return lv.acceptor.boot
}

// answers is also false of a later process, until the others know that it is back.
func (a *acceptor) answers() bool {
	return !a.hasStopped && !a.config.Layout.Unadmitted
}

func (a *acceptor) storesLive(now mono.Time) bool {
	for rep := range a.replica.all() {
		if rep.entry.liveAt(a.age(now)) {
			return true
		}
	}
	return false
}

// lastWords has this member's copies, and those that it has had from others.
func (lv *leaver) lastWords() (copies []message) {
	for _, last := range slices.AppendSeq(lv.lastCopies.all(), lv.ownCopies().all()) {
		copies = append(copies, last.message(kindHandOff))
	}
	return copies
}

// heirs are the nearest active relays in reach whose disks work, in as many zones as can be.
func (lv *leaver) heirs(now mono.Time) (heirs []cluster.RelayID) {
	layout := lv.config.Layout
	self, _ := layout.Find(lv.config.Self)
	for _, region := range layout.Nearest(self.Region) {
		for _, relay := range cluster.Spread(cluster.ActiveOf(lv.roster.presentIn(layout.Regions[region])), self.ID) {
			if len(heirs) == minCell || relay.ID == self.ID {
				continue
			}
			p := lv.peers.get(now, relay.ID)
			if now.Sub(p.heardAt) >= pingInterval { // only its packets tell of its disk
				p.outbox.add(&message{kind: kindPing, ticket: lv.tickets.next(now)})
			}
			if !p.failing {
				heirs = append(heirs, relay.ID)
			}
		}
	}
	return heirs
}

// sendLastWords reports whether an heir has saved them all.
func (lv *leaver) sendLastWords(now mono.Time, to cluster.RelayID) bool {
	copies, h := lv.progress.copies, lv.progress.heirs[to]
	if h == nil {
		h = &heir{unsaved: map[ticket]int{}}
		lv.progress.heirs[to] = h
	}
	if len(h.unsaved) == 0 {
		h.due = now
		for ; h.sent < len(copies) && len(h.unsaved) < handOffWindow; h.sent++ {
			h.unsaved[lv.tickets.next(now)] = h.sent
		}
	}
	if now >= h.due {
		h.due = now.Add(pingInterval)
		for _, t := range slices.Sorted(maps.Keys(h.unsaved)) {
			m := copies[h.unsaved[t]]
			m.ticket = t
			lv.peers.get(now, to).outbox.add(&m)
		}
	}
	return len(h.unsaved) == 0
}

// rebase gives an age of another relay's count by one's own.
func rebase(theirs age, from *header, own age) age { return max(own+theirs, from.age) - from.age }

// rebased copies a message's record, with this relay's ages.
func (a *acceptor) rebased(now mono.Time, from *header, m *message) record {
	rec := *m.record()
	rec.keep, rec.entry.expires = rebase(m.keep, from, a.age(now)), rebase(m.entry.expires, from, a.age(now))
	rec.entry.value.Data = slices.Clone(m.entry.value.Data)
	return rec
}

// onHandOff takes nothing once this relay has said its own last words.
func (a *acceptor) onHandOff(now mono.Time, p *peer, h *header, m *message) {
	if len(m.sources) != 1 || m.cell.size == 0 || !a.answers() {
		return
	}
	if last := (&lastCopy{a.rebased(now, h, m), m.sources[0], uint32(m.digest)}); a.lastCopies.keep(last) {
		a.disk.lastCopies = append(a.disk.lastCopies, last)
	}
	a.disk.whenSaved(p, &message{kind: kindHandedOff, ticket: m.ticket})
}

func (lv *leaver) onHandedOff(now mono.Time, p *peer, m *message) {
	if lv.progress != nil && lv.progress.heirs[p.id] != nil {
		delete(lv.progress.heirs[p.id].unsaved, m.ticket)
		lv.sendLastWords(now, p.id)
	}
}
