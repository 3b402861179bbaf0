// Package backbone drives a relay's cascade: one task of a loop, with the link socket and the clock.
//
// A media packet passes these stages, all on that loop's goroutine. Only the marked ones hold it.
//
//  1. Read. It comes from a shard through Tap.Send, or from the socket. (Held: a busy loop reads once a tick.)
//  2. Open (link). It is decrypted and delivered once, as is any lost packet that it lets FEC rebuild.
//  3. Translate (mesh). Its tickets are put into this relay's numbers. If it came over a trunk, it gets new ones
//     for the relays of this region. At its home it gets all of them.
//  4. Accept (cascade). Unless it has waited too long in all, it enters its stream's cache, in whatever order it came.
//  5. Deal (cascade). Each branch that wants it gets a copy, with a share of its tickets. The rest stay in the cache,
//     from which a newcomer's replay takes this same step later.
//  6. Queue (link). Each copy waits by priority. (Held: by a trunk's pacer, or in a region for other tiles' company.)
//  7. Send (link). It is numbered, sealed and kept for FEC, and leaves with the turn's other packets.
//
// If the relay has attendees in the meeting, step 4 also leads to:
//
//  8. Assemble (cascade). Whole frames go to the shards, in order. (Held: until a missing packet is repaired, or a
//     later keyframe is whole.) Package edge takes it from there.
//
// The goroutine may stall between any two steps. That costs time, and never makes a copy: see cascade/tickets.go.
package backbone

import (
	crand "crypto/rand"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trunkline/internal/backbone/cascade"
	"trunkline/internal/backbone/link"
	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/base/wire"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/sys/udp"
	"trunkline/protocol"
)

// drainLimit is how long Drain waits for others to take the trunks.
const drainLimit = 2 * time.Second

var wakeUp = wire.WakeUpPacket()

// Config is what a Backbone needs. Its callbacks run on the backbone's goroutine, and must not block.
type Config struct {
	Loop   *schedule.Loop
	Layout *cluster.Layout
	Self   cluster.RelayID
	// Keys are all accepted. The first opens links.
	Keys   []cluster.Key
	Listen netip.AddrPort
	// Addresses are the relays' advertised link addresses.
	Addresses map[cluster.RelayID]netip.AddrPort
	// OnDatagram must not keep the payload.
	OnDatagram func(from cluster.RelayID, payload []byte)
	// OnUndeliverable may be nil. See mesh.Config.Undeliverable.
	OnUndeliverable func(to cluster.RelayID)
	// OnListener is cascade.Node's.
	OnListener func(meeting string, relay cluster.RelayID, listens bool)
	// OnSender, if set, is cascade.Node's.
	OnSender func(meeting, participant string, connected bool)
	// OnStranded tells when the relay's clients would be better off elsewhere, again when its Company changes, and when no longer.
	OnStranded func(bool)
	// OnSick, unless nil, names a neighbour, or only a region, whose clients should be called here.
	OnSick func(relay, region string)
	// OnDeath, unless nil, names another relay's Process that has died.
	OnDeath func(process uint64)
	Log     *slog.Logger
}

// Backbone is a running cascade. Its methods may be called from any goroutine.
type Backbone struct {
	config Config
	socket *udp.Socket
	remove func(last func())
	writer *udp.Writer

	mutex sync.Mutex // guards inbox
	inbox []input

	// Only the loop uses these.
	node     *cascade.Node
	sources  []netip.Addr
	marks    map[cluster.RelayID]uint8
	taps     []*Tap
	stranded bool
	strain   func() (load float64, stopsPictures bool) // see WatchStrain
	strainAt mono.Time
	draining bool
	waking   bool    // the floor has changed in this turn, so a wake-up follows each control packet
	inputs   []input // trades places with inbox
	refused  [wire.PrefixSize + wire.TagSize]byte

	away        []cluster.RelayID // scratch
	countAwayAt mono.Time

	ready, drained, done chan struct{}
	apart                atomic.Bool
	recovering           atomic.Bool
	company              atomic.Pointer[protocol.Company]
	absence              atomic.Pointer[absence]
}

// input is a tap's request, or else a function for the loop to call.
type input struct {
	tap     *Tap
	request feed.Request
	call    func(now mono.Time)
}

// Tap is one shard's connection to the cascade.
type Tap struct {
	backbone *Backbone
	number   cascade.Tap
	deliver  func([]feed.Event)
	events   []feed.Event
}

