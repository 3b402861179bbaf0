package main

import (
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/pion/webrtc/v4"
)

const (
	tick = 25 * ms
	// A home that has been quiet for pingAfter is pinged. After silentAfter the client looks for another, but keeps the connection.
	pingAfter, silentAfter = 200 * ms, 500 * ms
	connectLimit           = 4 * second
)

// role is what makes a client a sender or a viewer. All but prepare are called with the client's lock held.
type role interface {
	prepare(*call) // makes its peer
	fill(join *Message)
	hear(*call, *Message)
	mediaUp(*call)
	tick(*call)
}

// client keeps one session alive, and fails over as docs/protocol.md says.
type client struct {
	run     *run
	role    role
	number  int
	token   string
	region  int
	wanders bool // it changes relay every few seconds, unasked
	defiant bool // it keeps trying when a host has shut it out
	orders  chan order
	mile    mile
	hunt    hunt

	mu sync.Mutex
	*Person
	random         *rand.Rand
	resume         string
	again          bool
	backstage      uint64
	list, more     []int // the last failover list, and the relays for when none of it answers
	invited        int   // the relay of its link, which is all that it knows at first
	shares         map[string]int
	gone           map[uint32]sourceEnd
	leaving, ended bool
	call           *call // nil between connections
}

// order tells a client to move. One that lingers leaves it to its old relay to close the connection.
type order struct {
	relay   int
	lingers bool
}

type call struct {
	*door
	rec            *Conn
	number         int
	tap            *tap
	pc             *webrtc.PeerConnection
	tunnel         *tunnel // in its place
	outbox         chan Logged
	lastID, leave  uint64
	heard, quiet   T
	silent         bool
	answered, told bool   // the join has had its answer; its ack or refusal
	move           string // the reason, while the relay wants the client gone
	company        Company
	refusal        string
	slots          map[uint32]*slot
	views          map[uint64]uint64 // the version that each request stated
	reportAt       T
	ended          chan string
}

func (k *call) end(why string) {
	select {
	case k.ended <- why:
	default:
	}
}

func (k *call) hangUp() {
	_ = k.ws.CloseNow()
	if k.pc != nil {
		k.pc.Close()
	}
}

func (c *client) downWait() T {
	c.mile.Lock()
	defer c.mile.Unlock()
	return c.mile.wait(c.run.now())
}

func (c *client) over() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ended || c.run.ctx.Err() != nil
}

func (c *client) live(first int) {
	first = c.run.cluster.near(first)
	c.invited = first
	d := c.dial(c.run.ctx, first)
	for last := first; !c.over(); {
		if d == nil {
			d = c.search(c.run.ctx, nil, last)
			if d == nil {
				return
			}
		}
		last = d.relay
		d = c.attend(d)
	}
	d.close()
}

