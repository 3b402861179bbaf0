package witness

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// A session is stored on so many relays of its region. One that has too few borrows from the nearest.
	leastReplicas, mostReplicas = 3, 5
	// restartTime is how long a relay still counts as out once its process has started.
	restartTime = time.Second
	// cutTime is how long after its stated instant a cut holds on every host.
	cutTime = 100 * time.Millisecond
)

// cell is where the sessions that begin in one region are stored.
type cell struct {
	size int
	// It is drawn from these relays. Which of equally near ones is the product's own choice.
	own, borrowed []int
}

// cellOf leaves out the relays that have yet to be added at an instant, or have left.
func (j *judge) cellOf(home int, at mono.Time) (c cell) {
	outside := func(relay scenario.Relay) bool {
		out := relay.Added
		for _, event := range j.timeline.Events {
			if event.Relay == relay.Name && event.InForce(at) && (event.Kind == scenario.Add || j.leaves(event)) {
				out = event.Kind != scenario.Add
			}
		}
		return out
	}
	region := j.cast.Relays[home].Region
	distance := func(relay scenario.Relay) time.Duration { return j.cast.Delays[region][relay.Region] }
	nearest := slices.SortedFunc(slices.Values(slices.DeleteFunc(slices.Clone(j.cast.Relays), outside)), func(a, b scenario.Relay) int { return cmp.Compare(distance(a), distance(b)) })
	farthest := distance(nearest[min(leastReplicas, len(nearest))-1])
	for number, relay := range j.cast.Relays {
		switch {
		case outside(relay):
		case relay.Region == region:
			c.own = append(c.own, number)
		case j.cast.Scenario.Regions[region].Relays < leastReplicas && distance(relay) <= farthest && distance(relay) < scenario.NoPath:
			c.borrowed = append(c.borrowed, number)
		}
	}
	c.size = max(min(len(c.own), mostReplicas), min(len(c.own)+len(c.borrowed), leastReplicas))
	return c
}

func (c cell) relays() []int { return slices.Concat(c.own, c.borrowed) }

func (c cell) majority() int { return c.size/2 + 1 }

// count returns how many of the cell's members may be among some relays.
func (c cell) count(among func(relay int) bool) int {
	in := func(relays []int) (count int) {
		for _, relay := range relays {
			if among(relay) {
				count++
			}
		}
		return count
	}
	return in(c.own) + min(in(c.borrowed), max(0, c.size-len(c.own)))
}

// lostSession breaks acks_survive unless the session's disks were lost. While an outage keeps them out
// of reach it may be refused too, but not as ended, which would be a wrong answer.
func (j *judge) lostSession(lost LostSession) {
	unfound := lost.Reason == protocol.NoQuorum
	for _, home := range lost.Homes {
		c := j.cellOf(home, lost.From)
		if (unfound || lost.Reason == protocol.Ended || lost.Reason == protocol.BadToken) && j.disksLost(c, lost) || unfound && j.keptApart(c, lost) {
			return
		}
	}
	if unfound {
		j.unanswered++
	}
	if lost.Request == protocol.Closed {
		j.violate(audit.AcksSurvive, lost.To, lost.Client, lost.Relay, "its acknowledged session was closed as %s", lost.Reason)
		return
	}
	j.violate(audit.AcksSurvive, lost.To, lost.Client, lost.Relay, "a %s of its acknowledged session was refused as %s", lost.Request, lost.Reason)
}

// keptApart reports whether no majority of a cell was in the refusing relay's reach while it had the request, or
// in the 3 s before. Of two replicas, one that is down is enough only if a change was to be saved too.
func (j *judge) keptApart(c cell, lost LostSession) bool {
	return slices.ContainsFunc(j.changes(lost.From.Add(-audit.Settling), lost.To), func(at mono.Time) bool {
		n := j.network(at)
		out := c.count(func(replica int) bool { return !n.near(replica, lost.Relay) || j.restarting(c, replica, at) })
		return c.size-out < c.majority() && (out > 1 || c.size == 2 && (lost.Unsaved || !slices.Contains(n.down, true)))
	})
}

// restarting reports whether a relay has only just started, or has reached too few of its cell ever since then:
// it cannot have learnt yet what it missed. That takes one other member of every majority that it was in.
func (j *judge) restarting(c cell, relay int, at mono.Time) bool {
	learns := func(at mono.Time) bool {
		n := j.network(at)
		return c.count(func(other int) bool { return !n.near(other, relay) }) <= max(0, c.majority()-2)
	}
	return slices.ContainsFunc(j.timeline.Events, func(e audit.Event) bool {
		if e.Relay != j.cast.Relays[relay].Name || e.Kind != scenario.Crash && e.Kind != scenario.Drain || e.End == 0 || e.End > at {
			return false
		}
		back := e.End.Add(restartTime)
		return at < back || !slices.ContainsFunc(j.changes(back, at), learns)
	})
}

// disksLost reports whether most of a cell lost their disks, with no time between in which they could have
// been filled again, and the session has not been saved since.
func (j *judge) disksLost(c cell, lost LostSession) bool {
	var wiped []int
	var back mono.Time // the last of those
	for _, event := range j.timeline.Events {
		disk, relay := event.Stated(j.cast.Scenario).Disk, relayNumber(j.cast, event.Relay)
		if disk != scenario.EmptyDisk && disk != scenario.OldDisk || event.End == 0 || event.End > lost.To || !slices.Contains(c.relays(), relay) {
			continue
		}
		if back != 0 && j.settled(c.relays(), back, event.Start) {
			wiped = nil
		}
		wiped, back = append(wiped, relay), max(back, event.End)
		if back > lost.Saved && c.count(func(relay int) bool { return slices.Contains(wiped, relay) }) >= c.majority() {
			return true
		}
	}
	return false
}

// settled reports whether some relays all ran for 3 s while they stayed connected, between two instants.
func (j *judge) settled(relays []int, from, to mono.Time) bool {
	var stalls audit.Spans
	for _, stall := range j.timeline.Stalls {
		if slices.Contains(relays, stall.Relay) {
			stalls = append(stalls, stall.Span)
		}
	}
	stalls = stalls.Union()
	since := mono.Never
	for _, at := range append(j.changes(from, to), to) {
		if since != mono.Never && stalls.Outside(since, at) >= audit.Settling {
			return true
		}
		n := j.network(at)
		since = min(since, at)
		if slices.ContainsFunc(relays, func(relay int) bool { return n.part[relay] != n.part[relays[0]] }) {
			since = mono.Never
		}
	}
	return false
}

// hasty reports whether a relay acknowledged a change sooner than it could have heard that any other had saved it.
func (b *Collector) hasty(ack HastyAck) bool {
	return len(b.cast.Relays) > 1 && !slices.ContainsFunc(b.changes(ack.From.Add(-cutTime), ack.To), func(at mono.Time) bool {
		return ack.To.Sub(ack.From)/2 >= b.conditions(at).nearest(ack.Relay)
	})
}

// hastyAck breaks acks_survive, since the relay's crash at that instant would have lost the change.
func (j *judge) hastyAck(ack HastyAck) {
	if j.hasty(ack) {
		j.violate(audit.AcksSurvive, ack.To, ack.Client, ack.Relay, "a %s was acknowledged within %v, before any other relay could have saved it",
			ack.Request, ack.To.Sub(ack.From).Round(time.Microsecond))
	}
}
