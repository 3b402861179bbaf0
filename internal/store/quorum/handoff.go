package quorum

import (
	"maps"
	"slices"
	"time"

	"trunkline/internal/config/cluster"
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

// handOff is the progress of a member that leaves.
type handOff struct {
	stopsAt mono.Time
	stopped bool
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
func (n *Node) HandOff(now mono.Time) uint32 {
	if n.handOff == nil {
		n.handOff = &handOff{stopsAt: now.Add(moveSpan), heirs: map[cluster.RelayID]*heir{}, pulled: n.newRetrieval()}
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
	for _, last := range slices.AppendSeq(n.allLastCopies(), n.ownCopies().all()) {
		copies = append(copies, last.message(kindHandOff))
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
		for _, last := range n.currentCopies(m.key) {
			answer := last.message(kindLastCopy)
			answer.ticket = m.ticket
			p.outbox.add(&answer)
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
	if last := (&lastCopy{n.rebased(now, h, m), m.sources[0], uint32(m.digest)}); n.keepLastCopy(last) {
		n.disk.lastCopies = append(n.disk.lastCopies, last)
	}
	n.disk.whenSaved(p, &message{kind: kindHandedOff, ticket: m.ticket})
}
