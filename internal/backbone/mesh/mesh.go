// Package mesh is one relay's view of the cluster, as a state machine. It keeps links to the rest of
// its region, elects one gateway pair for each trunk, shares link state, and answers one question
// for the layer above: which link leads towards a given relay. It knows nothing of meetings.
package mesh

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/wire"
	"trunkline/internal/sys/mono"
)

const (
	// tick paces dialling and the other periodic work.
	tick = 100 * time.Millisecond
	// warmUp keeps a relay that has just started, or woken, off the trunks until it has met its
	// region. Otherwise it would look like a part that has split off.
	warmUp = 300 * time.Millisecond
	// mostRounds ends a turn's decisions, should two of them keep undoing each other. The next turn goes on.
	mostRounds = 16
)

// Config is what a Mesh needs.
type Config struct {
	Layout *cluster.Layout
	Self   cluster.RelayID
	// Keys are all accepted. The first opens links.
	Keys []cluster.Key
	// Random must be unpredictable, except in a simulation.
	Random *rand.ChaCha8
	// WallOffset, added to a mono.Time, gives Unix time. It only seeds versions, so it may be wrong.
	WallOffset time.Duration
	// Transmit sends a packet, and must not keep it.
	Transmit func(to cluster.RelayID, packet []byte)
	// Datagram delivers what another relay gave to SendDatagram. It must not keep the payload.
	Datagram func(from cluster.RelayID, payload []byte)
	// Undeliverable, unless nil, tells that a datagram was dropped because no path leads to its relay.
	Undeliverable func(to cluster.RelayID)
	// Queued, unless nil, is how long the process has so far waited for a core.
	Queued func() time.Duration
	// Dropped, unless nil, counts the packets that the link socket has had no room for.
	Dropped func() uint64
	Log     *slog.Logger
}

// Upper is the layer above. It sees only the links that may carry media: those inside the region,
// and the one link of each trunk on which this relay has made an offer.
type Upper interface {
	PeerUp(now mono.Time, peer *Peer)
	// PeerRetired says that no route leads over a link any more, though it still works. PeerDown follows.
	PeerRetired(now mono.Time, peer *Peer)
	PeerDown(now mono.Time, peer *Peer)
	// Returned gives back tickets that left with a packet, which nobody has had.
	Returned(header *wire.MediaHeader, tickets Tickets)
	// Withdrawn says that tickets with these numbers may no longer be spent.
	Withdrawn(tickets Tickets)
	// PeerReloaded says that either end has a new cluster file: Peer.Regions may have new answers,
	// and the peer may have ignored what named relays that it did not know.
	PeerReloaded(peer *Peer)
	// RoutesChanged says that NextHop, Reachable or Hears may have new answers.
	RoutesChanged(now mono.Time)
	// Message delivers a message whose first byte is FirstUpperKind or more.
	Message(now mono.Time, from *Peer, message []byte)
	Media(now mono.Time, header *wire.MediaHeader, tickets Tickets, payload []byte)
	// Carries is link.Handler's method of that name.
	Carries(to *Peer, header *wire.MediaHeader) bool
}

// Mesh is the state machine. After any input, call Settle and then Flush.
type Mesh struct {
	*view
	*router
	*health
	*standing
	*warnings
	*flooder
	*linker
	*gateways

	process    uint64   // see bury
	deaths     []uint64 // see TakeDeaths
	notices    [][]byte // of deaths, in the packet that is being received
	scratch    link.Scratch
	unread     time.Duration // how long the packet that is being received lay in the socket
	reclaiming reclaiming
	lastStayed mono.Time // the last settling before it began to drain
	nextTick   mono.Time
}

// New returns the mesh of a relay that has just started.
func New(now mono.Time, config Config, upper Upper) *Mesh {
	m := assemble(&view{config: config, upper: upper, awake: now, lastSettle: now, changed: true})
	m.process = config.Random.Uint64() | 1
	m.roster.load(config.Layout)
	m.self = m.roster.byID[config.Self]
	m.part = m.self.only()
	m.routes.due = mono.Never
	m.loadLayout(config.Layout)
	return m
}

