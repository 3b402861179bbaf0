package main

import (
	"context"
	"maps"
	"slices"
	"time"
)

// hunt is what a client has met since a relay last answered its join. Only the running search uses it.
type hunt struct {
	tried                map[int]bool // in this round
	stranded, overloaded bool         // a relay of this round was
	refused              bool         // for another reason than stranded
	greeted, wide        bool         // a relay of this round said hello; none of an earlier round did
	lastResort           bool
	patience             T
}

func (h *hunt) note(relay int, reason string) {
	if h.tried == nil {
		h.tried = map[int]bool{}
	}
	h.tried[relay] = true
	h.stranded, h.overloaded = h.stranded || reason == "stranded", h.overloaded || reason == "overloaded"
	h.refused = h.refused || reason != "" && reason != "stranded"
}

// learn takes the relays that a hello or a new list names. It needs the lock.
func (c *client) learn(m *Message) {
	c.list, c.more = nil, nil
	for _, relay := range m.Relays {
		c.list = append(c.list, relayNumber(relay.Name))
	}
	for _, url := range m.More {
		c.more = append(c.more, c.run.cluster.relayAt(url))
	}
}

// order is the relay that shares gives, then the region of the relay that it leaves, and then the others as the list has them. One that only wanders goes home.
// Each region is shuffled, and the relay that the client has lost comes last. It has no relay that the client was not told of.
func (c *client) order(left int) []int {
	c.mu.Lock()
	defer c.mu.Unlock()
	regions, first := []int{regionOf(left)}, -1
	if k := c.call; k != nil && !k.silent && k.move == "" {
		regions[0] = c.region
	}
	for _, relay := range c.list {
		regions = append(regions, regionOf(relay))
	}
	lot := c.random.IntN(100)
	for _, name := range slices.Sorted(maps.Keys(c.shares)) {
		lot -= c.shares[name]
		if lot < 0 && first < 0 && regionOf(relayNumber(name)) == regions[0] {
			first = relayNumber(name)
		}
	}
	rank := func(relay int) int {
		switch relay {
		case left:
			return len(regions) + 1
		case first:
			return -1
		}
		return slices.Index(append(regions, regionOf(relay)), regionOf(relay))
	}
	order := slices.DeleteFunc(c.random.Perm(c.run.cluster.size()), func(relay int) bool {
		further := c.hunt.wide && slices.Contains(c.more, relay)
		return relay != left && relay != c.run.cluster.near(c.invited) && !further && !slices.Contains(c.list, relay)
	})
	slices.SortStableFunc(order, func(a, b int) int { return rank(a) - rank(b) })
	return order
}

// dial is a knock over the client's last mile, which takes two round trips.
func (c *client) dial(ctx context.Context, relay int) *door {
	sleep(ctx, 2*(c.Line.Delay+c.downWait()))
	c.mu.Lock()
	c.Dials = append(c.Dials, c.run.now())
	c.mu.Unlock()
	return c.run.knock(ctx, relay)
}

// search finds the next relay as docs/protocol.md#failover says, or returns nil when ctx ends. home may be nil.
func (c *client) search(ctx context.Context, home *call, left int) *door {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h, doors, dialling, began := &c.hunt, make(chan *door), map[int]bool{}, c.run.now()
	var apart []int
	for order, wait, graced := c.order(left), T(0), false; ; {
		select {
		case <-ctx.Done():
			return nil
		case d := <-doors:
			delete(dialling, d.relay)
			if d.ws != nil {
				verdict := c.judge(home, d)
				h.greeted = true
				if verdict == take || verdict == putOff && c.run.now()-began >= 300*ms && slices.Equal(apart, []int{d.relay}) {
					return d
				} else if verdict == putOff {
					apart = append(apart, d.relay)
				}
				h.note(d.relay, d.hello.Reason)
				_ = d.ws.CloseNow()
			}
			if graced && len(dialling) > 0 {
				continue
			}
		case <-time.After(wait):
		}
		next := slices.IndexFunc(order, func(relay int) bool {
			return !h.tried[relay] && !dialling[relay] && (home == nil || relay != home.relay)
		})
		switch {
		case next >= 0:
			relay := order[next]
			h.note(relay, "")
			dialling[relay], wait, graced = true, 60*ms+4*c.Line.Delay, false
			go c.dialInto(ctx, relay, doors)
		case len(dialling) > 0 && !graced && len(apart) == 0 && !h.stranded:
			wait, graced = 600*ms, true
		case len(apart) > 0: // the home has had 300 ms to say stay, and all of its clients take the same
			sleep(ctx, began+300*ms-c.run.now())
			if d := c.dialFirst(ctx, home, apart); d != nil {
				return d
			}
			apart, wait, graced = nil, 0, false
		default:
			wait, graced = h.nextRound(c.standing(home)), false
			order = c.order(left)
		}
	}
}

