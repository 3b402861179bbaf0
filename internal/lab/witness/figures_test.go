package witness

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
)

// switching returns an attendee that has heard of a switch at 1 s and asked for the new speaker.
// The next switch is at 3 s.
func switching(r *rig) *Viewer {
	r.cast.Meetings[0].Switches = []cast.Switch{{At: time.Second, Sender: 0}, {At: 3 * time.Second, Sender: 2}}
	v := r.watch(Want{2, protocol.High})
	v.HeardFloor(at(1040*ms), 0)
	v.Want(at(1040*ms), []Want{stage})
	v.AskedForStage(at(1040*ms), at(1047*ms))
	return v
}

func TestSwitchWait(t *testing.T) {
	const miss, end = -1, 3 * time.Second
	for name, test := range map[string]struct {
		play func(*rig, *Viewer)
		wait float64
	}{
		"served": {func(r *rig, v *Viewer) { r.play(v, 1100*ms, end, stage) }, 100},
		"a frame from before the switch": {func(r *rig, v *Viewer) {
			handUp(v, 1050*ms, r.frame(stage, 990*ms, true)...)
			r.play(v, 1100*ms, end, stage)
		}, 100},
		"a keyframe with a hole": {func(r *rig, v *Viewer) {
			packets := r.frame(stage, 1010*ms, true)
			handUp(v, 1050*ms, append(packets[:1], packets[2:]...)...)
			handUp(v, 1100*ms, r.frame(stage, 1060*ms, false)...)
			r.play(v, 1150*ms, end, stage)
		}, 150},
		"a lower layer first": {func(r *rig, v *Viewer) {
			r.play(v, 1050*ms, 1300*ms, Want{0, protocol.Low})
			r.play(v, 1300*ms, end, stage)
		}, 300},
		"a freeze within 500 ms": {func(r *rig, v *Viewer) {
			r.play(v, 1100*ms, 1600*ms, stage)
			r.play(v, 1800*ms, end, stage)
		}, 800},
		"a freeze after 500 ms": {func(r *rig, v *Viewer) {
			r.play(v, 1100*ms, 1650*ms, stage)
			r.play(v, 2000*ms, end, stage)
		}, 100},
		"not before the next": {func(r *rig, v *Viewer) { r.play(v, 3050*ms, 3100*ms, stage) }, miss},
		"lowered": {func(r *rig, v *Viewer) {
			v.Notice(at(1050*ms), 0, protocol.TrunkCongested)
			r.play(v, 1100*ms, end, stage)
		}, miss},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			test.play(r, switching(r))
			f := r.finish(3100 * ms)
			if f.SwitchExcess.Count != 1 || (f.SwitchMisses == 1) != (test.wait == miss) {
				t.Fatalf("got %d samples and %d misses", f.SwitchExcess.Count, f.SwitchMisses)
			}
			if test.wait != miss {
				r.near("the wait", f.SwitchWait.P99, test.wait)
				r.near("the excess", f.SwitchExcess.P99, test.wait-30)
				s := f.SlowStages
				r.near("the sum of the stages", new(s.Request+s.Capture+s.Transit+s.Assembly+s.Freeze), test.wait-30)
				r.near("the notice", f.Switches[0].Regions[0].Notice.Max, 40)
				r.near("the lab's lateness", &s.LabLate, 7)
				r.near("the time to serve", &s.Serve, s.Transit+30-47)
				if (s.Froze == 1) != (s.Freeze > 0) || len(s.Relays) != 1 || len(s.Views) != 1 || s.Switches[0] != (Count{"1s", 1}) {
					t.Errorf("the slowest are %+v", s)
				}
			}
		})
	}
}

func TestOtherSwitchesAreReportedApart(t *testing.T) {
	for name, edit := range map[string]func(*scenario.Scenario){
		"a thin last mile": func(s *scenario.Scenario) { s.Meetings[0].Views[0].Access.Capacity = 2 * units.Mbps },
		"a fault":          events(scenario.Event{Kind: scenario.Crash, At: 2900 * ms, Victim: "east-2"}),
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, edit)
			r.play(switching(r), 1200*ms, 2900*ms, Want{0, protocol.Low})
			for index := range r.cast.Scenario.Events {
				r.strike(index)
			}
			f := r.finish(3100 * ms)
			if f.SwitchExcess.Count != 0 {
				t.Errorf("%d samples count for the excess", f.SwitchExcess.Count)
			}
			r.near("the other wait", f.SwitchOtherWait.Max, 200)
		})
	}
}

func TestSharesOfCalmTime(t *testing.T) {
	r := newRig(t, events(scenario.Event{Kind: scenario.Crash, At: 10 * time.Second, Victim: "east-2"}))
	v := r.watch(stage)
	r.play(v, 100*ms, 2050*ms, stage)
	r.play(v, 3000*ms, 5000*ms, stage) // after a freeze of 1 s
	r.play(v, 5000*ms, 7000*ms, Want{0, protocol.Medium})
	r.play(v, 7000*ms, 10050*ms, stage)
	r.strike(0)
	r.play(v, 12*time.Second, 13*time.Second, stage) // this freeze is not in calm time
	f := r.finish(13 * time.Second)
	r.near("the frozen share", f.FrozenShare.Max, 1.0/10)
	r.near("the asked-layer share", f.AskedLayerShare, 6.0/9)
	r.near("the delay over the floor", f.StageDelay.Max, 0)
	r.near("the join", f.Join.Max, 200)
	r.near("the resume", f.ResumeSurviving.Max, 2000)
}

