package clientcore

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

const (
	oneWay    = 5 * time.Millisecond
	ownSource = protocol.SourceID(77)
)

var (
	errReset = errors.New("connection reset")
	relayUDP = udp.Path{Remote: netip.MustParseAddrPort("127.0.0.1:9")} // no socket is opened
)

// world is one client and some scripted relays on virtual time, with real SDP, ICE and DTLS.
type world struct {
	t      *testing.T
	now    mono.Time
	client *Client
	relays []*fakeRelay
	conns  map[ConnID]*fakeConn
	events []event
	// asleep keeps the client's process from running.
	asleep bool
	// queue holds up all that any relay sends to the client.
	queue time.Duration
	// sees has the other regions that a region's Hello names, if not all.
	sees map[string][]string

	held  *protocol.View // what the session has on disk
	floor protocol.SourceID
	// staleFloor is named first, as by a relay that has been cut off.
	staleFloor protocol.SourceID
	dials      []string
	sent       []*protocol.Message
	reached    []*protocol.Message // the joins that a relay has read
	replies    []Reply
	home       string // where media is up
	ended      bool
	err        error
}

type event struct {
	at  mono.Time
	run func()
}

type fakeRelay struct {
	protocol.Relay
	down, paused, noUDP bool
	noTCP               bool
	starting, apart     bool
	shut                bool
	unlisted            bool // a Hello has it only in More
	company             protocol.Company
	forgetful           bool          // it finds no session to resume
	lacksQuorum         bool          // it reaches too few copies of one
	spent               bool          // its refusals are for the connection's rate
	mute                bool          // it replies to no request
	stall               time.Duration // of signalling
	greeting            protocol.Reason
	prefer              string
	office              string // "up" or "unreachable", if a join that asks is given an office relay
	shares              protocol.Shares
	dial                time.Duration   // until its Hello, if not two round trips
	reset               time.Duration   // until a dial fails while it is down, if not one round trip
	opening             []byte          // an RTP header, sent as soon as the relay has its keys
	marks               []protocol.Mark // its reply to a HandOver
	refuse              map[protocol.Type]protocol.Reason
}

type fakeConn struct {
	relay  *fakeRelay
	link   *rtc.Conn
	opened bool
	office string
}

// simulate runs a test in a world whose relays are named REGION-N. The client knocks at the first.
func simulate(t *testing.T, names string, config Config, test func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, now: mono.Time(time.Hour), conns: map[ConnID]*fakeConn{}}
		for name := range strings.FieldsSeq(names) {
			region, _, _ := strings.Cut(name, "-")
			w.relays = append(w.relays, &fakeRelay{Relay: protocol.Relay{Name: name, Region: region, URL: name}})
		}
		config.Relays, config.Token, config.Slots = []protocol.Relay{{URL: w.relays[0].URL}}, "token", 2
		config.Hooks = Hooks{
			Connected:    func(_ ConnID, relay protocol.Relay) { w.home = relay.Name },
			Disconnected: func(ConnID, error) { w.home = "" },
			Reply:        func(reply Reply) { w.replies = append(w.replies, reply) },
			Ended:        func(err error) { w.ended, w.err = true, err },
		}
		var err error
		if w.client, err = New(config, w); err != nil {
			t.Fatal(err)
		}
		defer func() {
			if w.client.Close(); len(w.conns) > 0 {
				t.Errorf("%d connections were never hung up", len(w.conns))
			}
		}()
		test(w)
	})
}

func (w *world) after(d time.Duration, run func()) {
	w.events = append(w.events, event{w.now.Add(d), run})
}

func (w *world) run(d time.Duration) {
	for end := w.now.Add(d); w.now < end; w.now = w.now.Add(time.Millisecond) {
		if w.asleep {
			continue
		}
		synctest.Wait() // for DTLS
		for id, conn := range w.conns {
			if conn.link != nil {
				w.poll(id, conn)
			}
		}
		// Timers go first, which is the worst order after a sleep.
		if h := w.client.home; w.client.Deadline() <= w.now || h != nil && !h.connected {
			w.client.Advance(w.now)
		}
		due := func(e event) bool { return e.at <= w.now }
		for i := slices.IndexFunc(w.events, due); i >= 0; i = slices.IndexFunc(w.events, due) {
			run := w.events[i].run
			w.events = slices.Delete(w.events, i, i+1)
			run()
		}
	}
}

func (w *world) poll(id ConnID, conn *fakeConn) {
	if conn.link.Poll(w.now); conn.link.Ready() && !conn.opened && conn.relay.opening != nil {
		conn.opened = true // it overtakes the last DTLS flight
		w.client.HandleDatagram(id, conn.link.ProtectRTP(nil, conn.relay.opening, nil), w.now, w.now)
	}
}

func (w *world) relay(name string) *fakeRelay {
	return w.relays[slices.IndexFunc(w.relays, func(r *fakeRelay) bool { return r.Name == name })]
}

func (w *world) crash(name string) {
	w.relay(name).down = true
	for id, conn := range w.conns {
		if conn.relay.Name == name {
			w.after(oneWay, func() { w.client.HandleClosed(id, errReset, w.now) })
		}
	}
}

func (w *world) tell(id ConnID, message protocol.Message) {
	if conn := w.conns[id]; conn != nil && !conn.relay.down && !conn.relay.paused && !conn.relay.noTCP {
		w.after(oneWay+w.queue+conn.relay.stall, func() { w.client.HandleMessage(id, &message, w.now) })
	}
}

func (w *world) tellHome(message protocol.Message) { w.tell(w.client.home.id, message) }

// take returns the messages of one type that the client has sent since the last take of it.
func (w *world) take(kind protocol.Type) (taken []*protocol.Message) {
	w.sent = slices.DeleteFunc(w.sent, func(m *protocol.Message) bool {
		if m.Type == kind {
			taken = append(taken, m)
		}
		return m.Type == kind
	})
	return taken
}

