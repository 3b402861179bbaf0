// Package shaper is the network between a lab's relays. It listens on every relay's advertised
// address. What relay A sends to B's advertised address passes the link model, and goes on from A's
// advertised address to B's own, so each relay sees only advertised addresses.
//
// Each host of a run has a shaper, with advertised addresses of its own for every relay. The shapers
// carry packets between hosts, and the time that this takes comes out of the path's delay. Inside a
// region with a real LAN, it is added instead.
package shaper

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

const (
	// coresPerLoop keeps the loops to a small part of the machine.
	coresPerLoop = 4
	// A loop that rests carries so many senders times relays on under a third of a core.
	streamsPerLoop = 360
	// Fewer than restingLoops catch up too slowly when the host has withheld their cores.
	restingLoops = 4
)

// Shaper carries the packets between relays. Its methods may be called from any goroutine.
type Shaper struct {
	scenario      *scenario.Scenario
	relays        []scenario.Relay
	listen        []netip.AddrPort // each relay's own address, if it is this host's
	placement     hosts.Placement
	peers         []*peer // by host; nil for one that no packet goes to
	byAddress     map[netip.AddrPort]int
	sockets       []*udp.Socket           // on each relay's advertised address
	ears          []atomic.Pointer[[]ear] // by relay, once its port has been closed
	earsMutex     sync.Mutex
	conditions    atomic.Pointer[Conditions]
	trunkBytes    []atomic.Int64 // by relay
	heardAt       []atomic.Int64 // the same
	onlyRegion    int            // of this host, in a scenario with more; else -1
	loops         []*loop
	rests         bool          // its loops are few and wake seldom, since a large crowd needs the cores
	forgivenDrops atomic.Uint64 // those before Reset
	stopping      atomic.Bool
	running       sync.WaitGroup
}

// ear takes what one relay sends to another's advertised address. See SetClosed.
type ear struct {
	*udp.Socket
	from int
}

// eachSocket visits all that are on a relay's advertised address.
func (s *Shaper) eachSocket(relay int, visit func(*udp.Socket)) {
	visit(s.sockets[relay])
	if ears := s.ears[relay].Load(); ears != nil {
		for _, e := range *ears {
			visit(e.Socket)
		}
	}
}

// Conditions are the state of the network. They are not changed once they are set.
type Conditions struct {
	Trunks []netem.Shape // as in Scenario.Trunks
	// Cut holds the ordered pairs of relays between which nothing passes.
	Cut map[[2]int]bool
	// Grey holds, by relay, the events that change its links, the latest last.
	Grey map[int][]*scenario.Event
}

// NormalConditions are those of a scenario with no event in force.
func NormalConditions(s *scenario.Scenario) *Conditions {
	conditions := &Conditions{Cut: map[[2]int]bool{}, Grey: map[int][]*scenario.Event{}}
	for _, trunk := range s.Trunks {
		conditions.Trunks = append(conditions.Trunks, trunk.Shape)
	}
	return conditions
}

// Start opens an advertised address for each relay, given the address it listens on. They are on loopback if all of those are.
func Start(ctx context.Context, s *scenario.Scenario, listen []netip.AddrPort, group *hosts.Group, placement hosts.Placement) (*Shaper, error) {
	shaper := &Shaper{
		scenario: s, relays: s.Relays(), listen: listen, placement: placement,
		byAddress: map[netip.AddrPort]int{}, trunkBytes: make([]atomic.Int64, len(listen)), ears: make([]atomic.Pointer[[]ear], len(listen)),
	}
	shaper.heardAt = make([]atomic.Int64, len(listen))
	shaper.rests = group.Count() == 1 && !placement.Packed(s) && fleet.CrowdCores(s, placement) != fleet.Cores{}
	shaper.Set(NormalConditions(s))
	address := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	if slices.ContainsFunc(listen, func(a netip.AddrPort) bool { return a.IsValid() && !a.Addr().IsLoopback() }) {
		address = group.Address()
	}
	err := shaper.open(address)
	if err == nil {
		err = shaper.connect(ctx, group)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start the shaper: %w", err), shaper.Close())
	}
	for _, loop := range shaper.loops {
		shaper.running.Go(func() {
			if placement.Packed(s) {
				outrankAll()
			}
			loop.run()
		})
	}
	return shaper, nil
}

// open gives all of a region's sockets to one loop, which so owns every queue into that region. A host's
// only region has no such queue here, since a trunk is kept on its near side, and gets all the loops.
func (s *Shaper) open(address netip.Addr) error {
	var regions []int
	for index, relay := range s.relays {
		if s.placement.Here(index) && !slices.Contains(regions, relay.Region) {
			regions = append(regions, relay.Region)
		}
	}
	s.onlyRegion = -1
	if len(regions) == 1 && len(s.scenario.Regions) > 1 {
		s.onlyRegion = regions[0]
	}
	loops := runtime.NumCPU() / coresPerLoop
	if s.placement.Packed(s.scenario) || s.onlyRegion >= 0 {
		loops *= 2 // one keyframe for a large region takes a loop some milliseconds
	} else if s.rests {
		_, senders := s.scenario.Headcount()
		loops = min(loops, max(restingLoops, (senders*len(s.relays)+streamsPerLoop-1)/streamsPerLoop))
	}
	for range min(len(s.scenario.Regions), max(1, loops)) {
		loop, err := newLoop(s)
		if err != nil {
			return err
		}
		s.loops = append(s.loops, loop)
	}
	for index := range s.relays {
		socket, err := udp.Listen(netip.AddrPortFrom(address, 0), udp.Options{GRO: true, Timestamps: true})
		if err != nil {
			return err
		}
		s.sockets = append(s.sockets, socket)
		if s.placement.Here(index) {
			s.byAddress[s.listen[index]] = index
		}
		if err := s.loopInto(index).waiter.Add(socket, index); err != nil {
			return err
		}
	}
	return nil
}