// Start opens the link socket, and starts to look for the other relays.
func Start(config Config) (*Backbone, error) {
	socket, err := config.Loop.Host().ListenUDP(config.Listen, udp.Options{Timestamps: true, GRO: true, Refusals: true, WakeUp: wakeUp[0], Log: config.Log})
	if err != nil {
		return nil, fmt.Errorf("link address: %w", err)
	}
	b := &Backbone{
		config: config, socket: socket, writer: udp.NewWriter(), marks: config.Layout.Marks(config.Self),
		ready: make(chan struct{}), drained: make(chan struct{}), done: make(chan struct{}),
	}
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // it never fails
	now := mono.Now()
	b.node = cascade.New(now, mesh.Config{
		Layout: config.Layout, Self: config.Self, Keys: config.Keys, Random: rand.NewChaCha8(seed),
		WallOffset: time.Duration(time.Now().UnixNano() - int64(now)),
		Transmit:   b.transmit, Datagram: config.OnDatagram, Undeliverable: config.OnUndeliverable,
		Queued: config.Loop.Host().QueuedTime, Dropped: socket.Drops, Log: config.Log,
	}, b.emit)
	b.node.OnListener = config.OnListener
	if config.OnSender != nil {
		b.node.OnSender = config.OnSender
	}
	b.countAway(now)
	b.remove = config.Loop.Add(schedule.Task{Socket: socket, Receive: b.receive, Run: b.run})
	return b, nil
}

// Tap adds a tap. deliver runs on the backbone's goroutine; it must not block, or keep the slice.
func (b *Backbone) Tap(deliver func([]feed.Event)) *Tap {
	tap := &Tap{backbone: b, deliver: deliver}
	b.call(func(mono.Time) { tap.number, b.taps = cascade.Tap(len(b.taps)), append(b.taps, tap) })
	return tap
}

// Send passes requests to the cascade, in order. It never blocks.
func (t *Tap) Send(requests ...feed.Request) {
	b := t.backbone
	b.mutex.Lock()
	for _, request := range requests {
		b.inbox = append(b.inbox, input{tap: t, request: request})
	}
	b.mutex.Unlock()
	b.config.Loop.Wake()
}

// SendDatagram sends a copy of a payload of up to 1,200 bytes to any relay, with no promise that it arrives.
func (b *Backbone) SendDatagram(to cluster.RelayID, payload []byte) {
	payload = slices.Clone(payload)
	b.call(func(now mono.Time) { b.node.Mesh.SendDatagram(now, to, payload) })
}

// SendDatagramOnLoop is SendDatagram for a task that the loop runs before the backbone. It copies nothing.
func (b *Backbone) SendDatagramOnLoop(to cluster.RelayID, payload []byte) {
	b.node.Mesh.SendDatagram(mono.Now(), to, payload)
}

// Listen is cascade.Node's.
func (b *Backbone) Listen(meeting string, listens bool) {
	b.call(func(now mono.Time) { b.node.Listen(now, meeting, listens) })
}

// SetPin is cascade.Node's.
func (b *Backbone) SetPin(meeting string, version uint64, pin media.Pin) {
	b.call(func(now mono.Time) { b.node.SetPin(now, meeting, version, pin) })
}

// Reload takes a changed cluster file. See mesh.Mesh.Reload.
func (b *Backbone) Reload(layout *cluster.Layout, keys []cluster.Key, addresses map[cluster.RelayID]netip.AddrPort) error {
	return read(b, func(now mono.Time) error {
		if err := b.node.Mesh.Reload(now, layout, keys); err != nil { // it says goodbye to the old addresses
			return err
		}
		b.config.Layout, b.config.Keys, b.config.Addresses = layout, keys, addresses
		b.marks, b.countAwayAt = layout.Marks(b.config.Self), 0
		return nil
	})
}

// Readdress takes the relays' link addresses, after one has changed.
func (b *Backbone) Readdress(addresses map[cluster.RelayID]netip.AddrPort) {
	b.call(func(mono.Time) { b.config.Addresses = addresses })
}

// SendFrom has a socket on every address send from those that peers know, and may alone admit. The first of a family counts.
func (b *Backbone) SendFrom(sources []netip.Addr) {
	b.call(func(mono.Time) { b.sources = sources })
}

// Ready is closed when the relay has found its place in the cluster, or has had the time to.
func (b *Backbone) Ready() <-chan struct{} { return b.ready }

// Company is mesh.Mesh.Company, as of the last turn.
func (b *Backbone) Company() protocol.Company {
	if company := b.company.Load(); company != nil {
		return *company
	}
	return protocol.Company{}
}

// Apart is mesh.Mesh.Apart, as of the last turn.
func (b *Backbone) Apart() bool { return b.apart.Load() }

// Drain hands this relay's trunks to others, and returns when they have them or cannot take them.
func (b *Backbone) Drain() {
	b.call(func(mono.Time) {
		b.draining = true
		b.node.Mesh.Drain()
	})
	select {
	case <-b.drained:
	case <-time.After(drainLimit):
	}
}