func (w *world) wantHome(within time.Duration, name string) {
	w.t.Helper()
	if w.run(within); !strings.HasPrefix(w.home, name) || w.ended {
		w.t.Fatalf("home is %q, want %s; dialled %v; error %v", w.home, name, w.dials, w.err)
	}
}

func (w *world) wantRefused(within time.Duration, reason protocol.Reason) {
	w.t.Helper()
	w.run(within)
	if refusal, ok := errors.AsType[*Refusal](w.err); !ok || refusal.Reason != reason {
		w.t.Fatalf("ended with %v, want %s", w.err, reason)
	}
}

func (w *world) Dial(id ConnID, target protocol.Relay) {
	relay := w.relay(target.URL)
	w.conns[id], w.dials = &fakeConn{relay: relay}, append(w.dials, relay.Name)
	if relay.down {
		w.after(max(relay.reset, 2*oneWay), func() { w.client.HandleClosed(id, errReset, w.now) })
		return
	}
	hello := protocol.Message{Type: protocol.Hello, Relay: &relay.Relay, Reason: relay.greeting, Shut: relay.shut, Starting: relay.starting, Apart: relay.apart, Company: relay.company, Prefer: relay.prefer, Shares: relay.shares}
	for _, near := range []bool{true, false} {
		for _, other := range w.relays {
			if other.unlisted && near {
				hello.More = append(hello.More, other.URL)
			} else if !other.unlisted && other != relay && (other.Region == relay.Region) == near && (near || w.sees == nil || slices.Contains(w.sees[relay.Region], other.Region)) {
				hello.Relays = append(hello.Relays, other.Relay)
			}
		}
	}
	w.after(max(relay.dial-oneWay, 3*oneWay)+w.queue, func() { w.tell(id, hello) })
}

func (w *world) SendMessage(id ConnID, message *protocol.Message) {
	w.sent = append(w.sent, message)
	w.after(oneWay, func() {
		if conn := w.conns[id]; conn != nil && !conn.relay.down && !conn.relay.paused {
			w.serve(id, conn, message)
		}
	})
}

func (w *world) serve(id ConnID, conn *fakeConn, message *protocol.Message) {
	reply, reason := protocol.Message{Type: protocol.Ack, ID: message.ID}, conn.relay.refuse[message.Type]
	if message.Type == protocol.Join {
		w.reached = append(w.reached, message)
	}
	if message.Type == protocol.Join && message.Resume != "" && conn.relay.forgetful {
		reason = protocol.Ended
	}
	if message.Type == protocol.Join && message.Resume != "" && conn.relay.lacksQuorum {
		reason = protocol.NoQuorum
	}
	switch {
	case message.Type == protocol.Post, message.Type == protocol.Vote: // the test replies
		return
	case message.Type == protocol.HandOver:
		reply.Marks = conn.relay.marks
	case message.Type == protocol.Ping:
		reply.Type = protocol.Pong
	case message.Type == protocol.Join && (reason == "" || reason == protocol.NoQuorum):
		if w.answer(id, conn, message); message.Resume != "" {
			reply.View = w.held
		}
	}
	if reason != "" {
		reply = protocol.Message{Type: protocol.Refused, ID: message.ID, Reason: reason, Spent: conn.relay.spent}
	} else if message.View != nil && (w.held == nil || message.View.Version > w.held.Version) {
		w.held = message.View
	}
	if !conn.relay.mute {
		w.tell(id, reply)
	}
}

func (w *world) answer(id ConnID, conn *fakeConn, join *protocol.Message) {
	certificate, _ := identity()
	session, answer, err := rtc.Answerer{Identity: certificate, UDP: []netip.AddrPort{relayUDP.Remote}}.Answer(join.Offer)
	if err != nil {
		w.t.Fatal(err)
	}
	if conn.relay.opening != nil {
		binary.BigEndian.PutUint32(conn.relay.opening[8:], session.Slots[0].SSRC)
	}
	conn.link = rtc.NewConn(session, rtc.Config{Identity: certificate, Wake: func() {}, Send: func(_ udp.Path, packet []byte) {
		packet = slices.Clone(packet)
		w.after(oneWay+w.queue, func() { w.client.HandleDatagram(id, packet, w.now, w.now) })
	}})
	published := slices.Clone(join.Publish)
	for i := range published {
		published[i].Source = ownSource + protocol.SourceID(i)
	}
	if join.Office {
		conn.office = conn.relay.office
	}
	w.tell(id, protocol.Message{Type: protocol.Answer, SDP: answer, Resume: "of " + conn.relay.Name, Publish: published, Office: conn.office != ""})
	if w.staleFloor != 0 {
		w.tell(id, protocol.Message{Type: protocol.Floor, Source: w.staleFloor})
	}
	w.tell(id, protocol.Message{Type: protocol.Floor, Source: w.floor})
}

func (w *world) SendDatagram(id ConnID, packet []byte) {
	packet = slices.Clone(packet)
	w.after(oneWay, func() {
		if conn := w.conns[id]; conn != nil && !conn.relay.down && !conn.relay.paused && !conn.relay.noUDP && conn.office != "unreachable" {
			conn.link.Receive(w.now, relayUDP, packet)
		}
	})
}

func (w *world) Hangup(id ConnID, _ error) {
	conn := w.conns[id]
	if conn == nil {
		w.t.Fatalf("connection %d was hung up twice", id)
	}
	if delete(w.conns, id); conn.link != nil {
		conn.link.Close()
	}
}

func (w *world) OpenMedia(ConnID, netip.AddrPort) {}
func (w *world) Wake()                            {}
