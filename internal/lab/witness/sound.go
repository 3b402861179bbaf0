package witness

import (
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/sys/mono"
)

const (
	// speechTick is the unit of time in which packets of speech are counted, by their capture.
	speechTick = 100 * time.Millisecond
	// speechTail is the end of an attendee's stay, in which speech may still be on its way.
	speechTail = 2 * audit.PlayAge
)

// SoundRecords are what attendees heard of the speakers. Delay, Turns and Clipped are of calm time.
type SoundRecords struct {
	Delay, Resume  audit.Distribution
	Turns, Clipped int64      // of a speaker, for each attendee; clipped ones lost their first packet
	Speech         [][]Speech // by meeting, and by tick from the run's start
}

// Speech counts what a meeting's speakers said in one tick.
type Speech struct {
	Spoken, Listeners int64
	Heard             int64 // in time to play, by all listeners
}

func (s *Speech) add(other Speech) {
	*s = Speech{s.Spoken + other.Spoken, s.Listeners + other.Listeners, s.Heard + other.Heard}
}

// SoundFigures are a report's fields about sound.
type SoundFigures struct {
	DelayExcess  audit.Summary `json:"delay_excess_ms"`
	Resume       audit.Summary `json:"resume_ms"`
	LostShare    *float64      `json:"lost_share"`
	Turns        int64         `json:"turns_heard"`
	TurnsClipped int64         `json:"turns_clipped"`
}

func (r *SoundRecords) speech(meeting, tick int) *Speech {
	for len(r.Speech) <= meeting {
		r.Speech = append(r.Speech, nil)
	}
	for len(r.Speech[meeting]) <= tick {
		r.Speech[meeting] = append(r.Speech[meeting], Speech{})
	}
	return &r.Speech[meeting][tick]
}

// tickOf is negative before the run's start.
func (b *Collector) tickOf(at mono.Time) int {
	if at < b.instant(0) {
		return -1
	}
	return int(at.Sub(b.instant(0)) / speechTick)
}

// Spoke records a packet of sound that the sender sent while it was the speaker.
func (c *Camera) Spoke(at mono.Time) {
	c.spoke.add(at)
	if c.collector.timeline.Start == 0 { // which it learns a moment after the start, and maybe after the listeners
		return
	}
	for _, at := range c.spoke {
		if tick := c.collector.tickOf(at); tick >= 0 {
			c.collector.records.Sound.speech(c.sender.Meeting, tick).Spoken++
		}
	}
	c.spoke = c.spoke[:0]
}

func (r *SoundRecords) merge(other *SoundRecords) {
	r.Delay.Merge(&other.Delay)
	r.Resume.Merge(&other.Resume)
	r.Turns, r.Clipped = r.Turns+other.Turns, r.Clipped+other.Clipped
	for meeting, ticks := range other.Speech {
		for tick, theirs := range ticks {
			r.speech(meeting, tick).add(theirs)
		}
	}
}

// lostShare is over the listeners of some records, and over the ticks whose time to play passes a test.
func (j *judge) lostShare(r *SoundRecords, end mono.Time, counts func(from, until mono.Time) bool) *float64 {
	var due, heard int64
	for meeting, ticks := range r.Speech {
		for tick, speech := range ticks {
			from := j.instant(time.Duration(tick) * speechTick)
			if until := from.Add(speechTick + audit.PlayAge); until <= end && counts(from, until) {
				due, heard = due+j.records.Sound.speech(meeting, tick).Spoken*speech.Listeners, heard+speech.Heard
			}
		}
	}
	return share(float64(due-heard), float64(due))
}

// sound returns nil for a run with no sound in it.
func (j *judge) sound(end mono.Time) *SoundFigures {
	r := &j.records.Sound
	for _, meeting := range j.cast.Meetings {
		if meeting.Audio.Voices > 0 {
			return &SoundFigures{
				DelayExcess: r.Delay.Summary(), Resume: r.Resume.Summary(), LostShare: j.lostShare(r, end, j.calm),
				Turns: r.Turns, TurnsClipped: r.Clipped,
			}
		}
	}
	return nil
}
