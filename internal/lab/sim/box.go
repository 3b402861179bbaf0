package sim

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/edge"
	"trunkline/internal/edge/shard"
	"trunkline/internal/feed"
	"trunkline/internal/lab/crowd"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/ports"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/office"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// A relay's media port is its number at relayNet, and a box's is its own at boxNet.
var relayNet, boxNet = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.168.0.1")

// boxHost is an office relay's machine. Its CPU is free.
type boxHost struct {
	*world
	scenario.Box
	index   int
	process *boxProcess
}

// boxProcess is one life of an office relay.
type boxProcess struct {
	host       *boxHost
	offset     time.Duration // from the world's clock to its own
	logic      *office.Relay
	shards     [shards]*edge.Shard
	joins      int
	pauses     int
	draining   bool
	reportedAt mono.Time

	tasks     []func(mono.Time)
	events    [shards][]feed.Event
	ticks     schedule.Ticks
	attention schedule.Attention
	found     bool
	wakeAt    mono.Time
}

func (w *world) addBoxes() (addresses []ports.Box) {
	s := w.scenario
	w.attaching = map[string]*boxClient{}
	for _, stated := range s.Offices {
		w.cluster.Offices = append(w.cluster.Offices, cluster.Office{Name: stated.Name, Region: s.Regions[stated.Region].Name})
	}
	for index, stated := range s.Boxes {
		h := &boxHost{world: w, Box: stated, index: index}
		w.boxes, addresses = append(w.boxes, h), append(addresses, ports.Box{Media: h.address()})
		w.after(w.within(startSpread), h.start)
	}
	return addresses
}

func (h *boxHost) address() netip.AddrPort { return netip.AddrPortFrom(boxNet, uint16(1+h.index)) }

func (h *boxHost) start() {
	b := &boxProcess{host: h, offset: mono.Time(time.Hour).Sub(h.now), wakeAt: mono.Never}
	b.ticks.SetTiming(schedule.Usual)
	h.process, b.logic = b, office.NewRelay(office.RelayConfig{
		Random: h.newChaCha(), Attach: b.attach, Post: b.post, Log: (&host{world: h.world, Relay: cluster.Relay{Name: h.Name}}).logger(),
		UDP: func(to netip.AddrPort) office.Route {
			if to.Addr() == boxNet {
				return lanRoute{h, h.boxes[to.Port()-1]}
			}
			return lineRoute{box: h, relay: h.hosts[to.Port()]}
		},
	})
	for i := range shards {
		tap := b.logic.Tap(func(event feed.Event) { b.events[i] = append(b.events[i], event) })
		b.shards[i] = edge.NewShard(edge.Config{
			Random: rand.New(h.newChaCha()), Epoch: date.Add(-b.offset - time.Duration(origin)),
			Request: func(r feed.Request) { b.post(func(now mono.Time) { tap.Request(now, r) }) },
		})
	}
	roster := office.RosterOf(h.layout, h.cluster.Keys(), h.cluster.Offices[h.Office])
	for i, relay := range roster.Relays {
		roster.Relays[i].Media = []netip.AddrPort{netip.AddrPortFrom(relayNet, uint16(h.byID[cluster.IDOf(relay.Name)].index))}
	}
	b.report()
	b.post(func(mono.Time) { b.logic.SetRoster(roster) })
}

// restart waits for a process that drains.
func (h *boxHost) restart() {
	if h.process == nil {
		h.start()
	} else if h.process.draining {
		h.after(auditEvery, h.restart)
	}
}

func (b *boxProcess) report() {
	tally := inspect.Tally{Degraded: map[protocol.Reason]int{}}
	for _, s := range b.shards {
		s.Tally(b.now(), &tally)
	}
	b.reportedAt = b.now()
	b.logic.SetReport(office.Report{
		Host: b.host.Name, Fingerprint: fixedFingerprint(), Media: []netip.AddrPort{b.host.address()}, Draining: b.draining, Served: tally.Rate,
	}, false)
}

func (b *boxProcess) now() mono.Time { return b.host.now.Add(b.offset) }

func (b *boxProcess) post(task func(mono.Time)) {
	b.tasks = append(b.tasks, task)
	b.wakeBy(0)
}

// receive is post for a packet, which waits for the end of a tick.
func (b *boxProcess) receive(task func(now, arrived mono.Time)) {
	arrived := b.now()
	if b.pauses == 0 || len(b.tasks) < socketPackets {
		b.tasks, b.found = append(b.tasks, func(now mono.Time) { task(now, arrived) }), true
	}
	if b.attention == schedule.ToAll {
		b.wakeBy(0)
	}
}

func (b *boxProcess) wakeBy(at mono.Time) {
	at = max(at, b.host.now.Add(turnTime))
	if at < b.wakeAt {
		b.wakeAt = at
		b.host.agenda.Add(at, b)
	}
}

