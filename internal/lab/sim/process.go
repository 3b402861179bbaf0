package sim

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/activity"
	"trunkline/internal/backbone/cascade"
	"trunkline/internal/backbone/link"
	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/congestion/sharedlink"
	"trunkline/internal/edge"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/feed"
	"trunkline/internal/membership"
	"trunkline/internal/office"
	"trunkline/internal/relay"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/store/quorum"
	"trunkline/internal/store/session"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/webhook/reporter"
	"trunkline/protocol"
)

const (
	// turnTime is how long a process takes to act on an input.
	turnTime = 50 * time.Microsecond
	// socketPackets is what a socket holds for a process that does not read it.
	socketPackets = 2048
	// maxSpins is how many turns in a row a process may ask for with no input and no wait.
	maxSpins = 2000
	// wallSkew is how far apart the relays' wall clocks may be.
	wallSkew = 20 * time.Millisecond
	// shards is enough for a relay's taps to want different things.
	shards = 2
	// handoverLimit is how long a draining relay waits for others to take its trunks.
	handoverLimit = 2 * time.Second
)

// date is the wall clock at the origin.
var date = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// process is one life of a relay. It does in turns what the drivers' goroutines do.
type process struct {
	host      *host
	offset    time.Duration // from the world's clock to its own
	pauses    int
	ranAt     mono.Time
	stall     stall
	chores    []chore
	load      load
	loop      loop
	sentUntil map[cluster.RelayID]mono.Time // the end of the tick in which each peer was last sent to

	cascade    *cascade.Node
	shards     [shards]*edge.Shard
	lines      *sharedlink.Table
	sessions   *session.Store
	saving     *quorum.Commit
	signalling *signalling.Node
	hub        *office.Hub // nil unless the scenario has office relays
	moderated  *moderated  // nil unless Options.Moderated
	conns      []*conn
	reading    *conn // whose message signalling is handling
	joins      int
	webhooks   *reporter.Node // nil without Options.Webhooks
	activity   *activity.Node // nil unless the scenario has some
	visitors   map[string]int // by room

	members             *membership.Node // nil unless the scenario adds relays
	roster              *membership.Roster
	cluster             *config.Cluster
	linked              *cluster.Layout
	stopping, handingOn bool

	// What waits for the next turn.
	packets  []*packet
	tasks    []func(mono.Time)
	requests []request
	events   []notice
	waiting  []heldWrite // oldest first
	wakeAt   mono.Time
	spins    int

	joined, stranded bool
	company          protocol.Company
	drainingSince    mono.Time
}

type request struct {
	tap cascade.Tap
	feed.Request
	call func(mono.Time) // in its place: the backbone has one inbox for both
}

type notice struct {
	tap cascade.Tap
	feed.Event
}

func newProcess(h *host) *process {
	p := &process{host: h, offset: mono.Time(time.Hour).Sub(h.now), wakeAt: mono.Never, sentUntil: map[cluster.RelayID]mono.Time{}}
	wall := date.Add(h.within(wallSkew) - p.offset - time.Duration(origin))
	random := func() *rand.Rand { return rand.New(rand.NewPCG(h.random.Uint64(), h.random.Uint64())) }
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], h.random.Uint64())
	p.openMembers()
	p.cascade = cascade.New(p.now(), mesh.Config{
		Layout: p.linked, Self: h.ID, Keys: []cluster.Key{{}}, Random: rand.NewChaCha8(seed),
		WallOffset: time.Duration(wall.UnixNano()), Log: h.logger(), Datagram: p.receiveDatagram,
		Undeliverable: func(to cluster.RelayID) { p.sessions.HandleUndeliverable(to) },
		Transmit:      p.transmit,
	}, p.emit)
	p.lines = sharedlink.NewTable(sharedlink.Config{Self: h.ID, Layout: func() *cluster.Layout { return p.cluster.Layout }, Send: p.sender(lineChannel)})
	for tap := range cascade.Tap(shards) {
		p.shards[tap] = edge.NewShard(edge.Config{
			Lines: func(now mono.Time, usage []sharedlink.Usage) []sharedlink.Grant {
				return p.lines.Exchange(now, int(tap), usage)
			},
			Random: random(), Epoch: wall, Request: func(r feed.Request) { p.requests = append(p.requests, request{tap: tap, Request: r}) },
		})
	}
	binary.BigEndian.PutUint64(seed[:], h.random.Uint64())
	p.loop.attention = schedule.ToAll
	p.startSessions(rand.NewChaCha8(seed))
	p.startModeration()
	p.startActivity(wall)
	p.startSignalling(random())
	if h.application != nil {
		p.startWebhooks(wall)
	}
	p.wakeSoon()
	return p
}

