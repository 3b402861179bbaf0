package crowd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/coder/websocket"

	"trunkline/internal/clientcore"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/witness"
	"trunkline/internal/mono"
	"trunkline/internal/udp"
	"trunkline/protocol"
)

const (
	// socketBuffer holds about a second of what an attendee gets. All share the kernel's limit for UDP.
	socketBuffer = 1 << 20
	messageLimit = 4 << 20
)

// direct never goes through a proxy. Clients have their own keep-alive.
var direct = &http.Client{Transport: &http.Transport{DialContext: (&net.Dialer{KeepAlive: -1}).DialContext}}

// call is one connection to a relay: a WebSocket and, once it is answered, a UDP socket.
type call struct {
	witness.Call
	id     clientcore.ConnID
	detour time.Duration // to a relay in another region, each way

	hungUp, connected bool
	lastUp, lastDown  mono.Time // when its latest signalling arrives
	sentAt            mono.Time // of its last datagram
	cancel            context.CancelFunc
	webSocket         *websocket.Conn

	socket  *udp.Socket
	path    udp.Path
	layout  layout
	witness *witness.LastMile // nil but for an attendee
}

// transport is a member as its client sees it.
type transport struct{ *member }

func (t transport) find(id clientcore.ConnID) *call {
	return t.calls[slices.IndexFunc(t.calls, func(c *call) bool { return c.id == id && !c.hungUp })]
}

// Dial reaches the relay after the round trip that TCP's handshake would take over the last mile.
func (t transport) Dial(id clientcore.ConnID, relay protocol.Relay) {
	number, known := t.loop.relays[relay.URL]
	c := &call{Call: witness.Call{Relay: number}, id: id}
	t.calls = append(t.calls, c)
	if !known {
		t.down.put(parcel{at: t.clock, kind: closing, call: c, why: fmt.Errorf("%s is no relay of this lab", relay.URL)})
		return
	}
	// No trunks lead to some regions, but their relays are still on the internet.
	c.detour = min(time.Second, t.loop.cast.Delays[t.person.Region][t.loop.cast.Relays[number].Region])
	c.RoundTrip = 2 * (t.up.shape.Delay + c.detour)
	t.up.put(parcel{at: t.up.signal(t.clock.Add(c.RoundTrip), c.detour, &c.lastUp), kind: opening, call: c})
}

func (t transport) SendMessage(id clientcore.ConnID, message *protocol.Message) {
	c := t.find(id)
	if message.Type == protocol.Join && t.bare {
		stripped := *message
		stripped.Marks, stripped.Gone, message = nil, nil, &stripped
	}
	t.session.Sent(t.clock, &c.Call, message)
	t.up.put(parcel{at: t.up.signal(t.clock, c.detour, &c.lastUp), kind: text, call: c, message: message})
}

func (t transport) OpenMedia(id clientcore.ConnID, remote netip.AddrPort) {
	local := remote.Addr()
	if !local.IsLoopback() {
		local = netip.IPv6Unspecified()
	}
	c := t.find(id)
	socket, err := udp.Listen(netip.AddrPortFrom(local, 0), udp.Options{GRO: !t.loop.NoGRO, Timestamps: true, Buffer: socketBuffer})
	if err != nil {
		t.loop.fail(t.person.Name, err)
		return
	}
	c.socket, c.path = socket, udp.Path{Remote: remote}
}

func (t transport) SendDatagram(id clientcore.ConnID, packet []byte) {
	c := t.find(id)
	c.sentAt = t.clock
	fate := t.up.send(t.clock, packet)
	if fate.Outcome == netem.Delivered && c.socket != nil {
		t.putDatagram(&t.up, c, fate, packet)
	}
	t.nacking = false
}

func (m *member) putDatagram(l *lane, c *call, fate netem.Fate, packet []byte) {
	urgent := l == &m.up && (m.sends || m.thin || m.nacking || !c.connected)
	l.put(parcel{at: fate.At.Add(c.detour), call: c, data: m.loop.hold(packet), urgent: urgent})
	if fate.Twice {
		l.put(parcel{at: fate.At.Add(c.detour), call: c, data: m.loop.hold(packet)})
	}
}

func (t transport) Hangup(id clientcore.ConnID, why error) {
	c := t.find(id)
	c.hungUp = true
	if !t.answered {
		t.loop.trouble = fmt.Sprintf("%s: %v", t.person.Name, why)
	}
	t.session.Hangup(t.clock, &c.Call)
	t.up.put(parcel{at: t.up.signal(t.clock, c.detour, &c.lastUp), kind: closing, call: c})
}

func (t transport) Wake() {
	at := audit.Now()
	t.loop.post(func() {
		t.woken = min(t.woken, at)
		t.reschedule()
	})
}

// emit does what has reached the relay's end of the last mile.
func (m *member) emit(p parcel) {
	switch c := p.call; p.kind {
	case datagram:
		if c.socket != nil {
			m.loop.writer.Send(c.socket, c.path, p.data)
		}
		m.loop.spare = append(m.loop.spare, p.data)
	case opening:
		var ctx context.Context
		ctx, c.cancel = context.WithCancel(context.Background())
		go m.listen(ctx, c)
	case text:
		// A write that fails ends the reading too, which tells the client.
		if encoded, err := json.Marshal(p.message); err == nil && c.webSocket != nil {
			_ = c.webSocket.Write(context.Background(), websocket.MessageText, encoded)
			if p.message.Type != protocol.Ping {
				m.loop.strain.RequestLag.AddDuration(audit.Now().Sub(p.at))
			}
		}
	case closing:
		if c.cancel != nil {
			c.cancel()
		}
		if c.socket != nil {
			m.loop.writer.Flush()
			m.loop.countDrops(c)
			_ = c.socket.Close()
			c.socket = nil
		}
		m.calls = slices.DeleteFunc(m.calls, func(other *call) bool { return other == c })
	}
}

// listen opens a call's WebSocket, and puts all that it reads on the last mile. It has its own goroutine.
func (m *member) listen(ctx context.Context, c *call) {
	descend := func(at mono.Time, p parcel, bytes int) {
		m.loop.post(func() {
			m.role.signalled(bytes)
			p.at, p.call = m.down.signal(at, c.detour, &c.lastDown), c
			m.down.put(p)
			m.reschedule()
		})
	}
	conn, _, err := websocket.Dial(ctx, m.loop.URLs[c.Relay], &websocket.DialOptions{HTTPClient: direct}) //nolint:bodyclose // Dial owns the body
	if err == nil {
		conn.SetReadLimit(messageLimit)
		context.AfterFunc(ctx, func() { _ = conn.CloseNow() })
		m.loop.post(func() { c.webSocket = conn })
	} else if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
		m.loop.post(func() { m.loop.fail(m.person.Name, err) })
	}
	for reading := context.WithoutCancel(ctx); err == nil; {
		var encoded []byte
		if _, encoded, err = conn.Read(reading); err == nil {
			at, message := audit.Now(), new(protocol.Message)
			if err = json.Unmarshal(encoded, message); err == nil {
				m.loop.keepOnHost(message)
				descend(at, parcel{kind: text, message: message}, len(encoded))
			}
		}
	}
	descend(audit.Now(), parcel{kind: closing, why: err}, 0)
}
