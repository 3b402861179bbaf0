package witness

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/base/wire"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// rememberFor is longer than any relay keeps a packet.
const rememberFor = 5 * time.Second

// BoxRecords are what an office's line was offered for its relays.
type BoxRecords struct {
	Slices []BoxBytes         // from the launch
	Lag    audit.Distribution // of the lab's NAT
}

// BoxBytes are of one slice. Base is only the payload, of sound and base layers.
type BoxBytes struct{ All, Media, Parity, Dropped, Distinct, Copies, Base, Packets, HigherPackets int64 }

func (b *BoxBytes) add(other BoxBytes) {
	*b = BoxBytes{
		b.All + other.All, b.Media + other.Media, b.Parity + other.Parity, b.Dropped + other.Dropped,
		b.Distinct + other.Distinct, b.Copies + other.Copies, b.Base + other.Base, b.Packets + other.Packets, b.HigherPackets + other.HigherPackets,
	}
}

func (r *BoxRecords) add(index int, bytes BoxBytes) {
	r.Slices = append(r.Slices, make([]BoxBytes, max(0, index+1-len(r.Slices)))...)
	r.Slices[index].add(bytes)
}

func (r *BoxRecords) merge(other *BoxRecords) {
	r.Lag.Merge(&other.Lag)
	for index, bytes := range other.Slices {
		r.add(index, bytes)
	}
}

func (r *BoxRecords) sum(first, end int) (sum BoxBytes) {
	for _, bytes := range r.Slices[min(first, len(r.Slices)):min(end, len(r.Slices))] {
		sum.add(bytes)
	}
	return sum
}

// crossed has the packets that have lately entered the offices' lines, and whether any copy of each got through.
type crossed struct {
	recent, older map[linePacket]bool
	since         mono.Time
}

type linePacket struct {
	office int
	media.Header
}

// EnteredForBox records a packet that a relay sent towards one of an office's.
func (b *Collector) EnteredForBox(office *cast.Office, at mono.Time, packet []byte, outcome netem.Outcome) {
	if b.timeline.Launch == 0 {
		return
	}
	var c linkaudit.Crossing
	c.Read(packet)
	r, seen, size := &b.records.Offices[office.Number], &b.crossed, int64(c.Bytes)
	bytes := BoxBytes{All: size}
	if outcome != netem.Delivered {
		bytes.Dropped = size
	}
	if at.Sub(seen.since) > rememberFor {
		*seen = crossed{map[linePacket]bool{}, seen.recent, at}
	}
	switch h := &c.Header; c.Class {
	case linkaudit.Media:
		key := linePacket{office.Number, media.Header{Source: h.Source, Incarnation: h.Incarnation, Layer: h.Layer, Seq: h.Seq}}
		passed, entered := seen.recent[key]
		if !entered {
			passed, entered = seen.older[key]
		}
		seen.recent[key], bytes.Media, bytes.Packets = passed || outcome == netem.Delivered, size, 1
		if passed {
			bytes.Copies = size
		} else if !entered {
			bytes.Distinct = size
		}
		if !passed && outcome == netem.Delivered && h.Layer == protocol.Low {
			bytes.Base = int64(len(packet) - wire.MediaStart - wire.MediaHeaderSize - wire.TagSize)
		}
		bytes.HigherPackets = int64(min(h.Layer, 1))
		r.slice(b.sliceOf(at)).count(h.Layer, outcome == netem.Overflowed)
	case linkaudit.SingleParity:
		bytes.Copies = size
	case linkaudit.Parity:
		bytes.Parity = size
	case linkaudit.Control, linkaudit.Probe:
	}
	r.Boxes.add(b.sliceOf(at), bytes)
}

// NATWasLate records how late the lab passed such a packet on, either way.
func (b *Collector) NATWasLate(office *cast.Office, by time.Duration) {
	b.records.Offices[office.Number].Boxes.Lag.AddDuration(by)
}

// Isolated reports whether a box is cut off from the relays at an instant.
func (b *Collector) Isolated(box int, at mono.Time) bool {
	return slices.ContainsFunc(b.timeline.Events, func(e audit.Event) bool {
		return e.Kind == scenario.Isolate && e.Relay == b.cast.Scenario.Boxes[box].Name && e.InForce(at)
	})
}

