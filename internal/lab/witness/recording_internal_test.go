package witness

import (
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/synth"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func TestRecordingWholeCanFail(t *testing.T) {
	without := func(from, to int) func(*Tape) {
		return func(tape *Tape) {
			tape.Pictures, tape.Sounds = slices.Delete(tape.Pictures, from, to), slices.Delete(tape.Sounds, from, to)
		}
	}
	for name, test := range map[string]struct {
		spoil func(*Tape)
		want  string
	}{
		"whole":                   {func(*Tape) {}, ""},
		"160 ms lacking":          {without(46, 50), ""},
		"what few played lacking": {without(150, 175), ""},
		"200 ms lacking":          {without(45, 50), "lacks 200ms of the stage"},
		"its start lacking":       {without(0, 25), "of the stage"},
		"its end lacking":         {without(240, 250), "of speech"},
		"sound lacking":           {func(tape *Tape) { tape.Sounds = slices.Delete(tape.Sounds, 60, 65) }, "lacks 200ms of speech"},
		"a keyframe lacking":      {without(50, 51), "lacks 1s of the stage"},
		"a picture twice":         {func(tape *Tape) { tape.Pictures = slices.Insert(tape.Pictures, 9, tape.Pictures[9]) }, "has frame 10"},
		"sound out of order":      {func(tape *Tape) { slices.Reverse(tape.Sounds[8:10]) }, "after packet 10"},
		"not ready":               {func(tape *Tape) { tape.Failure = "it is not ready" }, "not ready"},
		"a second again in another layer": {func(tape *Tape) {
			again := slices.Clone(tape.Pictures[100:125])
			for i := range again {
				again[i].Sample.Layer++
			}
			tape.Pictures = slices.Insert(tape.Pictures, 125, again...)
			for i := 125; i < len(tape.Pictures); i++ {
				tape.Pictures[i].At += time.Second
			}
		}, "goes back by 960ms"},
		"another on stage": {func(tape *Tape) {
			for i := 100; i < 125; i++ {
				tape.Pictures[i].Sample.Sender = 2
			}
		}, "lacks 1s of the stage"},
	} {
		hosts, tape := []*Records{{}, {}, {}}, &Tape{Start: mono.Time(time.Second), Stop: mono.Time(11 * time.Second)}
		for i := range uint32(250) {
			at := time.Duration(i) * tapeTick
			captured := tape.Start.Add(at)
			tape.Pictures = append(tape.Pictures, Taped[synth.Tag]{at, synth.Tag{Sender: 1, Frame: i + 1, Captured: captured, Needs: uint8(min(1, i%25))}})
			tape.Sounds = append(tape.Sounds, Taped[synth.Sound]{at, synth.Sound{Sender: 1, Seq: i + 1, Captured: captured}})
			for host, records := range hosts {
				if stage, speech := records.played(0).stage(), records.played(0).speech(); host == 0 || i < 150 || i >= 175 {
					stage.play(1, captured)
					speech.play(1, captured)
				}
			}
		}
		for _, records := range hosts {
			records.played(0).stay(tape.Start, tape.Stop)
		}
		test.spoil(tape)
		var tally audit.Tally
		JudgeTapes(&cast.Cast{Meetings: []cast.Meeting{{Meeting: new(scenario.Meeting), Opening: 1}}}, audit.Timeline{}, []*Tape{tape}, &tally, hosts...)
		if got := strings.Join(tally.Examples, "; "); tally.Checked == 0 || (got == "") != (test.want == "") || !strings.Contains(got, test.want) {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}

// The floor goes from sender 0 to sender 1 at 2 s. The attendee has both as tiles, and the second from 2.5 s.
func TestARecordingMayKeepTheLastSpeakerForASecond(t *testing.T) {
	for name, test := range map[string]struct {
		changes, freezes time.Duration // the recording's stage, and the new speaker for everybody
		want             int64
	}{
		"within the second":         {2900 * ms, time.Hour, 0},
		"after it":                  {3400 * ms, time.Hour, 1},
		"a tile outlasts the stage": {2500 * ms, 2600 * ms, 0},
	} {
		r := newRig(t, func(s *scenario.Scenario) { s.Meetings[0].Record, s.Meetings[0].Attendees = true, []int{1, 0} })
		r.cast.Meetings[0].Opening, r.cast.Meetings[0].Switches = 0, []cast.Switch{{At: 2 * time.Second, Sender: 1}}
		v, tape := r.watch(stage, tile), &Tape{Start: at(0), Stop: at(5 * time.Second)}
		for now := time.Duration(0); now < 5*time.Second; now += tapeTick {
			for sender, plays := range []bool{true, now >= 2500*ms && now < test.freezes} {
				if plays {
					handUp(v, now, r.frame(Want{Sender: sender}, now, true)...)
				}
				if plays && (sender == 1) == (now >= test.changes) {
					tag := synth.Tag{Sender: sender, Frame: uint32(now / tapeTick), Captured: at(now)}
					tape.Pictures = append(tape.Pictures, Taped[synth.Tag]{now, tag})
				}
			}
		}
		v.Close(tape.Stop)
		var tally audit.Tally
		JudgeTapes(r.cast, r.timeline, []*Tape{tape}, &tally, r.collector.Close())
		if tally.Violations != test.want {
			t.Errorf("%s: got %+v", name, tally)
		}
	}
}

func TestRecordingWholeIsOwedAScreenAndItsFace(t *testing.T) {
	const face, screen = 1, 2
	for want, spoil := range map[string]func(*Tape){
		"":                               func(*Tape) {},
		"lacks 200ms of sender 1's face": func(tape *Tape) { tape.Faces = slices.Delete(tape.Faces, 100, 105) },
		"lacks 200ms of the stage":       func(tape *Tape) { tape.Pictures = slices.Delete(tape.Pictures, 100, 105) },
		"of the stage": func(tape *Tape) { // which is stored, but has no place
			tape.Shots = append(tape.Shots, Taped[[]protocol.SourceID]{5 * time.Second, []protocol.SourceID{face}})
		},
	} {
		records, start, stop := new(Records), mono.Time(time.Second), mono.Time(11*time.Second)
		tape := &Tape{Start: start, Stop: stop, Shots: []Taped[[]protocol.SourceID]{{0, []protocol.SourceID{StagePlace, face}}}}
		tape.Panels = []TapedPanel{{Layout: protocol.ScreenLayout, Senders: []int{face, screen}, Set: [2]mono.Time{start, start}, Ended: [2]mono.Time{stop, stop}}}
		records.played(0).stay(start, stop)
		beside, stage := records.played(0).face(face), records.played(0).stage()
		for i := range uint32(250) {
			at := time.Duration(i) * tapeTick
			tape.Faces = append(tape.Faces, Taped[synth.Tag]{at, synth.Tag{Sender: face, Source: face, Frame: i, Captured: start.Add(at)}})
			tape.Pictures = append(tape.Pictures, Taped[synth.Tag]{at, synth.Tag{Sender: screen, Source: screen, Frame: i, Captured: start.Add(at)}})
			beside.play(face, start.Add(at))
			stage.play(screen, start.Add(at))
		}
		spoil(tape)
		var tally audit.Tally
		JudgeTapes(&cast.Cast{Meetings: []cast.Meeting{{Meeting: new(scenario.Meeting), Opening: screen}}}, audit.Timeline{}, []*Tape{tape}, &tally, records)
		if got := strings.Join(tally.Examples, "; "); (got == "") != (want == "") || !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestRecordingWholeIsOwedEachFaceOfAPanel(t *testing.T) {
	for want, spoil := range map[string]func(*Tape){
		"":                               func(*Tape) {},
		"lacks 200ms of sender 2's face": func(tape *Tape) { tape.Faces = slices.Delete(tape.Faces, 350, 355) },
		"of sender 1's face": func(tape *Tape) {
			tape.Shots = append(tape.Shots, Taped[[]protocol.SourceID]{5 * time.Second, []protocol.SourceID{2}})
		},
		"of the stage": func(tape *Tape) { // as the panel begins
			tape.Faces = slices.DeleteFunc(tape.Faces, func(face Taped[synth.Tag]) bool { return face.At < 400*time.Millisecond })
		},
		"has frame 100": func(tape *Tape) { tape.Faces = slices.Insert(tape.Faces, 100, tape.Faces[100]) },
		"sender 3, who is off air": func(tape *Tape) {
			tape.Sounds = []Taped[synth.Sound]{{0, synth.Sound{Sender: 3, Seq: 1, Captured: mono.Time(5 * time.Second)}}}
		},
	} {
		records, start, stop := new(Records), mono.Time(time.Second), mono.Time(11*time.Second)
		tape := &Tape{Start: start, Stop: stop, Shots: []Taped[[]protocol.SourceID]{{0, []protocol.SourceID{1, 2}}}}
		tape.Panels = []TapedPanel{{Senders: []int{1, 2}, Set: [2]mono.Time{start, start}, Ended: [2]mono.Time{stop, stop}}}
		records.played(0).stay(start, stop)
		for sender := 1; sender <= 2; sender++ {
			face, stage := records.played(0).face(sender), records.played(0).stage()
			for i := range uint32(250) {
				at := time.Duration(i) * tapeTick
				tape.Faces = append(tape.Faces, Taped[synth.Tag]{at, synth.Tag{Sender: sender, Source: protocol.SourceID(sender), Frame: i, Captured: start.Add(at)}})
				face.play(sender, start.Add(at))
				stage.play(sender, start.Add(at))
			}
		}
		spoil(tape)
		var tally audit.Tally
		JudgeTapes(&cast.Cast{Meetings: []cast.Meeting{{Meeting: new(scenario.Meeting)}}}, audit.Timeline{}, []*Tape{tape}, &tally, records)
		if got := strings.Join(tally.Examples, "; "); (got == "") != (want == "") || !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
