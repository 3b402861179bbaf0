package witness

import (
	"fmt"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// The limits that the promises and figures are defined by.
const (
	deadline    = 3 * time.Second        // to resume, to answer a request, or to say why not
	freeze      = 200 * time.Millisecond // a longer gap between decodable frames
	steadyPlay  = 500 * time.Millisecond // without a freeze, for a switch to be served
	keyframeGap = time.Second
)

// Nowhere is the relay of a client that has none.
const Nowhere = -1

// Collector is shared by the checkers of one goroutine, and gathers their records. Each checker must be
// given its observations in the order of their instants.
type Collector struct {
	crossed crossed
	cast    *cast.Cast
	chronicle
	records  *Records
	messages messageIndex
	facts    linkaudit.Facts // not yet taken
	tracks   map[trackKey]*track
	order    *audit.Tally // counted for every packet, so looked up once
	delays   audit.Batch
}

// track is a Track that is being written, with how many of the relay's attendees need each layer.
type track struct {
	Track
	source  media.SourceKey
	askers  [protocol.LayerCount]int
	changed [protocol.LayerCount]mono.Time
}

type trackKey struct {
	relay  int
	source protocol.SourceID
	sender int
}

// NewCollector returns an empty collector.
func NewCollector(c *cast.Cast) *Collector {
	records := NewRecords(c)
	b := &Collector{cast: c, records: records, tracks: map[trackKey]*track{}, order: records.Promises[audit.OrderedOnce]}
	b.SetTimeline(audit.Timeline{})
	return b
}

// Counts returns the totals so far.
func (b *Collector) Counts() Counts { return b.records.Counts }

// Promises returns the tallies so far. They stay the collector's own.
func (b *Collector) Promises() audit.Promises { return b.records.Promises }

// TakeFacts returns what the audit of the links has not been told yet.
func (b *Collector) TakeFacts() linkaudit.Facts {
	facts := b.facts
	b.facts = linkaudit.Facts{}
	return facts
}

// Close returns the records. Close every checker first.
func (b *Collector) Close() *Records {
	b.delays.Flush()
	for _, track := range b.tracks {
		b.records.Tracks = append(b.records.Tracks, track.Track)
	}
	b.records.Tracks = mergeTracks(b.records.Tracks)
	for relay, spans := range b.records.Higher {
		b.records.Higher[relay] = spans.Union()
	}
	return b.records
}

func (b *Collector) check(promise string) { b.records.Promises[promise].Checked++ }

// violate counts a violation, in an example that starts with when, who and where.
func (b *Collector) violate(promise string, at mono.Time, client string, relay int, format string, args ...any) {
	where := "no relay"
	if relay != Nowhere {
		where = b.cast.Relays[relay].Name
	}
	b.records.Promises[promise].Violate("%s %s on %s: %s", b.timeline.Stamp(at), client, where, fmt.Sprintf(format, args...))
}

// describe names a sender for an example.
func (b *Collector) describe(sender int) string {
	person := &b.cast.Senders[sender]
	return fmt.Sprintf("%s (%s)", person.Name, b.cast.Scenario.Regions[person.Region].Name)
}

// instant converts an offset into the run. Before the run starts, everything is yet to come.
func (b *Collector) instant(offset time.Duration) mono.Time {
	if b.timeline.Start == 0 {
		return mono.Never
	}
	return b.timeline.Start.Add(offset)
}

// ending is when a sender's camera goes off.
func (b *Collector) ending(sender int) mono.Time {
	if leaves := b.cast.Senders[sender].Leaves; leaves != 0 {
		return b.instant(leaves)
	}
	return mono.Never
}

func (b *Collector) sourceKey(sender int, id protocol.SourceID) media.SourceKey {
	return media.KeyOf(b.cast.Meetings[b.cast.Senders[sender].Meeting].Name, id)
}

func (b *Collector) track(relay int, s *source) *track {
	key := trackKey{relay, s.id, s.sender}
	if b.tracks[key] == nil {
		b.tracks[key] = &track{Track: Track{Relay: relay, Sender: s.sender}, source: b.sourceKey(s.sender, s.id)}
	}
	return b.tracks[key]
}

// need counts one attendee more or less that needs a layer. Only the first and the last are facts.
func (b *Collector) need(t *track, layer protocol.Layer, at mono.Time, change int) {
	t.askers[layer] += change
	if change < 0 {
		at = max(at, t.changed[layer]) // attendees are observed in turn, so their instants interleave
	}
	t.changed[layer] = max(t.changed[layer], at)
	if t.askers[layer] == max(0, change) {
		b.facts.Asks = append(b.facts.Asks, linkaudit.Ask{At: at, Source: t.source, Relay: t.Relay, Layer: layer, Change: change})
	}
}