// dialInto hands over a door, which has no WebSocket if the dial failed.
func (c *client) dialInto(ctx context.Context, relay int, doors chan<- *door) {
	d := c.dial(ctx, relay)
	if d == nil {
		d = &door{relay: relay}
	}
	select {
	case doors <- d:
	case <-ctx.Done():
		d.close()
	}
}

// dialFirst dials whichever of some relays comes first in the failover list.
func (c *client) dialFirst(ctx context.Context, home *call, relays []int) *door {
	c.mu.Lock()
	first := slices.MinFunc(relays, func(a, b int) int { return slices.Index(c.list, a) - slices.Index(c.list, b) })
	c.mu.Unlock()
	d := c.dial(ctx, first)
	if d != nil && c.judge(home, d) != pass {
		return d
	}
	d.close()
	return nil
}

// nextRound returns how long to wait before it. A round as a last resort, or the first with further relays, begins at once.
func (h *hunt) nextRound(served, lost bool) (wait T) {
	resort := !h.lastResort && (h.stranded && !served || h.overloaded && lost)
	widens := !h.greeted && !h.wide
	if !resort && !widens {
		if h.overloaded {
			h.patience = min(2*h.patience+100*ms, 1600*ms)
		}
		wait = 200*ms + h.patience
	}
	tried := h.tried
	*h = hunt{lastResort: resort, patience: h.patience, refused: h.refused, wide: h.wide || widens}
	if widens && !resort {
		h.tried = tried
	}
	return wait
}

// standing says whether the client has a home that is heard, and whether it has none or has not heard it for 2 s.
func (c *client) standing(home *call) (served, lost bool) {
	if home == nil {
		return false, true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return !home.silent, home.silent && home.quiet > 2*second
}

const (
	take = iota
	pass
	putOff
)

// judge decides on a hello. For a home that is stranded, this is the table of "Leaving a stranded relay".
func (c *client) judge(home *call, d *door) int {
	served, lost := c.standing(home)
	c.mu.Lock()
	defer c.mu.Unlock()
	hello, stranded := &d.hello, served && home.move == "stranded"
	switch {
	case stranded && (hello.Starting || hello.Company.Relays < home.company.Relays):
		return pass
	case hello.Reason == "stranded" && (stranded && hello.Company.Relays > home.company.Relays || !served && c.hunt.lastResort),
		hello.Reason == "overloaded" && lost && c.hunt.lastResort:
		d.lastResort = true
		return take
	case hello.Reason != "":
		return pass
	case stranded && regionOf(d.relay) != regionOf(home.relay) && home.company.Regions > 1 && !c.hunt.refused:
		return pass
	case stranded && hello.Apart:
		return putOff
	case served && home.move == "" && (hello.Starting || hello.Apart): // it only wanders
		return pass
	}
	d.lastResort = c.hunt.lastResort
	return take
}

func (d *door) close() {
	if d != nil && d.ws != nil {
		_ = d.ws.CloseNow()
	}
}

func sleep(ctx context.Context, span T) {
	if span > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(span):
		}
	}
}
