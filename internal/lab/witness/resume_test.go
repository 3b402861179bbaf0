package witness

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
)

const fault = 2 * time.Second

func crash(relay string, lasts time.Duration) scenario.Event {
	return scenario.Event{Kind: scenario.Crash, At: fault, Victim: relay, Lasts: lasts}
}

func TestResume(t *testing.T) {
	const never = time.Hour
	cut := scenario.Event{Kind: scenario.SetTrunk, At: fault, Set: scenario.ShapeChange{Loss: new(1.0)}}
	squeeze := scenario.Event{Kind: scenario.SetTrunk, At: fault, Set: scenario.ShapeChange{Capacity: new(200 * units.Kbps)}}
	split := func(sides ...[]string) scenario.Event {
		return scenario.Event{Kind: scenario.Partition, At: fault, Sides: sides}
	}
	const back = 5 * time.Second
	all := events(crash("east-1", back), crash("east-2", back), crash("west-1", back), crash("west-2", back))
	late := []string{"2.000s attendee-0 on west-1", "sender-0 (east)"}
	for name, test := range map[string]struct {
		edit    func(*scenario.Scenario)
		resumes time.Duration
		notice  protocol.Reason
		words   []string
	}{
		"in time":                     {events(crash("east-1", 0)), 2950 * ms, "", nil},
		"late":                        {events(crash("east-1", 0)), 3050 * ms, "", append(late, "only after 3.05s")},
		"never":                       {events(crash("west-1", 0)), never, "", append(late, "never played")},
		"a notice with a path left":   {events(crash("east-1", 0)), never, protocol.SourceUnreachable, late},
		"falsely said to have ended":  {events(crash("east-1", 0)), never, Gone, late},
		"a notice, while isolated":    {events(scenario.Event{Kind: scenario.Isolate, At: fault, Victim: "west-1"}), never, protocol.SourceUnreachable, late},
		"a notice with a way round":   {events(split([]string{"east-1"}, []string{"west-1"})), never, protocol.SourceUnreachable, late},
		"a notice of false crowding":  {events(crash("east-1", 0)), never, protocol.LastMileCongested, late},
		"a cut with a notice":         {events(cut), never, protocol.SourceUnreachable, nil},
		"a cut with no notice":        {events(cut), never, "", append(late, "no notice")},
		"a partition with a notice":   {events(split([]string{"east-1", "east-2"}, []string{"west-1", "west-2"})), never, protocol.SourceUnreachable, nil},
		"no capacity, with a notice":  {events(crash("east-1", 0), squeeze), never, protocol.TrunkCongested, nil},
		"from when a relay is back":   {all, back + 2950*ms, "", nil},
		"late after a relay was back": {all, back + 3050*ms, "", []string{"7.000s attendee-0 on west-1", "sender-0 (east)"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, test.edit)
			v := r.watch(stage)
			r.play(v, 0, fault, stage)
			r.strike(0)
			r.viewers = nil // one event's probe is enough
			for index := 1; index < len(r.cast.Scenario.Events); index++ {
				r.strike(index)
			}
			r.viewers = []*Viewer{v}
			handUp(v, fault+10*ms, r.frame(stage, fault-ms, false)...) // was on its way
			v.Notice(at(fault+time.Second), stage.Sender, test.notice)
			r.play(v, fault+test.resumes, 15*time.Second, stage)
			r.finish(15 * time.Second)
			r.expect(audit.Resume3s, test.words...)
		})
	}
}

func TestResumeIsExcusedByTheEndOfItsSource(t *testing.T) {
	r := newRig(t, events(crash("east-1", 0)))
	r.cast.Senders[0].Leaves = fault + time.Second
	v := r.watch(stage)
	r.play(v, 0, fault, stage)
	r.strike(0)
	v.Listed(at(fault+1100*ms), 0, idOf(0), false)
	r.finish(10 * time.Second)
	r.expect(audit.Resume3s)
}

