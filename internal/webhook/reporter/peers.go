package reporter

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webhook/facts"
)

// clockNoise is how far two clocks may seem apart before dates are corrected.
const clockNoise = 250 * time.Millisecond

// claim is how far a relay's facts go. The reporter reads them up to there, so it never sees half of what has happened,
// and knows that nothing else had when it asked.
type claim struct {
	Boot    uint64        `json:"boot"`
	Uptime  time.Duration `json:"uptime"`
	Unready time.Duration `json:"unready,omitempty"` // at the start of that
	Date    facts.Date    `json:"date"`
	Heads   []head        `json:"heads,omitempty"`

	askedAt, answeredAt mono.Time
}

type head struct {
	Boot  uint64        `json:"boot"`
	First stream.Cursor `json:"first"`
	End   stream.Cursor `json:"end"`
}

func (n *Node) claim(now mono.Time) *claim {
	c := &claim{Boot: n.boot, Uptime: now.Sub(n.startedAt), Unready: min(now, n.readyAt).Sub(n.startedAt), Date: n.wall(now), askedAt: now, answeredAt: now}
	for _, h := range n.Streams.Heads(facts.Topic) {
		if h.Relay == n.config.Self && (h.End > h.First || h.Boot == n.boot) {
			c.Heads = append(c.Heads, head{h.Boot, h.First, h.End})
		}
	}
	return c
}

// peer is what a relay knows of another, or of itself.
type peer struct {
	calls   int
	passive bool
	inReach bool
	silent  bool // it is in reach, and did not answer

	newest  claim  // for its clock
	pending *claim // whose facts have yet to come
	known   claim  // the last whose facts have been read
	whole   bool   // that was since it came into reach

	touchedAt mono.Time // when it was last whole, with nothing pending
	awaitedAt mono.Time // the same, or when it came into reach
}

func (n *Node) peer(now mono.Time, id cluster.RelayID) *peer {
	if n.peers[id] == nil {
		n.peers[id] = &peer{inReach: placeOf(n.reachable, id) >= 0, touchedAt: now, awaitedAt: now}
	}
	return n.peers[id]
}

// noteReach is called at each tick. Only a reporter has a peer for every relay.
func (n *Node) noteReach(now mono.Time) {
	inReach := make(map[cluster.RelayID]bool, len(n.reachable))
	for _, relay := range n.reachable {
		inReach[relay.ID], n.reachedAt[relay.ID] = true, now
	}
	for id, p := range n.peers {
		p.inReach = inReach[id]
		if !p.inReach {
			p.pending, p.whole, p.silent, p.awaitedAt = nil, false, false, now
		}
	}
}

// lost says how long ago the relays of the file that are out of reach were last in it, as far as this one knows.
func (n *Node) lost(now mono.Time) map[cluster.RelayID]time.Duration {
	ago := map[cluster.RelayID]time.Duration{}
	for _, relay := range n.relays {
		if at, known := n.reachedAt[relay.ID]; known && placeOf(n.reachable, relay.ID) < 0 {
			ago[relay.ID] = now.Sub(at)
		}
	}
	return ago
}

func (n *Node) noteLost(now mono.Time, lost map[cluster.RelayID]time.Duration) {
	for id, ago := range lost {
		if at, known := n.reachedAt[id]; !known || now.Add(-ago) > at {
			n.reachedAt[id] = now.Add(-ago)
		}
	}
}

func (p *peer) noteReply(asked, now mono.Time, theirs *reply) {
	p.silent = theirs == nil && p.inReach
	if theirs == nil || theirs.Claim == nil {
		p.pending, p.whole = nil, false
		return
	}
	p.newest, p.passive = *theirs.Claim, theirs.Passive
	p.newest.askedAt, p.newest.answeredAt = asked, now
	// A newer claim could outrun the facts for ever.
	if p.pending == nil || p.pending.Boot != p.newest.Boot || now.Sub(p.pending.askedAt) > facts.UnreachedFor {
		p.pending = new(p.newest)
	}
}

// wantsClaim reports whether to ask for one. With facts long overdue, the relay may have restarted.
func (p *peer) wantsClaim(now mono.Time, needed bool) bool {
	if p.pending != nil {
		return now.Sub(p.newest.askedAt) > patience
	}
	return needed || !p.whole
}

// clock gives the dates of events. It is the median of the relays' clocks, so that one which is wrong moves nothing.
type clock struct{ origin facts.Date }

func (c clock) date(at mono.Time) facts.Date {
	if at == 0 {
		return 0
	}
	return c.origin.Add(time.Duration(at))
}

// lag is how far a relay's clock is behind, as far as its last claim shows that.
func (c clock) lag(of claim) time.Duration {
	if of.askedAt == 0 || c.date(of.askedAt).Add(-clockNoise) <= of.Date && of.Date <= c.date(of.answeredAt).Add(clockNoise) {
		return 0
	}
	return time.Duration(c.date(of.answeredAt)-of.Date) * time.Millisecond
}

func (n *Node) clock(now mono.Time) clock {
	own, lags := clock{n.wall(now).Add(-time.Duration(now))}, []time.Duration{0}
	for _, relay := range n.relays {
		if p := n.peers[relay.ID]; p != nil && relay.ID != n.config.Self && p.newest.askedAt != 0 {
			lags = append(lags, own.lag(p.newest))
		}
	}
	slices.Sort(lags)
	median := slices.MinFunc(lags[(len(lags)-1)/2:len(lags)/2+1], func(a, b time.Duration) int { return cmp.Compare(a.Abs(), b.Abs()) })
	return clock{own.origin.Add(-median)}
}