func (p *process) now() mono.Time { return p.host.now.Add(p.offset) }

// The first byte of a datagram between relays says which part the rest is for.
const (
	sessionChannel = iota
	placementChannel
	webhookChannel
	streamChannel
	rulingChannel
	attendanceChannel
	activityChannel
	lineChannel
	memberChannel
	decisionChannel
)

func (p *process) sender(channel byte) func(cluster.RelayID, []byte) {
	return func(to cluster.RelayID, payload []byte) {
		datagram := append([]byte{channel}, payload...)
		p.post(func(now mono.Time) { p.cascade.Mesh.SendDatagram(now, to, datagram) })
	}
}

func (p *process) receiveDatagram(from cluster.RelayID, datagram []byte) {
	switch datagram[0] {
	case placementChannel:
		p.signalling.ReceivePlacement(p.now(), from, datagram[1:])
	case memberChannel:
		p.members.Receive(p.now(), from, datagram[1:])
	case lineChannel:
		p.lines.Receive(p.now(), from, datagram[1:])
	case webhookChannel:
		p.webhooks.Receive(p.now(), from, datagram[1:])
	case rulingChannel:
		p.moderated.HandleRulings(from, datagram[1:])
	case decisionChannel:
		p.moderated.HandleDecisions(from, datagram[1:])
	case attendanceChannel:
		p.moderated.HandleAttendance(from, datagram[1:])
	case activityChannel:
		p.activity.Receive(p.now(), from, datagram[1:])
	case streamChannel:
		p.webhooks.Streams.Receive(p.now(), from, datagram[1:])
	default:
		p.sessions.HandleDatagram(from, datagram[1:])
	}
}

// queue reports false if the link socket is full.
func (p *process) queue(arrived *packet) bool {
	if len(p.packets) == socketPackets {
		return false
	}
	p.packets = append(p.packets, arrived)
	if arrived.wakes {
		p.loop.woken = true
		p.wakeIf(schedule.ToWakeUp)
	}
	p.loop.found = true
	p.wakeIf(schedule.ToAll)
	return true
}

func (p *process) post(task func(now mono.Time)) {
	p.tasks = append(p.tasks, task)
	p.wakeSoon()
}

func (p *process) wakeSoon() { p.wakeBy(0) }

func (p *process) wakeBy(at mono.Time) {
	at = max(at, p.host.now.Add(turnTime))
	p.load.wantedAt = min(p.load.wantedAt, at)
	if at < p.wakeAt {
		p.wakeAt = at
		p.host.agenda.Add(at, p)
	}
}

// happen takes a turn, unless this waking has been overtaken.
func (p *process) happen() {
	h := p.host
	if h.process != p || p.wakeAt != h.now {
		return
	}
	p.wakeAt = mono.Never
	if p.pauses > 0 {
		return
	}
	if h.now <= h.cpu.freeAt {
		p.wakeBy(h.cpu.freeAt + 1)
		return
	}
	p.wake()
	idle := len(p.packets)+len(p.tasks)+len(p.chores) == 0
	p.beginTurn()
	deadline := p.turn(p.now())
	p.spins++
	if !idle || deadline > p.now() {
		p.spins = 0
	} else if p.spins == maxSpins {
		h.violate(KeepsRunning, "%s asked for %d turns in a row with nothing to wait for", h.Name, maxSpins)
	}
	p.sleep(deadline)
	p.standDown()
}

