package witness

import (
	"cmp"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
)

// stageGrace is how long after a switch the last speaker still counts as the stage.
const stageGrace = time.Second

// Exposure adds up attendees' seconds in some part of a run, calm or not.
type Exposure struct {
	Frozen           float64 // of all streams
	Stage, StageGaps float64 // of attendees that have one
}

func (e *Exposure) add(other Exposure, times float64) {
	e.Frozen += other.Frozen * times
	e.Stage += other.Stage * times
	e.StageGaps += other.StageGaps * times
}

func (e *Exposure) stageShare() *float64 { return share(max(0, e.Stage-e.StageGaps), e.Stage) }

// EventFigures say how attendees fared from an event's start until 3 s after its end. A crash ends when it happens.
type EventFigures struct {
	What          string   `json:"what"`
	At            float64  `json:"at_s"`
	Ended         *float64 `json:"ended_s"` // a crash's restart too
	FrozenSeconds float64  `json:"frozen_seconds"`
	StageAllShare *float64 `json:"stage_all_share"`
}

// duration is the scenario's. It is empty until the run starts.
func (b *Collector) duration() audit.Span {
	return audit.Span{From: b.instant(0), To: b.instant(b.cast.Scenario.Duration)}
}

// aftermath is the time that an event's figures cover.
func aftermath(event *audit.Event) audit.Span {
	switch {
	case event.Kind == scenario.Crash || event.Kind == scenario.Add:
		return audit.Span{From: event.Start, To: event.Start.Add(audit.Settling)}
	case event.End == 0:
		return audit.Span{From: event.Start, To: mono.Never}
	}
	return audit.Span{From: event.Start, To: event.End.Add(audit.Settling)}
}

// expose counts the time from one instant to another, for the run and for each event.
func (v *Viewer) expose(as Exposure, from, to mono.Time) {
	b, run := v.collector, v.collector.duration()
	to = min(to, run.To)
	if inRun := run.Overlap(from, to).Seconds(); inRun > 0 {
		v.group.Whole.add(as, inRun)
		if as.Frozen > 0 {
			b.records.Freezes.add(run.From, from, to)
		}
		if office := v.attendee.Office; office != nil {
			b.records.Offices[office.Number].Whole.add(as, inRun)
		}
	}
	if as.Frozen == 0 && !b.cast.Groups[v.attendee.Group].Roomy {
		return
	}
	for i := range b.timeline.Events {
		event := &b.timeline.Events[i]
		if overlap := aftermath(event).Overlap(from, to); overlap > 0 {
			b.records.event(event.Index).add(as, overlap.Seconds())
		}
	}
}

func (r *Records) event(index int) *Exposure {
	for len(r.Events) <= index {
		r.Events = append(r.Events, Exposure{})
	}
	return &r.Events[index]
}

func (v *Viewer) hasStage() bool { return !v.attendee.View.Gallery && v.meeting.Seats > 0 }

// playStage is told of each frame that plays.
func (v *Viewer) playStage(sender int, at, captured mono.Time) {
	w := &v.switches
	if sender == w.speaker || sender == w.previous && at.Sub(w.at) < stageGrace || v.meeting.Seats == 1 {
		if sender == w.speaker || v.taped.sender != w.speaker || v.meeting.Seats == 1 { // once the new speaker plays, the last is only a tile
			v.taped.play(sender, captured)
		}
		v.endStageGap(at)
	}
}

func (v *Viewer) endStageGap(at mono.Time) {
	if at.Sub(v.stagePlayed) > freeze && v.hasStage() {
		v.expose(Exposure{StageGaps: 1}, v.stagePlayed, at)
	}
	v.stagePlayed = max(v.stagePlayed, at)
}

func (v *Viewer) closeStage(at mono.Time) {
	v.collector.played(v.attendee).stay(v.admitted, at)
	v.endStageGap(at)
	if v.hasStage() {
		v.expose(Exposure{Stage: 1}, v.arrived.Add(settleIn), at)
	}
}

// countSeat is called before the attendee changes its relay, and notes where it was when the run started.
func (v *Viewer) countSeat(now mono.Time) {
	start := v.collector.instant(0)
	if v.homedAt <= start && start < now && v.relay != Nowhere {
		v.collector.records.Seated[0][v.relay]++
	}
}

// loadSpread is the fullest relay's attendees over the mean of its region's running relays, in the worst region.
func (j *judge) loadSpread(seated []int64, at mono.Time) *float64 {
	type load struct{ relays, attendees, fullest int64 }
	regions, down := make([]load, len(j.cast.Scenario.Regions)), j.conditions(at).down
	for relay, attendees := range seated {
		if l := &regions[j.cast.Relays[relay].Region]; attendees > 0 || !down[relay] {
			*l = load{l.relays + 1, l.attendees + attendees, max(l.fullest, attendees)}
		}
	}
	var worst *float64
	for _, l := range regions {
		if spread := float64(l.fullest*l.relays) / float64(max(1, l.attendees)); l.attendees > 0 && (worst == nil || spread > *worst) {
			worst = &spread
		}
	}
	return worst
}

func (j *judge) events() []EventFigures {
	events := []EventFigures{}
	for _, event := range j.timeline.Events {
		if event.Stated(j.cast.Scenario).Sibling > 0 { // the first stands for its group
			continue
		}
		exposure := j.records.event(event.Index)
		figures := EventFigures{
			What: cmp.Or(event.What, string(event.Kind)), At: event.Start.Sub(j.timeline.Start).Round(time.Millisecond).Seconds(),
			FrozenSeconds: exposure.Frozen / float64(max(1, j.records.Counts.Attendees)), StageAllShare: exposure.stageShare(),
		}
		if event.End != 0 {
			figures.Ended = new(event.End.Sub(j.timeline.Start).Round(time.Millisecond).Seconds())
		}
		events = append(events, figures)
	}
	return events
}
