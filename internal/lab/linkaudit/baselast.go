package linkaudit

import (
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
)

const (
	// adaptTime is what a trunk's gateways get after its capacity changes.
	adaptTime = time.Second
	// More base packets than both of these must overflow in a second to break the promise.
	overflowShare = 0.02
	overflowCount = 3
	// maxStall is the longest gap in a base layer that still counts as flowing. After a shorter
	// one, a second still has packets that could have been sent on.
	maxStall = 400 * time.Millisecond
)

// inflow is the trunk by which a source last came into a region, and when it last came, by a
// trunk or from its sender.
type inflow struct {
	way  *way
	last mono.Time
}

// stretch is a time with no stall in it.
type stretch struct{ since, last mono.Time }

// extend returns the stretch that a stall has ended, or an empty one.
func (s *stretch) extend(at mono.Time) (over stretch) {
	if at.Sub(s.last) > maxStall {
		over, s.since = *s, at
	}
	s.last = max(s.last, at)
	return over
}

func (s *stretch) covers(from, to mono.Time) bool {
	return s.since <= from && to.Sub(s.last) <= maxStall
}

// chain follows whether a base layer can be decoded from what has reached one relay. Packets are
// numbered from the start of their stream.
type chain struct {
	stretch        // in which the chain kept growing
	next    int64  // the first packet that it lacks since a keyframe; zero before any
	newest  int64  // that has arrived
	arrived uint64 // a bit for each packet, counting back from newest
	ends    uint64 // likewise, for the last of each frame
}

// holding is what one relay has of a base layer.
type holding struct {
	owed  chain // to a trunk: it grows with each packet, and all random loss is taken to be repaired
	whole chain // for attendees: it grows with each frame, and heavy loss breaks it
}

// add returns the stretch that a stall has ended, or an empty one.
func (c *chain) add(at mono.Time, number int64, startsKeyframe, endsFrame bool) (over stretch) {
	if number > c.newest {
		c.arrived, c.ends, c.newest = c.arrived<<(number-c.newest), c.ends<<(number-c.newest), number
	}
	c.arrived |= 1 << (c.newest - number)
	if endsFrame {
		c.ends |= 1 << (c.newest - number)
	}
	whole := false
	if startsKeyframe && number >= c.next {
		c.next, whole = number+1, endsFrame
	}
	for ; c.next > 0 && c.next <= c.newest && c.arrived>>(c.newest-c.next)&1 != 0; c.next++ {
		whole = whole || c.ends>>(c.newest-c.next)&1 != 0
	}
	if whole {
		return c.extend(at)
	}
	return stretch{}
}

// judgeBaseLast judges the second that ends now, on each way of each trunk. These seconds overlap,
// so one that breaks the promise is counted only if it shares nothing with the last that did.
func (a *Auditor) judgeBaseLast() {
	tally, from := a.promises[audit.BaseLast], a.now.Add(-time.Second)
	for i := range a.trunks {
		for end := range a.trunks[i].ways {
			w := &a.trunks[i].ways[end]
			second := w.lastSecond()
			w.judged = w.violatedAt <= from && second.base+second.higher > 0 && !a.adapting(i, from)
			if !w.judged {
				continue
			}
			if a.slice%slicesPerSecond == 0 {
				tally.Checked++
			}
			if second.higher > 0 && second.baseOverflowed > overflowCount && float64(second.baseOverflowed) > overflowShare*float64(second.base) {
				w.violatedAt, w.judged = a.now, false
				tally.Violate("%s: in this second, trunk %s>%s was offered %d packets of higher layers while %d of %d base packets overflowed its queue",
					a.stamp(from), w.From, w.To, second.higher, second.baseOverflowed, second.base)
			}
		}
	}
	for _, s := range a.ordered {
		for relay := range a.relays {
			if w := a.withholder(s, relay, from); w != nil && w.judged && w.higherMidSecond() && !a.carrierLacked(s, w, from) {
				w.violatedAt, w.judged = a.now, false
				tally.Violate("%s: in this second, trunk %s>%s was offered %d packets of higher layers and nothing of source %d, whose base layer %s could decode and an attendee on %s wanted",
					a.stamp(from), w.From, w.To, w.lastSecond().higher, s.key.ID, a.relays[w.near].Name, a.relays[relay].Name)
			}
		}
	}
}

// carrierLacked reports whether the higher layers came from another part of a split region than the near end, which did not have a source.
func (a *Auditor) carrierLacked(s *source, w *way, from mono.Time) bool {
	carrier := w.midSecondCarrier()
	return a.cutSince(w.near, carrier, from) && !a.decodableAt(s, carrier, from)
}

// adapting reports whether a trunk's capacity changed after a second before from.
func (a *Auditor) adapting(trunk int, from mono.Time) bool {
	recent := func(t mono.Time) bool { return t != 0 && t <= a.now && t.Add(adaptTime) > from }
	return slices.ContainsFunc(a.timeline.Events, func(event audit.Event) bool {
		plan := event.Stated(a.scenario)
		return plan.Kind == scenario.SetTrunk && plan.Trunk == trunk && plan.Set.Capacity != nil && (recent(event.Start) || recent(event.End))
	})
}

// withholder returns the way that has kept a source from a relay's attendees ever since an instant,
// though its near end could decode the base layer, or nil. It walks from their region towards the
// sender's, and gives up where their wish could not have passed.
func (a *Auditor) withholder(s *source, relay int, from mono.Time) *way {
	home := a.relays[s.home].Region
	has := func(region int) bool { return region == home || s.regions[region].last >= from }
	region := a.relays[relay].Region
	if has(region) || s.sending.last == 0 || !s.wantedSince(relay, from, a.now) {
		return nil
	}
	for range a.scenario.Regions {
		w := s.regions[region].way
		if w == nil {
			w = a.leastDelayWay(home, region)
		}
		if w == nil || !a.ways[w.to][w.from].openAllSecond() || a.cutSince(relay, w.far, from) {
			return nil
		}
		if has(w.from) {
			if a.decodableAt(s, w.near, from) {
				return w
			}
			return nil
		}
		region, relay = w.from, w.near
		if !w.openAllSecond() {
			return nil
		}
	}
	return nil
}

// leastDelayWay returns the last way of the quickest route from one region to another, or nil.
func (a *Auditor) leastDelayWay(from, to int) *way {
	for near := range a.ways {
		if w := a.ways[near][to]; w != nil && a.delays[from][near]+a.scenario.Trunks[w.trunk].Shape.Delay == a.delays[from][to] {
			return w
		}
	}
	return nil
}

func (a *Auditor) cutSince(x, y int, from mono.Time) bool {
	return a.cutAt[[2]int{x, y}] >= from || a.cutAt[[2]int{y, x}] >= from
}

// decodableAt reports whether a relay has had a source's base layer whole since an instant. One that
// could have had it from the sender's home in its own region has no excuse for not fetching it.
func (a *Auditor) decodableAt(s *source, relay int, from mono.Time) bool {
	if s.chains[relay].owed.covers(from, a.now) {
		return true
	}
	if !s.sending.covers(from, a.now) {
		return false
	}
	homeIsOut := slices.ContainsFunc(a.timeline.Events, func(e audit.Event) bool {
		return e.Relay == a.relays[s.home].Name && e.Start <= a.now && (e.End == 0 || e.End > from)
	})
	return relay == s.home || a.relays[relay].Region == a.relays[s.home].Region && !homeIsOut && !a.cutSince(relay, s.home, from)
}
