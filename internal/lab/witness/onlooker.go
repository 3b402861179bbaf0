package witness

import (
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/synth"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Onlooker is a client outside the crowd, of which only whole frames are known. It is in the first
// meeting, follows the speaker at the top layer, and keeps its tiles.
type Onlooker struct {
	Region int
	Access netem.Shape
	Tiles  []int // senders that stay for the whole run
	Frames []Sighting
}

// Sighting is one frame of an onlooker. They are in the order of At.
type Sighting struct {
	At    mono.Time
	Relay string // the onlooker's
	synth.Tag
}

// OnlookerFigures are defined as those of attendees with the same names.
type OnlookerFigures struct {
	SwitchExcess    audit.Summary `json:"switch_excess_ms"`
	SwitchWait      audit.Summary `json:"switch_wait_ms"`
	SwitchMisses    int64         `json:"switch_misses"`
	FrozenShare     audit.Summary `json:"frozen_share"`
	ResumeSurviving audit.Summary `json:"resume_surviving_ms"`
	ResumeDisplaced audit.Summary `json:"resume_displaced_ms"`
}

type onlookerJudge struct {
	cast     *cast.Cast
	timeline audit.Timeline
	end      mono.Time
	switches switchGroup
	group    Group
}

// JudgeOnlookers works out their figures, from the start of a run to its end.
func JudgeOnlookers(c *cast.Cast, timeline audit.Timeline, end mono.Time, onlookers []Onlooker) OnlookerFigures {
	j := onlookerJudge{cast: c, timeline: timeline, end: end}
	for _, onlooker := range onlookers {
		onlooker.Frames = slices.DeleteFunc(slices.Clone(onlooker.Frames), func(frame Sighting) bool {
			return frame.At.Sub(frame.Captured)-j.floor(frame.Sender, onlooker) >= audit.PlayAge
		})
		j.judgeSwitches(onlooker)
		var frozen, calm time.Duration
		for _, slot := range j.slots(onlooker) {
			slotFrozen, slotCalm := j.freezes(slot)
			frozen, calm = frozen+slotFrozen, calm+slotCalm
			for _, event := range timeline.Events {
				j.judgeResume(slot, event)
			}
		}
		if calm > 0 {
			j.group.Frozen.Add(frozen.Seconds() / calm.Seconds())
		}
	}
	return OnlookerFigures{
		SwitchExcess: j.switches.excess.Summary(), SwitchWait: j.switches.wait.Summary(), SwitchMisses: j.switches.excess.Misses,
		FrozenShare: j.group.Frozen.Summary(), ResumeSurviving: j.group.Surviving.Summary(), ResumeDisplaced: j.group.Displaced.Summary(),
	}
}

func (j *onlookerJudge) judgeSwitches(o Onlooker) {
	meeting := &j.cast.Meetings[0]
	for index, change := range meeting.Switches {
		from, until := j.timeline.Start.Add(change.At), j.end
		if index+1 < len(meeting.Switches) {
			until = j.timeline.Start.Add(meeting.Switches[index+1].At)
		}
		if from >= j.end || until > j.end || !j.timeline.Calm(from, until) {
			continue
		}
		var playing run
		for _, frame := range o.Frames {
			if frame.Sender == change.Sender && frame.Layer == meeting.Layer(protocol.High) && frame.Captured >= from && frame.At < until {
				playing.frame(frame.At)
			}
		}
		if wait := playing.wait(from, until); wait == Never {
			j.switches.wait.Miss()
			j.switches.excess.Miss()
		} else {
			j.switches.wait.AddDuration(wait)
			j.switches.excess.AddDuration(wait - j.floor(change.Sender, o))
		}
	}
}

func (j *onlookerJudge) floor(sender int, o Onlooker) time.Duration {
	return j.cast.Floor(sender, &cast.Attendee{Person: cast.Person{Region: o.Region}, View: &scenario.View{Access: o.Access}})
}

// slots returns the frames of each tile, and then those of the stage: all that are not a tile's own.
func (j *onlookerJudge) slots(o Onlooker) [][]Sighting {
	slots, meeting := make([][]Sighting, len(o.Tiles)+1), &j.cast.Meetings[0]
	speaker, next := meeting.Opening, 0
	for _, frame := range o.Frames {
		for ; next < len(meeting.Switches) && j.timeline.Start.Add(meeting.Switches[next].At) <= frame.Captured; next++ {
			speaker = meeting.Switches[next].Sender
		}
		tile := slices.Index(o.Tiles, frame.Sender)
		if tile >= 0 {
			slots[tile] = append(slots[tile], frame)
		}
		if tile < 0 || frame.Sender == speaker || frame.Layer != protocol.Low {
			slots[len(o.Tiles)] = append(slots[len(o.Tiles)], frame)
		}
	}
	return slots
}

// freezes returns a slot's calm time, and how much of it lay in gaps.
func (j *onlookerJudge) freezes(slot []Sighting) (frozen, calm time.Duration) {
	last := j.timeline.Start
	for _, frame := range append(slot, Sighting{At: j.end}) {
		at := min(frame.At, j.end)
		if gap := at.Sub(last); gap > 0 && j.timeline.Calm(last, at) {
			calm += gap
			if gap > freeze {
				frozen += gap
			}
		}
		last = max(last, at)
	}
	return frozen, calm
}

func (j *onlookerJudge) judgeResume(slot []Sighting, event audit.Event) {
	after := slices.IndexFunc(append(slot, Sighting{At: mono.Never}), func(frame Sighting) bool { return frame.At > event.Start })
	if after == 0 || !interrupts(event.Stated(j.cast.Scenario)) {
		return
	}
	p := newProbe(event)
	p.lastFrame = slot[after-1].At
	resumes := j.group.resumes(slot[after-1].Relay == event.Relay)
	for _, frame := range slot[after:] {
		if p.frame(frame.At, frame.Captured) {
			if p.froze {
				resumes.AddDuration(p.resumed.Sub(event.Start))
			}
			return
		}
	}
	if j.end.Sub(event.Start) > deadline {
		resumes.Miss()
	}
}
