package main

import (
	"fmt"
	"slices"
	"strings"
)

// absence is how long a sender may be away or out of reach before its source ends.
const absence = 20 * second

// subject is a meeting, or with a source one of its sources.
type subject struct {
	meeting string
	source  uint32
}

// life is what the clients of a subject did.
type life struct {
	Span
	seen bool // a relay listed it, so it must be reported
	gaps int  // times that all had left before the next came, or that it was unmuted
}

// lives runs from the first join to the last leave, or to never.
func (c *checker) lives() map[subject]life {
	lives := map[subject]life{}
	add := func(s subject, l life) {
		if old, had := lives[s]; had {
			if !old.overlaps(l.From, l.To) {
				old.gaps++
			}
			l = life{Span{min(l.From, old.From), max(l.To, old.To)}, l.seen || old.seen, old.gaps}
		}
		lives[s] = l
	}
	for number, p := range c.People {
		if len(p.Conns) == 0 || p.Room == show {
			continue
		}
		span := Span{p.Conns[0].From, never}
		if i := slices.IndexFunc(p.Log, func(l Logged) bool { return l.M.Type == "leave" }); i >= 0 {
			span.To = p.Log[i].At
		}
		add(subject{meeting: p.Room}, life{Span: span})
		for source, sender := range c.senderOf {
			if sender != number {
				continue
			}
			listed := slices.ContainsFunc(p.Log, func(l Logged) bool {
				return slices.ContainsFunc(l.M.Sources, func(s Source) bool { return s.ID == source })
			})
			muted, unmuted := c.mutedAt(source)
			add(subject{p.Room, source}, life{Span{span.From, min(span.To, muted)}, listed, int(bit(unmuted, 0))})
			add(subject{meeting: p.Room}, life{span, listed, 0})
		}
	}
	return lives
}

// mutedAt is when a host first asked to mute a source, which ends it too, and whether that was undone.
func (c *checker) mutedAt(source uint32) (at T, unmuted bool) {
	for _, r := range c.Rulings {
		named := func(p Publication) bool { return p.Source == source && p.Kind == r.Kind }
		if r.Type == "mute" && slices.ContainsFunc(c.People[r.Person].Log, func(l Logged) bool { return slices.ContainsFunc(l.M.Publish, named) }) {
			return r.From, r.Lifted.From != 0 || r.Held // a hold may lapse
		}
	}
	return never, false
}

// distinctEvents returns the first POST of each id. All must be signed, say the same, and be taken in the end.
func (c *checker) distinctEvents() (events []Event) {
	first, taken := map[string]Event{}, map[string]bool{}
	for _, e := range c.Events {
		c.Checked["webhooks"]++
		was, had := first[e.ID]
		if !had {
			first[e.ID], was, events = e, e, append(events, e)
		}
		taken[e.ID] = taken[e.ID] || e.Taken
		if !e.Signed || e.Type != was.Type || e.Meeting != was.Meeting || e.Source.ID != was.Source.ID {
			c.violate("webhooks", e.At, "%+v is unsigned, or has the id of %+v", e, was)
		}
	}
	for _, e := range events {
		if !taken[e.ID] {
			c.violate("webhooks", e.At, "%s of %s was refused, and never came again", e.Type, e.Meeting)
		}
	}
	c.counts["webhook events"] += len(events)
	return events
}

// checkEvents wants each meeting and source to start once and end once, a source within its meeting, and neither to end
// before its clients have left. Only across a fault of over 20 s may one end early and start again.
func (c *checker) checkEvents() {
	if !c.Webhook {
		return
	}
	lives, events := c.lives(), c.distinctEvents()
	running, started := map[subject]bool{}, map[subject]int{}
	for _, e := range events {
		s := subject{e.Meeting, e.Source.ID}
		l, known := lives[s]
		if strings.HasPrefix(e.Meeting, "idle-") {
			continue // only joins that read a ruling, which have no record of their own
		}
		if e.Meeting == show || e.Type == "recording.ready" {
			continue // the show's sources end at each rehearsal, and recordings have their own check
		}
		if wrong := c.judgeEvent(e, l, known, running, started[s]); wrong != "" {
			c.violate("webhooks", e.At, "%s of %s, source %d, %s: %s", e.Type, e.Meeting, e.Source.ID, wrong, story(events, e.Meeting))
		}
		running[s] = strings.HasSuffix(e.Type, ".started")
		if running[s] {
			started[s]++
		}
	}
	for s, l := range lives {
		c.Checked["webhooks"]++
		if l.seen && started[s] == 0 || started[s] > 0 && running[s] != (l.To == never) {
			c.violate("webhooks", l.From, "%s, source %d, ran until %s, and is left as started=%d running=%t: %s", s.meeting, s.source, stamp(l.To), started[s], running[s], story(events, s.meeting))
		}
	}
}

func (c *checker) judgeEvent(e Event, l life, known bool, running map[subject]bool, started int) (wrong string) {
	starts := strings.HasSuffix(e.Type, ".started")
	long := c.during(l.From, min(l.To, e.At), func(f Fault) bool { return f.To-f.From > absence })
	switch {
	case !known || e.At < l.From:
		return "which no client had begun"
	case starts == running[subject{e.Meeting, e.Source.ID}]:
		return "out of order or under a second id"
	case e.Source.ID != 0 && !running[subject{meeting: e.Meeting}]:
		return "outside its meeting"
	case starts && started > l.gaps && !long:
		return "for a second time"
	case !starts && e.At < l.To && !long:
		return "before its clients had left"
	}
	for s, runs := range running {
		if runs && e.Type == "meeting.ended" && s.meeting == e.Meeting && s.source != 0 {
			return "before the end of a source"
		}
	}
	return ""
}

// story is the last events of a meeting.
func story(events []Event, meeting string) string {
	var all []string
	for _, e := range events {
		if e.Meeting == meeting {
			all = append(all, fmt.Sprintf("%s %d at %s", e.Type, e.Source.ID, stamp(e.At)))
		}
	}
	return strings.Join(all[max(0, len(all)-10):], ", ")
}