func (c *client) join(d *door) *call {
	k := &call{door: d, tap: c.newTap(d.relay), outbox: make(chan Logged, 4096), ended: make(chan string, 1), slots: map[uint32]*slot{}, views: map[uint64]uint64{}}
	if d.hello.Reason == "stranded" {
		k.move, k.company = "stranded", d.hello.Company
	}
	c.role.prepare(k)
	join := Message{Type: "join", Token: c.token, LastResort: d.lastResort}
	if k.tunnel != nil {
		join.HTTPS = &k.tunnel.Tunnel
	} else {
		k.pc.OnConnectionStateChange(func(s webrtc.PeerConnectionState) {
			switch s {
			case webrtc.PeerConnectionStateConnected:
				c.connected(k)
			case webrtc.PeerConnectionStateFailed:
				k.end("transport failed")
			}
		})
		join.Offer = offer(k.pc)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	k.number, k.rec = len(c.Conns), &Conn{Span: Span{c.run.now(), never}, Relay: d.relay, HTTPS: k.tunnel != nil}
	c.Conns, c.call, join.Resume, join.Again = append(c.Conns, k.rec), k, c.resume, c.again && c.resume == ""
	c.hear(k, &d.hello)
	if c.Style != "token" {
		c.stateGone(&join)
	}
	join.Backstage, join.Seated, join.Heartbeats = c.backstage, c.Room == show, c.number%2 == 0
	join.Office = c.run.scenario.office && (k.number == 0 || !c.Conns[k.number-1].Office || c.Conns[k.number-1].MediaUp != 0)
	c.role.fill(&join)
	c.send(join)
	go c.listen(k)
	go func() {
		for l := range k.outbox {
			time.Sleep(l.At + c.Line.Delay - c.run.now())
			_ = wsjson.Write(c.run.ctx, k.ws, l.M)
		}
	}()
	return k
}

func (c *client) connected(k *call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.call == k && k.rec.MediaUp == 0 {
		k.rec.MediaUp = c.run.now()
		c.role.mediaUp(k)
	}
}

// attend runs one connection to its end, and returns the next door if it has found one.
func (c *client) attend(d *door) (next *door) {
	k := c.join(d)
	var found chan *door // while a search runs
	var cancel context.CancelFunc
	stop := func() (d *door) {
		if found != nil {
			cancel()
			d, found = <-found, nil
		}
		return d
	}
	c.mu.Lock()
	wanderAt := k.rec.From + 3*second + T(c.random.Int64N(int64(4*second)))
	c.mu.Unlock()
	why, wish, lingers, settled, ticker := "", "", false, false, time.NewTicker(tick)
	defer ticker.Stop()
	for why == "" {
		select {
		case why = <-k.ended:
			next = stop()
		case <-c.run.ctx.Done():
			why = "run over"
		case o := <-c.orders:
			next = c.dial(c.run.ctx, o.relay)
			if next != nil {
				why, lingers = "moved on purpose", o.lingers
			}
		case next = <-found:
			cancel()
			found, why = nil, c.review(k, 0, wanderAt)
			if why != wish || next == nil { // the home was heard first
				next.close()
				next, why = nil, ""
			}
		case <-ticker.C:
			if now := c.review(k, tick, wanderAt); now == "no transport" {
				why = now
			} else if now != wish || found == nil && now != "" {
				stop().close()
				wish = now
				if settled {
					c.hunt = hunt{}
				}
				if wish != "" {
					found, cancel = c.searchFrom(k)
				}
			}
			c.mu.Lock()
			settled = k.rec.MediaUp != 0
			c.mu.Unlock()
		}
	}
	stop().close()
	c.mu.Lock()
	c.call, k.rec.To, k.rec.Why = nil, c.run.now(), why
	close(k.outbox)
	c.mu.Unlock()
	k.tap.mu.Lock()
	k.rec.Offers = k.tap.offers
	k.tap.mu.Unlock()
	if settled {
		c.hunt = hunt{}
	}
	c.hunt.note(k.relay, k.refusal)
	go func() {
		if lingers {
			sleep(c.run.ctx, 5*second)
		}
		k.hangUp()
	}()
	if k.refusal == "removed" || k.refusal == "meeting_ended" {
		sleep(c.run.ctx, 250*ms)
	}
	return next
}

func (c *client) searchFrom(home *call) (chan *door, context.CancelFunc) {
	ctx, cancel := context.WithCancel(c.run.ctx)
	found := make(chan *door, 1)
	go func() { found <- c.search(ctx, home, home.relay) }()
	return found, cancel
}

// review returns why the client wants another relay, if it does. Silence is counted in ticks, so that a stall of the recorder adds nothing to it.
func (c *client) review(k *call, passed, wanderAt T) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if heard := T(k.tap.heard.Load()); heard != k.heard {
		k.heard, k.quiet = heard, 0
	} else {
		k.quiet += passed
	}
	if passed > 0 && k.quiet > 0 && k.quiet%pingAfter == 0 && k.quiet <= 2*second {
		k.outbox <- Logged{At: c.run.now(), M: Message{Type: "ping"}}
	}
	if passed > 0 {
		c.role.tick(k)
	}
	patience, up := silentAfter+4*c.Line.Delay, k.rec.MediaUp != 0
	if !up {
		patience *= 2
	}
	switch k.silent = k.quiet > patience; {
	case c.Stubborn:
	case !up && c.run.now()-k.rec.From > connectLimit, !up && k.rec.Office && c.run.now()-k.rec.From > second:
		return "no transport"
	case k.silent:
		return "silent"
	case k.move != "" && k.answered:
		return "told to move, " + k.move
	case c.wanders && c.run.now() >= wanderAt:
		return "wandered"
	}
	return ""
}

// send needs the lock. With no connection it does nothing.
func (c *client) send(m Message) {
	if k := c.call; k != nil {
		k.lastID++
		m.ID = k.lastID
		if m.View != nil {
			k.views[m.ID] = m.View.Version
		}
		k.outbox <- Logged{At: c.run.now(), M: m}
		c.log(k, true, m)
	}
}

func (c *client) log(k *call, out bool, m Message) {
	m.Token, m.Offer, m.SDP, m.Relays, m.More = "", "", "", nil, nil
	if m.Resume != "" {
		m.Resume = "yes"
	}
	c.Log = append(c.Log, Logged{c.run.now(), k.number, out, m})
}

