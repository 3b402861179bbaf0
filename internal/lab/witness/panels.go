package witness

import (
	"fmt"
	"maps"
	"slices"

	"trunkline/internal/lab/synth"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// During a panel, recording_whole is owed each panelist's face, and nothing of anybody else. The stage is owed throughout, and its sender's face will do.

// TapedPanel is a panel as its requests went. Each of those lasted from the first time to the second.
type TapedPanel struct {
	Senders    []int
	Set, Ended [2]mono.Time
}

// panelWatch is an attendee's part.
type panelWatch struct {
	due     mono.Time // by the script
	awaited []int
	faces   map[int]*playhead
}

// ToldOfPanel takes the senders that are on air from now on, or none for all.
func (v *Viewer) ToldOfPanel(at mono.Time, senders []int) {
	if len(v.panel.awaited) > 0 && at.Sub(v.panel.due) > deadline {
		v.collector.records.Panels.Miss()
	}
	v.panel = panelWatch{faces: map[int]*playhead{}}
	for _, sender := range senders {
		v.panel.faces[sender] = new(v.collector.played(v.attendee).face(sender))
	}
	for i, panel := range v.meeting.Panels {
		due := v.collector.instant(panel.At)
		if slices.Equal(senders, v.meeting.Panelists[i]) && v.arrived < due && due <= at && len(v.wants) >= len(senders) {
			v.panel.due, v.panel.awaited = due, slices.Clone(senders)
		}
	}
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
			v.collector.records.Panels.AddDuration(at.Sub(v.panel.due))
		}
	}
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

// checkPanels adds to the stage the faces that stand in for it.
func (j *tapeJudge) checkPanels(stage map[int]*Playing) {
	has := map[int]map[int]*Playing{}
	for sender, pictures := range j.facesBySender() {
		placed := map[mono.Time]bool{}
		for _, picture := range pictures {
			placed[picture.Sample.Captured] = j.laysOut(picture)
		}
		has[sender] = j.checkPictures(pictures, func(_ int, at mono.Time) bool { return placed[at] })
	}
	for _, panel := range j.Panels {
		for _, sender := range panel.Senders {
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
	var sources []protocol.SourceID
	for _, shots := range t.Shots {
		if shots.At <= picture.At {
			sources = shots.Sample
		}
	}
	return slices.Contains(sources, picture.Sample.Source)
}
