package office

import (
	"cmp"
	"slices"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/ordered"
	"trunkline/internal/base/wire"
	"trunkline/internal/edge"
	"trunkline/internal/edge/shard"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A relay of the office's region is dialled over UDP at each tick, and any other at every farTicks. Every streamTicks a WebSocket is tried too.
const farTicks, streamTicks = 5, 10

// upstream is a relay or another box that this box dials.
type upstream struct {
	Endpoint
	box     *Relay
	sibling uint32 // its number, if it is an office relay
	met     bool   // it has answered, now or before

	half  *link.Half // while it is being dialled
	ticks int

	peer     *peer     // nil without a link
	standing *standing // nil until it has spoken on that
	nonce    []byte    // its latest, while it is the parent
	viewers  ordered.Map[uint32, signalling.Media]
}

func (u *upstream) dial() {
	b := u.box
	if u.peer != nil {
		return
	}
	if u.half == nil {
		u.half, u.ticks = b.newHalf(), 0
	}
	var routes []Route
	for _, address := range u.Media {
		if u.Distance == 0 || u.ticks%farTicks == 0 {
			routes = append(routes, b.config.UDP(address))
		}
	}
	u.ticks++
	if u.ticks%streamTicks == 0 && u.URL != "" && b.config.WebSocket != nil {
		routes = append(routes, b.config.WebSocket(u.URL))
	}
	for _, route := range routes {
		route.Send(link.Open(b.roster.Keys[0], b.id, cluster.IDOf(b.roster.Office), u.half, b.roster.Keys...))
	}
}

// takeAnswer starts the link, if the hello answers this one's.
func (u *upstream) takeAnswer(now mono.Time, hello link.Hello, route Route) {
	if u.half == nil {
		return
	}
	b := u.box
	if _, secrets := hello.Respond(u.half); secrets != nil {
		u.peer, u.half = b.start(now, u.half, secrets, route, u.sibling == 0), nil
	}
	if u.peer == nil {
		return
	}
	u.peer.party = u
	u.peer.send(message{Report: new(b.report)})
	if b.leads() {
		u.peer.send(message{Show: b.parent.nonce, Line: b.line})
	}
}

func (u *upstream) receive(now mono.Time, m *message) {
	switch b := u.box; {
	case m.Attach != nil:
		u.attach(m.Viewer, *m.Attach)
	case m.Viewer != 0:
		u.command(m)
	case m.Standing != nil:
		u.standing, u.met, b.line = m.Standing, true, cmp.Or(b.line, m.Line)
		for _, s := range m.Standing.Siblings {
			b.meet(s)
		}
	case m.Refresh:
		b.config.Refresh(u.URL)
	case m.Pass != nil && b.leads():
		b.parent.peer.send(*m)
	case u != b.parent:
	case m.Nonce != nil:
		b.line = cmp.Or(m.Line, b.line)
		for _, to := range b.upstreams {
			if to.peer != nil && to.sibling == 0 {
				to.peer.send(message{Show: m.Nonce, Line: b.line, lazy: u.nonce != nil})
			}
		}
		u.nonce = m.Nonce
	default:
		b.intake.receive(now, m)
	}
}

func (b *Relay) meet(s sibling) {
	i := slices.IndexFunc(b.upstreams, func(u *upstream) bool { return u.sibling == s.ID })
	if i < 0 {
		i, b.upstreams = len(b.upstreams), append(b.upstreams, &upstream{box: b, sibling: s.ID})
	}
	b.upstreams[i].Endpoint = Endpoint{Name: "another relay of this office", Media: s.Media}
}

// attach gives a viewer to the shards. What they say of it goes back on the same link, or nowhere.
func (u *upstream) attach(id uint32, a shard.Attachment) {
	over, post := u.peer, u.box.config.Post
	a.Notify = func(n *edge.Notice) { post(func(mono.Time) { over.notify(id, n) }) }
	a.Connected = func() { u.reply(over, message{Viewer: id, Connected: true}) }
	a.Lost = func(_ protocol.Reason, cause error) { u.reply(over, message{Viewer: id, Lost: cause.Error()}) }
	a.Troubled = func(troubles []inspect.Trouble) {
		u.reply(over, message{Viewer: id, Troubles: new(slices.Clone(troubles)), lazy: true})
	}
	if a.Peer != nil && u.sibling == 0 {
		u.viewers.Set(id, u.box.config.Attach(a))
	}
}

// reply may be called on a shard's goroutine.
func (u *upstream) reply(over *peer, m message) { u.box.config.Post(func(mono.Time) { over.send(m) }) }

// notify sends a notice once for all who get it in a row.
func (p *peer) notify(viewer uint32, n *edge.Notice) {
	if len(p.out) == 0 || p.out[len(p.out)-1].Notice != &n.Message {
		p.send(message{Notice: &n.Message, lazy: !signalling.Urgent(&n.Message)})
	}
	last := &p.out[len(p.out)-1]
	last.Viewers = append(last.Viewers, viewer)
}

func (u *upstream) command(m *message) {
	id, over := m.Viewer, u.peer
	switch client := u.viewers.Get(id); {
	case client == nil:
	case m.View != nil:
		client.SetView(*m.View)
	case m.Language != nil:
		client.SetLanguage(*m.Language)
	case m.Phase != nil:
		client.SetPhase(*m.Phase, nil)
	case m.TakeOver != nil:
		client.TakeOver(*m.TakeOver)
	case m.HandOver:
		client.HandOver(func(marks []protocol.Mark) { u.reply(over, message{Viewer: id, Marks: &marks}) })
	case m.Inspect:
		u.box.config.Inspect(client, func(r inspect.Reception) { u.reply(over, message{Viewer: id, Reception: &r}) })
	case m.Detach:
		client.Detach(false)
		u.viewers.Delete(id)
	}
}

func (u *upstream) media(now mono.Time, header *wire.MediaHeader, payload []byte) {
	u.box.intake.media(now, header, payload)
}

func (u *upstream) carries(*wire.MediaHeader) bool { return false }

func (u *upstream) advance(mono.Time) {}

func (u *upstream) end(mono.Time) {
	b := u.box
	if u == b.parent {
		b.parent, b.intake.parent = nil, nil
		b.config.Log.Warn("the parent is lost", "parent", u.Name)
	}
	u.peer, u.standing = nil, nil
	for _, client := range u.viewers.Drain() {
		client.Detach(false)
	}
}