func TestResumeIsPerSlotAndNeedsADecodableFrame(t *testing.T) {
	r := newRig(t, events(crash("west-1", 0)))
	v, next := r.watch(stage, tile), Want{2, protocol.High}
	r.play(v, 0, fault, stage, tile)
	r.strike(0)
	r.frame(tile, fault, false) // lost, which breaks the chain
	v.Want(at(fault+500*ms), []Want{next, tile})
	for now := fault + time.Second; now < 10*time.Second; now += frameTime {
		handUp(v, now, r.frame(next, now, false)...)
		handUp(v, now, r.frame(tile, now, false)...)
	}
	figures := r.finish(10 * time.Second)
	r.expect(audit.Resume3s, "sender-1", "never played")
	r.near("the stage's resume", figures.ResumeDisplaced.P50, 1000)
}

func TestAFreezeLateInADrainCounts(t *testing.T) {
	r := newRig(t, events(scenario.Event{Kind: scenario.Drain, At: fault, Victim: "east-1"}))
	v := r.watch(stage)
	r.play(v, 0, fault, stage)
	r.strike(0)
	r.play(v, fault, fault+time.Second, stage)
	r.play(v, fault+4*time.Second, 10*time.Second, stage)
	r.finish(10 * time.Second)
	r.expect(audit.Resume3s, "drain east-1", "only after 4s")
}

func TestSubscriptionsAreExplained(t *testing.T) {
	lowered := Want{stage.Sender, protocol.Low}
	for name, test := range map[string]struct {
		plays  []Want
		notice protocol.Reason
		words  []string
	}{
		"as asked":          {[]Want{stage}, "", nil},
		"lowered, and told": {[]Want{lowered}, protocol.TrunkCongested, nil},
		"lowered":           {[]Want{lowered}, "", []string{"attendee-0 on west-1", "low instead of high"}},
		"silent, and told":  {nil, protocol.SourceStalled, nil},
		"silent":            {nil, "", []string{"no media of sender-0"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			v := r.watch(stage)
			v.Notice(at(100*ms), stage.Sender, protocol.TrunkCongested) // an old notice excuses nothing
			v.Notice(at(200*ms), stage.Sender, "")
			r.play(v, 200*ms, time.Second, stage)
			r.play(v, time.Second, 2*time.Second, test.plays...)
			v.Notice(at(2*time.Second), stage.Sender, test.notice)
			r.play(v, 2*time.Second, 10*time.Second, test.plays...)
			r.expect(audit.ExplicitRefusal, test.words...)
		})
	}
}

func TestAClientWhoseRegionIsLostIsJudgedWhereItLands(t *testing.T) {
	const north1 = 4
	for lands, words := range map[int][]string{north1: nil, east2: {"never played"}, west1: {"never played"}} {
		r := newRig(t, func(s *scenario.Scenario) {
			s.Regions = append(s.Regions, scenario.Region{Name: "north", Relays: 1})
			s.Trunks = append(s.Trunks, scenario.Trunk{Between: [2]int{1, 2}})
			s.Events = []scenario.Event{crash("west-2", 0), {Kind: scenario.Isolate, At: fault, Victim: "west-1"}}
		})
		r.strike(0)
		v := r.watch(stage)
		r.strike(1)
		v.Home(at(fault+500*ms), lands)
		v.Notice(at(fault+time.Second), stage.Sender, protocol.SourceUnreachable)
		r.finish(10 * time.Second)
		r.expect(audit.Resume3s, words...)
	}
}

func TestASlotThatHasEmptiedIsJudgedByItsLastSource(t *testing.T) {
	const back = 5 * time.Second
	for leaves, words := range map[time.Duration][]string{fault + 100*ms: nil, 0: {"never played"}} {
		r := newRig(t, events(crash("east-1", back), crash("east-2", back), crash("west-1", back), crash("west-2", back)))
		r.cast.Senders[0].Leaves, r.cast.Meetings[0].Opening = leaves, 0
		for index := range 3 {
			r.strike(index)
		}
		v := r.watch(stage)
		r.strike(3)
		v.Listed(at(fault+200*ms), 0, idOf(0), false)
		v.Want(at(fault+201*ms), []Want{{Sender: cast.Nobody}})
		r.finish(15 * time.Second)
		r.expect(audit.Resume3s, words...)
	}
}