func assemble(v *view) *Mesh {
	m := &Mesh{view: v, router: &router{view: v}, health: &health{view: v}}
	m.standing = &standing{view: v, router: m.router, health: m.health}
	m.warnings = &warnings{view: v, router: m.router, foreign: map[cluster.RelayID]foreignHello{}}
	m.flooder = &flooder{view: v, router: m.router, health: m.health}
	m.linker = &linker{view: v, receiver: m, byLinkID: map[uint16]*Peer{}, halves: map[cluster.RelayID]*link.Half{}}
	m.gateways = &gateways{view: v, router: m.router, health: m.health, linker: m.linker}
	return m
}

// Receive takes a packet from the link socket, and may change it. arrived is when the system got it.
func (m *Mesh) Receive(now, arrived mono.Time, packet []byte) {
	m.watchWaits(now)
	prefix, err := wire.ParsePrefix(packet)
	switch {
	case err != nil:
		m.noteVersion(now, packet)
		m.warn(now, packet, err)
	case prefix.Type == wire.Hello:
		m.receiveHello(now, packet)
	default:
		if peer := m.byLinkID[prefix.LinkID]; peer != nil {
			m.unread = max(0, now.Sub(arrived))
			m.detector.lag.unread = max(m.detector.lag.unread, m.unread)
			peer.readOn(now)
			peer.Link.Receive(now, arrived, prefix, packet)
			if peer.Link.LastHeard() == now {
				m.noteArrival(now, arrived, peer)
			}
			for _, notice := range m.notices {
				m.receiveDeath(now, notice)
			}
			m.notices = nil
		}
	}
}

// Settle ends dead links, and brings gateways and routes up to date.
func (m *Mesh) Settle(now mono.Time) {
	if now.Sub(m.lastSettle) > link.Lease {
		m.awake, m.warm = now, false
	}
	m.detect(now, now.Sub(m.lastSettle))
	m.lastSettle = now
	if !m.Draining() {
		m.lastStayed = now
	}
	for i := len(m.peers) - 1; i >= 0; i-- {
		if peer := m.peers[i]; !peer.Link.Alive(now) || peer.mine.retired && now >= peer.stepEnds {
			m.hangUp(now, peer) // the peer may still hear this end, and need not wait out a second lease
		} else if peer.Link.Stopped(now) {
			m.suspect(now, peer)
		} else if m.mayBeReplaced(now, peer) {
			peer.Link.Hold()
		}
	}
	m.watchNeighbours(now)
	for _, t := range m.trunks {
		if t.chosen != nil && t.cost.bypassed {
			t.cost.loss.follow(now, t.chosen)
		}
	}
	ticked := now >= m.nextTick
	if ticked {
		m.nextTick = now - now%mono.Time(tick) + mono.Time(tick)
		m.reconsider(now)
		m.forgetEnded(now)
		m.dial(now)
		m.compareFiles(now)
		m.reclaimPlaces(now)
	}
	rerouted := false
	for round := 0; m.changed && round < mostRounds; round++ {
		m.changed, rerouted = false, true
		m.reconsider(now)
	}
	if now >= m.routes.due {
		m.findPaths()
		rerouted = true
	}
	if rerouted {
		m.findHops()
		m.findWays()
		m.watchGateways(now)
		m.judgeStanding(now)
		m.upper.RoutesChanged(now)
	}
	if rerouted || ticked {
		m.spread(now, rerouted)
	}
	for _, peer := range m.peers {
		m.release(now, peer)
	}
}

func (m *Mesh) reconsider(now mono.Time) {
	m.findPart(now)
	m.warm = m.warm || m.part == m.roster.whole(m.self.Region) || now.Sub(m.awake) >= warmUp
	m.unknown = m.shunned()
	if m.unknown {
		m.leaveTrunks(now)
	}
	m.findRefusing(now)
	m.findSuspects(now)
	for _, t := range m.trunks {
		m.leaveSuspect(now, t)
		m.gatherPairs(now, t)
	}
	m.reach = m.ownReach(now)
	outranked := m.outranked(now)
	for _, t := range m.trunks {
		m.elect(now, t, outranked)
	}
	m.originate(now)
}

// Flush sends what is due, and returns when Settle must next be called.
func (m *Mesh) Flush(now mono.Time) mono.Time {
	deadline := min(m.nextTick, m.routes.due, m.repeatCloses(now))
	for _, peer := range m.peers {
		peer.Link.Flush(now)
		deadline = min(deadline, peer.Link.Deadline())
	}
	return deadline
}