// listen reads the WebSocket, whose messages wait in the last mile's queue too.
func (c *client) listen(k *call) {
	inbox := make(chan Logged, 4096)
	go func() {
		defer close(inbox)
		for beat := never; ; {
			var m Message
			kind, data, err := k.ws.Read(c.run.ctx)
			if err != nil || kind == websocket.MessageText && json.Unmarshal(data, &m) != nil {
				return
			}
			if now := c.run.now(); beat != never || m.Heartbeats {
				c.noteSilence(k, Span{beat, now})
				beat = now
			}
			switch {
			case kind == websocket.MessageBinary:
				c.hearTunnel(k, data)
				continue
			case m.Type == "answer" && k.tunnel != nil:
				k.tunnel.send([]byte{tunnelCheck})
			case m.Type == "answer":
				k.tap.learn(m.SDP)
			}
			inbox <- Logged{At: c.run.now() + c.downWait(), M: m}
		}
	}()
	for l := range inbox {
		time.Sleep(l.At - c.run.now())
		c.mu.Lock()
		current := c.call == k
		k.quiet = 0
		if current && l.M.Type == "count" {
			c.Counts = append(c.Counts, Logged{At: l.At, Conn: k.number, M: l.M})
		} else if current && l.M.Type != "pong" && l.M.Type != "heartbeat" {
			c.log(k, false, l.M)
			c.hear(k, &l.M)
		}
		c.mu.Unlock()
		if current && l.M.Type == "answer" && k.pc != nil {
			_ = k.pc.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: l.M.SDP})
		}
	}
	k.end("socket ended")
}

func (c *client) hearTunnel(k *call, message []byte) {
	now := c.run.now()
	k.tap.heard.Store(int64(now))
	c.connected(k)
	if k.tunnel == nil || !k.tunnel.take(message, now) {
		c.mu.Lock()
		defer c.mu.Unlock()
		k.rec.Malformed++
	}
}

func (c *client) noteSilence(k *call, s Span) {
	if s.To-s.From > silentAfter {
		c.mu.Lock()
		defer c.mu.Unlock()
		k.rec.Silences = append(k.rec.Silences, s)
	}
}

func (c *client) hear(k *call, m *Message) {
	if m.Resume != "" {
		c.resume = m.Resume
	}
	switch m.Type {
	case "hello", "relays":
		c.learn(m)
		if m.Type == "hello" {
			c.shares = m.Shares
		}
	case "standing":
		c.backstage = m.Backstage
	case "prefer":
		if m.Office {
			select {
			case c.orders <- order{relay: k.relay}:
			default:
			}
		}
	case "fallback":
		c.shares = m.Shares
	case "sources":
		for _, s := range m.Sources {
			delete(c.gone, s.ID)
		}
		for _, id := range m.Gone {
			c.gone[id] = sourceEnd{c.run.now(), m.GoneIn[id]}
		}
	case "answer":
		k.answered, k.rec.Office = true, m.Office
		if c.leaving {
			c.sendLeave()
		}
	case "move", "stay":
		k.move, k.company = m.Reason, m.Company
	case "ack":
		c.run.acknowledged(k.relay)
		k.told = k.told || m.ID == 1
		if m.ID == k.leave {
			c.ended = true
			k.end("left")
		}
	case "refused", "closed":
		c.hearRefusal(k, m)
	}
	c.role.hear(k, m)
}

func (c *client) hearRefusal(k *call, m *Message) {
	k.told = k.told || m.ID == 1
	if m.Type == "closed" || m.ID == 1 && (!k.answered || m.Reason != "no_quorum") {
		k.refusal = m.Reason
		k.end(m.Type + " " + m.Reason)
	} else if m.ID == k.leave && m.Reason == "no_quorum" {
		c.sendLeave()
	}
	switch shutOut := m.Reason == "removed" || m.Reason == "meeting_ended"; {
	case m.Reason == "ended" && c.leaving, shutOut && !c.defiant:
		c.ended = true
	case m.Reason == "ended", shutOut && k.number%3 == 2:
		c.resume, c.again = "", true
	}
}

// sourceEnd is when a client was told that a source had ended, and in which incarnation.
type sourceEnd struct {
	at          T
	incarnation uint32
}

// stateGone gives back the last 64 ends. One client in three leaves their incarnations out, as the protocol allows.
func (c *client) stateGone(join *Message) {
	join.Gone = slices.SortedFunc(maps.Keys(c.gone), func(a, b uint32) int { return int(c.gone[b].at - c.gone[a].at) })
	join.Gone, join.GoneIn = join.Gone[:min(64, len(join.Gone))], map[uint32]uint32{}
	for _, id := range join.Gone {
		if incarnation := c.gone[id].incarnation; incarnation != 0 && c.number%3 != 0 {
			join.GoneIn[id] = incarnation
		}
	}
}

func (c *client) sendLeave() {
	c.leaving = true
	if c.call != nil && c.call.answered {
		c.send(Message{Type: "leave"})
		c.call.leave = c.call.lastID
	}
}

func (c *client) leave() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sendLeave()
}

// home is the client's relay, or -1.
func (c *client) home() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.call == nil {
		return -1
	}
	return c.call.relay
}

// await waits for up to 4 s, until the client has a connection of which something is true.
func (c *client) await(holds func(*call) bool) {
	for until := c.run.now() + 4*second; c.run.now() < until; time.Sleep(2 * ms) {
		c.mu.Lock()
		done := c.ended || c.call != nil && holds(c.call)
		c.mu.Unlock()
		if done {
			return
		}
	}
}