func TestTheStagesResumeLeavesTilesOut(t *testing.T) {
	for _, victim := range []string{"west-1", "east-2"} { // its own relay, and another
		r := newRig(t, events(crash(victim, 0)))
		v := r.watch(stage, tile)
		r.play(v, 0, fault, stage, tile)
		r.strike(0)
		r.play(v, fault+400*ms, fault+900*ms, stage)
		r.play(v, fault+900*ms, fault+4*time.Second, stage, tile)
		f := r.finish(fault + 4*time.Second)
		r.near("the stage's resume", f.ResumeStage.Max, 400)
		if all := f.ResumeSurviving.Count + f.ResumeDisplaced.Count; f.ResumeStage.Count != 1 || all != 2 {
			t.Errorf("%d of %d resumes are the stage's", f.ResumeStage.Count, all)
		}
	}
}

func TestSqueezeRecovery(t *testing.T) {
	r := newRig(t, events(scenario.Event{
		Kind: scenario.SetTrunk, At: time.Second, Lasts: 3 * time.Second, Set: scenario.ShapeChange{Capacity: new(units.Mbps)},
	}))
	v, lowered := r.watch(stage, tile), Want{0, protocol.Low}
	r.play(v, 0, 4*time.Second, lowered, tile)
	v.EventEnded(r.strike(0))
	r.play(v, 4*time.Second, 5500*ms, lowered, tile)
	r.play(v, 5500*ms, 6*time.Second, stage, tile)
	r.near("the recovery", r.finish(6*time.Second).SqueezeRecover.Max, 1500)
}

func TestOnlyTheFirstAndLastAskerAreFacts(t *testing.T) {
	r := newRig(t, nil)
	first, second := r.watch(stage), r.watch(stage)
	first.Home(at(time.Second), Nowhere)
	second.Close(at(2 * time.Second))
	asks := r.collector.TakeFacts().Asks
	if len(asks) != 2 || asks[0].Change != 1 || asks[0].At != at(0) || asks[1].Change != -1 || asks[1].At != at(2*time.Second) ||
		asks[0].Relay != west1 || asks[0].Source.ID != idOf(0) || asks[0].Layer != protocol.High {
		t.Errorf("got %+v", asks)
	}
}

func TestASenderLeftOffTheListLowersTheAskedLayerShare(t *testing.T) {
	r := newRig(t, nil)
	r.play(r.watch(stage, Want{Sender: cast.Nobody}), 0, 5*time.Second, stage)
	r.near("the asked-layer share", r.finish(5*time.Second).AskedLayerShare, 0.5)
}

func TestATokenAloneAsksNothingUntilItsRelayKnowsTheView(t *testing.T) {
	r := newRig(t, nil)
	v := r.watch(stage)
	v.Unheard()
	v.Home(at(time.Second), west2)
	handUp(v, 2*time.Second, r.frame(stage, 0, true)...)
	if asks := r.collector.TakeFacts().Asks; len(asks) != 3 || asks[1].Change != -1 || asks[2].Relay != west2 || asks[2].At != at(2*time.Second) {
		t.Errorf("got %+v", asks)
	}
}

func TestFiguresOfTheWholeRun(t *testing.T) {
	const second = time.Second
	r := newRig(t, func(s *scenario.Scenario) {
		s.Duration = 11 * second
		s.Events = []scenario.Event{crash("east-2", 5*second), {Kind: scenario.Pause, At: 6 * second, Victim: "west-2", Lasts: second}}
	})
	r.cast.Meetings[0].Opening, r.cast.Meetings[0].Switches = 0, []cast.Switch{{At: 6 * second, Sender: 2}}
	v, lowered := r.watch(stage, tile), Want{2, protocol.Low}
	r.play(v, 0, 2050*ms, stage) // the tile never starts
	r.strike(0)
	r.play(v, 3*second, 6*second, stage)
	r.strike(1)
	r.play(v, 6*second, 8*second, stage) // the last speaker is the stage for a second more
	v.Want(at(8*second), []Want{{2, protocol.High}, tile})
	v.Home(at(8*second), west2)
	r.play(v, 8*second, 11*second, lowered)
	f := r.finish(11 * second)

	r.near("the switch's excess", f.SwitchAllExcess.Max, 1970)
	r.near("the asked-layer share", f.AskedLayerAllShare, 6.0/(7+2+10))
	r.near("the stage's share", f.StageAllShare, 1-(1+1.05)/10.1)
	r.near("the frozen seconds", &f.FrozenSeconds, 1+10)
	r.near("the crash's frozen seconds", &f.Events[0].FrozenSeconds, 1+3)
	r.near("the crash's stage share", f.Events[0].StageAllShare, 2.0/3)
	r.near("the pause's frozen seconds", &f.Events[1].FrozenSeconds, 4)
	r.near("the pause's stage share", f.Events[1].StageAllShare, 1-1.05/4)
	r.near("the load spread at the start", f.LoadSpreadStart, 2)
	r.near("the load spread at the end", f.LoadSpreadEnd, 2)
}

func TestASwitchThatNeverComesIsAMissUnlessNoPathWasLeft(t *testing.T) {
	for loss, samples := range map[float64]int64{0.5: 2, 1: 0} {
		r := newRig(t, events(scenario.Event{Kind: scenario.SetTrunk, Set: scenario.ShapeChange{Loss: new(loss)}}))
		r.strike(0)
		switching(r)
		if all := r.finish(20 * time.Second).SwitchAllExcess; all.Count != samples || all.P50 != nil {
			t.Errorf("with a loss of %v: %+v", loss, all)
		}
	}
}
