package witness

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/synth"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// During a panel, recording_whole is owed each picture of its layout, in a place, and nothing of anybody else.
// The stage is owed throughout, and its sender's face will do.

// TapedPanel is a panel as its requests went. Each of those lasted from the first time to the second.
type TapedPanel struct {
	Layout     protocol.Layout
	Senders    []int
	Set, Ended [2]mono.Time
}

// PanelChange is how long one panel took to reach each attendee. It is calm if no fault touched its first seconds.
type PanelChange struct {
	At     float64       `json:"at_s"`
	Calm   bool          `json:"calm"`
	Reach  audit.Summary `json:"reach_ms"`
	Misses int64         `json:"misses"`
}

// panelWatch is an attendee's part.
type panelWatch struct {
	reached []time.Duration // the times of those that it has played whole
	present time.Duration   // the time of the one that it awaits
	awaited []int
	faces   map[int]*playhead
}

// ToldOfPanel takes the senders that are on air from now on, or none for all.
func (v *Viewer) ToldOfPanel(at mono.Time, senders []int) {
	v.panel = panelWatch{reached: v.panel.reached, faces: map[int]*playhead{}}
	for _, sender := range senders {
		v.panel.faces[sender] = new(v.collector.played(v.attendee).face(sender))
	}
	for i, panel := range v.meeting.Panels {
		if slices.Equal(senders, v.meeting.Panelists[i]) && v.awaitsPanel(i, at) && !slices.Contains(v.panel.reached, panel.At) {
			v.panel.present, v.panel.awaited = panel.At, slices.Clone(senders)
		}
	}
}

// awaitsPanel reports whether a panel has changed who is on air by an instant, while the attendee was there with slots for them all.
func (v *Viewer) awaitsPanel(i int, by mono.Time) bool {
	m := v.meeting
	due, same := v.collector.instant(m.Panels[i].At), i > 0 && m.Panels[i-1].Until == m.Panels[i].At && slices.Equal(m.Panelists[i-1], m.Panelists[i])
	return !same && v.arrived < due && due <= by && len(v.wants) >= len(m.Panelists[i])
}

func (v *Viewer) playFace(sender int, at, captured mono.Time) {
	head := v.panel.faces[sender]
	if head == nil {
		return
	}
	head.play(sender, captured)
	if i := slices.Index(v.panel.awaited, sender); i >= 0 {
		v.panel.awaited = slices.Delete(v.panel.awaited, i, i+1)
		if len(v.panel.awaited) == 0 {
			v.panel.reached = append(v.panel.reached, v.panel.present)
			v.collector.records.panel(v.panel.present).AddDuration(at.Sub(v.collector.instant(v.panel.present)))
		}
	}
}

// closePanels counts those that never reached the attendee, whether it was told of them or not.
func (v *Viewer) closePanels(at mono.Time) {
	for i, panel := range v.meeting.Panels {
		if v.awaitsPanel(i, at.Add(-deadline)) && !slices.Contains(v.panel.reached, panel.At) {
			v.collector.records.panel(panel.At).Miss()
		}
	}
}

func (r *Records) panel(at time.Duration) *audit.Distribution {
	if r.Panels == nil {
		r.Panels = map[time.Duration]*audit.Distribution{}
	}
	if r.Panels[at] == nil {
		r.Panels[at] = new(audit.Distribution)
	}
	return r.Panels[at]
}

func (r *Records) mergePanels(other *Records) {
	for at, reach := range other.Panels {
		r.panel(at).Merge(reach)
	}
}

func (r *Records) panelFigures(timeline audit.Timeline) (_ audit.Summary, changes []PanelChange) {
	var all audit.Distribution
	for _, at := range slices.Sorted(maps.Keys(r.Panels)) {
		all.Merge(r.Panels[at])
		due := timeline.Start.Add(at)
		changes = append(changes, PanelChange{at.Seconds(), timeline.Calm(due, due.Add(deadline)), r.Panels[at].Summary(), r.Panels[at].Misses})
	}
	return all.Summary(), changes
}

func (p *Played) face(sender int) (head playhead) {
	if p == nil {
		return head
	}
	if p.Faces[sender] == nil {
		p.Faces[sender] = map[int]*Playing{}
	}
	return playhead{ticks: p.Faces[sender]}
}

func (t *Tape) facesBySender() map[int][]Taped[synth.Tag] {
	faces := map[int][]Taped[synth.Tag]{}
	for _, picture := range t.Faces {
		faces[picture.Sample.Sender] = append(faces[picture.Sample.Sender], picture)
	}
	return faces
}

// mayHold reports whether the panel can be on at a tick.
func (p *TapedPanel) mayHold(tick int) bool {
	return tapeTickOf(p.Set[0].Add(-stageGrace)) <= tick && tick <= tapeTickOf(p.Ended[1].Add(stageGrace))
}

// holds reports whether the panel is surely on at a time.
func (p *TapedPanel) holds(at mono.Time) bool {
	return p.Set[1].Add(stageGrace) < at && at < p.Ended[0]
}

// faces gives those who are shown beside the stage, or in its stead.
func (p *TapedPanel) faces() []int {
	switch p.Layout {
	case protocol.SpeakerLayout:
		return nil
	case protocol.ScreenLayout:
		return p.Senders[:1]
	}
	return p.Senders
}

// showsStage reports whether a picture of the stage is the floor's, and during a panel whether it has a place.
func (j *tapeJudge) showsStage(picture Taped[synth.Tag]) bool {
	at, places := picture.Sample.Captured, j.placesAt(picture.At)
	directed := slices.ContainsFunc(j.Panels, func(p TapedPanel) bool { return p.holds(at) })
	return j.mayHaveStage(picture.Sample.Sender, at) && (!directed || len(places) == 0 || slices.Contains(places, StagePlace))
}

// checkPanels adds to the stage the faces that stand in for it.
func (j *tapeJudge) checkPanels(stage map[int]*Playing) {
	has := map[int]map[int]*Playing{}
	for sender, pictures := range j.facesBySender() {
		has[sender] = j.checkPictures(pictures, j.laysOut)
	}
	for _, panel := range j.Panels {
		for _, sender := range panel.faces() {
			for tick := range has[sender] {
				if panel.mayHold(tick) {
					playingAt(stage, tick, sender)
				}
			}
			played := maps.Clone(j.Played.Faces[sender])
			maps.DeleteFunc(played, func(tick int, _ *Playing) bool { return !panel.holds(mono.Time(tick) * mono.Time(tapeTick)) })
			j.checkWhole(fmt.Sprintf("sender %d's face", sender), played, has[sender], 0)
		}
		j.checkOffAir(&panel)
	}
}

func (j *tapeJudge) checkOffAir(panel *TapedPanel) {
	check := func(sender int, at mono.Time) {
		j.tally.Checked++
		if panel.holds(at) && !slices.Contains(panel.Senders, sender) {
			j.violate(at, "has sender %d, who is off air", sender)
		}
	}
	for _, picture := range slices.Concat(j.Pictures, j.Tape.Faces) {
		check(picture.Sample.Sender, picture.Sample.Captured)
	}
	for _, sound := range j.Sounds {
		check(sound.Sample.Sender, sound.Sample.Captured)
	}
}

// laysOut reports whether a face has a place at a time in the recording.
func (t *Tape) laysOut(picture Taped[synth.Tag]) bool {
	return slices.Contains(t.placesAt(picture.At), picture.Sample.Source)
}

func (t *Tape) placesAt(at time.Duration) (sources []protocol.SourceID) {
	for _, shots := range t.Shots {
		if shots.At <= at {
			sources = shots.Sample
		}
	}
	return sources
}
