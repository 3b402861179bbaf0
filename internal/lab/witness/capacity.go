package witness

import (
	"slices"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/sys/mono"
)

// A link has no capacity left for a stream only if that does not fit beside those which do play.
// So a thin link excuses the streams that are too many, and never all of them.

// trunkRoom is how much more than its base layers a trunk must carry to have capacity left for
// them all: the overhead that a run is allowed, and a margin for the estimate.
const trunkRoom = 1.25 * 1.2

// demand is what a path must carry for one stream to play.
type demand struct {
	own    units.Rate
	others map[hop]units.Rate
}

// played returns, for each hop, the base layers of the other senders that played beyond it in a window.
// A meeting with sound adds one voice, which goes ahead of them.
// It returns none if no trunk could be full, since finding them takes long.
func (j *judge) played(n *network, but int, w window) map[hop]units.Rate {
	if n.holdsEveryBase() {
		return nil
	}
	loads, counted := n.voices(), map[[2]int]bool{}
	crossed := map[int][]hop{} // by sender
	for _, track := range j.records.Tracks {
		home, far := j.homeOf(track.Sender, w.From), j.cast.Relays[track.Relay].Region
		if home == Nowhere {
			home = j.homeOf(track.Sender, w.To)
		}
		if track.Sender == but || home == Nowhere || counted[[2]int{track.Sender, far}] ||
			!slices.ContainsFunc(track.Played[:], func(played audit.Spans) bool { return played.Touches(w.From, w.To) }) {
			continue
		}
		counted[[2]int{track.Sender, far}] = true
		for _, h := range n.route(j.cast.Relays[home].Region, far) {
			if !slices.Contains(crossed[track.Sender], h) {
				crossed[track.Sender] = append(crossed[track.Sender], h)
				loads[h] += j.cast.Meetings[j.cast.Senders[track.Sender].Meeting].Media.Layers[0]
			}
		}
	}
	return loads
}

// holdsEveryBase reports whether each trunk has room for all senders' base layers and voices together.
func (n *network) holdsEveryBase() bool {
	var all units.Rate
	for i := range n.cast.Senders {
		meeting := &n.cast.Meetings[n.cast.Senders[i].Meeting]
		all += meeting.Media.Layers[0] + meeting.Audio.Rate
	}
	for _, trunk := range n.trunks {
		if trunk.Capacity != 0 && trunk.Capacity < all.Times(trunkRoom) {
			return false
		}
	}
	return true
}

// voices returns the rate of one voice for each meeting whose sound may cross a hop.
func (n *network) voices() map[hop]units.Rate {
	loads := map[hop]units.Rate{}
	for _, meeting := range n.cast.Meetings {
		crossed := map[hop]bool{}
		for from, senders := range meeting.Senders {
			for to, attendees := range n.cast.Scenario.Audience(meeting.Meeting) {
				if senders == 0 || attendees == 0 || meeting.Audio.Voices == 0 {
					continue
				}
				for _, h := range n.route(from, to) {
					crossed[h] = true
				}
			}
		}
		for h := range crossed {
			loads[h] += meeting.Audio.Rate
		}
	}
	return loads
}

// serves reports whether a path is left between all of these relays that has capacity for a stream, and
// brings it in time to play.
func (n *network) serves(senders, attendees []int, d demand) bool {
	return n.joins(senders, attendees) && n.carries(n.cast.Relays[senders[0]].Region, n.cast.Relays[attendees[0]].Region, d)
}

// carries looks for a path between two regions on which every trunk has room. One that is not on the
// quickest path needs room for its own base layers and for those that would move to it.
func (n *network) carries(from, to int, d demand) bool {
	hasRoom := func(h hop, more units.Rate) bool {
		capacity := n.trunks[h.trunk].Capacity
		return capacity == 0 || capacity >= (d.others[h]+more).Times(trunkRoom)
	}
	quickest := n.route(from, to)
	var moved units.Rate
	for _, h := range quickest {
		if !hasRoom(h, d.own) {
			moved = max(moved, d.others[h]+d.own)
		}
	}
	path := quickest
	if moved > 0 {
		path = n.routeOver(from, to, func(h hop) bool { return slices.Contains(quickest, h) && hasRoom(h, d.own) || hasRoom(h, moved) })
	}
	return from == to || len(path) > 0 && n.length(path)-n.cast.Delays[from][to] < audit.PlayAge
}

// lastMileFull reports whether an attendee's last mile had no room for one more base layer.
func (j *judge) lastMileFull(w window) bool {
	meeting, view := &j.cast.Meetings[w.attendee.Meeting], w.attendee.View
	pictures := meeting.Tiles(view)
	if !view.Gallery {
		pictures++
	}
	for _, still := range j.stills[w.attendee.Number] {
		if still.Of != Sound && still.From <= w.From && w.To <= still.To {
			pictures--
		}
	}
	needed := units.Rate(pictures+1)*meeting.Media.Layers[0] + units.Rate(min(meeting.Audio.Voices, meeting.Seats))*meeting.Audio.Rate
	return !meeting.CarriesBase(view) && view.Access.Capacity < needed.Times(cast.Headroom)
}

// uplinkFull reports whether a meeting's senders have lines that are too thin for a base layer and a voice.
func uplinkFull(meeting *cast.Meeting) bool {
	var sent units.Rate
	for _, rate := range meeting.Media.Layers {
		sent += rate
	}
	capacity := meeting.SenderAccess.Capacity
	return capacity != 0 && capacity < min(sent, (meeting.Media.Layers[0]+meeting.Audio.Rate).Times(cast.Headroom))
}

// allFull reports whether, at some instant, the relays that ran were short of a place for everybody who had none
// throughout a window.
func (j *judge) allFull(w window) bool {
	each, homeless := int64(j.cast.Scenario.MaxAttendees), int64(0)
	for _, stills := range j.stills {
		if slices.ContainsFunc(stills, func(still *Standstill) bool { return j.turnedAway(still, w) }) {
			homeless++
		}
	}
	return each > 0 && slices.ContainsFunc(j.changes(w.From, w.To), func(at mono.Time) bool {
		n, places := j.conditions(at), int64(0)
		for relay, down := range n.down {
			if !down && !n.cutOff[relay] {
				places += each
			}
		}
		return places+max(1, homeless) <= j.headcount(at)
	})
}

// headcount is how many attendees need a place at an instant.
func (j *judge) headcount(at mono.Time) int64 {
	count := j.records.Counts.Attendees
	for _, number := range j.records.Unadmitted {
		if a := &j.cast.Attendees[number]; j.instant(a.Joins) <= at && (a.Leaves == 0 || at < j.instant(a.Leaves)) {
			count--
		}
	}
	return count
}

// turnedAway reports whether a standstill's attendee had no place throughout a window.
func (j *judge) turnedAway(still *Standstill, w window) bool {
	return still.From <= w.From && w.To <= still.To &&
		!slices.ContainsFunc(j.window(still, w.From).states, func(shown Shown) bool { return !shown.Full })
}
