package signalling

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/edge"
	"trunkline/internal/edge/shard"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/session"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

var (
	identity = must(rtc.NewIdentity())
	watching = must(rtc.NewOffer(identity, rtc.Shape{VideoSlots: 2})).SDP
	epoch    = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// world is one Node on virtual time. It is also the Node's stores and shards, as far as the tests use them.
type world struct {
	servedBy         uint64
	attachment       shard.Attachment // the last
	reached          uint64
	confirmed        []mono.Time
	carried          session.Hand // by every token
	seed             string       // likewise
	alive, resumedAt time.Time    // as the store was last told

	Rulings
	unfetched bool
	using     int
	behind    time.Duration // its clock, against the cluster's
	t         testing.TB
	now       mono.Time
	node      *Node
	tasks     []func(mono.Time)

	outcome   error // of every call on the session store
	silent    bool  // the store gives none
	attached  int
	load      float64
	contended bool
	company   protocol.Company
}

// newWorld returns a relay that does not have its rulings yet.
func newWorld(t testing.TB) *world {
	w := &world{t: t, now: mono.Time(time.Hour)}
	file := &config.Cluster{
		Layout: &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{Name: "one"}}}}},
		Relays: []config.Relay{{Name: "one"}}, Limits: config.Limits{}.WithDefaults(),
	}
	w.node = New(Config{
		Cluster: func() *config.Cluster { return file }, Name: "one", Reach: func() Reach { return Reach{Company: w.company} },
		Answerer: func() rtc.Answerer {
			return rtc.Answerer{Identity: identity, UDP: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:1")}}
		},
		Sessions: w, Shards: w, Rulings: w,
		Post: func(task func(mono.Time)) { w.tasks = append(w.tasks, task) },
		Date: func(now mono.Time) time.Time { return epoch.Add(time.Duration(now)) },
		Log:  slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 2)),
	})
	return w
}

func readyWorld(t testing.TB) *world {
	w := newWorld(t)
	w.node.SetRulingsCurrent(w.now)
	return w
}

func (w *world) run(span time.Duration) {
	for end := w.now.Add(span); ; w.now = max(w.now, w.node.Deadline()) {
		for ; len(w.tasks) > 0; w.tasks = w.tasks[1:] {
			w.tasks[0](w.now)
		}
		w.node.Poll(w.now)
		if w.node.Deadline() > end {
			w.now = end
			return
		}
	}
}

// token expires in a minute.
func (w *world) token(subject string) string {
	expires := epoch.Add(time.Duration(w.now) + time.Minute)
	return must(token.Issue(cluster.Key{}, token.Claims{Meeting: "m", Subject: subject, Role: token.Audience, Expires: expires}))
}

func (w *world) Standing(claims token.Claims) moderation.Standing {
	return moderation.Standing{Role: claims.Role}
}

func (w *world) Load() float64   { return w.load }
func (w *world) Contended() bool { return w.contended }

func (w *world) Attach(a shard.Attachment) Media {
	w.attached, w.attachment = w.attached+1, a
	return idleMedia{world: w}
}

type idleMedia struct {
	Media
	world *world
}

func (m idleMedia) Confirm(at mono.Time) { m.world.confirmed = append(m.world.confirmed, at) }

func (idleMedia) SetView(protocol.View)          {}
func (idleMedia) Publish([]protocol.Publication) {}
func (idleMedia) SetLanguage(string)             {}
func (idleMedia) SetCrew(bool)                   {}
func (idleMedia) Detach(bool)                    {}

func (w *world) Create(string, session.Events) Session { return record{world: w} }

func (w *world) Resume(_, _ string, events session.Events, done func(session.State, error)) (Session, error) {
	w.resumedAt = events.Date
	if !w.silent {
		defer done(session.State{}, w.outcome)
	}
	return record{world: w}, nil
}

func (*world) IDOf(string) (session.ID, bool)                        { return session.ID{}, false }
func (record) IDOf(string) (session.ID, bool)                        { return session.ID{}, false }
func (*world) Terms(string, string, []string) (session.Terms, error) { return session.Terms{}, nil }

type record struct {
	Session
	world *world
}

func (record) ID() session.ID      { return session.ID{} }
func (record) Token() string       { return "stored" }
func (record) Incarnation() uint32 { return 1 }
func (r record) Seed() string      { return r.world.seed }
func (r record) Redraw()           { r.world.seed += "+" }
func (record) Detach()             {}
func (record) Hasten()             {}

func (record) Terms(string, string, []string) (session.Terms, error) { return session.Terms{}, nil }

func (record) Bind(session.Terms) bool { return false }

func (r record) Alive(date time.Time) { r.world.alive = date }

func (r record) Carry(hand session.Hand) (previous session.Hand) {
	previous, r.world.carried = r.world.carried, hand
	return previous
}

func (r record) Recall(done func(session.State, error)) { done(session.State{}, r.world.outcome) }

func (r record) Write(_ session.State, done func(error)) {
	if !r.world.silent {
		done(r.world.outcome)
	}
}

// peer is a client's end of a Conn.
type peer struct {
	*world
	conn   *Conn
	got    []*protocol.Message
	gotAt  []mono.Time
	resume string // the latest
}

func (p *peer) Close()              {}
func (p *peer) Joined(Media, bool)  {}
func (p *peer) Notify(*edge.Notice) {}

func (p *peer) Send(m *protocol.Message, _ []byte) {
	p.got, p.gotAt = append(p.got, m), append(p.gotAt, p.now)
	if m.Resume != "" {
		p.resume = m.Resume
	}
}

func (w *world) join(entry, resume string) *peer {
	return w.joinWith(protocol.Message{Token: entry, Resume: resume})
}

func (w *world) joinWith(join protocol.Message) *peer {
	join.Type, join.ID, join.Offer = protocol.Join, 1, cmp.Or(join.Offer, watching)
	p := &peer{world: w}
	p.conn = w.node.Open(w.now, p)
	p.conn.Receive(w.now, Input{Message: &join})
	w.run(0)
	return p
}

// want checks that a request has had exactly one reply. An ack has no reason.
func (p *peer) want(id uint64, reason protocol.Reason) {
	p.t.Helper()
	replies := slices.DeleteFunc(slices.Clone(p.got), func(m *protocol.Message) bool { return m.ID != id || m.Type == protocol.Answer })
	if len(replies) != 1 || replies[0].Reason != reason {
		p.t.Fatalf("request %d has the replies %s, want one with %q", id, must(json.Marshal(replies)), reason)
	}
}

func (w *world) Knows(string) bool        { return !w.unfetched }
func (w *world) Use(_ string, change int) { w.using += change }
func (w *world) Date() time.Time          { return w.node.date().Add(w.behind) }
func (w *world) HandDate() uint64         { return uint64(w.node.date().UnixMilli()) }
