package witness

import (
	"maps"
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/synth"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// What was played is counted by the tapeTick in which it was captured. A camera has a frame in each.
	tapeTick = 40 * time.Millisecond
	// mostLacking is what recording_whole forbids.
	mostLacking = 200 * time.Millisecond
)

// Tape is a finished recording, as it was read.
type Tape struct {
	Meeting int
	// Start is when the start was acknowledged, and Stop when the stop was sent.
	Start, Stop, Ready mono.Time
	// Failure says why it could not be made or read.
	Failure  string
	Pictures []Taped[synth.Tag]
	Sounds   []Taped[synth.Sound]
	Faces    []Taped[synth.Tag]
	Panels   []TapedPanel
	// Shots has the sources of the faces that the recording lays out from each time on, and any StagePlace. With none, the stage is all.
	Shots []Taped[[]protocol.SourceID]
}

// StagePlace stands for the main shot, which shows the stage, whoever has it.
const StagePlace protocol.SourceID = 0

// Taped is a sample at its time in a recording.
type Taped[T any] struct {
	At     time.Duration
	Sample T
}

// Played is what the wired attendees in a recorded meeting's region played, by tick.
type Played struct {
	Stage, Speech map[int]*Playing
	Faces         map[int]map[int]*Playing // by panelist
	// Stays has the first and last tick of each attendee with a stage.
	Stays [][2]int
}

// Playing is how many attendees played something of a tick, and whose it was.
type Playing struct {
	Attendees int
	Senders   []int
}

// RecordingFigures describe the worst of a run's recordings.
type RecordingFigures struct {
	// Ready counts from the stop, and Lacking is the longest lack of what was played. Both are in milliseconds.
	Ready   float64 `json:"ready_ms"`
	Lacking float64 `json:"lacking_ms_max"`
	// Skew is how far each picture is from its speaker's sound.
	Skew audit.Summary `json:"skew_ms"`
	// Panels is how long each took to reach each attendee, and Changes has them one by one.
	Panels  audit.Summary `json:"panel_ms"`
	Changes []PanelChange `json:"panels,omitempty"`
}

func tapeTickOf(at mono.Time) int { return int(at / mono.Time(tapeTick)) }

// played is nil unless the attendee counts for its meeting's recording. A wired one has no loss or jitter, and no limit.
func (b *Collector) played(attendee *cast.Attendee) *Played {
	meeting := &b.cast.Meetings[attendee.Meeting]
	if !meeting.Record || attendee.Region != meeting.RecordedIn() || attendee.Office != nil || attendee.View.Gallery {
		return nil
	}
	if access := &attendee.View.Access; access.Capacity != 0 || access.Loss != 0 || access.Jitter != 0 {
		return nil
	}
	return b.records.played(attendee.Meeting)
}

func (r *Records) played(meeting int) *Played {
	if r.Played == nil {
		r.Played = map[int]*Played{}
	}
	if r.Played[meeting] == nil {
		r.Played[meeting] = &Played{Stage: map[int]*Playing{}, Speech: map[int]*Playing{}, Faces: map[int]map[int]*Playing{}}
	}
	return r.Played[meeting]
}

// playhead counts what one attendee plays, once for each tick. The zero value counts nothing.
type playhead struct {
	ticks        map[int]*Playing
	last, sender int
}

func (p *Played) stage() (head playhead) {
	if p != nil {
		head.ticks = p.Stage
	}
	return head
}

func (p *Played) speech() (head playhead) {
	if p != nil {
		head.ticks = p.Speech
	}
	return head
}

func (p *Played) stay(from, to mono.Time) {
	if p != nil && from != 0 {
		p.Stays = append(p.Stays, [2]int{tapeTickOf(from), tapeTickOf(to)})
	}
}

func (h *playhead) play(sender int, captured mono.Time) {
	if h.ticks == nil {
		return
	}
	tick := tapeTickOf(captured)
	h.sender = sender
	playing := playingAt(h.ticks, tick, sender)
	if tick > h.last {
		h.last = tick
		playing.Attendees++
	}
}

func playingAt(ticks map[int]*Playing, tick int, senders ...int) *Playing {
	if ticks[tick] == nil {
		ticks[tick] = new(Playing)
	}
	playing := ticks[tick]
	for _, sender := range senders {
		if !slices.Contains(playing.Senders, sender) {
			playing.Senders = append(playing.Senders, sender)
		}
	}
	return playing
}

