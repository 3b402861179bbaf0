package main

import (
	"slices"
)

// rulingSpreads is what the recorder takes "within seconds of being back" to mean.
const rulingSpreads = 5 * second

const inFlight = 250 * ms

// leaves returns, by source, when its sender first asked to leave, and when that was acknowledged and any fault was over.
func (c *checker) leaves() (left, saved map[uint32]T) {
	left, saved = map[uint32]T{}, map[uint32]T{}
	for source, number := range c.senderOf {
		var request Logged
		for _, l := range c.People[number].Log {
			if l.Out && l.M.Type == "leave" {
				request = l
				if left[source] == 0 {
					left[source] = l.At
				}
			} else if l.M.Type == "ack" && l.Conn == request.Conn && l.M.ID == request.M.ID {
				saved[source] = c.healed(l.At)
			}
		}
	}
	return left, saved
}

// checkEnded wants a source whose sender has left not to be listed again to a client that has been told of its end.
// Nor may anybody have it listed 23 s after the leave was acknowledged, and any fault of that time is over.
func (c *checker) checkEnded() {
	left, saved := c.leaves()
	for _, p := range c.People {
		listed, goneAt := map[uint32]bool{}, map[uint32]T{}
		for _, l := range p.Log {
			if l.M.Type != "sources" {
				continue
			}
			for source := range listed {
				if slices.Contains(l.M.Gone, source) || l.M.Full && !slices.ContainsFunc(l.M.Sources, func(s Source) bool { return s.ID == source }) {
					delete(listed, source)
					goneAt[source] = l.At
					if left[source] != 0 && left[source] <= l.At {
						c.Checked["ended_stays"]++
					}
				}
			}
			for _, s := range l.M.Sources {
				switch at := left[s.ID]; {
				case listed[s.ID] || goneAt[s.ID] == 0:
				case at != 0 && at <= goneAt[s.ID]:
					c.violate("ended_stays", l.At, "%s on %s: %s left at %s, was gone at %s, and is listed again", p, relayName(p.Conns[l.Conn].Relay), s.Participant, stamp(at), stamp(goneAt[s.ID]))
				default:
					c.remark("live sources that were gone and came back", l.At, "%s: %s, gone since %s", p, s.Participant, stamp(goneAt[s.ID]))
				}
				listed[s.ID] = true
			}
		}
		for source := range listed {
			if at := saved[source]; at != 0 && p.Conns[len(p.Conns)-1].To > at+23*second {
				c.violate("ended_stays", at+23*second, "%s still has %s listed, which left at %s", p, c.People[c.senderOf[source]], stamp(left[source]))
			}
		}
	}
}

// healed is the first instant from one on at which no fault is in force.
func (c *checker) healed(at T) T {
	for _, f := range c.Faults {
		if f.overlaps(at, at) {
			at = f.To
		}
	}
	return at
}

func (c *checker) shutOut(p *Person, at T) bool {
	return slices.ContainsFunc(c.Rulings, func(r Ruling) bool {
		return c.People[r.Person] == p && r.From <= at && (r.Type == "remove" || r.Type == "end_meeting")
	})
}

// checkRulings wants each to hold from its acknowledgement on every relay that is not named as unreached, and on the others
// from 5 s after the faults have ended. A stop that is not acknowledged must be a hold, and come to hold everywhere.
func (c *checker) checkRulings() {
	for _, r := range c.Rulings {
		if r.Reply == undecided || r.Type == "end_meeting" && (r.Reply == "unconfirmed" || r.Reply == "no_quorum" && !r.Applied) {
			continue
		}
		p := c.People[r.Person]
		c.Checked["rulings"]++
		if r.Reply != "ack" && (r.Reply != "no_quorum" || !r.Applied) && r.Reply != "meeting_ended" {
			c.violate("rulings", r.To, "%s of %s got %s", r.Type, p, r.Reply)
			continue
		}
		c.counts["rulings with the reply "+r.Reply]++
		c.counts["rulings with unreached relays"] += min(1, len(r.Unreached))
		c.counts["rulings that were held"] += int(bit(r.Held, 0))
		if r.Reply == "ack" && c.outOfTouch(r.Relay, r.Span, inFlight) {
			c.violate("rulings", r.To, "%s of %s is acknowledged on %s, which reached no other region", r.Type, p, relayName(r.Relay))
		}
		inForce := map[int][]Span{}
		for relay := range c.Regions * perRegion {
			inForce[relay] = c.inForce(r, relay)
		}
		holds := func(relay int, at T) bool {
			return slices.ContainsFunc(inForce[relay], func(s Span) bool { return at > s.From && at < s.To })
		}
		if r.Type == "remove" || r.Type == "end_meeting" {
			for _, l := range p.Log {
				k := p.Conns[l.Conn]
				if l.Out && l.M.Type == "join" && holds(k.Relay, l.At) {
					c.Checked["rulings"]++
				}
				inside := func(s Span) bool {
					return k.From > s.From && l.At < s.To || min(k.To, s.To) > max(s.From, l.At)+inFlight
				}
				if l.M.Type == "answer" && slices.ContainsFunc(inForce[k.Relay], inside) {
					c.violate("rulings", l.At, "%s was on %s until %s, after %s of %s (%s, unreached %v)", p, relayName(k.Relay), stamp(k.To), r.Type, stamp(r.To), r.Reply, r.Unreached)
				}
			}
			continue
		}
		c.judgeMute(r, holds)
	}
}

// judgeMute wants nobody to get what was sent while a ruling held on its sender's relay.
func (c *checker) judgeMute(r Ruling, holds func(relay int, at T) bool) {
	p := c.People[r.Person]
	for _, viewer := range slices.Concat(c.People, c.watchers()) {
		had, leak := false, -1
		for i, g := range viewer.Got {
			if int(g.Sender) == r.Person && !g.Damaged {
				had = true
				barred := holds(p.lastRelay(g.Captured), g.Captured) && (r.Lifted.From == 0 || g.Captured < r.Lifted.From-inFlight)
				if leak < 0 && (barred || viewer.Kind == edited && r.editsOut(g.Captured)) {
					leak = i
				}
			}
		}
		c.Checked["rulings"] += int(bit(had, 0))
		if leak >= 0 {
			g := viewer.Got[leak]
			c.violate("rulings", g.At, "%s got what %s sent on %s at %s, after %s of %s (%s, unreached %v)", viewer, p, relayName(p.lastRelay(g.Captured)), stamp(g.Captured), r.Type, stamp(r.To), r.Reply, r.Unreached)
		}
	}
}
