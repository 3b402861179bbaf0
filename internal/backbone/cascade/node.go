package cascade

import (
	"slices"
	"time"

	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/base/tagged"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// tick paces expiry and the other periodic work.
const tick = 100 * time.Millisecond

// Tap numbers a shard of the edge.
type Tap int

// Node is one relay's part of the cascade. After any input, to it or to its Mesh, call Advance.
type Node struct {
	*tables
	*directory
	*arbiter
	*headCounter
	*forwarder
	*inquirer

	// OnListener tells when another relay starts or stops to Listen to a meeting that this one serves
	// or carries. It must not call back.
	OnListener func(meeting string, relay cluster.RelayID, listens bool)
	// OnChange tells what this relay gains and loses. It must not call back.
	OnChange func(inspect.Change)
	// OnSender tells when a sender of video, on any relay, connects or loses its connection. It must not call back.
	OnSender func(meeting, participant string, connected bool)
	onSeat   func(meeting string, seat protocol.Seat, taken bool)

	nextTick mono.Time
}

// neighbour is a link that may carry media.
type neighbour struct {
	*mesh.Peer
	leads        mesh.RegionSet // it is the next hop to these
	roomy        bool           // all that is asked for may cross
	reallocate   bool
	owedWakeUp   bool // a wake-up is to follow the speaker's packets
	room         room
	backlog      backlog
	unaffordable media.LayerSet // as the Node's
}

// peerSet is a set of the relays of this region, and of its trunks. Each is named by its ticket.
type peerSet struct{ mesh.Tickets }

func (s peerSet) has(n *neighbour) bool { return s.Has(n.Ticket()) }

func (s *peerSet) add(n *neighbour) { s.Tickets = s.Or(n.Ticket()) }

func (s *peerSet) remove(n *neighbour) { s.Tickets = s.Without(n.Ticket()) }

// New returns the node of a relay that has just started. emit delivers an event to a tap, and must not call back.
func New(now mono.Time, config mesh.Config, emit func(Tap, feed.Event)) *Node {
	t := &tables{emit: emit, pins: map[string]pin{}}
	n := &Node{
		tables: t, OnListener: func(string, cluster.RelayID, bool) {}, OnChange: func(inspect.Change) {},
		OnSender: func(string, string, bool) {}, onSeat: func(string, protocol.Seat, bool) {},
	}
	n.directory = &directory{tables: t, observer: n}
	n.arbiter = &arbiter{tables: t, directory: n.directory}
	n.headCounter = &headCounter{tables: t, directory: n.directory, arbiter: n.arbiter}
	n.forwarder = &forwarder{tables: t, directory: n.directory}
	n.inquirer = &inquirer{tables: t, directory: n.directory, forwarder: n.forwarder}
	n.Mesh = mesh.New(now, config, (*upper)(n))
	n.started = n.Mesh.Version(now, 0) + 1 // the last process may have written in this millisecond
	return n
}

// Request takes what a tap sends.
func (n *Node) Request(now mono.Time, tap Tap, request feed.Request) {
	switch r := request.(type) {
	case *media.Packet:
		n.ingest(now, r)
	case feed.Watch:
		n.watch(now, tap, r)
	case feed.Want:
		n.want(now, tap, r)
	case feed.WantKeyframe:
		n.wantKeyframe(now, r)
	case feed.AskHome:
		n.askHome(r)
	case feed.SenderHeard:
		n.releaseAnswers(r)
	case feed.Publish:
		n.publish(now, tap, r.Source)
	case feed.Unpublish:
		n.unpublish(now, r)
	case feed.ExpectSpeaker:
		n.expectSpeaker(now, r.Source)
	case feed.TakeFloor:
		n.takeFloor(now, r)
	case feed.Afford:
		n.afford(r.Layers)
	}
}

// Advance acts on the inputs so far and on the time. It returns when it must next be called.
func (n *Node) Advance(now mono.Time) mono.Time {
	n.Mesh.Settle(now)
	if now >= n.nextTick {
		n.nextTick = now - now%mono.Time(tick) + mono.Time(tick)
		n.tick(now)
	}
	for _, m := range n.staleMeetings.Drain() {
		n.shareInterest(now, m)
	}
	for _, to := range n.neighbours {
		n.sendBacklog(now, to)
	}
	for e := range n.staleEntries.Drain() {
		n.shareEntry(now, e)
	}
	for _, to := range n.neighbours {
		if to.OnTrunk() && to.Active() && (to.reallocate || to.Link.BudgetChanged()) {
			n.allocate(to)
			if (to.room.short || to.Link.Flooded()) && to.Bypassed() && to.Bars() == (mesh.Bars{}) {
				n.tendBars(now, to) // the first move does not wait for a tick
			}
		}
	}
	for _, s := range n.staleSources.Drain() {
		n.reconcile(now, s)
	}
	deadline := min(n.nextTick, n.advanceVouching(now), n.Mesh.Flush(now))
	n.sendWakeUps()
	if slices.ContainsFunc(n.neighbours, (*neighbour).hasRoomForBacklog) {
		return now
	}
	return deadline
}

func (n *Node) tick(now mono.Time) {
	n.tendFlooding(now)
	n.takeBearings(now)
	n.tendReach(now)
	n.tendInquiries(now)
	for _, m := range n.tended.All() {
		n.tendMeeting(now, m)
	}
	for _, s := range n.sources.All() {
		n.tendSource(now, s)
	}
	for _, to := range n.neighbours {
		to.reallocate = true
		if to.Bypassed() && to.Active() {
			n.tendBars(now, to)
		}
	}
}

// noteListing acts on what an entry now says.
func (n *Node) noteListing(now mono.Time, e *entry) {
	switch m := e.meeting; e.key.kind {
	case sourceEntry:
		n.notePresence(e)
		n.noteSender(e)
		n.relist(now, e.source)
		n.judgeSpeaker(now, m, e)
	case listenerEntry:
		if e.home != n.Mesh.Self() {
			n.OnListener(m.name, e.home.ID, e.state == live)
		}
	case seatEntry:
		n.tellSeat(m, e)
	case presenceEntry, tallyEntry, oldPinEntry:
	}
}

// Census counts what a node holds. All but Neighbours return to zero when its meetings are over.
type Census struct{ Neighbours, Meetings, Entries, Sources, Branches, Packets int }

// Census counts what n holds.
func (n *Node) Census() Census {
	census := Census{Neighbours: len(n.neighbours), Meetings: n.meetings.Len(), Sources: n.sources.Len()}
	for _, m := range n.tended.All() {
		census.Entries += m.entries.Len()
	}
	for _, s := range n.sources.All() {
		census.Branches += len(s.branches)
		for layer := range s.streams {
			census.Packets += s.streams[layer].cache.Len()
		}
	}
	return census
}

// upper is a Node as its mesh sees it.
type upper Node

func (u *upper) PeerUp(_ mono.Time, peer *mesh.Peer) {
	u.neighbours = append(u.neighbours, &neighbour{Peer: peer, roomy: true, reallocate: true, unaffordable: u.unaffordable})
	if !peer.OnTrunk() {
		(*Node)(u).restale(&u.tended)
	}
}

func (u *upper) PeerRetired(now mono.Time, peer *mesh.Peer) {
	gone := (*Node)(u).neighbour(peer)
	u.neighbours, u.retired = slices.DeleteFunc(u.neighbours, func(n *neighbour) bool { return n == gone }), append(u.retired, gone)
	for _, m := range u.meetings.All() {
		(*Node)(u).forgetInterest(now, m, gone)
	}
}

func (u *upper) PeerDown(now mono.Time, peer *mesh.Peer) {
	if !peer.Retired() {
		u.PeerRetired(now, peer)
	}
	u.retired = slices.DeleteFunc(u.retired, func(n *neighbour) bool { return n.Peer == peer })
	for _, s := range u.sources.All() {
		s.forget(peer)
	}
}

func (u *upper) PeerReloaded(peer *mesh.Peer) {
	n := (*Node)(u)
	reloaded := n.neighbour(peer)
	listed := n.Mesh.Listed()
	for _, m := range n.meetings.All() {
		m.searched &= listed                                  // a region that has gone may come back
		n.noteInterest(n.nextTick, m, m.interestOf(reloaded)) // a question is never taken for older than it is
		for _, e := range m.entries.All() {
			e.untell(reloaded)
		}
	}
}

func (u *upper) RoutesChanged(now mono.Time) {
	n := (*Node)(u)
	n.tendFlooding(now)
	if n.findLeads() {
		n.restale(&n.meetings)
	}
	for _, m := range n.tended.All() {
		for _, e := range m.entries.All() {
			if e.source != nil && e.state != ended && e.home != n.Mesh.Self() {
				e.doubt.noteReach(now, n.Mesh.Reachable(e.home))
			}
			if e.key.kind != listenerEntry && e.home != n.Mesh.Self() {
				n.suspectOrphan(now, e)
			}
			if e.home.Region == n.Mesh.Self().Region && (e.flooded || !n.Mesh.Reachable(e.home)) {
				n.staleEntries.Set(e, struct{}{}) // see owes
			}
		}
	}
	for key, s := range u.sources.All() {
		u.staleSources.Set(key, s)
	}
}

func (u *upper) Message(now mono.Time, peer *mesh.Peer, message []byte) {
	n, kind := (*Node)(u), message[0]
	if kind == kindQuestion || kind == kindAnswer {
		n.receiveLetter(message)
		return
	}
	f, ok := tagged.Parse(message[1:])
	if !ok {
		return
	}
	switch from := n.neighbour(peer); kind {
	case kindInterest:
		if !peer.Retired() {
			n.receiveInterest(now, from, &f)
		}
	case kindEntry, kindInterpreter:
		n.receiveEntry(now, &f)
	case kindDemand:
		n.receiveDemand(now, from, &f)
	case kindWithheld:
		n.receiveWithheld(from, &f)
	case kindNeed:
		n.receiveNeed(now, from, &f)
	case kindTransfer:
		n.receiveTransfer(now, from, &f)
	case kindBreak:
		n.receiveBreak(from, &f)
	}
}
