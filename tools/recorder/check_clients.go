package main

import (
	"encoding/json"
	"fmt"
	"slices"
)

// A frame that is older than this when it comes is not a picture that plays.
const stale = 1500 * ms

// subscription is a time in which a viewer wanted a sender in some slot.
type subscription struct {
	Span
	person *Person
	sender int
}

func asJSON(v any) string {
	b, _ := json.Marshal(v)
	return string(b)
}

func (p *Person) relayAt(at T) int {
	for _, k := range p.Conns {
		if k.overlaps(at, at) {
			return k.Relay
		}
	}
	return -1
}

// lastRelay is the client's relay, or while it has none the one before.
func (p *Person) lastRelay(at T) int {
	relay := p.Conns[0].Relay
	for _, k := range p.Conns {
		if k.From <= at {
			relay = k.Relay
		}
	}
	return relay
}

func (p *Person) String() string {
	if p.Sender {
		return p.Name
	}
	return fmt.Sprintf("%s (%s, %s%s%s)", p.Name, p.Kind, p.Style, map[bool]string{true: ", stubborn"}[p.Stubborn], p.Line)
}

func (l Line) String() string {
	switch {
	case l.Capacity == 0:
		return ""
	case l.Bucket > 0:
		return fmt.Sprintf(", %.0f kbps policer of %d kB", l.Capacity/1e3, l.Bucket/1000)
	}
	return fmt.Sprintf(", %.0f kbps queue of %v%s", l.Capacity/1e3, l.Queue, map[bool]string{true: " with a bulk flow"}[l.BulkFrom != 0])
}

// playKey says that a client of a relay played a sender's base layer in a fifth of a second.
type playKey struct {
	relay, sender int
	fifth         T
}

func (c *checker) checkClients() {
	worst := map[string]T{}
	gap := never
	for range c.Regions * perRegion {
		c.higher = append(c.higher, map[T]bool{})
	}
	for _, p := range c.People {
		for _, k := range p.Conns {
			c.checkOffers(p, k)
		}
	}
	for _, p := range c.People {
		c.checkRequests(p)
		c.checkSockets(p)
		c.checkCount(p)
		c.checkTunnels(p)
		c.counts["changes of relay"] += len(p.Conns) - 1
		c.counts["keyframe requests by viewers"] += p.PLIs
		if p.Sender {
			gap = min(gap, c.checkKeyRequests(p))
			continue
		}
		frames := c.checkOrder(p)
		c.checkBacklog(p)
		if !p.Guest {
			c.checkResume(p, frames, worst)
			c.checkNotices(p, frames)
			c.checkSound(p, worst)
		}
	}
	for _, p := range c.People {
		for _, k := range p.Conns {
			c.checkLastMile(p, k)
		}
	}
	c.notes = append(c.notes, fmt.Sprintf("least gap between keyframe requests: %v", gap.Round(ms)))
	for _, f := range append(slices.Clone(c.Faults), Fault{}) {
		c.notes = append(c.notes, fmt.Sprintf("longest wait for a picture %v, for sound %v: %s", worst[f.label()].Round(ms), worst["sound "+f.label()].Round(ms), f.label()))
	}
}

func (f Fault) label() string {
	if f.Kind == "" {
		return "away from faults"
	}
	return stamp(f.From) + " " + f.String()
}

func (c *checker) checkKeyRequests(p *Person) (least T) {
	least = never
	var last [3]KeyRequest
	for _, k := range p.KeyRequests {
		c.Checked["keyframe_rate"]++
		c.counts["keyframe requests by message"] += int(bit(k.Message, 0))
		if before := last[k.Layer]; before.At != 0 {
			least = min(least, k.At-before.At)
			if k.At-before.At < second {
				c.violate("keyframe_rate", k.At, "%s %s: %v after the last; connections %d and %d", p, layerNames[k.Layer], (k.At - before.At).Round(ms), before.Conn, k.Conn)
			}
		}
		last[k.Layer] = k
	}
	return least
}

// Played is a frame that could be decoded.
type Played struct {
	At T
	Tag
	Full bool // the frame before it played too, so the stream is not thinned
}

