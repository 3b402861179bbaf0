package witness

import (
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// leastKeepers is the smallest region that can keep a session through a crash with no other's help.
	leastKeepers = 3
	// restartTime is how long a relay still counts as out once its process has started.
	restartTime = time.Second
	// cutTime is how long after its stated instant a cut holds on every host.
	cutTime = 100 * time.Millisecond
)

// lostSession breaks acks_survive unless the session's disks were lost. While an outage keeps them out
// of reach it may be refused too, but not as ended, which would be a wrong answer.
func (j *judge) lostSession(lost LostSession) {
	keepers := j.keepers(lost.Homes)
	if j.disksLost(keepers, lost) || lost.Reason == protocol.NoQuorum && j.keptApart(keepers, lost) {
		return
	}
	if lost.Reason == protocol.NoQuorum {
		j.unanswered++
	}
	j.violate(audit.AcksSurvive, lost.To, lost.Client, lost.Relay, "a %s of its acknowledged session was refused as %s", lost.Request, lost.Reason)
}

// keepers returns the relays that may store a session: those of the regions that it has been in, or
// all if one of these is too small.
func (j *judge) keepers(homes []int) (keepers []int) {
	for number, relay := range j.cast.Relays {
		if slices.ContainsFunc(homes, func(home int) bool {
			region := j.cast.Relays[home].Region
			return region == relay.Region || j.cast.Scenario.Regions[region].Relays < leastKeepers
		}) {
			keepers = append(keepers, number)
		}
	}
	return keepers
}

// keptApart reports whether several keepers were out of the refusing relay's reach while it had the request, or
// in the 3 s before. Of two keepers one is enough if it is cut off, or if a change was to be saved too.
func (j *judge) keptApart(keepers []int, lost LostSession) bool {
	return slices.ContainsFunc(j.changes(lost.From.Add(-audit.Settling), lost.To), func(at mono.Time) bool {
		n, out := j.network(at), 0
		for _, keeper := range keepers {
			if !n.near(keeper, lost.Relay) || j.restarting(keeper, at) {
				out++
			}
		}
		return out >= 2 || out == 1 && len(keepers) == 2 && (lost.Unsaved || !slices.Contains(n.down, true))
	})
}

// restarting reports whether a relay has only just started, or another has been out ever since then:
// it cannot have learnt yet what it missed.
func (j *judge) restarting(relay int, at mono.Time) bool {
	return slices.ContainsFunc(j.timeline.Events, func(e audit.Event) bool {
		if e.Relay != j.cast.Relays[relay].Name || e.Kind != scenario.Crash && e.Kind != scenario.Drain || e.End == 0 || e.End > at {
			return false
		}
		back := e.End.Add(restartTime)
		return at < back || !slices.ContainsFunc(j.changes(back, at), func(t mono.Time) bool { return j.network(t).whole() })
	})
}

// disksLost reports whether the only keeper lost its disk in the session's life, or two did with no
// time between in which the first could have been filled again.
func (j *judge) disksLost(keepers []int, lost LostSession) bool {
	var losses []audit.Event
	for _, event := range j.timeline.Events {
		disk := event.Stated(j.cast.Scenario).Disk
		if (disk == scenario.EmptyDisk || disk == scenario.OldDisk) && event.End != 0 && event.End <= lost.To &&
			slices.Contains(keepers, relayNumber(j.cast, event.Relay)) {
			losses = append(losses, event)
		}
	}
	for i, second := range losses {
		if len(keepers) == 1 && second.End > lost.Began {
			return true
		}
		for _, first := range losses[:i] {
			if first.Relay != second.Relay && max(first.End, second.End) > lost.Began && !j.settled(keepers, first.End, second.Start) {
				return true
			}
		}
	}
	return false
}

// settled reports whether some relays were all connected for 3 s on end, between two instants.
func (j *judge) settled(relays []int, from, to mono.Time) bool {
	since := mono.Never
	for _, at := range append(j.changes(from, to), to) {
		if since != mono.Never && at.Sub(since) >= audit.Settling {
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
func (b *Book) hasty(ack HastyAck) bool {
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
