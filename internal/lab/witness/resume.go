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

// deepThrottle is the share of its CPU below which a relay may stop a stage or sound.
const deepThrottle = 0.5

// window is 3 s of a standstill.
type window struct {
	audit.Span
	attendee *cast.Attendee
	of       SlotKind
	states   []Shown // at least one
	relays   [2]int  // the attendee's, at its start and its end
}

// standstill breaks resume_3s unless every 3 s of it have a cause that the lab can see.
func (j *judge) standstill(still *Standstill) {
	attendee := &j.cast.Attendees[still.Attendee]
	for _, fault := range still.After {
		j.measureResume(still, fault)
	}
	for _, start := range j.turningPoints(still) {
		if w := j.window(still, start); w.To < still.To && !j.excused(w) {
			j.violate(audit.Resume3s, start, attendee.Name, w.relays[0], "%s", j.explain(still, w))
			return
		}
	}
}

// measureResume adds a resume that took over 3 s to the figures, unless it had a cause.
func (j *judge) measureResume(still *Standstill, fault Interruption) {
	group := &j.records.Groups[j.cast.Attendees[still.Attendee].Group]
	figures := group.figuresOf(still.Of, fault.Displaced)
	if still.Of == Sound {
		figures = append(figures, &j.records.Sound.Resume)
	}
	start := j.inReach(&j.cast.Attendees[still.Attendee], fault.At)
	late := still.To.Sub(start) > deadline
	if start >= still.To || late && j.excused(j.window(still, start)) {
		return
	}
	for _, resumes := range figures {
		if still.Resumed {
			resumes.AddDuration(still.To.Sub(start))
		} else if late {
			resumes.Miss()
		}
	}
}

// turningPoints returns the start of a standstill, and each later instant at which a cause may have ended.
func (j *judge) turningPoints(still *Standstill) []mono.Time {
	meeting := &j.cast.Meetings[j.cast.Attendees[still.Attendee].Meeting]
	points := j.changes(still.From, still.To)
	add := func(at mono.Time) {
		if still.From < at && at < still.To {
			points = append(points, at)
		}
	}
	for _, shown := range still.History {
		add(shown.From)
	}
	for _, change := range meeting.Switches {
		add(j.instant(change.At))
	}
	for _, homes := range j.homes[meeting.FirstSender:][:meeting.SenderCount] {
		for _, home := range homes {
			add(home.From)
		}
	}
	for _, spent := range slices.Concat(j.spent...) {
		add(spent.To + 1)
	}
	slices.Sort(points)
	return slices.Compact(points)
}

func (j *judge) window(still *Standstill, start mono.Time) window {
	w := window{Span: audit.Span{From: start, To: start.Add(deadline)}, attendee: &j.cast.Attendees[still.Attendee], of: still.Of, states: still.History}
	for len(w.states) > 1 && w.states[len(w.states)-1].From > w.To {
		w.states = w.states[:len(w.states)-1]
	}
	for len(w.states) > 1 && w.states[1].From <= w.From {
		w.states = w.states[1:]
	}
	w.relays = [2]int{w.states[0].Relay, w.states[len(w.states)-1].Relay}
	return w
}

func (j *judge) excused(w window) bool {
	if j.unreached(w.attendee).Touches(w.From+1, w.To) {
		return true
	}
	return slices.ContainsFunc(w.states, func(shown Shown) bool {
		switch {
		case shown.Full && j.allFull(w):
			return true
		case w.of == Sound:
			return slices.ContainsFunc(j.speakers(w), func(sender int) bool { return j.unheard(sender, shown, w) })
		case shown.Sender == cast.Nobody && w.of == Stage:
			return slices.ContainsFunc(j.speakers(w), func(sender int) bool { return j.unlisted(sender, w) })
		case shown.Sender == cast.Nobody:
			return j.seatUnfilled(shown.Seat, w)
		case shown.Notice == protocol.LastMileCongested && (j.lastMileFull(w) || j.lineFull(w)),
			shown.Notice == protocol.TrunkCongested && j.boxLineFull(w):
			return true
		}
		return shown.Notice != "" && (j.unavailable(shown.Sender, w) || j.throttled(shown.Sender, w))
	})
}