// hasBox reports whether one of an office's relays was free of any fault throughout a window.
func (j *judge) hasBox(office *cast.Office, w window) bool {
	return slices.ContainsFunc(j.cast.Scenario.Boxes, func(box scenario.Box) bool {
		return box.Office == office.Number && !slices.ContainsFunc(j.timeline.Events, func(e audit.Event) bool {
			return e.Relay == box.Name && e.Start <= w.To && (e.End == 0 || e.End > w.From)
		})
	})
}

// boxLineFull reports whether an office's line, taken as a trunk, had no room for one more base layer beside those that crossed.
func (j *judge) boxLineFull(w window) bool {
	office := w.attendee.Office
	if office == nil || office.Relays == 0 {
		return false
	}
	crossed := j.records.Offices[office.Number].Boxes.sum(j.sliceOf(w.From), j.sliceOf(w.To)).Base
	needed := units.Rate(8*float64(crossed)/w.To.Sub(w.From).Seconds()) + j.cast.Meetings[w.attendee.Meeting].Media.Layers[0]
	return slices.ContainsFunc(j.changes(w.From, w.To), func(at mono.Time) bool {
		capacity := j.Line(office, at).Capacity
		return capacity != 0 && capacity < needed.Times(trunkRoom)
	})
}

// copiesOnLines judges one_copy on each office's line as on a trunk.
func (j *judge) copiesOnLines() {
	tally, settling, paritySlices := j.records.Promises[audit.OneCopy], int(audit.Settling/sliceLength), int(linkaudit.ParitySpan/sliceLength)
	for number := range j.records.Offices {
		r, name := &j.records.Offices[number].Boxes, j.cast.Offices[number].Name
		parityFrom := 0
		for index, bytes := range r.Slices {
			from := j.timeline.Launch.Add(time.Duration(index) * sliceLength)
			tally.Checked += bytes.Packets
			if bytes.Copies > 0 && j.timeline.Steady(from, from.Add(sliceLength)) {
				tally.Violate("%s %d bytes of media entered the line of %s again", j.timeline.Stamp(from), bytes.Copies, name)
			}
			if sum := r.sum(max(0, index+1-paritySlices), index+1); index >= parityFrom && sum.Parity > linkaudit.MostParity(sum.Media, sum.Dropped) {
				tally.Violate("%s in the 10 s up to here, the line of %s carried %d bytes of parity for %d of media", j.timeline.Stamp(from), name, sum.Parity, sum.Media)
				parityFrom = index + paritySlices
			}
		}
		for _, edge := range j.edges {
			if sum := r.sum(j.sliceOf(edge), j.sliceOf(edge)+settling+1); float64(sum.Copies) > linkaudit.MaxCopyShare*float64(sum.Media) {
				tally.Violate("%s in the next 3 s, %d of %d bytes of media on the line of %s were copies", j.timeline.Stamp(edge), sum.Copies, sum.Media, name)
			}
		}
	}
}

// BoxFigures are a report's fields about office relays, over the scenario's duration. They are nil with none.
type BoxFigures struct {
	// OfficeOverheadMax is the worst line's bytes for its relays, over the bytes of the distinct media packets among them.
	OfficeOverheadMax *float64       `json:"office_overhead_max,omitempty"`
	OfficeNATLag      *audit.Summary `json:"office_nat_lag_ms,omitempty"`
}

func (j *judge) boxFigures(end mono.Time, details []OfficeDetail) (f BoxFigures) {
	var lag audit.Distribution
	for number := range j.records.Offices {
		r := &j.records.Offices[number].Boxes
		lag.Merge(&r.Lag)
		if sum := r.sum(j.sliceOf(j.timeline.Start), j.sliceOf(end)); sum.Distinct > 0 {
			overhead := new(float64(sum.All) / float64(sum.Distinct))
			details[number].Overhead = overhead
			if f.OfficeOverheadMax == nil || *overhead > *f.OfficeOverheadMax {
				f.OfficeOverheadMax = overhead
			}
		}
	}
	if len(j.cast.Scenario.Boxes) > 0 {
		f.OfficeNATLag = new(lag.Summary())
	}
	return f
}