func (r *Records) mergePlayed(other *Records) {
	for meeting, theirs := range other.Played {
		own := r.played(meeting)
		own.Stays = append(own.Stays, theirs.Stays...)
		pairs := [][2]map[int]*Playing{{own.Stage, theirs.Stage}, {own.Speech, theirs.Speech}}
		for sender, ticks := range theirs.Faces {
			pairs = append(pairs, [2]map[int]*Playing{own.face(sender).ticks, ticks})
		}
		for _, pair := range pairs {
			for tick, playing := range pair[1] {
				playingAt(pair[0], tick, playing.Senders...).Attendees += playing.Attendees
			}
		}
	}
}

// tapeJudge decides recording_whole for one tape.
type tapeJudge struct {
	*Tape
	*Played
	tally    *audit.Tally
	meeting  *cast.Meeting
	timeline audit.Timeline
	lacking  time.Duration
}

// JudgeTapes decides recording_whole, by the records of each host's clients.
func JudgeTapes(c *cast.Cast, timeline audit.Timeline, tapes []*Tape, tally *audit.Tally, hosts ...*Records) *RecordingFigures {
	if len(tapes) == 0 {
		return nil
	}
	var all Records
	for _, records := range hosts {
		all.mergePlayed(records)
		all.mergePanels(records)
	}
	var figures RecordingFigures
	var skew audit.Distribution
	for _, tape := range tapes {
		j := tapeJudge{Tape: tape, Played: all.played(tape.Meeting), tally: tally, meeting: &c.Meetings[tape.Meeting], timeline: timeline}
		if tape.Failure != "" {
			tally.Checked++
			tally.Violate("the recording of %s: %s", j.meeting.Name, tape.Failure)
			continue
		}
		stage := j.checkPictures(j.Pictures, j.showsStage)
		j.checkPanels(stage)
		j.checkWhole("the stage", j.Stage, stage, stageGrace)
		j.checkWhole("speech", j.Speech, j.checkSounds(), 0)
		j.checkOrder()
		tape.measureSkew(tape.Pictures, &skew)
		for _, face := range tape.facesBySender() {
			tape.measureSkew(face, &skew)
		}
		figures.Ready, figures.Lacking = max(figures.Ready, audit.Millis(tape.Ready.Sub(tape.Stop))), max(figures.Lacking, audit.Millis(j.lacking))
	}
	figures.Skew = skew.Summary()
	figures.Panels, figures.Changes = all.panelFigures(timeline)
	return &figures
}

func (j *tapeJudge) violate(at mono.Time, format string, args ...any) {
	j.tally.Violate("%s: the recording of %s "+format, append([]any{j.timeline.Stamp(at), j.meeting.Name}, args...)...)
}

// checkPictures gives the senders of the decodable ones that belong, by tick.
func (j *tapeJudge) checkPictures(pictures []Taped[synth.Tag], belongs func(Taped[synth.Tag]) bool) map[int]*Playing {
	type stream struct {
		sender int
		layer  protocol.Layer
	}
	has, frames := map[int]*Playing{}, map[stream]uint32{}
	var playing stream
	var decodable uint8 // as in a chain
	for _, picture := range pictures {
		tag, own := picture.Sample, stream{picture.Sample.Sender, picture.Sample.Layer}
		j.tally.Checked++
		if last, had := frames[own]; had && tag.Frame <= last {
			j.violate(tag.Captured, "has frame %d of sender %d's %s layer after frame %d", tag.Frame, tag.Sender, tag.Layer, frames[own])
			continue
		}
		if own != playing { // one decoder plays them all
			decodable = 0
		}
		decodable <<= tag.Frame - frames[own]
		playing, frames[own] = own, tag.Frame
		if decodable>>1&tag.Needs == tag.Needs {
			decodable |= 1
			if belongs(picture) {
				playingAt(has, tapeTickOf(tag.Captured), tag.Sender)
			}
		}
	}
	return has
}

// mayHaveStage reports whether a sender has the floor within stageGrace of an instant.
func (j *tapeJudge) mayHaveStage(sender int, at mono.Time) bool {
	may := sender == j.meeting.Opening
	for _, change := range j.meeting.Switches {
		since := at.Sub(j.timeline.Start.Add(change.At))
		if since > -stageGrace {
			may = change.Sender == sender || may && since < stageGrace
		}
	}
	return may || j.meeting.Seats == 1
}