func TestANoticeMustComeInTheThreeSecondsAfterARelayIsBack(t *testing.T) {
	const back = 5 * time.Second
	for noticed, words := range map[time.Duration][]string{back + time.Second: nil, back + 3100*ms: {"no notice"}} {
		r := newRig(t, events(crash("east-1", back), crash("east-2", back), crash("west-1", back), crash("west-2", back)))
		r.cast.Senders[0].Leaves = fault + time.Second
		for index := range 3 {
			r.strike(index)
		}
		v := r.watch(stage)
		r.strike(3)
		v.Listed(at(fault+noticed), 0, idOf(0), false)
		r.finish(15 * time.Second)
		r.expect(audit.Resume3s, words...)
	}
}

func TestASlotIsJudgedAtAllTimes(t *testing.T) {
	const second = time.Second
	cut := events(scenario.Event{Kind: scenario.SetTrunk, At: fault, Lasts: 5 * second, Set: scenario.ShapeChange{Loss: new(1.0)}})
	for name, test := range map[string]struct {
		edit         func(*scenario.Scenario)
		stops, plays time.Duration
		words        []string
	}{
		"a short stop with no fault": {nil, fault, fault + 2900*ms, nil},
		"a long one":                 {nil, fault, fault + 3*second, []string{"1.950s", "only after 3.05s"}},
		"long after it had resumed":  {events(crash("east-2", 5*second)), 8 * second, 12 * second, []string{"after the end of crash east-2"}},
		"back soon after a cut":      {cut, fault, 9900 * ms, nil},
		"back late after a cut":      {cut, fault, 10100 * ms, []string{"7.000s", "after the end of trunk", "source_unreachable"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, test.edit)
			v := r.watch(stage)
			r.play(v, 0, fault, stage)
			for index := range r.cast.Scenario.Events {
				r.strike(index)
			}
			r.play(v, fault, test.stops, stage)
			v.Notice(at(test.stops+second), stage.Sender, protocol.SourceUnreachable)
			r.play(v, test.plays, 15*second, stage)
			r.finish(15 * second)
			r.expect(audit.Resume3s, test.words...)
		})
	}
}

func TestAnOldFrameDoesNotPlay(t *testing.T) {
	for age, words := range map[time.Duration][]string{audit.PlayAge - ms: nil, audit.PlayAge: {"never played"}} {
		r := newRig(t, nil)
		v := r.watch(stage)
		for now := time.Duration(0); now < 5*time.Second; now += frameTime {
			handUp(v, now, r.frame(stage, now-trunkDelay-age, now == 0)...)
		}
		frozen := r.finish(5 * time.Second).FrozenSeconds
		r.expect(audit.Resume3s, words...)
		r.near("the frozen seconds", &frozen, float64(4*len(words)))
	}
}

func TestWhatAThrottleExcuses(t *testing.T) {
	late := []string{"never played"}
	for name, test := range map[string]struct {
		stops         Want
		share         float64
		spent, higher bool
		notice        protocol.Reason
		words         []string
	}{
		"a tile":                     {tile, 0.8, true, false, protocol.Overloaded, nil},
		"with no notice":             {tile, 0.8, true, false, "", late},
		"with quota to spare":        {tile, 0.8, false, false, protocol.Overloaded, late},
		"while it sends higher ones": {tile, 0.8, true, true, protocol.Overloaded, late},
		"a stage at half":            {stage, 0.5, true, false, protocol.Overloaded, late},
		"a stage below half":         {stage, 0.49, true, false, protocol.Overloaded, nil},
	} {
		t.Run(name, func(t *testing.T) {
			const end = 10 * time.Second
			r := newRig(t, events(scenario.Event{Kind: scenario.Throttle, At: fault, Share: test.share, Sides: [][]string{{"west-1", "west-2"}}}))
			v := r.watch(stage, tile)
			r.play(v, 0, fault, stage, tile)
			r.strike(0)
			v.Notice(at(fault), test.stops.Sender, test.notice)
			r.play(v, fault, end, Want{1 - test.stops.Sender, protocol.Low})
			for now := fault; test.spent && now < end; now += 100 * ms {
				r.timeline.Stops = append(r.timeline.Stops, audit.Stop{Relay: west1, Span: audit.Span{From: at(now + 80*ms), To: at(now + 100*ms)}})
			}
			if test.higher {
				m := NewLastMile(v, west1)
				for i := range 200 {
					m.Offered(offer(time.Duration(i)*frameTime, Want{2, protocol.High}, uint16(i), uint32(i)))
				}
			}
			r.finish(end)
			r.expect(audit.Resume3s, test.words...)
		})
	}
}

