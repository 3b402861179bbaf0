// Package mesh is one relay's view of the cluster, as a state machine. It keeps links to the rest of
// its region, elects one gateway pair for each trunk, shares link state, and answers one question
// for the layer above: which link leads towards a given relay. It knows nothing of meetings.
package mesh

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/backbone/wire"
	"trunkline/internal/base/ordered"
	"trunkline/internal/base/pack"
	"trunkline/internal/config/cluster"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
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
	config  Config
	upper   Upper
	roster  roster
	digest  uint32 // of the layout
	self    *Relay
	process uint64   // see bury
	notices [][]byte // of deaths, in the packet that is being received
	scratch link.Scratch
	routed  pack.Writer   // the last datagram, for its room
	unread  time.Duration // how long the packet that is being received lay in the socket

	peers     []*Peer
	farewells []farewell
	byLinkID  map[uint16]*Peer
	halves    map[cluster.RelayID]*link.Half // ready for the next handshake

	records  ordered.Map[recordKey, *record]
	numbered int    // the records that there have ever been
	part     places // the relays of this region that can be reached inside it, this one included
	trunks   []*trunk
	routes   routes

	detector     detector
	shuttingDown bool
	reclaiming   reclaiming

	awake      mono.Time // since when this relay has been running without a pause
	warm       bool
	lastSettle mono.Time
	lastStayed mono.Time // the last settling before it began to drain
	nextTick   mono.Time
	changed    bool      // links or records, since the last Settle
	connected  []int     // the regions that trunks join to this one, itself included
	whole      bool      // every relay of those can be reached
	cut        bool      // one cannot, and may be running
	greatest   bool      // no other company of relays can be greater
	minority   mono.Time // since when too few can, or zero
	warned     mono.Time
	strangerAt mono.Time // see warnOfStranger
	foreign    map[cluster.RelayID]foreignHello
	disagreeAt mono.Time // when to say that a neighbour has another file, or zero
	unknown    bool      // see shunned

	company        protocol.Company
	grewAt         mono.Time // when that last gained a region
	shrankAt       mono.Time // and lost a relay
	reach          reach     // of the part
	partSince      mono.Time
	outrankedUntil mono.Time // it lapses when the part changes
}

// New returns the mesh of a relay that has just started.
func New(now mono.Time, config Config, upper Upper) *Mesh {
	m := &Mesh{
		config: config, upper: upper, process: config.Random.Uint64() | 1,
		byLinkID: map[uint16]*Peer{}, halves: map[cluster.RelayID]*link.Half{},
		foreign: map[cluster.RelayID]foreignHello{},
		awake:   now, lastSettle: now, changed: true,
	}
	m.roster.load(config.Layout)
	m.self = m.roster.byID[config.Self]
	m.part = m.self.only()
	m.routes.due = mono.Never
	m.loadLayout(config.Layout)
	return m
}

// Self is this relay.
func (m *Mesh) Self() *Relay { return m.self }

// Relay returns a relay of the cluster, or nil.
func (m *Mesh) Relay(id cluster.RelayID) *Relay { return m.roster.byID[id] }

// RegionName names the region with this number.
func (m *Mesh) RegionName(region int) string { return m.roster.names[region] }

// Version returns a version above last. One from after a restart is above those from before, if the clock is right.
func (m *Mesh) Version(now mono.Time, last uint64) uint64 {
	return max(last+1, uint64(max(0, now.Add(m.config.WallOffset)))/uint64(time.Millisecond))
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
			m.detector.arrears.longest = max(m.detector.arrears.longest, m.unread, 1)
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

func (m *Mesh) leaveTrunks(now mono.Time) {
	for _, peer := range slices.Clone(m.peers) {
		if peer.OnTrunk() {
			m.hangUp(now, peer)
		}
	}
}

// Close ends every link, so that the neighbours need not wait out their leases.
func (m *Mesh) Close(now mono.Time) {
	for len(m.peers) > 0 {
		m.hangUp(now, m.peers[0])
	}
}
