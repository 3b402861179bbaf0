package witness

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// AgreeWithin is how long after a fault's end all must have the same lists and totals.
const AgreeWithin = 5 * time.Second

// MessageRecords are what attendees posted, voted and were shown.
type MessageRecords struct {
	Deeds    []*Deed
	Items    []*ShownItem
	Boards   []*Board
	Readings []Reading

	Excess, CalmExcess, Ack audit.Distribution
	// Reactions were acknowledged. Those who stayed throughout, who are Counters, were told of Counted in all.
	Reactions, Counted, Counters int64
}

// Deed is a post, a vote or the closing of a poll.
type Deed struct {
	Type           protocol.Type
	Attendee, Item int
	Choice         int
	Sent, Acked    mono.Time // Acked is zero without an ack
	// Void says that it was refused, and cannot have reached any other relay.
	Refused, Void bool
}

// ShownItem is an item that some attendees were shown, with the earliest place that it had.
type ShownItem struct {
	Meeting, Item int
	protocol.Place
	sent mono.Time
}

// Board is what some attendees' lists held at an instant.
type Board struct {
	At      mono.Time
	Holders []int
	Held    Bits
	Earlier protocol.Place // from where their chat is whole
	Totals  []int32        // see totalsOf
	Closed  Bits
}

// Reading is the chat lines and captions that one attendee was never handed, of those that are scripted for its stay.
type Reading struct {
	Attendee int
	audit.Span
	Lacks []int32
}

// Bits has one for each of a meeting's items.
type Bits []byte

func (b Bits) has(i int) bool { return b[i/8]>>(i%8)&1 != 0 }
func (b Bits) set(i int)      { b[i/8] |= 1 << (i % 8) }
func (b Bits) unset(i int)    { b[i/8] &^= 1 << (i % 8) }

func (m *MessageRecords) merge(other *MessageRecords) {
	m.Deeds, m.Items = append(m.Deeds, other.Deeds...), append(m.Items, other.Items...)
	m.Boards, m.Readings = append(m.Boards, other.Boards...), append(m.Readings, other.Readings...)
	m.Excess.Merge(&other.Excess)
	m.CalmExcess.Merge(&other.CalmExcess)
	m.Ack.Merge(&other.Ack)
	m.Reactions, m.Counted, m.Counters = m.Reactions+other.Reactions, m.Counted+other.Counted, m.Counters+other.Counters
}

// messageIndex is what the Readers of one Collector share.
type messageIndex struct {
	sightings map[protocol.ItemID]*ShownItem
	boards    map[string]*Board
	totals    map[int][]int              // by meeting
	ids       map[[2]int]protocol.ItemID // by meeting and item
}

// totalsOf says where each item's totals begin in a Board's, and then where those end.
func totalsOf(m *cast.Meeting) []int {
	starts := make([]int, len(m.Items)+1)
	for i := range m.Items {
		starts[i+1] = starts[i] + choicesOf(&m.Items[i])
	}
	return starts
}

var phrases = map[protocol.ItemKind][]string{
	protocol.Chat:     {"Good morning from the third floor", "Well done, everybody!", "Will the slides be shared afterwards?", "That figure surprised me"},
	protocol.Question: {"What does this mean for next year's hiring?", "When will the new office open, and who is moving there?"},
	protocol.Caption:  {"and that brings us to the plans for next quarter,", "which we will go through region by region."},
	protocol.Poll:     {"Which should come first?"},
}

// Text is that of a scripted item. Like synthetic media, it says which it is and when it was sent.
func Text(c *cast.Cast, meeting, item int, sent mono.Time) string {
	choices := phrases[c.Meetings[meeting].Items[item].Kind]
	return fmt.Sprintf("%s #%d.%d.%s", choices[item%len(choices)], meeting, item, strconv.FormatInt(int64(sent), 36))
}

func readText(text string) (s ShownItem, ok bool) {
	var sent string
	_, err := fmt.Sscanf(text[strings.LastIndexByte(text, '#')+1:], "%d.%d.%s", &s.Meeting, &s.Item, &sent)
	instant, _ := strconv.ParseInt(sent, 36, 64)
	s.sent = mono.Time(instant)
	return s, err == nil
}