func TestAThrottleExcusesNothingWhileANeighbourHasRoom(t *testing.T) {
	const end = 10 * time.Second
	late := []string{"never played"}
	for name, test := range map[string]struct {
		other  scenario.Event
		places int
		words  []string
	}{
		"a sound neighbour":      {scenario.Event{Kind: scenario.Throttle, Sides: [][]string{{"east-1", "east-2"}}}, 0, late},
		"with a place for all":   {scenario.Event{Kind: scenario.Hands}, 2, late},
		"a full one":             {scenario.Event{Kind: scenario.Hands}, 1, nil},
		"a throttled one":        {scenario.Event{Kind: scenario.Throttle, Sides: [][]string{{"west-2"}}}, 0, nil},
		"one that has recovered": {scenario.Event{Kind: scenario.Throttle, Sides: [][]string{{"west-2"}}, Lasts: time.Second}, 0, late},
		"a dead one":             {scenario.Event{Kind: scenario.Crash, Victim: "west-2"}, 0, nil},
		"one that is cut off":    {scenario.Event{Kind: scenario.Isolate, Victim: "west-2"}, 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			test.other.At = fault
			r := newRig(t, func(s *scenario.Scenario) {
				s.Events = []scenario.Event{{Kind: scenario.Throttle, At: fault, Share: 0.3, Sides: [][]string{{"west-1"}}}, test.other}
				s.MaxAttendees = test.places
			})
			v := r.watch(stage, tile)
			r.play(v, 0, fault, stage, tile)
			r.strike(0)
			r.strike(1)
			v.Notice(at(fault), tile.Sender, protocol.Overloaded)
			r.play(v, fault, end, stage)
			r.timeline.Stops = []audit.Stop{{Relay: west1, Span: audit.Span{From: at(fault), To: at(end)}}}
			r.finish(end)
			r.expect(audit.Resume3s, test.words...)
		})
	}
}

func TestAMoveDoesNotRestartTheWaitForANotice(t *testing.T) {
	r := newRig(t, nil)
	v := r.watch(stage)
	r.play(v, 0, time.Second, stage)
	v.Home(at(3*time.Second), west2)
	v.Tick(at(4100 * ms))
	r.expect(audit.ExplicitRefusal, "on west-2", "no media")
}

func TestALowerFrameRateIsLowered(t *testing.T) {
	for notice, words := range map[protocol.Reason][]string{"": {"frames left out"}, protocol.TrunkCongested: nil} {
		r := newRig(t, nil)
		v := switching(r)
		for now := 1100 * ms; now < 6*time.Second; now += 2 * frameTime {
			handUp(v, now, r.frame(stage, now-trunkDelay, true)...)
			r.frame(stage, now, false) // is left out
			if now == 3100*ms {
				v.Notice(at(now), stage.Sender, notice)
			}
		}
		f := r.finish(6 * time.Second)
		r.expect(audit.ExplicitRefusal, words...)
		if *f.AskedLayerShare > 0.05 || *f.FrozenShare.Max > 0 || f.SwitchMisses != 1 {
			t.Errorf("the asked-layer share is %v, the frozen share %v, and %d switches are missed", *f.AskedLayerShare, *f.FrozenShare.Max, f.SwitchMisses)
		}
	}
}

func TestAThinTrunkIsNoCauseWhileAnotherPathHasRoom(t *testing.T) {
	for capacity, words := range map[units.Rate][]string{220 * units.Kbps: nil, 230 * units.Kbps: {"never played again"}} {
		r := newRig(t, func(s *scenario.Scenario) {
			long := netem.Shape{Capacity: capacity, Delay: trunkDelay}
			s.Regions = append(s.Regions, scenario.Region{Name: "north", Relays: 1})
			s.Trunks = append(s.Trunks, scenario.Trunk{Between: [2]int{0, 2}, Shape: long}, scenario.Trunk{Between: [2]int{1, 2}, Shape: long})
			s.Trunks[0].Shape.Capacity = 200 * units.Kbps
		})
		r.watch(stage).Notice(at(time.Second), stage.Sender, protocol.TrunkCongested)
		r.finish(10 * time.Second)
		r.expect(audit.Resume3s, words...)
	}
}
