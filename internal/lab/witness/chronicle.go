package witness

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
)

// chronicle is a timeline and what follows from it.
type chronicle struct {
	timeline    audit.Timeline
	edges       []mono.Time          // at which an event starts or ends, in order
	eras        []*network           // before the first edge and from each on; made when first needed
	unquiet     audit.Spans          // the time that is not calm
	outOfReach  audit.Spans          // the time in which no relay runs
	lineChanges map[int][]lineChange // by office
	lineCuts    map[int]audit.Spans  // likewise
}

// SetTimeline tells the collector what has happened so far.
func (b *Collector) SetTimeline(timeline audit.Timeline) {
	b.chronicle = chronicle{timeline: timeline}
	unquiet := func(from, to mono.Time) { b.unquiet.Add(audit.Span{From: from, To: to}) }
	for _, event := range timeline.Events {
		b.edges = append(b.edges, event.Start, cmp.Or(event.End, event.Start))
		unquiet(event.Start, event.Start.Add(audit.Settling))
		switch trunk := event.Kind == scenario.SetTrunk; {
		case trunk && event.End == 0:
			unquiet(event.Start, mono.Never)
		case trunk:
			unquiet(event.Start, event.End.Add(audit.TrunkSettling))
		case event.End != 0:
			unquiet(event.End, event.End.Add(audit.Settling))
		}
	}
	slices.Sort(b.edges)
	b.edges, b.unquiet = slices.Compact(b.edges), b.unquiet.Union()
	b.noteLineChanges()
	b.eras = make([]*network, len(b.edges)+1)
	alwaysRuns := func(r scenario.Relay) bool {
		return !r.Added && !slices.ContainsFunc(timeline.Events, func(event audit.Event) bool { return event.Relay == r.Name })
	}
	if slices.ContainsFunc(b.cast.Relays, alwaysRuns) { // the rest would stall the crowd, after a few hundred events
		return
	}
	for i, until := range slices.Concat(b.edges[1:], []mono.Time{mono.Never}) {
		if !slices.Contains(b.conditions(b.edges[i]).down, false) {
			b.outOfReach.Add(audit.Span{From: b.edges[i], To: until})
		}
	}
}

// era counts the edges up to an instant.
func (c *chronicle) era(at mono.Time) int {
	count, onEdge := slices.BinarySearch(c.edges, at)
	if onEdge {
		count++
	}
	return count
}

// changes returns an instant, and those after it and up to another at which an event starts or ends.
func (c *chronicle) changes(from, to mono.Time) []mono.Time {
	return append([]mono.Time{from}, c.edges[c.era(from):c.era(max(from, to))]...)
}

// conditions returns the network at an instant, without its parts, which take long to find.
func (b *Collector) conditions(at mono.Time) *network {
	era := b.era(at)
	if b.eras[era] == nil {
		b.eras[era] = networkAt(b.cast, b.timeline, at)
	}
	return b.eras[era]
}

// Runs reports whether a relay would pass a health check of its process at an instant.
func (b *Collector) Runs(relay int, at mono.Time) bool { return !b.conditions(at).down[relay] }

// Silent reports whether nothing answers for a relay at an instant.
func (b *Collector) Silent(relay int, at mono.Time) bool { return b.conditions(at).silent[relay] }

func (b *Collector) network(at mono.Time) *network {
	n := b.conditions(at)
	if n.part == nil {
		n.connect()
	}
	return n
}

// unreached is the time in which no relay runs, or an attendee's office is cut off.
func (c *chronicle) unreached(a *cast.Attendee) audit.Spans {
	if a.Office == nil || c.lineCuts[a.Office.Number] == nil {
		return c.outOfReach
	}
	return slices.Concat(c.outOfReach, c.lineCuts[a.Office.Number]).Union()
}

// inReach returns the first instant from another on at which an attendee can reach some relay, and for 3 s.
func (c *chronicle) inReach(a *cast.Attendee, start mono.Time) mono.Time {
	for _, span := range c.unreached(a) {
		if span.To > start && span.From.Sub(start) <= deadline {
			start = span.To
		}
	}
	return start
}

// calmTime returns how much of the time from one instant to another is calm.
func (c *chronicle) calmTime(from, to mono.Time) time.Duration { return c.unquiet.Outside(from, to) }

func (c *chronicle) calm(from, to mono.Time) bool {
	return c.calmTime(from, to) == max(0, to.Sub(from))
}
