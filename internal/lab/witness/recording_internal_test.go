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
		JudgeTapes(&cast.Cast{Meetings: []cast.Meeting{{Meeting: new(scenario.Meeting)}}}, audit.Timeline{}, []*Tape{tape}, &tally, hosts...)
		if got := strings.Join(tally.Examples, "; "); tally.Checked == 0 || (got == "") != (test.want == "") || !strings.Contains(got, test.want) {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}
