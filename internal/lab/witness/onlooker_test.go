package witness

import (
	"math"
	"testing"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/synth"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func TestAnOnlookersFigures(t *testing.T) {
	const ms = time.Millisecond
	s, err := scenario.Parse("onlooker", []byte(`
{name: x, duration: 20s, regions: {east: 2}, events: [{at: 12s, crash: east-1}],
 meetings: [{name: m, attendees: {east: 1}, senders: {east: 3}, sender_access: {delay: 10ms}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	c, start := cast.New(s), mono.Time(time.Minute)
	// Sender 0 takes the floor and plays 100 ms later. Sender 2 takes it and never plays.
	c.Meetings[0].Opening, c.Meetings[0].Switches = 1, []cast.Switch{{At: 2 * time.Second}, {At: 6 * time.Second, Sender: 2}, {At: 8 * time.Second}}
	crash := audit.Event{Kind: scenario.Crash, Relay: "east-1", Start: start.Add(12 * time.Second)}
	var o Onlooker
	for at := time.Duration(0); at <= s.Duration; at += 50 * ms {
		if at > 9000*ms && at < 9850*ms || at > 12000*ms && at < 12700*ms {
			continue
		}
		tag := synth.Tag{Layer: protocol.High, Captured: start.Add(at - 30*ms)}
		if at < 2100*ms {
			tag.Sender = 1
		}
		o.Frames = append(o.Frames, Sighting{At: start.Add(at), Relay: "east-1", Tag: tag})
	}
	f := JudgeOnlookers(c, audit.Timeline{Start: start}.With(crash), start.Add(s.Duration), []Onlooker{o})
	for name, figure := range map[string][2]*float64{
		"wait": {f.SwitchWait.P50, new(100.0)}, "excess": {f.SwitchExcess.P50, new(90.0)},
		"frozen": {f.FrozenShare.Max, new(0.05)}, "resume": {f.ResumeDisplaced.Max, new(700.0)},
	} {
		if got, want := figure[0], *figure[1]; got == nil || math.Abs(*got/want-1) > 0.01 {
			t.Errorf("%s is not %v: %+v", name, want, f)
		}
	}
	if f.SwitchMisses != 1 || f.SwitchWait.Count != 2 || f.ResumeSurviving.Count != 0 {
		t.Errorf("the counts are wrong: %+v", f)
	}
}