// checkOrder judges packets as the relays sent them, with no help from the client, and returns the decodable frames.
func (c *checker) checkOrder(p *Person) (frames []Played) {
	last, decoders := map[[2]uint8]Got{}, map[[2]uint8]*decoder{}
	for _, g := range p.Got {
		promise := map[bool]string{false: "ordered_once", true: "sound_once"}[g.Slot > slots]
		c.Checked[promise]++
		if sender, known := c.senderOf[g.CSRC]; g.Damaged || !known || sender != int(g.Sender) {
			c.judge(!g.Damaged, promise, g.At, "%s got a damaged or mislabelled packet", p)
			continue
		}
		key := [2]uint8{g.Sender, g.Layer}
		before, had := last[key]
		switch older := had && g.Seq <= before.Seq; {
		case g.Asked && g.Layer != voice && (g.RTX || older):
			c.counts["resends that the client asked for"]++
		case g.RTX || older:
			c.violate(promise, g.At, "%s: %s %s #%d (connection %d on %s, slot %d, rtp %d) after #%d (%s, connection %d, slot %d, rtp %d)", p, c.People[g.Sender], layerNames[g.Layer],
				g.Seq, g.Conn, relayName(p.Conns[g.Conn].Relay), g.Slot, g.RTPSeq, before.Seq, stamp(before.At), before.Conn, before.Slot, before.RTPSeq)
			continue
		default:
			if had && g.Conn != before.Conn {
				c.counts["streams followed across a change of relay"]++
			}
			if had && g.At-before.At > 10*second {
				c.counts["streams that came back after over 10 s"]++
			}
			if g.At-g.Captured > limit {
				c.remark("packets over 3 s old on arrival", g.At, "%s: %s %s #%d, %v old", p, c.People[g.Sender], layerNames[g.Layer], g.Seq, (g.At - g.Captured).Round(ms))
			}
			last[key] = g
		}
		if g.Layer == voice {
			continue
		}
		if decoders[key] == nil {
			decoders[key] = new(decoder)
		}
		for _, t := range decoders[key].add(g.Tag) {
			// A thinned stream may have a keyframe just after a frame that it plays, so one frame proves nothing.
			full := decoders[key].has(t.Frame-1) && decoders[key].has(t.Frame-2)
			frames = append(frames, Played{g.At, t, full})
			if t.Layer == 0 && g.At-t.Captured < 500*ms {
				c.played[playKey{p.Conns[g.Conn].Relay, int(t.Sender), g.At / (200 * ms)}] = true
			}
		}
	}
	return frames
}

// lagAt is how far behind a trunk may have been for something that came at an instant.
func (c *checker) lagAt(at T, trunks int) (lag T) {
	for _, f := range c.Faults {
		if len(f.Trunks) >= trunks && f.overlaps(at-second, at) {
			lag = max(lag, f.Lag)
		}
	}
	return lag
}

// checkBacklog wants a stream that has been live not to go on with frames that are a second older than a relay may make them,
// beyond 300 ms of frames in hand. A start from a cached keyframe is no backlog.
func (c *checker) checkBacklog(p *Person) {
	type state struct {
		last       Got
		live       bool
		staleSince T
	}
	streams := map[[2]uint8]*state{}
	for _, g := range p.Got {
		s := streams[[2]uint8{g.Sender, g.Layer}]
		if s == nil {
			s = new(state)
			streams[[2]uint8{g.Sender, g.Layer}] = s
		}
		if g.Damaged || g.RTX || g.Seq <= s.last.Seq {
			continue
		}
		c.Checked["no_backlog"]++
		if g.Layer != voice && g.key() && (g.Frame > s.last.Frame+2 || g.Conn != s.last.Conn) {
			s.live = false
		}
		switch age := g.At - g.Captured - p.Line.Queue - 2*c.lagAt(g.At, 1); {
		case age < stale+second:
			s.live, s.staleSince = s.live || age < stale, 0
		case !s.live && g.Layer != voice:
		case s.staleSince == 0:
			s.staleSince = g.Captured
		case g.Captured-s.staleSince > 300*ms:
			s.staleSince = never
			c.violate("no_backlog", g.At, "%s on %s: %s %s goes on with over 300 ms of media that is %v old", p, relayName(p.Conns[g.Conn].Relay), c.People[g.Sender], layerNames[g.Layer], (g.At - g.Captured).Round(ms))
		}
		s.last = g
	}
}
