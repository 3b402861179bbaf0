package witness

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
)

// Each test here plays a relay that breaks a promise, and wants the checks to say so.

func wantBreachOf(r *rig, promise, what string) {
	r.Helper()
	if r.collector.records.Promises[promise].Violations == 0 {
		r.Errorf("%s holds, although %s", promise, what)
	}
}

// The client ends on each of these answers, and the crowd then starts a new session for it.
func TestASessionIsLostWhateverTheRelayCallsIt(t *testing.T) {
	for name, answer := range map[string]protocol.Message{
		"refused as superseded":  {Type: protocol.Refused, Reason: protocol.Superseded},
		"refused as bad_request": {Type: protocol.Refused, Reason: protocol.BadRequest},
		"refused as forbidden":   {Type: protocol.Refused, Reason: protocol.Forbidden},
		"closed as ended":        {Type: protocol.Closed, Reason: protocol.Ended},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, events(crash("west-1", 0)))
			s, call := joined(r), &Call{Relay: west2}
			r.strike(0)
			exchange(s, fault+time.Second, call, resume, answer)
			s.Hangup(at(fault+1100*ms), call)
			exchange(s, fault+1200*ms, &Call{Relay: west2}, protocol.Message{Type: protocol.Join, View: view(1)}, ack)
			r.finish(10 * time.Second)
			wantBreachOf(r, audit.AcksSurvive, "one crash cost an acknowledged session, whose resume was "+name)
		})
	}
}

func TestLostDisksExcuseNoSessionThatOutlivedThem(t *testing.T) {
	const west5, later = 6, 15 * time.Second
	wiped := func(relay string) scenario.Event {
		return scenario.Event{Kind: scenario.Crash, At: fault, Victim: relay, Lasts: time.Second, Disk: scenario.EmptyDisk}
	}
	r := newRig(t, func(s *scenario.Scenario) {
		s.Regions[1].Relays = 7
		s.Events = []scenario.Event{wiped("west-1"), wiped("west-3"), {Kind: scenario.Crash, At: later, Victim: "west-5"}}
	})
	s, call := joined(r), &Call{Relay: west5}
	r.strike(0)
	r.strike(1)
	exchange(s, 4*time.Second, call, resume, protocol.Message{Type: protocol.Ack, View: view(2)})
	exchange(s, 10*time.Second, call, protocol.Message{Type: protocol.SetView, View: view(4)}, ack)
	r.strike(2)
	s.Hangup(at(later), call)
	exchange(s, later+time.Second, &Call{Relay: west2}, resume, ended)
	r.finish(20 * time.Second)
	wantBreachOf(r, audit.AcksSurvive, "one crash ended a session that had been saved 7 s after the disks were back")
}

func TestARelayThatIsDownInAnotherRegionExcusesNoRefusal(t *testing.T) {
	const later = 15 * time.Second
	r := newRig(t, func(s *scenario.Scenario) {
		s.Regions[1].Relays = 5
		s.Events = []scenario.Event{crash("east-2", 0), crash("west-3", time.Second), {Kind: scenario.Crash, At: later, Victim: "west-1"}}
	})
	s := joined(r)
	for index := range r.cast.Scenario.Events {
		r.strike(index)
	}
	exchange(s, later+time.Second, &Call{Relay: west2}, resume, noQuorum)
	r.finish(20 * time.Second)
	wantBreachOf(r, audit.AcksSurvive, "a resume got no_quorum while four of its region's five relays had run for 13 s")
}

func TestAnAttendeeThatIsToldOfNoSourceStandsStill(t *testing.T) {
	r := newRig(t, nil)
	v := NewViewer(r.collector, &r.cast.Attendees[0], at(-100*ms))
	v.Want(at(-100*ms), []Want{{Sender: cast.Nobody}, {Sender: cast.Nobody}})
	v.Home(at(0), west1)
	v.Admitted(at(0), 0)
	r.viewers = append(r.viewers, v)
	r.finish(20 * time.Second)
	wantBreachOf(r, audit.Resume3s, "an attendee saw nothing and was told nothing for 20 s, with three senders in reach")
}

func TestASenderThatIsCutOffExcusesOnlyOneEmptySlot(t *testing.T) {
	const north1 = 4
	r := newRig(t, func(s *scenario.Scenario) {
		s.Regions = append(s.Regions, scenario.Region{Name: "north", Relays: 1})
		s.Trunks = append(s.Trunks, scenario.Trunk{Between: [2]int{1, 2}})
		s.Meetings[0].Attendees, s.Meetings[0].Senders = []int{0, 2, 0}, []int{3, 0, 1}
		s.Events = []scenario.Event{{Kind: scenario.SetTrunk, At: fault, Trunk: 1, Set: scenario.ShapeChange{Loss: new(1.0)}}}
	})
	NewCamera(r.collector, &r.cast.Senders[3]).Home(at(-500*ms), north1)
	v := r.watch(stage, tile)
	r.play(v, 0, fault, stage, tile)
	r.strike(0)
	for sender := range r.cast.Senders {
		v.Listed(at(fault+time.Second), sender, idOf(sender), false)
	}
	v.Want(at(fault+time.Second), []Want{{Sender: cast.Nobody}, {Sender: cast.Nobody}})
	r.finish(20 * time.Second)
	wantBreachOf(r, audit.Resume3s, "two pictures with a path were stopped for good, when a sender that nobody watched was cut off")
}

func TestAStageThatIsLoweredAtEverySwitchNeedsANotice(t *testing.T) {
	const turn = 2 * time.Second
	r := newRig(t, nil)
	v := r.watch(stage)
	for i := range 10 {
		from, speaker := time.Duration(i)*turn, i%len(r.cast.Senders)
		v.Want(at(from), []Want{{speaker, protocol.High}})
		r.play(v, from, from+turn, Want{speaker, protocol.Low})
	}
	r.finish(10 * turn)
	wantBreachOf(r, audit.ExplicitRefusal, "the stage was low instead of high for 20 s, with no notice")
}

// The attendee asks for two base layers of 150 kbps.
func TestAThinLinkDoesNotExcuseStoppingEverything(t *testing.T) {
	for name, test := range map[string]struct {
		edit   func(*scenario.Scenario)
		notice protocol.Reason
	}{
		"a trunk of 6 Mbps, in a meeting with 30 senders": {func(s *scenario.Scenario) {
			s.Trunks[0].Shape.Capacity, s.Meetings[0].Senders = 6*units.Mbps, []int{30, 0}
		}, protocol.TrunkCongested},
		"senders' lines of 2 Mbps": {func(s *scenario.Scenario) { s.Meetings[0].SenderAccess.Capacity = 2 * units.Mbps }, protocol.SourceStalled},
		"a last mile of 370 kbps":  {func(s *scenario.Scenario) { s.Meetings[0].Views[0].Access.Capacity = 370 * units.Kbps }, protocol.LastMileCongested},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, test.edit)
			v := r.watch(Want{stage.Sender, protocol.Low}, tile)
			v.Notice(at(time.Second), stage.Sender, test.notice)
			v.Notice(at(time.Second), tile.Sender, test.notice)
			r.finish(20 * time.Second)
			wantBreachOf(r, audit.Resume3s, "no picture played for 20 s behind "+name)
		})
	}
}