// faultSpans has each fault that is known. One that lasts does so for ever, but a relay that stays down is past.
func (b *Collector) faultSpans() (spans audit.Spans) {
	for _, event := range b.timeline.Events {
		end := event.End
		switch {
		case event.Kind == scenario.Hands || event.Kind == scenario.Poll || event.Kind == scenario.Add:
			continue
		case (event.Kind == scenario.Crash || event.Kind == scenario.Drain) && event.Stated(b.cast.Scenario).Lasts == 0:
			end = event.Start + 1
		case end == 0:
			end = mono.Never
		}
		spans = append(spans, audit.Span{From: event.Start, To: end})
	}
	return spans
}

// mustAgree reports whether AgreeWithin has passed since any fault, at an instant, and the relays that run reach each other.
func (b *Collector) mustAgree(at mono.Time) bool {
	recent := func(fault audit.Span) bool { return fault.From <= at && fault.To > at.Add(-AgreeWithin) }
	if slices.ContainsFunc(b.faultSpans(), recent) {
		return false
	}
	n := b.network(at)
	first := slices.Index(n.down, false)
	for relay, down := range n.down {
		if !down && n.part[relay] != n.part[first] {
			return false
		}
	}
	return first >= 0
}

// leaves reports whether an event drains a relay that was added, which hands all its data over.
func (b *Collector) leaves(event audit.Event) bool {
	return event.Kind == scenario.Drain && slices.ContainsFunc(b.cast.Relays, func(r scenario.Relay) bool { return r.Name == event.Relay && r.Added })
}

// unpromised has the times whose acknowledgements need not survive.
type unpromised audit.Spans

func (u unpromised) owes(deed *Deed) bool {
	return deed.Acked != 0 && !slices.ContainsFunc(u, func(s audit.Span) bool { return s.From <= deed.Acked && deed.Acked <= s.To })
}

// unpromised has a span for each second disk that went while another was gone or just back, and for a cluster's only one.
// If some region has kept a replica, it has only what may not have spread there.
func (b *Collector) unpromised() (spans unpromised) {
	var losses []audit.Event
	for _, event := range b.timeline.Events {
		stated := event.Stated(b.cast.Scenario)
		if event.Kind != scenario.Crash && event.Kind != scenario.Drain || stated.Disk == scenario.KeptDisk && stated.Lasts != 0 {
			continue
		}
		if b.leaves(event) || b.cast.Scenario.BoxNamed(event.Relay) >= 0 { // an office relay saves nothing
			continue
		}
		together := func(other audit.Event) bool {
			return event.Start < max(other.Start, other.End).Add(AgreeWithin) || other.End == 0 && len(b.cast.Relays) <= len(losses)+1
		}
		first := slices.IndexFunc(losses, together)
		losses = append(losses, event)
		if first < 0 && len(b.cast.Relays) > 1 {
			continue
		}
		span := audit.Span{To: event.Start.Add(time.Second)} // an ack may be on its way
		if b.replicaOutlasts(losses) {
			span.From = b.spreadBefore(losses[first].Start)
		}
		spans = append(spans, span)
	}
	return spans
}

// replicaOutlasts reports whether a region has lost fewer disks than it has replicas.
func (b *Collector) replicaOutlasts(losses []audit.Event) bool {
	const replicas = 3
	lost := make([]int, len(b.cast.Scenario.Regions))
	for _, relay := range b.cast.Relays {
		if slices.ContainsFunc(losses, func(e audit.Event) bool { return e.Relay == relay.Name }) {
			lost[relay.Region]++
		}
	}
	for i, region := range b.cast.Scenario.Regions {
		if lost[i] < min(replicas, region.Relays) {
			return true
		}
	}
	return false
}

// spreadBefore is the time up to which all that was acknowledged had reached every relay before an instant, or zero.
func (b *Collector) spreadBefore(instant mono.Time) (upTo mono.Time) {
	for _, event := range b.timeline.Events {
		if event.Start <= instant && b.mustAgree(event.Start-1) {
			upTo = max(upTo, event.Start.Add(-AgreeWithin))
		}
	}
	return upTo
}
