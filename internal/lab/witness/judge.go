package witness

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// judge decides the suspicions in the records of a whole run.
type judge struct {
	*Book
	networks map[mono.Time]*network
	served   map[path]bool
}

// path is a sender and an attendee's relay at an instant, each before and after any move.
type path struct {
	at       mono.Time
	from, to [2]int
}

// Judge decides the suspicions in the merged records of all clients, adds the violations among them
// to records.Promises, and returns the figures of a run that ended at an instant. Call it once.
func Judge(c *cast.Cast, timeline audit.Timeline, end mono.Time, records *Records) Figures {
	j := judge{Book: &Book{cast: c, timeline: timeline, records: records}, networks: map[mono.Time]*network{}, served: map[path]bool{}}
	slices.SortStableFunc(records.Homes, func(a, b Home) int { return cmp.Compare(a.From, b.From) })
	for i := range records.LateSlots {
		j.lateSlot(&records.LateSlots[i], end)
	}
	for _, lost := range records.LostSessions {
		if !j.beyondPromise(lost.At) {
			j.violate(audit.AcksSurvive, lost.At, lost.Client, lost.Relay, "its acknowledged session was refused as %s", lost.Reason)
		}
	}
	for _, starved := range records.Starved {
		j.starved(starved)
	}
	return j.figures(end)
}

func (j *judge) lateSlot(late *LateSlot, end mono.Time) {
	event := j.timeline.Events[slices.IndexFunc(j.timeline.Events, func(e audit.Event) bool { return e.Index == late.Event })]
	attendee := &j.cast.Attendees[late.Attendee]
	resumes := j.records.Groups[attendee.Group].resumes(late.Displaced)
	start := j.inReach(event.Start)
	if late.Resumed != 0 && late.Resumed.Sub(start) <= deadline {
		resumes.AddDuration(late.Resumed.Sub(start))
		return
	}
	if cmp.Or(late.Left, end).Sub(start) <= deadline {
		return
	}
	states := late.during(start, start.Add(deadline))
	relays := [2]int{late.Relay, states[len(states)-1].Relay}
	if slices.ContainsFunc(states, func(shown Shown) bool { return j.excused(attendee, relays, shown, start) }) {
		return
	}
	outcome := "never played again"
	if late.Resumed == 0 {
		resumes.Miss()
	} else {
		resumes.AddDuration(late.Resumed.Sub(start))
		outcome = fmt.Sprintf("played again only after %v", late.Resumed.Sub(start).Round(time.Millisecond))
	}
	var sources []string
	for _, shown := range states {
		if shown.Sender != cast.Nobody {
			sources = append(sources, fmt.Sprintf("%s with %s", j.describe(shown.Sender), cmp.Or(string(shown.Notice), "no notice")))
		}
	}
	j.violate(audit.Resume3s, event.Start, attendee.Name, late.Relay, "after %s %s a slot %s; it showed %s",
		event.Kind, event.Relay, outcome, strings.Join(slices.Compact(sources), ", then "))
}

// inReach returns the first instant from a fault on at which some relay is up to stay for 3 s.
func (j *judge) inReach(start mono.Time) mono.Time {
	for _, change := range j.changes(start, mono.Never) {
		if change.Sub(start) > deadline {
			break
		}
		if !j.network(change).anyUp() {
			later := j.changes(change, mono.Never)
			up := slices.IndexFunc(later, func(at mono.Time) bool { return j.network(at).anyUp() })
			if up < 0 {
				return mono.Never
			}
			return j.inReach(later[up])
		}
	}
	return start
}

// excused reports whether a notice came, and there was a true cause for one.
func (j *judge) excused(attendee *cast.Attendee, relays [2]int, shown Shown, start mono.Time) bool {
	until := start.Add(deadline)
	switch {
	case shown.Notice == "":
		return false
	case j.ending(shown.Sender) <= until:
		return true
	case shown.Notice == protocol.LastMileCongested && !j.cast.Groups[attendee.Group].CarriesBase:
		return true
	}
	from := [2]int{j.records.HomeOf(shown.Sender, start), j.records.HomeOf(shown.Sender, until)}
	return slices.ContainsFunc(j.changes(start, until), func(at mono.Time) bool {
		return !j.serves(path{at, from, relays})
	})
}

func (j *judge) serves(p path) bool {
	served, known := j.served[p]
	if !known {
		n := j.network(p.at)
		served = n.serves(n.homes(p.from[0], p.from[1]), n.homes(p.to[0], p.to[1]))
		j.served[p] = served
	}
	return served
}

// beyondPromise reports whether, by an instant, several relays had been out together or the only
// disk had been lost. A session may then be refused.
func (j *judge) beyondPromise(at mono.Time) bool {
	for _, event := range j.timeline.Events {
		disk := event.Stated(j.cast.Scenario).Disk
		onlyDiskLost := len(j.cast.Relays) == 1 && (disk == scenario.EmptyDisk || disk == scenario.OldDisk)
		if event.Start <= at && (onlyDiskLost || !j.network(event.Start).whole()) {
			return true
		}
	}
	return false
}

// starved is a violation if the source could be decoded at the relay, as others' playing it shows.
func (j *judge) starved(s Starved) {
	until := s.From.Add(time.Second)
	if track := j.records.Track(s.Relay, s.Sender); track != nil && track.Played[s.Asked].Covers(s.From, until) {
		had := "none of it"
		if s.HadAt != 0 {
			had = fmt.Sprintf("%s until %s", s.Had, j.timeline.Stamp(s.HadAt))
		}
		j.violate(audit.BaseLast, s.From, j.cast.Attendees[s.Attendee].Name, s.Relay,
			"for a second it was offered higher layers and nothing of %s, which others on its relay were playing; it asked for %s at %s, and had %s and %s",
			j.describe(s.Sender), s.Asked, j.timeline.Stamp(s.AskedAt), had, cmp.Or(string(s.Notice), "no notice"))
	}
}

// changes returns an instant, and those after it and up to another at which an event starts or ends.
func (j *judge) changes(from, to mono.Time) []mono.Time {
	instants := []mono.Time{from}
	for _, event := range j.timeline.Events {
		for _, at := range []mono.Time{event.Start, event.End} {
			if from < at && at <= to {
				instants = append(instants, at)
			}
		}
	}
	slices.Sort(instants)
	return instants
}

func (j *judge) network(at mono.Time) *network {
	if j.networks[at] == nil {
		j.networks[at] = networkAt(j.cast, j.timeline, at)
	}
	return j.networks[at]
}

// HomeOf returns the relay that a sender was on at an instant, or Nowhere.
func (r *Records) HomeOf(sender int, at mono.Time) int {
	latest := Home{Relay: Nowhere}
	for _, home := range r.Homes {
		if home.Sender == sender && latest.From <= home.From && home.From <= at {
			latest = home
		}
	}
	return latest.Relay
}

// Track returns what the attendees of a relay asked for and got of a sender, or nil for nothing.
func (r *Records) Track(relay, sender int) *Track {
	if i, found := slices.BinarySearchFunc(r.Tracks, Track{Relay: relay, Sender: sender}, compareTracks); found {
		return &r.Tracks[i]
	}
	return nil
}
