package clientcore

import (
	"errors"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// nearDial is the longest dial after which a first join looks no further. It is two or three round trips.
	nearDial = 100 * time.Millisecond
	// headStart is how much sooner another region must answer, which is more than a busy machine's noise.
	headStart = 50 * time.Millisecond
	// mostHops is enough to cross the world, since each Hello names only the nearest regions.
	mostHops = 3
)

var errRedirected = errors.New("another relay may be nearer, or have more room")

// placement is a first join's way to its relay. On its first Hello from a region it dials again: the relay that the Hello
// prefers, and if it is far, one of each other region too. They race, so the nearest wins and nothing needs measuring.
type placement struct {
	hops     int
	region   string
	dialTime time.Duration // until that Hello
	// rivals are of other regions, and are dialled at rivalsAt.
	rivals   []protocol.Relay
	rivalsAt mono.Time
}

// redirect reports whether a Hello leads a first join elsewhere. A client that has lost its relay is in too much
// of a hurry, and one that only sends costs the same on any relay of a region.
func (c *Client) redirect(from attempt, hello *protocol.Message, now mono.Time) bool {
	s, p := &c.search, &c.search.placement
	if c.state() != placing || hello.Relay == nil || p.hops >= mostHops || p.hops > 0 && hello.Relay.Region == p.region {
		return false
	}
	*p = placement{hops: p.hops + 1, region: hello.Relay.Region, dialTime: now.Sub(from.dialed), rivalsAt: now.Add(headStart)}
	if c.config.Nearest && p.dialTime > nearDial && p.hops < mostHops {
		p.rivals = oneOfEach(hello, c.random)
	}
	next, named := c.relays.preferred(hello.Prefer, hello.Relay)
	named = named && c.config.receives() && !slices.Contains(s.tried, next.URL)
	if !named && len(p.rivals) == 0 && (from.purpose != asRival || hello.Reason == "") {
		return false
	}
	c.stopSearch(errRedirected) // so this relay counts as untried, in case the next fails
	s.allowAgain(hello.Relay.URL)
	s.mode, s.nextDial = inRounds, now.Add(roundGrace)
	if named {
		c.dial(next, asAdvised, now)
	} else {
		c.dial(from.relay, inTurn, now)
	}
	c.schedule()
	return true
}

// dialRivals starts the other regions' part of the race, when that is due.
func (c *Client) dialRivals(now mono.Time) {
	s := &c.search
	if s.mode == idle || now < s.placement.deadline() {
		return
	}
	for _, relay := range s.placement.rivals {
		c.dial(relay, asRival, now)
	}
	s.placement.rivals = nil
}

func (p *placement) deadline() mono.Time {
	if len(p.rivals) == 0 {
		return mono.Never
	}
	return p.rivalsAt
}

// outdoes reports whether a rival's Hello shows a better region. It must not win only because the client's own is out of order.
func (p *placement) outdoes(rival attempt, hello *protocol.Message, now mono.Time) bool {
	return now.Sub(rival.dialed)+headStart < p.dialTime && hello.Relay != nil && !unsettled(hello) && hello.Reason != protocol.Stranded
}

// tryPreferred dials the one relay that the home has named. A client on a thin line stays, since it could not move without a gap.
func (c *Client) tryPreferred(h *home, advice *protocol.Message, now mono.Time) {
	if relay, known := c.relays.preferred(advice.Prefer, &h.relay); known && (!h.thin || advice.Office) {
		c.tryMove(relay, now)
	}
}

// tryMove dials one relay, and the client moves there if that is in good shape.
func (c *Client) tryMove(relay protocol.Relay, now mono.Time) {
	if c.state() == settled && c.search.mode == idle && c.former == nil {
		c.search = search{mode: onAdvice, nextDial: mono.Never}
		c.dial(relay, inTurn, now)
	}
}
