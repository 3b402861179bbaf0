package witness

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
)

// OfficeRecords add up the attendees behind one shared line.
type OfficeRecords struct {
	Whole  Exposure
	Sound  SoundRecords // only its listeners and what they heard
	Slices []offered    // from the launch, without each connection's first second
	// Bytes of datagrams, during the scenario's duration.
	Offered, Carried int64
	Boxes            BoxRecords
}

// OfficeFigures are a report's fields about offices. They are over the whole run, and nil with no office.
type OfficeFigures struct {
	OfficeStageShareMin *float64       `json:"office_stage_share_min"`
	OfficeSoundLostMax  *float64       `json:"office_sound_lost_max"`
	Offices             []OfficeDetail `json:"offices,omitempty"`
	BoxFigures
}

// OfficeDetail is one office.
type OfficeDetail struct {
	Name          string   `json:"name"`
	StageAllShare *float64 `json:"stage_all_share"`
	SoundLost     *float64 `json:"sound_lost_share"`
	OfferedMbps   float64  `json:"offered_mbps"`
	CarriedMbps   float64  `json:"carried_mbps"`
	Overhead      *float64 `json:"overhead,omitempty"` // see BoxFigures
}

func (r *OfficeRecords) slice(index int) *offered {
	r.Slices = append(r.Slices, make([]offered, max(0, index+1-len(r.Slices)))...)
	return &r.Slices[index]
}

func (b *Collector) sliceOf(at mono.Time) int {
	return max(0, int(at.Sub(b.timeline.Launch)/sliceLength))
}

func (r *OfficeRecords) merge(other *OfficeRecords) {
	r.Whole.add(other.Whole, 1)
	r.Sound.merge(&other.Sound)
	r.Boxes.merge(&other.Boxes)
	r.Offered, r.Carried = r.Offered+other.Offered, r.Carried+other.Carried
	for index, theirs := range other.Slices {
		ours := r.slice(index)
		*ours = sumOf(*ours, theirs)
	}
}

// EnteredLine records a datagram that was sent towards an office.
func (b *Collector) EnteredLine(office *cast.Office, at mono.Time, bytes int, outcome netem.Outcome) {
	if run, r := b.duration(), &b.records.Offices[office.Number]; run.From <= at && at < run.To {
		r.Offered += int64(bytes + netem.HeaderBytes)
		if outcome == netem.Delivered {
			r.Carried += int64(bytes + netem.HeaderBytes)
		}
	}
}

// lineChange is an event on an office's line. Until it has ended, its end is the planned one.
type lineChange struct {
	audit.Span
	set *scenario.ShapeChange
}

func (b *Collector) noteLineChanges() {
	b.lineChanges, b.lineCuts = map[int][]lineChange{}, map[int]audit.Spans{}
	for _, event := range b.timeline.Events {
		if event.Kind != scenario.SetLine {
			continue
		}
		stated, end := event.Stated(b.cast.Scenario), mono.Never
		if stated.Lasts > 0 {
			end = cmp.Or(event.End, event.Start.Add(stated.Lasts))
		}
		b.lineChanges[stated.Office] = append(b.lineChanges[stated.Office], lineChange{audit.Span{From: event.Start, To: end}, &stated.Set})
	}
	for office := range b.lineChanges {
		for i, until := range slices.Concat(b.edges[1:], []mono.Time{mono.Never}) {
			if b.Line(&b.cast.Offices[office], b.edges[i]).Loss >= 1 {
				b.lineCuts[office] = append(b.lineCuts[office], audit.Span{From: b.edges[i], To: until})
			}
		}
	}
}

// Line returns the shape of an office's line at an instant.
func (b *Collector) Line(office *cast.Office, at mono.Time) netem.Shape {
	shape := office.Line
	for _, change := range b.lineChanges[office.Number] {
		if change.From <= at && at < change.To {
			shape = change.set.Apply(shape)
		}
	}
	return shape
}