// unheard reports whether a speaker's voice had no way to the attendee, who knew not to expect it.
func (j *judge) unheard(sender int, shown Shown, w window) bool {
	meeting := &j.cast.Meetings[w.attendee.Meeting]
	if shown.Notice != "" && j.throttled(sender, w) {
		return true
	}
	return shown.Expected[sender-meeting.FirstSender] == 0 && (j.absent(sender, w) || j.cutOff(sender, w, func(n *network, senders, attendees []int) bool {
		return n.serves(senders, attendees, demand{own: meeting.Audio.Rate})
	}))
}

// unlisted reports whether the attendee's relay may rightly have known nothing of a sender.
func (j *judge) unlisted(sender int, w window) bool {
	return j.absent(sender, w) || j.cutOff(sender, w, (*network).joins)
}

// absent reports whether a sender had yet to connect, was not let in, or ended.
func (j *judge) absent(sender int, w window) bool {
	return j.homeOf(sender, w.From) == Nowhere || j.homeOf(sender, w.To) == Nowhere || j.ending(sender) <= w.To
}

// unavailable reports whether a sender's picture had no way to the attendee at some instant.
func (j *judge) unavailable(sender int, w window) bool {
	meeting := &j.cast.Meetings[w.attendee.Meeting]
	return uplinkFull(meeting) || j.absent(sender, w) || j.cutOff(sender, w, func(n *network, senders, attendees []int) bool {
		return n.serves(senders, attendees, demand{own: meeting.Media.Layers[0], others: j.played(n, sender, w)})
	})
}

// cutOff reports whether the network failed a test at some instant, between the relays on which a sender
// and the attendee can be expected. A client whose region has had no relay is not expected back there.
func (j *judge) cutOff(sender int, w window, passes func(n *network, senders, attendees []int) bool) bool {
	ends := [2][2]int{{j.homeOf(sender, w.From), j.homeOf(sender, w.To)}, w.relays}
	for _, at := range j.changes(w.From, w.To) {
		n := j.network(at)
		if !passes(n, n.homes(ends[0][0], ends[0][1]), n.homes(ends[1][0], ends[1][1])) {
			return true
		}
		for i, relays := range ends {
			if relays[0] != Nowhere && len(n.bestBeside(relays[0])) == 0 {
				ends[i][0] = relays[1]
			}
		}
	}
	return false
}

// seatUnfilled reports whether a seat had no sender that the attendee's relay must have known of.
func (j *judge) seatUnfilled(seat int, w window) bool {
	meeting := &j.cast.Meetings[w.attendee.Meeting]
	return !slices.ContainsFunc(j.cast.Senders[meeting.FirstSender:][:meeting.SenderCount], func(sender cast.Sender) bool {
		return sender.Seat == seat && !j.unlisted(sender.Number, w)
	})
}

// speakers returns those who had the floor. For sound, a screen's is left with whoever speaks beside it.
func (j *judge) speakers(w window) []int {
	meeting := &j.cast.Meetings[w.attendee.Meeting]
	speakers := []int{meeting.Opening}
	for _, next := range meeting.Switches {
		if next.Directed && w.of == Sound {
			continue
		}
		if at := j.instant(next.At); at <= w.From {
			speakers[0] = next.Sender
		} else if at <= w.To {
			speakers = append(speakers, next.Sender)
		}
	}
	return speakers
}

