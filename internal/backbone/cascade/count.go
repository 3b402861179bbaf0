package cascade

import (
	"time"

	"trunkline/internal/backbone/mesh"
	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
)

// Heads are counted in two steps. Each relay reports its clients to its region, and one of them
// reports their sum to the other regions. So a relay hears from its own region's relays and from one
// of each other region, however large the meeting is.

// countEvery limits how often a relay reports, and how often the total changes.
const countEvery = 2 * time.Second

// count reports this relay's clients, and its region's if it is the one to, and adds up the total.
func (n *Node) count(now mono.Time, m *meeting) {
	self, clients := n.Mesh.Self(), m.clients()
	n.report(now, m, presenceEntry, clients)
	total, first := n.regionCount(m)
	tally := m.entries.Get(keyOf(tallyEntry, self))
	held := tally != nil && tally.state == live && n.Mesh.Reachable(tally.home)
	if held && tally.home == self || !held && first == self {
		n.writeTally(now, m)
	}
	for key, e := range m.entries.All() {
		if key.kind == tallyEntry && e.home.Region != self.Region && n.Mesh.Reachable(e.home) {
			total += e.clients
		}
	}
	if total != m.count {
		m.count = total
		n.tell(m, feed.CountChanged{Meeting: m.name, Count: total})
	}
}

// regionCount adds up the clients in this relay's part, and names the relay with the lowest id that has any.
func (n *Node) regionCount(m *meeting) (clients int, first *mesh.Relay) {
	for key, e := range m.entries.All() {
		if key.kind == presenceEntry && e.clients > 0 && n.Mesh.Reachable(e.home) {
			if clients += e.clients; first == nil || e.home.ID < first.ID {
				first = e.home
			}
		}
	}
	return clients, first
}

// writeTally ends the tally if this relay has no client, since it then no longer hears of the others'.
func (n *Node) writeTally(now mono.Time, m *meeting) {
	var clients int
	if m.clients() > 0 {
		clients, _ = n.regionCount(m)
	}
	n.report(now, m, tallyEntry, clients)
}

// report writes a count with the pin, unless the directory says that already.
func (n *Node) report(now mono.Time, m *meeting, kind entryKind, clients int) {
	key := keyOf(kind, n.Mesh.Self())
	var reported listing
	if old := m.entries.Get(key); old != nil && old.home == n.Mesh.Self() {
		reported = old.listing
	}
	if clients == 0 && reported.clients > 0 {
		n.originate(now, m, key, listing{state: ended, pin: m.pin})
	} else if fresh := (listing{clients: clients, pin: m.pin}); clients > 0 && fresh != reported {
		n.originate(now, m, key, fresh)
	}
}

// Listen tells the relays that serve a meeting whether this one wants to hear from them, through
// their OnListener.
func (n *Node) Listen(now mono.Time, meeting string, listens bool) {
	says := listing{state: ended}
	if listens {
		says.state = live
	}
	n.originate(now, n.meeting(meeting), keyOf(listenerEntry, n.Mesh.Self()), says)
}
