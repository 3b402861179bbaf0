package crowd

import (
	"net/netip"
	"slices"
	"time"

	"trunkline/internal/clientcore"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/witness"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// virtualTick is how often a simulated member's checks are told the time.
const virtualTick = 50 * time.Millisecond

// World is the relays of a simulation, as a Virtual crowd reaches them.
type World interface {
	// Accept takes a WebSocket that has reached a relay, and returns the relay's end of it.
	Accept(relay int, client ClientLine) Line
	// NewLink is clientcore.Config's field of that name.
	NewLink(*rtc.Session, rtc.Config) clientcore.Link
}

// Line is one end of a WebSocket and the media path that goes with it.
type Line interface {
	// Message may keep its argument, which nobody changes afterwards.
	Message(now mono.Time, message *protocol.Message)
	// Datagram must not keep its argument. For a viewer on HTTPS that is a binary message.
	Datagram(now mono.Time, packet []byte)
	Close(now mono.Time, why error)
}

// ClientLine is a client's end of a Line.
type ClientLine interface {
	Line
	// Overflow says that the client's socket has dropped a datagram.
	Overflow()
	// Address is where its packets come from. As in a real run, all who are in no office have the same.
	Address() netip.Addr
}

// Virtual is a whole crowd with no socket, clock or goroutine. Its clients, last miles and checks
// are those of a real run.
type Virtual struct {
	loop  *loop
	world World
	lines map[*call]Line
}

// NewVirtual returns a crowd that waits for a timeline.
func NewVirtual(config Config, world World) *Virtual {
	c := cast.New(config.Scenario.WithoutPanels()) // nobody sets them here
	v := &Virtual{world: world, lines: map[*call]Line{}}
	v.loop = &loop{venue: newVenue(config, c), collector: witness.NewCollector(c), lastAck: make([]int64, len(c.Relays)), virtual: v, grid: 1}
	for i := range c.Senders {
		newSender(v.loop, &c.Senders[i])
	}
	for i := range c.Attendees {
		newAttendee(v.loop, &c.Attendees[i])
	}
	return v
}

// SetTimeline tells the crowd what has happened.
func (v *Virtual) SetTimeline(timeline audit.Timeline) {
	v.loop.setTimeline(timeline)
	for _, m := range v.loop.members {
		v.plan(m)
	}
}

// Status is the crowd as it is now.
func (v *Virtual) Status() Status { return v.loop.status() }

// Facts returns what the audit of the links has not been told yet.
func (v *Virtual) Facts() linkaudit.Facts { return v.loop.collector.TakeFacts() }

// Deadline is when Step is next needed.
func (v *Virtual) Deadline() mono.Time { return v.loop.agenda.first() }

// Step serves the member that is due first.
func (v *Virtual) Step(now mono.Time) {
	m := v.loop.members[v.loop.agenda.next()]
	m.runUntil(now)
	if now.Sub(m.swept) >= virtualTick {
		m.play(now)
	}
	for m.up.next() <= now {
		v.emit(now, m, m.up.take())
	}
	v.plan(m)
}

func (v *Virtual) plan(m *member) {
	m.cue = m.nextCue()
	m.due = min(m.cue, m.down.next(), m.up.next(), m.clientDeadline())
	if m.phase == present {
		m.due = min(m.due, m.swept.Add(virtualTick))
	}
	v.loop.agenda.move(m.number, m.due)
}

func (v *Virtual) emit(now mono.Time, m *member, p parcel) {
	switch line := v.lines[p.call]; {
	case p.kind == opening:
		if !m.unanswered(p) {
			v.lines[p.call] = v.world.Accept(p.call.Relay, clientEnd{m, p.call})
		}
	case p.kind == closing:
		if line != nil {
			line.Close(now, nil)
		}
		delete(v.lines, p.call)
		m.calls = slices.DeleteFunc(m.calls, func(c *call) bool { return c == p.call })
	case line == nil:
	case p.kind == text:
		line.Message(now, p.message)
	case p.kind == binaryMessage:
		line.Datagram(now, p.data)
	default:
		line.Datagram(now, p.data)
		v.loop.spare = append(v.loop.spare, p.data)
	}
}

// Finish judges the run, and calls finishLinks once Facts are complete. Then every other client leaves, and the rest hang up without a word.
func (v *Virtual) Finish(now mono.Time, finishLinks func() linkaudit.Evidence) (witness.Figures, audit.Promises) {
	l := v.loop
	for _, m := range l.members {
		m.play(now)
		m.retire()
	}
	records, promises := l.collector.Close(), audit.NewPromises()
	records.Learn(finishLinks())
	figures := witness.Judge(l.cast, l.timeline, now, records)
	promises.Merge(records.Promises)
	for i, m := range l.members {
		switch m.phase, m.checkAt = gone, mono.Never; {
		case m.client == nil:
		case i%2 == 0:
			m.client.Leave(now)
		default:
			m.client.Close()
		}
		v.plan(m)
	}
	return figures, promises
}

// clientEnd puts what a relay sends on a member's last mile.
type clientEnd struct {
	m *member
	c *call
}

func (e clientEnd) Message(now mono.Time, message *protocol.Message) {
	e.descend(now, parcel{kind: text, message: message})
}

func (e clientEnd) Close(now mono.Time, why error) { e.descend(now, parcel{kind: closing, why: why}) }

func (e clientEnd) Address() netip.Addr {
	if e.m.office == nil {
		return netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	return e.m.office.address()
}

func (e clientEnd) Overflow() { e.c.overflowed = true }

func (e clientEnd) descend(now mono.Time, p parcel) {
	e.m.descend(e.c, now, p)
	e.m.loop.virtual.plan(e.m)
}

func (e clientEnd) Datagram(now mono.Time, packet []byte) {
	switch {
	case e.c.hungUp:
		return
	case e.c.tunnelled:
		e.m.offerMessage(e.c, now, packet)
	default:
		e.m.offer(e.c, now, packet, now)
	}
	e.m.loop.virtual.plan(e.m)
}

func (m *member) newClient(config clientcore.Config) (*clientcore.Client, error) {
	if v := m.loop.virtual; v != nil {
		config.NewLink = v.world.NewLink
		return clientcore.New(config, virtualTransport{transport{m}})
	}
	return clientcore.New(config, transport{m})
}

// virtualTransport is a transport with no UDP socket.
type virtualTransport struct{ transport }

func (t virtualTransport) OpenMedia(id clientcore.ConnID, remote netip.AddrPort) {
	t.locate(t.find(id), remote)
}

func (t virtualTransport) SendDatagram(id clientcore.ConnID, packet []byte) {
	if c := t.find(id); c.tunnelled {
		t.sendTunnelled(c, packet)
	} else if fate := t.sendUp(c, packet); fate.Outcome == netem.Delivered {
		t.putDatagram(&t.up, t.find(id), fate, packet)
	}
}
