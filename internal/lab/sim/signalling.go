package sim

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/config"
	"trunkline/internal/edge"
	"trunkline/internal/edge/shard"
	"trunkline/internal/feed"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/moderation/attendance"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

var (
	// An answer needs a certificate and an address. Nothing uses them.
	identity   = sync.OnceValues(rtc.NewIdentity)
	candidates = []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:1")}
)

func (p *process) startSignalling(random *rand.Rand) {
	h := p.host
	p.signalling = signalling.New(signalling.Config{
		Cluster: func() *config.Cluster { return p.cluster }, Name: h.Name, Process: p.cascade.Mesh.Process(),
		Answerer: func() rtc.Answerer { return rtc.Answerer{Identity: must(identity()), UDP: candidates} },
		Reach: func() signalling.Reach {
			return signalling.Reach{Starting: !p.joined, Apart: p.joined && p.cascade.Mesh.Apart(), Company: p.cascade.Mesh.Company(), Recovering: p.cascade.Mesh.Recovering(p.now())}
		},
		Sessions: sessionStore{p.sessions}, Shards: shardPool{p}, Rulings: noRulings{}, SendPlacement: p.sender(placementChannel),
		EndEarlier: func(source feed.Source) {
			p.requests = append(p.requests, request{call: func(now mono.Time) { p.cascade.EndEarlier(now, source) }})
			p.wakeSoon()
		},
		Activity: p.activityPort(), Offices: p.startHub(),
		Post: p.post, Date: func(mono.Time) time.Time { return date.Add(h.now.Sub(origin)) }, Random: random, Log: h.logger(),
	})
	p.signalling.SetRulingsCurrent(p.now())
}

// shardPool stands in for shard.Pool, the driver of the process's edge.Shards. CPU is free.
type shardPool struct{ *process }

// Load goes only by what the Governor knows: a relay is full while it gives up its clients' layers.
func (p shardPool) Load() float64 {
	g := &p.load.governor
	switch watchers, senders, _ := p.signalling.Counts(); {
	case g.Overloaded() && (watchers+senders > 0 || g.Limit() > 0):
		return 1
	case g.Capped():
		return shard.TightLoad
	}
	return 0
}

func (p shardPool) Attach(a shard.Attachment) signalling.Media {
	p.joins++
	c := p.reading
	c.name, c.meeting, c.onConnect, c.onLost = a.Participant, a.Meeting, a.Connected, a.Lost
	c.media = p.shards[p.joins%shards].Attach(p.now(), shard.SessionOf(a))
	if a.Peer.Tunnelled {
		c.tunnel = &tunnelLink{conn: c}
	}
	return shardClient{c.media, p.process}
}

// shardClient stands in for shard.Client.
type shardClient struct {
	*edge.Client
	process interface{ now() mono.Time }
}

func (c shardClient) SetView(view protocol.View)     { c.Client.SetView(c.process.now(), view) }
func (c shardClient) TakeOver(marks []protocol.Mark) { c.Client.TakeOver(c.process.now(), marks) }

func (c shardClient) SetPhase(phase media.Phase, publications []protocol.Publication) {
	c.Client.SetPhase(c.process.now(), phase, publications)
}

func (c shardClient) NextSequence(mid string, next map[string]uint16) {
	c.Client.NextSequence(c.process.now(), mid, next)
}

func (c shardClient) KeyframeTaken(mid, rid string) {
	c.Client.KeyframeTaken(c.process.now(), mid, rid)
}

// Packets counts none, since only browsers go by them.
func (c shardClient) Packets() protocol.Packets { return protocol.Packets{} }

func (c shardClient) HandOver(done func([]protocol.Mark)) { done(c.Client.HandOver(c.process.now())) }

func (c shardClient) TakeFloor(asked mono.Time, id protocol.SourceID, ago time.Duration, version uint64) {
	c.TakeFloorAsOf(asked, id, ago, version)
}

func (c shardClient) FindPin(asked mono.Time, id protocol.SourceID, done func(edge.PinOutcome)) {
	c.Client.FindPin(asked, asked, id, done)
}

func (c shardClient) Inspect(context.Context) (inspect.Reception, error) {
	return c.Client.Inspect(c.process.now()), nil
}

// noRulings is moderation in the crowd's meetings, whose hosts do nothing. See board for the one in which they rule.
type noRulings struct{}

func (noRulings) Standing(claims token.Claims) moderation.Standing {
	return moderation.Standing{Role: claims.Role}
}

func (noRulings) Submit(moderation.Request, func(moderation.Outcome)) error {
	return errors.ErrUnsupported
}
func (noRulings) Date() time.Time                           { return time.Time{} }
func (noRulings) Version(string) uint64                     { return 0 }
func (noRulings) HandDate() uint64                          { return 1 }
func (noRulings) Knows(string) bool                         { return true }
func (noRulings) Use(string, int)                           {}
func (noRulings) Attend(string, attendance.Attendee) func() { return func() {} }
func (noRulings) WatchList(string) func()                   { return func() {} }