// throttled reports whether the attendee's relay, or the sender's, had the throttle's excuse for a slot.
func (j *judge) throttled(sender int, w window) bool {
	for _, relay := range []int{w.relays[0], w.relays[1], j.homeOf(sender, w.From)} {
		if relay == Nowhere || !j.spent[relay].Touches(w.From, w.To) || !j.hasNoRelief(relay, w) {
			continue
		}
		deep := slices.ContainsFunc(j.timeline.Events, func(e audit.Event) bool {
			return e.Kind == scenario.Throttle && e.Stated(j.cast.Scenario).Share < deepThrottle &&
				slices.Contains(slices.Concat(e.Sides...), j.cast.Relays[relay].Name) && e.Start <= w.To && (e.End == 0 || e.End > w.From)
		})
		if deep || w.of == Tile {
			return true
		}
	}
	return false
}

// hasNoRelief reports whether, at some instant, every other relay of a relay's region was throttled, out or full.
// As in allFull, they count as full when the region has more attendees than they have places.
func (j *judge) hasNoRelief(relay int, w window) bool {
	region, each := j.cast.Relays[relay].Region, j.cast.Scenario.MaxAttendees
	return slices.ContainsFunc(j.changes(w.From, w.To), func(at mono.Time) bool {
		n, sound := j.conditions(at), 0
		for other, r := range j.cast.Relays {
			throttled := slices.ContainsFunc(j.timeline.Events, func(e audit.Event) bool {
				return e.Kind == scenario.Throttle && e.InForce(at) && slices.Contains(slices.Concat(e.Sides...), r.Name)
			})
			if other != relay && r.Region == region && !throttled && !n.down[other] && !n.cutOff[other] {
				sound++
			}
		}
		return sound == 0 || each > 0 && sound*each < j.audienceOf(region)
	})
}

func (j *judge) audienceOf(region int) (attendees int) {
	for _, meeting := range j.cast.Meetings {
		attendees += j.cast.Scenario.Audience(meeting.Meeting)[region]
	}
	return attendees
}

// spentTimes returns, by relay, when it was stopped for having used its whole quota and had sent no
// higher layer for a second.
func (j *judge) spentTimes() []audit.Spans {
	spent := make([]audit.Spans, len(j.cast.Relays))
	for _, stop := range j.timeline.Stops {
		if !j.records.Higher[stop.Relay].Touches(stop.To.Add(-time.Second), stop.To) {
			spent[stop.Relay].Add(audit.Span{From: stop.From.Add(-freeze), To: stop.To})
		}
	}
	for relay := range spent {
		spent[relay] = spent[relay].Union()
	}
	return spent
}

func (j *judge) explain(still *Standstill, w window) string {
	var text strings.Builder
	if event := j.lastChange(w.From.Add(freeze)); event != "" {
		fmt.Fprintf(&text, "after %s ", event)
	}
	took := still.To.Sub(w.From).Round(time.Millisecond)
	switch {
	case still.Of == Sound:
		fmt.Fprintf(&text, "it heard no speaker for %v", took)
		return text.String()
	case still.Resumed:
		fmt.Fprintf(&text, "a %s played again only after %v", still.Of, took)
	default:
		fmt.Fprintf(&text, "a %s never played again, in %v", still.Of, took)
	}
	var shown []string
	for _, state := range w.states {
		if state.Sender == cast.Nobody {
			shown = append(shown, "nobody")
		} else {
			shown = append(shown, fmt.Sprintf("%s with %s", j.describe(state.Sender), cmp.Or(string(state.Notice), "no notice")))
		}
	}
	fmt.Fprintf(&text, "; it showed %s", strings.Join(slices.Compact(shown), ", then "))
	return text.String()
}

// lastChange names the last start or end of an event up to an instant.
func (j *judge) lastChange(until mono.Time) (name string) {
	var latest mono.Time
	for _, event := range j.timeline.Events {
		what := strings.TrimSpace(fmt.Sprint(event.Kind, " ", event.Relay))
		if latest <= event.Start && event.Start <= until {
			latest, name = event.Start, what
		}
		if event.End != 0 && latest <= event.End && event.End <= until {
			latest, name = event.End, "the end of "+what
		}
	}
	return name
}