func (s *Shaper) loopInto(relay int) *loop {
	if region := s.relays[relay].Region; region != s.onlyRegion {
		return s.loops[region%len(s.loops)]
	}
	return s.loops[relay%len(s.loops)]
}

// Advertised is the address at which the others reach a relay.
func (s *Shaper) Advertised(relay int) netip.AddrPort { return s.sockets[relay].Addr() }

// Set applies to the packets that enter from now on.
func (s *Shaper) Set(conditions *Conditions) { s.conditions.Store(conditions) }

// HeardAt is when one of this host's relays last sent a packet.
func (s *Shaper) HeardAt(relay int) mono.Time { return mono.Time(s.heardAt[relay].Load()) }

// TrunkBytes is how much a relay has sent into, and been sent through, the trunks that this host keeps.
func (s *Shaper) TrunkBytes(relay int) int64 { return s.trunkBytes[relay].Load() }

// Collect appends what was seen since the last call on the paths that this host keeps, in no order: every packet on a trunk, and
// inside regions the media and whatever ran into a cut. One goroutine calls it at a time.
func (s *Shaper) Collect(crossings []linkaudit.Crossing) []linkaudit.Crossing {
	for _, loop := range s.loops {
		crossings = loop.collect(crossings)
	}
	return crossings
}

// Health says how faithfully the shaper did its work.
type Health struct {
	Lag      audit.Distribution // how late each packet went on, in ms
	WorstAt  mono.Time          // when the latest of them did
	LANDelay audit.Distribution // what a real LAN added to each packet between hosts, in ms
	Dropped  uint64             // by the shaper's own sockets
	NoTrunk  int64              // packets sent between regions that no trunk joins
}

// CatchUp waits until the shaper is through what piled up while hundreds of relays started together,
// or for ten seconds. It resets the shaper.
func (s *Shaper) CatchUp(ctx context.Context) {
	const span, spans = 100 * time.Millisecond, 100
	for range spans {
		s.Reset()
		time.Sleep(span)
		if ctx.Err() != nil || s.Health().Void() == "" {
			return
		}
	}
}

// Reset forgets what has been seen and counted so far.
func (s *Shaper) Reset() {
	for _, loop := range s.loops {
		loop.reset()
	}
	s.forgivenDrops.Store(s.drops())
}

func (s *Shaper) drops() (drops uint64) {
	for relay := range s.sockets {
		s.eachSocket(relay, func(socket *udp.Socket) { drops += socket.Drops() + socket.Unsent() })
	}
	for _, p := range s.peers {
		if p != nil {
			drops += p.dropped.Load()
		}
	}
	return drops
}

// Health covers the time since Start or Reset.
func (s *Shaper) Health() *Health {
	health := &Health{Dropped: s.drops() - s.forgivenDrops.Load()}
	for _, loop := range s.loops {
		loop.addHealth(health)
	}
	return health
}

// Merge adds another loop's or host's health to h.
func (h *Health) Merge(other *Health) {
	if other.Lag.Max > h.Lag.Max {
		h.WorstAt = other.WorstAt
	}
	h.Lag.Merge(&other.Lag)
	h.LANDelay.Merge(&other.LANDelay)
	h.Dropped += other.Dropped
	h.NoTrunk += other.NoTrunk
}

// A run is void beyond these. They are far above the usual lag, and below what would change a
// relay's estimate of a queue or make it take a peer for dead.
const (
	maxUsualLag = 5 * time.Millisecond // at the 99th percentile
	maxLag      = 150 * time.Millisecond
)

// Void returns why the run cannot be trusted, or nothing.
func (h *Health) Void() string {
	switch p99 := h.Lag.Quantile(0.99); {
	case h.Dropped > 0:
		return fmt.Sprintf("the shaper's sockets dropped %d packets", h.Dropped)
	case p99 != nil && *p99 > audit.Millis(maxUsualLag):
		return fmt.Sprintf("the shaper lagged: 1%% of packets were over %.1f ms late, and the limit is %v", *p99, maxUsualLag)
	case h.Lag.Max > audit.Millis(maxLag):
		return fmt.Sprintf("the shaper lagged: a packet was %.0f ms late, and the limit is %v", h.Lag.Max, maxLag)
	}
	return ""
}

// Close stops the shaper and drops what is on its way.
func (s *Shaper) Close() error {
	s.stopping.Store(true)
	for _, loop := range s.loops {
		loop.waiter.Wake()
	}
	s.running.Wait()
	var errs []error
	for _, loop := range s.loops {
		errs = append(errs, loop.waiter.Close())
	}
	for _, p := range s.peers {
		if p != nil {
			errs = append(errs, unix.Close(p.socket))
		}
	}
	for relay := range s.sockets {
		s.eachSocket(relay, func(socket *udp.Socket) { errs = append(errs, socket.Close()) })
	}
	return errors.Join(errs...)
}