func (p *process) turn(now mono.Time) mono.Time {
	p.read(now)
	if p.stallsAt(afterReading) {
		return mono.Never
	}
	if p.ranAt != 0 && now.Sub(p.ranAt) > link.Lease { // a real loop's backbone runs first, so it has seen a stop before any client is greeted
		p.advanceBackbone(now)
	}
	p.ranAt = now
	tasks := len(p.tasks)
	for _, task := range p.tasks[:tasks] {
		task(now)
	}
	p.tasks = slices.Delete(p.tasks, 0, tasks)
	moderateAt := p.moderate()
	p.signalling.Poll(now)
	deadline := min(p.advanceBackbone(now), p.sessions.Turn(), p.signalling.Deadline(), moderateAt)
	if p.hub != nil {
		deadline = min(deadline, p.hub.Advance(now))
	}
	deadline = min(deadline, p.advanceMembers(now))
	if p.activity != nil {
		deadline = min(deadline, p.activity.Advance(now))
	}
	if p.webhooks != nil {
		deadline = min(deadline, p.webhooks.Advance(now))
	}
	p.loop.waking = p.loop.waking && p.stall.backbone
	if p.stallsAt(beforeShards) {
		return mono.Never
	}
	for _, n := range p.events {
		p.shards[n.tap].Handle(now, n.Event)
		p.loop.ticks.Hurry(p.shards[n.tap].HurriedUntil())
	}
	p.events = p.events[:0]
	deadline = min(deadline, p.govern(now))
	if p.load.flushes == 0 {
		for _, s := range p.shards {
			deadline = min(deadline, s.Poll(now))
		}
	} else {
		deadline = now
	}
	deadline = min(deadline, p.writeHeld(now))
	p.doChores()
	p.joined = p.joined || p.cascade.Mesh.Joined(now)
	p.tellStanding(now)
	if len(p.chores) > 0 || len(p.requests) > 0 && !p.stall.backbone {
		return now
	}
	return deadline
}

func (p *process) read(now mono.Time) {
	if p.stall.backbone {
		return
	}
	for _, arrived := range p.packets {
		p.host.spend(receiveCost)
		if arrived.refused {
			p.cascade.Mesh.Refused(now, arrived.from.ID, arrived.data)
		} else {
			p.cascade.Mesh.Receive(now, arrived.arrived.Add(p.offset), arrived.data)
		}
		arrived.release()
	}
	p.packets = p.packets[:0]
}

func (p *process) advanceBackbone(now mono.Time) mono.Time {
	if p.stall.backbone {
		return mono.Never
	}
	for _, r := range p.requests {
		if r.call != nil {
			r.call(now)
		} else {
			p.cascade.Request(now, r.tap, r.Request)
		}
	}
	p.requests = p.requests[:0]
	return p.cascade.Advance(now)
}

func (p *process) tellStanding(now mono.Time) {
	p.cascade.Mesh.SetStrain(shardPool{p}.Load(), p.load.governor.Share().Step() >= shedding.SomeTiles)
	stranded, company := p.cascade.Mesh.Stranded(now), p.cascade.Mesh.Company()
	if stranded != p.stranded {
		p.host.logf("%s stranded: %t", p.host.Name, stranded)
	}
	if stranded != p.stranded || stranded && company != p.company {
		p.signalling.SetStranded(now, stranded)
	}
	p.stranded, p.company = stranded, company
	for _, sick := range p.cascade.Mesh.TakeCalls() {
		p.signalling.CallClientsOf(now, sick.Name, sick.Region)
	}
	for _, process := range p.cascade.Mesh.TakeDeaths() {
		p.signalling.NoteDeath(process, p.now())
	}
}

func (p *process) drain(now mono.Time) {
	if p.drainingSince == 0 {
		p.drainingSince = now
		p.cascade.Mesh.Drain()
		p.signalling.Drain()
	}
}

// drained reports whether its clients and its trunks have gone, or have had their time.
func (p *process) drained() bool {
	waited := p.now().Sub(p.drainingSince)
	return p.drainingSince != 0 && (waited >= relay.DrainTimeout || p.signalling.Drained()) && (waited >= handoverLimit || p.cascade.Mesh.Drained())
}

// standDown ends a process that has drained, and has left if it is to.
func (p *process) standDown() {
	if !p.drained() || p.members != nil && !p.members.Stopped() {
		return
	}
	p.signalling.Close()
	p.turn(p.now())
	p.cascade.Mesh.Close(p.now())
	p.host.logf("%s has drained", p.host.Name)
	p.host.kill()
}

// logger writes the relay's own log into the run's.
func (h *host) logger() *slog.Logger {
	if h.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(h, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attr slog.Attr) slog.Attr {
			if attr.Key == slog.TimeKey || attr.Key == slog.LevelKey {
				return slog.Attr{}
			}
			return attr
		},
	}))
}

// Write takes one line of the relay's log.
func (h *host) Write(line []byte) (int, error) {
	h.logf("%s %s", h.Name, bytes.TrimSpace(line))
	return len(line), nil
}