func (b *boxProcess) happen() {
	if b.host.process != b || b.wakeAt != b.host.now {
		return
	}
	if b.pauses > 0 {
		b.wakeAt = mono.Never
		return
	}
	now, tasks := b.now(), len(b.tasks)
	b.ticks.Turned(now, b.found)
	for _, task := range b.tasks[:tasks] {
		task(now)
	}
	b.tasks, b.found = slices.Delete(b.tasks, 0, tasks), false
	if now.Sub(b.reportedAt) >= time.Second {
		b.report()
	}
	deadline := b.logic.Advance(now)
	sendBy := b.logic.SendBy()
	for i, s := range b.shards {
		for _, event := range b.events[i] {
			s.Handle(now, event)
			b.ticks.Hurry(s.HurriedUntil())
		}
		b.events[i] = b.events[i][:0]
		deadline = min(deadline, s.Poll(now))
		sendBy = min(sendBy, s.SendBy())
	}
	if len(b.tasks) > 0 {
		deadline = now
	} else if deadline > now {
		deadline, b.attention = b.ticks.Sleep(now, deadline, sendBy)
	}
	b.wakeAt = mono.Never
	b.wakeBy(deadline.Add(-b.offset))
	if b.draining && b.logic.Viewers() == 0 {
		b.logic.Close(now)
		b.host.process = nil
	}
}

// hit begins a fault, unless that is the network's.
func (h *boxHost) hit(f *fault) {
	switch b := h.process; {
	case f.Kind == scenario.Stutter:
		f.stutter()
	case b == nil:
	case f.Kind == scenario.Crash:
		h.process = nil
	case f.Kind == scenario.Drain:
		b.draining = true
		b.post(func(mono.Time) { b.report() })
	case f.Kind == scenario.Pause:
		f.pause()
	}
}

func (h *boxHost) pause() (resume func()) {
	b := h.process
	if b == nil {
		return nil
	}
	b.pauses++
	return func() {
		b.pauses--
		b.wakeBy(0)
	}
}

func (h *boxHost) deliver(at mono.Time, back office.Route, packet []byte) {
	packet = bytes.Clone(packet)
	h.agenda.Add(at, call(func() {
		if b := h.process; b != nil {
			b.receive(func(now, arrived mono.Time) { b.logic.Receive(now, arrived, back, packet) })
		}
	}))
}

// lanRoute is between two boxes.
type lanRoute struct{ from, to *boxHost }

func (r lanRoute) Remote() netip.Addr { return boxNet }
func (r lanRoute) Stream() bool       { return false }

func (r lanRoute) Send(packet []byte) {
	if r.from.Office == r.to.Office {
		r.to.deliver(r.to.now.Add(wireDelay), lanRoute{r.to, r.from}, packet)
	}
}

// lineRoute is one way between a box and a relay.
type lineRoute struct {
	box   *boxHost
	relay *host
	down  bool
}

func (r lineRoute) Remote() netip.Addr { return crowd.OfficeAddress(r.box.Office) }
func (r lineRoute) Stream() bool       { return false }

func (r lineRoute) Send(packet []byte) {
	w, back := r.box.world, lineRoute{r.box, r.relay, !r.down}
	if r.down {
		r.relay.spend(sendCost(packet))
	}
	fate := w.crowd.CrossLine(r.box.index, r.relay.index, r.down, w.now, packet)
	w.result.trace(uint64(w.now) ^ uint64(len(packet))<<48)
	if fate.Outcome != netem.Delivered {
		return
	}
	back.arrive(fate.At.Add(wireDelay), packet)
	if fate.Twice {
		back.arrive(fate.At.Add(wireDelay), packet)
	}
}

// arrive brings a packet to where the route begins.
func (r lineRoute) arrive(at mono.Time, packet []byte) {
	if !r.down {
		r.box.deliver(at, r, packet)
		return
	}
	packet = bytes.Clone(packet)
	r.box.agenda.Add(at, call(func() {
		if p := r.relay.process; p != nil {
			arrived := p.now()
			p.tasks, p.loop.found = append(p.tasks, func(now mono.Time) {
				p.host.spend(receiveCost)
				p.hub.Receive(now, arrived, r, packet)
			}), true
			p.wakeIf(schedule.ToAll)
		}
	}))
}

// boxClient is a box's end of a connection's media path.
type boxClient struct {
	conn      *conn
	agreed    *rtc.Session
	process   *boxProcess // nil until it is attached there
	media     *edge.Client
	onConnect func()
}

func (b *boxProcess) attach(a shard.Attachment) signalling.Media {
	c := b.host.attaching[a.Peer.Local.Ufrag]
	delete(b.host.attaching, a.Peer.Local.Ufrag)
	a.Peer = c.agreed
	b.joins++
	c.process, c.onConnect, c.media = b, a.Connected, b.shards[b.joins%shards].Attach(b.now(), shard.SessionOf(a))
	return boxMedia{shardClient{c.media, b}, c}
}

// boxMedia ends the answers to a client's checks too, since its WebSocket may outlast it.
type boxMedia struct {
	shardClient
	client *boxClient
}

func (m boxMedia) Detach(ended bool) {
	m.client.process = nil
	m.shardClient.Detach(ended)
}

func (c *boxClient) datagram(packet []byte) {
	b := c.process
	if b == nil || b.host.process != b {
		return
	}
	b.receive(func(now, arrived mono.Time) {
		if c.process == nil {
			return
		}
		c.media.Heard(arrived)
		if !isFlight(packet) {
			c.media.ReceiveRTCP(now, packet)
			return
		}
		c.conn.deliver(packet)
		if packet[0] == lastFlight {
			c.media.StillConnecting(now)
		}
		if packet[0] == lastFlight && c.onConnect != nil {
			c.media.Connect(now, &downlink{conn: c.conn})
			c.onConnect()
			c.onConnect = nil
		}
	})
}