// lineSettles reports whether a second has any of the second after a line's capacity changed.
func (j *judge) lineSettles(office *cast.Office, from mono.Time) bool {
	return slices.ContainsFunc(j.lineChanges[office.Number], func(change lineChange) bool {
		return change.set.Capacity != nil && min(from.Sub(change.From).Abs(), from.Sub(change.To).Abs()) < time.Second
	})
}

// overflowedLines judges base_last on each shared line as on one last mile.
func (j *judge) overflowedLines() {
	tally := j.records.Promises[audit.BaseLast]
	for number, r := range j.records.Offices {
		office := &j.cast.Offices[number]
		for first := 0; first+slicesPerSecond <= len(r.Slices); first++ {
			from, sum := j.timeline.Launch.Add(time.Duration(first)*sliceLength), sumOf(r.Slices[first:][:slicesPerSecond]...)
			if sum.Higher == 0 || j.lineSettles(office, from) {
				continue
			}
			if sum.crowdedOut() {
				tally.Violate("%s the line of %s was offered %d packets of higher layers in a second in which %d of %d base packets overflowed",
					j.timeline.Stamp(from), office.Name, sum.Higher, sum.Overflowed, sum.Base)
				first += slicesPerSecond - 1 // the next may share nothing with this one
			}
			if sum.crowdedOut() || first%slicesPerSecond == 0 {
				tally.Checked++
			}
		}
	}
}

// starvedInOffice reports whether any viewer behind a line was offered higher layers in the middle of a starved second.
func (j *judge) starvedInOffice(office *cast.Office, s Starved) bool {
	r, middle := &j.records.Offices[office.Number], j.sliceOf(s.From.Add(time.Second/2))
	return (s.OwnHigher || int64(r.slice(middle).Higher) > r.Boxes.sum(middle, middle+1).HigherPackets) && !j.lineSettles(office, s.From)
}

// lineFull reports whether a shared line had no room for one more base layer beside all that played behind it.
// That is no excuse while a relay inside could serve them.
func (j *judge) lineFull(w window) bool {
	office := w.attendee.Office
	if office == nil || j.hasBox(office, w) {
		return false
	}
	base := func(a *cast.Attendee) units.Rate { return j.cast.Meetings[a.Meeting].Media.Layers[0] }
	needed := office.Base + base(w.attendee)
	for i := range j.records.Standstills {
		if still := &j.records.Standstills[i]; still.From <= w.From && w.To <= still.To && still.Of != Sound && j.cast.Attendees[still.Attendee].Office == office {
			needed -= base(&j.cast.Attendees[still.Attendee])
		}
	}
	return slices.ContainsFunc(j.changes(w.From, w.To), func(at mono.Time) bool {
		capacity := j.Line(office, at).Capacity
		return capacity != 0 && capacity < needed.Times(cast.Headroom)
	})
}

func (j *judge) offices(end mono.Time) (f OfficeFigures) {
	mbps := func(bytes int64) float64 {
		return float64(bytes) * 8 / 1e6 / max(time.Millisecond, j.duration().Overlap(0, end)).Seconds()
	}
	for number := range j.records.Offices {
		r := &j.records.Offices[number]
		detail := OfficeDetail{
			Name: j.cast.Offices[number].Name, StageAllShare: r.Whole.stageShare(), OfferedMbps: mbps(r.Offered), CarriedMbps: mbps(r.Carried),
			SoundLost: j.lostShare(&r.Sound, end, func(_, _ mono.Time) bool { return true }),
		}
		if stage := detail.StageAllShare; stage != nil && (f.OfficeStageShareMin == nil || *stage < *f.OfficeStageShareMin) {
			f.OfficeStageShareMin = stage
		}
		if lost := detail.SoundLost; lost != nil && (f.OfficeSoundLostMax == nil || *lost > *f.OfficeSoundLostMax) {
			f.OfficeSoundLostMax = lost
		}
		f.Offices = append(f.Offices, detail)
	}
	f.BoxFigures = j.boxFigures(end, f.Offices)
	return f
}
