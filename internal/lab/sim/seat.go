package sim

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/edge"
	"trunkline/internal/edge/shard"
	"trunkline/internal/signal/token"
	"trunkline/internal/store/quorum"
	"trunkline/internal/store/session"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// replyTimeout is the desk's bound on a request that waits for a resume and then for a write.
const replyTimeout = 2350 * time.Millisecond

var (
	// An answer needs a certificate and an address. Nothing uses them.
	identity   = sync.OnceValues(rtc.NewIdentity)
	candidates = []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:1")}
)

// ticket is what a resume token stands for. The token is its index in world.tickets.
type ticket struct {
	key     quorum.Key
	counter uint32
	cell    quorum.Cell
}

// seat is a connection's session. It trusts its client to keep to the protocol.
type seat struct {
	*conn
	ticket
	name   string
	holder *quorum.Holder
	media  *edge.Client

	state session.State
	// whole says that state was restated or has taken in what the session held, so saving it loses nothing.
	whole, resuming, leaving bool
	linger, superseded       bool
	waiting                  []*protocol.Message // the acknowledgements that depend on a resume
	joinAck                  *protocol.Message
	saved                    bool // it is a resume, or something has been acknowledged
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (c *conn) join(now mono.Time, m *protocol.Message) {
	p, w := c.process, c.process.host.world
	if why := p.obstacle(m.LastResort); why != "" {
		c.refuse(m.ID, why)
		return
	}
	claims := must(token.Verify(cluster.Key{}, m.Token, time.Now()))
	agreed, answer, err := rtc.Answerer{Identity: must(identity()), UDP: candidates}.Answer(m.Offer)
	if err != nil {
		panic(err)
	}
	s := &seat{conn: c, name: claims.Subject, state: session.State{Meeting: claims.Meeting}, resuming: m.Resume != "", linger: m.Linger, saved: m.Resume != ""}
	c.seat = s
	c.log("from", m)
	events := quorum.Events{
		Found:  func(value quorum.Value) { c.post(func(now mono.Time) { s.adopt(now, must(session.StateOf(value))) }) },
		Fenced: func(err error) { c.post(func(mono.Time) { s.fenced(err) }) },
	}
	if s.resuming {
		s.ticket = w.tickets[must(strconv.Atoi(m.Resume))]
		s.counter++
		s.holder = p.sessions.Resume(now, s.key, s.cell, s.counter, events, s.later(s.resumed))
	} else {
		s.ticket = ticket{counter: 1, cell: p.sessions.Cell()}
		binary.BigEndian.PutUint64(s.key[:], w.random.Uint64())
		s.holder = p.sessions.Create(now, s.key, s.state.Value(), events)
	}
	w.tickets = append(w.tickets, s.ticket)
	c.send(&protocol.Message{Type: protocol.Answer, ID: m.ID, SDP: answer, Resume: strconv.Itoa(len(w.tickets) - 1), Publish: s.identify(m.Publish)})

	p.joins++
	s.media = p.shards[p.joins%shards].Attach(now, shard.SessionOf(shard.Attachment{
		Meeting: claims.Meeting, Participant: claims.Subject, Resumed: s.resuming, Marks: m.Marks, Gone: m.Gone, Overlap: m.Overlap, Peer: agreed,
		Notify: func(notice *edge.Notice) { c.send(&notice.Message) },
	}))
	if m.View != nil {
		s.show(now, *m.View)
	}
	s.state.Publications = m.Publish
	s.media.Publish(s.identify(m.Publish))
	s.whole, s.joinAck = !s.resuming || m.View != nil, &protocol.Message{Type: protocol.Ack, ID: m.ID}
	s.save(now, s.joinAck)
}

// identify gives a session's sources their ids and incarnation.
func (s *seat) identify(publications []protocol.Publication) []protocol.Publication {
	identified := slices.Clone(publications)
	for i := range identified {
		identified[i].Source, identified[i].Incarnation = protocol.SourceID(max(1, binary.BigEndian.Uint32(s.key[4*i:]))), s.counter
	}
	return identified
}

// later runs a callback of the store in the next turn, when it may call the store again.
func (s *seat) later(done func(mono.Time, session.State, error)) quorum.Done {
	return func(value quorum.Value, err error) {
		held, _ := session.StateOf(value) // a failure and an end have no value
		s.post(func(now mono.Time) { done(now, held, err) })
	}
}

func (s *seat) handle(now mono.Time, m *protocol.Message) {
	ack, store := &protocol.Message{Type: protocol.Ack, ID: m.ID}, s.process.sessions
	switch {
	case s.leaving:
		s.refuse(m.ID, protocol.Ended)
	case m.Type == protocol.HandOver:
		ack.Marks = s.media.HandOver(now)
		s.send(ack)
	case s.superseded:
		s.refuse(m.ID, protocol.Superseded)
	case m.Type == protocol.TakeOver:
		s.media.TakeOver(now, m.Marks)
		s.send(ack)
	case m.Type == protocol.SetView && m.View.Version < s.state.View.Version:
		s.refuse(m.ID, protocol.Superseded)
	case m.Type == protocol.SetView:
		s.show(now, *m.View)
		s.save(now, ack)
	case m.Type == protocol.TakeFloor:
		s.media.TakeFloor(m.Source)
		s.send(ack)
	case m.Type == protocol.Recall:
		store.Recall(now, s.holder, s.later(func(_ mono.Time, held session.State, err error) {
			ack.View = &held.View
			s.reply(ack, err)
		}))
	case m.Type == protocol.Leave:
		s.leaving = true
		s.media.Detach(true)
		store.End(now, s.holder, s.later(func(_ mono.Time, _ session.State, err error) {
			s.reply(ack, err)
			s.close("")
		}))
	default:
		s.refuse(m.ID, protocol.BadRequest)
	}
}

func (s *seat) show(now mono.Time, view protocol.View) {
	if view.Version > s.state.View.Version {
		s.state.View = view
		s.media.SetView(now, view)
	}
}

// save sends ack once the present state is on a majority's disks, or else a refusal.
func (s *seat) save(now mono.Time, ack *protocol.Message) {
	acks := []*protocol.Message{ack}
	switch s.waiting = append(s.waiting, ack); {
	case s.resuming:
		s.process.host.after(replyTimeout, func() { s.post(func(mono.Time) { s.settle(acks, session.ErrNoQuorum) }) })
	case s.whole:
		s.write(now, acks)
	default:
		s.settle(acks, session.ErrNoQuorum)
	}
}

func (s *seat) write(now mono.Time, acks []*protocol.Message) {
	s.process.sessions.Write(now, s.holder, s.state.Value(), s.later(func(_ mono.Time, _ session.State, err error) { s.settle(acks, err) }))
}

func (s *seat) adopt(now mono.Time, held session.State) {
	if s.whole = true; !s.leaving {
		s.show(now, held.View)
	}
}

func (s *seat) resumed(now mono.Time, held session.State, err error) {
	if errors.Is(err, session.ErrEnded) || errors.Is(err, session.ErrSuperseded) {
		s.fenced(err)
	}
	s.resuming = false
	acks := slices.Clone(s.waiting)
	if err == nil {
		s.adopt(now, held)
		s.joinAck.View, s.joinAck.Publish = &held.View, s.identify(s.state.Publications)
		if !s.leaving && !reflect.DeepEqual(s.state.Value(), held.Value()) {
			s.write(now, acks)
			return
		}
	}
	s.settle(acks, err)
}

// settle replies to those of acks that are still waiting.
func (s *seat) settle(acks []*protocol.Message, err error) {
	for _, ack := range acks {
		if i := slices.Index(s.waiting, ack); i >= 0 {
			s.waiting = slices.Delete(s.waiting, i, i+1)
			s.reply(ack, err)
		}
	}
}

func (s *seat) reply(ack *protocol.Message, err error) {
	if err != nil {
		s.refuse(ack.ID, session.Reason(err))
	} else {
		s.saved = true
		s.send(ack)
	}
}

func (s *seat) fenced(err error) {
	if s.superseded = s.linger && s.process.drainingSince != 0 && errors.Is(err, session.ErrSuperseded); !s.leaving && !s.superseded {
		s.close(session.Reason(err))
	}
}

func (s *seat) vacate(why protocol.Reason) {
	for _, ack := range s.waiting {
		if why != "" {
			s.refuse(ack.ID, why)
		}
	}
	s.waiting = nil
	s.media.Detach(why == protocol.Ended || !s.saved)
	s.process.sessions.Detach(s.holder)
}
