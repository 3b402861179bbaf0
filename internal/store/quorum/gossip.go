package quorum

import (
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// Ended bits spread to every relay, so they outlive their cell and its region. A region's hub is its first relay in
// reach. The others tell only the hub. It tells them, and the hubs at the far ends of its trunks.

// blocksPerPacket is how many are under way to a listener at a time.
const blocksPerPacket = pageRoom / blockSize

// endings has the ended bits, and spreads them.
type endings struct {
	*common
	keys      endedKeys
	grew      bool // since heedNewBits
	listeners []*peer
	draining  bool
}

// gossip is what a listener may still lack.
type gossip struct {
	untold []*block // the newest is last, and goes first
	sent   []*block
	ticket ticket // of the message that had those
	due    mono.Time
	// From Drain on, owed are the blocks that it lacked then, and flights the messages that it has not answered.
	owed    []*block
	flights map[ticket][]*block
}

// chooseListeners is called when the relays in reach have changed.
func (e *endings) chooseListeners(now mono.Time) {
	layout, former := e.config.Layout, e.listeners
	self, _ := layout.Find(e.config.Self)
	isHub := e.draining || e.roster.presentIn(layout.Regions[self.Region])[0].ID == self.ID
	e.listeners = nil
	for i, region := range layout.Regions {
		var relays []cluster.Relay
		switch present := e.roster.presentIn(region); {
		case i == self.Region && isHub:
			relays = present
		case i == self.Region || isHub && layout.Adjacent(i, self.Region):
			relays = present[:min(1, len(present))]
		}
		for _, relay := range relays {
			if relay.ID != self.ID {
				e.listeners = append(e.listeners, e.peers.get(now, relay.ID))
			}
		}
	}
	for _, p := range slices.Concat(former, e.listeners) {
		if slices.Contains(former, p) != slices.Contains(e.listeners, p) {
			e.restartGossip(p)
		}
	}
}

func (e *endings) restartGossip(p *peer) {
	p.gossip = (gossip{})
	if slices.Contains(e.listeners, p) {
		p.gossip.untold = e.keys.oldestFirst()
	}
	if e.draining {
		p.gossip.owe()
	}
}

// driveGossip sends what is due, and returns when more will be. News is gathered for a pingInterval.
func (e *endings) driveGossip(now mono.Time) mono.Time {
	next := mono.Never
	for _, p := range e.listeners {
		g := &p.gossip
		if g.done() {
			continue
		}
		if now >= g.due {
			if e.draining && len(g.sent) > 0 {
				p.outbox.add(&message{kind: kindPing, ticket: e.tickets.next(now)}) // its answer tells of a disk that fails
			}
			unsaved := slices.DeleteFunc(g.sent, func(b *block) bool { return slices.Contains(g.untold, b) })
			g.untold = slices.Concat(unsaved, g.untold)
			rest := max(0, len(g.untold)-blocksPerPacket)
			g.untold, g.sent, g.ticket, g.due = g.untold[:rest], slices.Clone(g.untold[rest:]), e.tickets.next(now), now.Add(pingInterval)
			if len(g.owed) > 0 {
				g.flights[g.ticket] = slices.Clone(g.sent)
			}
			m := message{kind: kindBits, ticket: g.ticket}
			for _, b := range g.sent {
				m.copies = append(m.copies, e.copyOfBlock(b))
			}
			p.outbox.add(&m)
		}
		next = min(next, g.due)
	}
	return next
}

func (g *gossip) owe() { g.owed, g.flights = slices.Concat(g.untold, g.sent), map[ticket][]*block{} }

func (g *gossip) done() bool { return len(g.untold)+len(g.sent) == 0 }

func (e *endings) copyOfBlock(b *block) message {
	return copyOf(&replica{record: b.note(e.noteCell())})
}

func (e *endings) onBits(p *peer, m *message) {
	for i := range m.copies {
		e.takeNote(p, m.copies[i].record())
	}
	e.disk.whenSaved(p, &message{kind: kindBitsSaved, ticket: m.ticket, digest: e.keys.digest()})
}

func (e *endings) onBitsSaved(now mono.Time, p *peer, m *message) {
	g := &p.gossip
	g.owed = slices.DeleteFunc(g.owed, func(b *block) bool { return slices.Contains(g.flights[m.ticket], b) })
	delete(g.flights, m.ticket)
	if e.tickets.issued(m.ticket, p.bootSeen) && m.digest == e.keys.digest() { // a slow trunk or disk answers only after the next has gone
		g.untold, g.sent, g.owed = nil, nil, nil
	}
	if m.ticket != g.ticket {
		return
	}
	g.sent = nil
	if len(g.untold) >= blocksPerPacket || e.draining {
		g.due = now
	}
}

// Drain has a relay that is about to stop tell its bits as a hub does, since its hub may be stopping too.
func (e *endings) Drain(now mono.Time) {
	e.draining = true
	e.chooseListeners(now)
	for _, p := range e.listeners {
		p.gossip.due = now
		p.gossip.owe()
	}
}

// Drained reports whether the listeners whose disks work have saved every bit that was here at Drain.
func (e *endings) Drained() bool {
	return e.draining && !slices.ContainsFunc(e.listeners, func(p *peer) bool { return len(p.gossip.owed) > 0 && !p.gossip.done() && !p.failing })
}