// checkOrder wants the stage not to go back in time, as it could in another layer or from another sender.
func (j *tapeJudge) checkOrder() {
	var last mono.Time
	for i, picture := range j.Pictures {
		if leadsUp(j.Pictures, i) {
			continue
		}
		if back := last.Sub(picture.Sample.Captured); back >= mostLacking {
			j.violate(last, "goes back by %v, to sender %d's %s layer, at %v of its own time", back, picture.Sample.Sender, picture.Sample.Layer, picture.At)
		}
		last = picture.Sample.Captured
	}
}

// leadsUp reports whether a picture is only there so that the next can be decoded.
func leadsUp(pictures []Taped[synth.Tag], i int) bool {
	return i+1 < len(pictures) && pictures[i+1].At-pictures[i].At <= 2*time.Millisecond
}

func (j *tapeJudge) checkSounds() map[int]*Playing {
	has, last := map[int]*Playing{}, map[int]uint32{}
	for _, taped := range j.Sounds {
		sound := taped.Sample
		j.tally.Checked++
		if sound.Seq <= last[sound.Sender] {
			j.violate(sound.Captured, "has packet %d of sender %d's voice after packet %d", sound.Seq, sound.Sender, last[sound.Sender])
		}
		last[sound.Sender] = sound.Seq
		playingAt(has, tapeTickOf(sound.Captured), sound.Sender)
	}
	return has
}

// checkWhole looks for what most attendees played, and the recording lacks. It may have a sender whom they played within a grace.
// A lack lasts from its first tick to its last, less any freeze of their own.
func (j *tapeJudge) checkWhole(what string, played, has map[int]*Playing, grace time.Duration) {
	var lack time.Duration
	var since, last int
	end := func() {
		j.lacking = max(j.lacking, lack)
		if lack >= mostLacking {
			j.violate(mono.Time(since)*mono.Time(tapeTick), "lacks %v of %s, which most wired attendees played", lack, what)
		}
		lack = 0
	}
	ticks := slices.AppendSeq(slices.Collect(maps.Keys(played)), maps.Keys(has))
	slices.Sort(ticks)
	for _, tick := range slices.Compact(ticks) {
		due := tick > tapeTickOf(j.Start) && tick < tapeTickOf(j.Stop) && j.mostPlayed(played[tick], tick)
		if due {
			j.tally.Checked++
		}
		switch step := time.Duration(tick-last) * tapeTick; {
		case matches(has[tick], played, tick-int(grace/tapeTick), tick):
			end()
		case !due:
		case lack == 0:
			lack, since, last = tapeTick, tick, tick
		case step <= freeze:
			lack, last = lack+step, tick
		default:
			lack, last = lack+tapeTick, tick
		}
	}
	end()
}

func (p *Played) mostPlayed(playing *Playing, tick int) bool {
	present := 0
	for _, stay := range p.Stays {
		if stay[0] <= tick && tick <= stay[1] {
			present++
		}
	}
	return playing != nil && 2*playing.Attendees > present
}

func matches(has *Playing, played map[int]*Playing, first, last int) bool {
	for tick := first; has != nil && tick <= last; tick++ {
		if p := played[tick]; p != nil && slices.ContainsFunc(has.Senders, func(sender int) bool { return slices.Contains(p.Senders, sender) }) {
			return true
		}
	}
	return false
}

// measureSkew compares each picture's delay with that of the sound of its sender that plays beside it.
func (t *Tape) measureSkew(pictures []Taped[synth.Tag], skew *audit.Distribution) {
	sounds, last := t.Sounds, map[int]Taped[synth.Sound]{}
	for i, picture := range pictures {
		if leadsUp(pictures, i) {
			continue
		}
		for ; len(sounds) > 0 && sounds[0].At <= picture.At; sounds = sounds[1:] {
			last[sounds[0].Sample.Sender] = sounds[0]
		}
		if sound, heard := last[picture.Sample.Sender]; heard && picture.At-sound.At <= synth.SoundInterval {
			skew.AddDuration((picture.At - sound.At - picture.Sample.Captured.Sub(sound.Sample.Captured)).Abs())
		}
	}
}
