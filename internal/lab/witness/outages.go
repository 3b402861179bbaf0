package witness

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
)

const (
	// changePatience is how long a change may wait for its acknowledgement.
	changePatience = 10 * time.Second
	// Dials are counted by dialTick, and reported for the worst dialSpan.
	dialTick = 100 * time.Millisecond
	dialSpan = 10 * time.Second
)

// OutageRecords are what large failures cost clients beside their media. Its series count from the launch.
type OutageRecords struct {
	ChangesRefused, SessionsEnded int64
	Dials                         series   // of attendees, by dialTick
	MostDials                     int      // of one attendee in a dialSpan
	Abroad                        []series // bytes by second, for each region of a relay and each of an attendee
	Stayed, StayedAbroad          int64    // attendees at the run's end
}

// OutageFigures are a report's fields about them.
type OutageFigures struct {
	ChangesRefused   int64    `json:"changes_refused"`
	SessionsEnded    int64    `json:"sessions_ended"`
	DialsPerAttendee float64  `json:"dials_per_attendee_max"`
	DialsOfOne       int      `json:"dials_of_one_attendee_max"`
	AbroadMbps       float64  `json:"abroad_mbps_max"`
	AbroadEndShare   *float64 `json:"abroad_end_share"`
}

// series has a count for each step of time.
type series []int64

func (s *series) add(step int, count int64) {
	step = max(0, step)
	*s = append(*s, make(series, max(0, step+1-len(*s)))...)
	(*s)[step] += count
}

func (s *series) merge(other series) {
	for step, count := range other {
		s.add(step, count)
	}
}

// peak is the highest sum of so many steps in a row.
func (s *series) peak(steps int) (most int64) {
	var sum int64
	for step, count := range *s {
		sum += count
		if step >= steps {
			sum -= (*s)[step-steps]
		}
		most = max(most, sum)
	}
	return most
}

func (r *OutageRecords) merge(other *OutageRecords) {
	r.ChangesRefused += other.ChangesRefused
	r.SessionsEnded += other.SessionsEnded
	r.Stayed += other.Stayed
	r.StayedAbroad += other.StayedAbroad
	r.MostDials = max(r.MostDials, other.MostDials)
	r.Dials.merge(other.Dials)
	for pair, bytes := range other.Abroad {
		r.Abroad[pair].merge(bytes)
	}
}

func (r *OutageRecords) figures(attendees int64) OutageFigures {
	f := OutageFigures{
		ChangesRefused: r.ChangesRefused, SessionsEnded: r.SessionsEnded, DialsOfOne: r.MostDials,
		DialsPerAttendee: float64(r.Dials.peak(int(dialSpan/dialTick))) / float64(max(1, attendees)),
		AbroadEndShare:   share(float64(r.StayedAbroad), float64(r.Stayed)),
	}
	for _, bytes := range r.Abroad {
		f.AbroadMbps = max(f.AbroadMbps, float64(bytes.peak(1))*8/1e6)
	}
	return f
}

// countAbroad counts media that a relay sent to an attendee of another region.
func (m *LastMile) countAbroad(offer *Offer) {
	b := m.viewer.collector
	from, to := b.cast.Relays[m.relay].Region, m.viewer.attendee.Region
	b.records.Outage.Abroad[from*len(b.cast.Scenario.Regions)+to].add(int(offer.At.Sub(b.timeline.Launch)/time.Second), int64(offer.Bytes))
}

// countStay notes where an attendee is when the run ends.
func (v *Viewer) countStay() {
	records := v.collector.records
	records.Outage.Stayed++
	if v.relay == Nowhere {
		return
	}
	records.Seated[1][v.relay]++
	if v.collector.cast.Relays[v.relay].Region != v.attendee.Region {
		records.Outage.StayedAbroad++
	}
}

// Dialled records that the client opened a connection.
func (s *Session) Dialled(at mono.Time) {
	if s.group == nil {
		return
	}
	r := &s.collector.records.Outage
	r.Dials.add(int(at.Sub(s.collector.timeline.Launch)/dialTick), 1)
	s.dials = append(slices.DeleteFunc(s.dials, func(dial mono.Time) bool { return at.Sub(dial) >= dialSpan }), at)
	r.MostDials = max(r.MostDials, len(s.dials))
}

// Ended records that a session which had been connected was closed for good, though its client wanted to stay.
func (s *Session) Ended() {
	s.collector.records.Outage.SessionsEnded++
	for i := range s.unsaved {
		s.unsaved[i].version = 1 // any view of the next session is a later one
	}
}

// change is a view that waits for an acknowledgement, of itself or of a later one.
type change struct {
	asked   mono.Time
	version uint64
}

// Changed records that the attendee chose a view, whether or not it has a relay to tell.
func (s *Session) Changed(at mono.Time, version uint64) {
	s.unsaved = append(s.unsaved, change{at, version})
}

// settle ends the wait of the changes up to a version.
func (s *Session) settle(at mono.Time, version uint64) {
	for len(s.unsaved) > 0 && s.unsaved[0].version <= version {
		if at > s.collector.due(s.unsaved[0]) {
			s.collector.records.Outage.ChangesRefused++
		}
		s.unsaved = s.unsaved[1:]
	}
}

// Close counts the changes that are overdue when the client leaves or the run ends.
func (s *Session) Close(at mono.Time) {
	s.settle(at, ^uint64(0))
	if s.raised != 0 && at.Sub(s.raised) > deadline {
		s.HandAnswered(at, false)
	}
	s.raised = 0
}

// Raised records that the attendee raised its hand, whether or not it has a relay to tell.
func (s *Session) Raised(at mono.Time) { s.raised = cmp.Or(s.raised, at) }

// HandAnswered records the answer to that.
func (s *Session) HandAnswered(at mono.Time, acknowledged bool) {
	switch {
	case s.raised == 0:
	case acknowledged:
		s.collector.records.Hands.AddDuration(at.Sub(s.raised))
	default:
		s.collector.records.Hands.Miss()
	}
	s.raised = 0
}

// due is 10 s after a change was asked for, or after a fault that began within those.
func (b *Collector) due(c change) mono.Time {
	from := c.asked
	for _, event := range b.timeline.Events {
		if event.Kind != scenario.Add && event.Start.Sub(c.asked) <= changePatience {
			from = max(from, event.Start)
		}
	}
	return from.Add(changePatience)
}
