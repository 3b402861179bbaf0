package witness

import (
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/sys/mono"
)

// SoundRecords are what attendees heard of the speakers. All but Resume and Silences are of calm time.
type SoundRecords struct {
	Delay, Resume  audit.Distribution
	Heard, Missed  int64 // packets
	Turns, Clipped int64 // of a speaker, for each attendee; clipped ones lost their first packet
	Silences       []Silence
}

// Silence is a time from a fault on in which an attendee heard no new speech.
type Silence struct {
	Attendee    int
	Relays      [2]int // the attendee's at the fault, and 3 s later
	From, Until mono.Time
}

// SoundFigures are a report's fields about sound.
type SoundFigures struct {
	DelayExcess  audit.Summary `json:"delay_excess_ms"`
	Resume       audit.Summary `json:"resume_ms"`
	LostShare    *float64      `json:"lost_share"`
	Turns        int64         `json:"turns_heard"`
	TurnsClipped int64         `json:"turns_clipped"`
}

func (r *SoundRecords) merge(other *SoundRecords) {
	r.Delay.Merge(&other.Delay)
	r.Resume.Merge(&other.Resume)
	r.Heard, r.Missed = r.Heard+other.Heard, r.Missed+other.Missed
	r.Turns, r.Clipped = r.Turns+other.Turns, r.Clipped+other.Clipped
	r.Silences = append(r.Silences, other.Silences...)
}

// sound judges the long silences, and returns nil for a run with no sound in it.
func (j *judge) sound() *SoundFigures {
	r := &j.records.Sound
	for _, s := range r.Silences {
		start := j.inReach(s.From)
		if start != mono.Never && s.Until.Sub(start) > deadline && j.couldHear(s, start) {
			r.Resume.AddDuration(s.Until.Sub(start))
			j.violate(audit.Resume3s, s.From, j.cast.Attendees[s.Attendee].Name, s.Relays[0], "after this fault it heard no speaker for %v",
				s.Until.Sub(start).Round(time.Millisecond))
		}
	}
	for _, meeting := range j.cast.Meetings {
		if meeting.Audio.Voices > 0 {
			return &SoundFigures{
				DelayExcess: r.Delay.Summary(), Resume: r.Resume.Summary(), LostShare: share(float64(r.Missed), float64(r.Missed+r.Heard)),
				Turns: r.Turns, TurnsClipped: r.Clipped,
			}
		}
	}
	return nil
}

// couldHear reports whether everybody who spoke in the 3 s from start stayed, with a path to the attendee.
// Sound goes first, so a thin trunk is no excuse.
func (j *judge) couldHear(s Silence, start mono.Time) bool {
	meeting, until := &j.cast.Meetings[j.cast.Attendees[s.Attendee].Meeting], start.Add(deadline)
	speakers := []int{meeting.Opening}
	for _, next := range meeting.Switches {
		if at := j.instant(next.At); at <= start {
			speakers[0] = next.Sender
		} else if at <= until {
			speakers = append(speakers, next.Sender)
		}
	}
	return !slices.ContainsFunc(speakers, func(sender int) bool {
		was, moved := j.records.HomeOf(sender, start), j.records.HomeOf(sender, until)
		return j.ending(sender) <= until || slices.ContainsFunc(j.changes(start, until), func(at mono.Time) bool {
			n := j.network(at)
			return !n.joins(n.homes(was, moved), n.homes(s.Relays[0], s.Relays[1]))
		})
	})
}