// Close ends every link.
func (b *Backbone) Close() {
	b.remove(func() {
		b.run(mono.Now()) // what the shards said last
		b.node.Mesh.Close(mono.Now())
		b.writer.Flush()
	})
	_ = b.socket.Close()
	close(b.done)
}

func (b *Backbone) call(function func(now mono.Time)) {
	b.mutex.Lock()
	b.inbox = append(b.inbox, input{call: function})
	b.mutex.Unlock()
	b.config.Loop.Wake()
}

func (b *Backbone) transmit(to cluster.RelayID, packet []byte) {
	if address := b.config.Addresses[to]; address.IsValid() { // or its name has not been found yet
		path := udp.Path{Remote: address, DSCP: b.marks[to]}
		for _, source := range b.sources {
			if !path.Local.IsValid() && source.Is4() == address.Addr().Is4() {
				path.Local = source
			}
		}
		kind := wire.TypeOf(packet)
		if kind != wire.WakeUp {
			b.writer.Send(b.socket, path, packet)
		}
		if kind == wire.WakeUp || kind == wire.Control && b.waking {
			// Offload may join one wake-up to the run of packets before it, and the kernel steers a run by its first packet.
			b.writer.Send(b.socket, path, wakeUp)
			b.writer.Send(b.socket, path, wakeUp)
		}
	}
}

func (b *Backbone) receive(packets []udp.Packet) {
	now := mono.Now()
	for _, packet := range packets {
		if answer := link.AnswerKnock(packet.Data, b.config.Keys, b.config.Self); answer != nil {
			b.writer.Send(b.socket, packet.Path, answer)
		} else {
			b.node.Mesh.Receive(now, packet.At, packet.Data)
		}
	}
}

func (b *Backbone) takeRefusals(now mono.Time) {
	for packet, ok := b.socket.Refusal(b.refused[:]); ok; packet, ok = b.socket.Refusal(b.refused[:]) {
		for id, address := range b.config.Addresses {
			if address == packet.Remote {
				b.node.Mesh.Refused(now, id, packet.Data)
			}
		}
	}
}

func (b *Backbone) emit(tap cascade.Tap, event feed.Event) {
	_, switched := event.(feed.ActiveSpeakerChanged)
	b.waking = b.waking || switched
	b.taps[tap].events = append(b.taps[tap].events, event)
}

func (b *Backbone) run(mono.Time) mono.Time {
	b.mutex.Lock()
	b.inputs, b.inbox = b.inbox, b.inputs[:0]
	b.mutex.Unlock()
	now := mono.Now() // after every input's time
	if b.socket.Errored() {
		b.takeRefusals(now)
	}
	for _, in := range b.inputs {
		if in.call != nil {
			in.call(now)
		} else {
			b.node.Request(now, in.tap.number, in.request)
		}
	}
	clear(b.inputs)
	b.readStrain(now)
	deadline := b.node.Advance(now)
	b.config.Loop.WakeBy(b.node.SendBy(now))
	b.waking = false
	b.writer.Flush()
	b.report(now)
	return deadline
}

// report tells the rest of the relay what one turn of the loop has brought.
func (b *Backbone) report(now mono.Time) {
	for _, tap := range b.taps {
		if len(tap.events) > 0 {
			tap.deliver(tap.events)
			clear(tap.events)
			tap.events = tap.events[:0]
		}
	}
	company := b.node.Mesh.Company()
	changed := company != b.Company()
	if changed {
		b.company.Store(new(company))
	}
	if changed || now >= b.countAwayAt {
		b.countAway(now)
	}
	if stranded := b.node.Mesh.Stranded(now); stranded != b.stranded || stranded && changed {
		b.stranded = stranded
		b.config.OnStranded(stranded)
	}
	for _, sick := range b.node.Mesh.TakeCalls() {
		if b.config.OnSick != nil {
			b.config.OnSick(sick.Name, sick.Region)
		}
	}
	for _, process := range b.node.Mesh.TakeDeaths() {
		if b.config.OnDeath != nil {
			b.config.OnDeath(process)
		}
	}
	b.recovering.Store(b.node.Mesh.Recovering(now))
	b.apart.Store(b.node.Mesh.Apart())
	closeIf(b.ready, b.node.Mesh.Joined(now))
	closeIf(b.drained, b.draining && b.node.Mesh.Drained())
}

// Process is the mesh's number for this one, which never changes.
func (b *Backbone) Process() uint64 { return b.node.Mesh.Process() }

func closeIf(signal chan struct{}, condition bool) {
	if !condition {
		return
	}
	select {
	case <-signal:
	default:
		close(signal)
	}
}
