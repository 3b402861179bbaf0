package witness

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
)

// Each test here has cases on both sides of the bound of an excuse.

func TestANewTileIsWithheldOnceItsKeyframeHasCome(t *testing.T) {
	const asked, never = 3 * time.Second, time.Hour
	withheld := []string{"nothing of sender-1"}
	for _, test := range []struct {
		decodable, keyframe, sent time.Duration // after it was asked for
		words                     []string
	}{
		{-asked, 100 * ms, 2300 * ms, withheld}, {-asked, 700 * ms, 2000 * ms, withheld}, {-asked, 2200 * ms, 2300 * ms, nil},
		{-asked, never, 2900 * ms, withheld}, {1700 * ms, 1700 * ms, 3500 * ms, withheld}, {1700 * ms, 1700 * ms, 2500 * ms, nil},
	} {
		keyframe, sent := asked+test.keyframe, asked+test.sent
		r := newRig(t, nil)
		v := r.watch(stage, Want{-1, 0})
		m := NewLastMile(v, west1)
		for i := range 240 {
			now := time.Duration(i) * frameTime
			if now == asked {
				v.Want(at(now), []Want{stage, tile})
			}
			m.Offered(offer(now, stage, uint16(i), uint32(i)))
			if now >= sent {
				m.Offered(offer(now, tile, uint16(i), uint32(i)))
			}
		}
		source := r.collector.sourceKey(tile.Sender, idOf(tile.Sender))
		r.collector.records.Learn(linkaudit.Evidence{
			Decodable: []linkaudit.Decodable{{Source: source, Relay: west1, Span: audit.Span{From: at(asked + test.decodable), To: at(time.Hour)}}},
			Keyframes: []linkaudit.Keyframe{{Source: source, Relay: west1, At: at(keyframe)}},
		})
		r.finish(12 * time.Second)
		r.expect(audit.BaseLast, test.words...)
	}
}

func TestOnlyALaterSessionsSourceMayBeListedAfterAnEnd(t *testing.T) {
	for name, test := range map[string]struct {
		id       protocol.SourceID
		listed   time.Duration
		sessions int
		words    []string
	}{
		"the same at once":       {idOf(0), 1200 * ms, 2, []string{"listed again"}},
		"that of a new session":  {999, 9 * time.Second, 2, nil},
		"one that it never sent": {999, 9 * time.Second, 1, []string{"as a new source"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			r.cast.Senders[0].Leaves = time.Second
			s := NewSenderSession(r.collector, &r.cast.Senders[0].Person)
			for range test.sessions {
				s.Sent(at(0), &Call{}, &protocol.Message{Type: protocol.Join})
			}
			v := r.watch(stage)
			v.Listed(at(1100*ms), 0, idOf(0), false)
			v.Listed(at(test.listed), 0, test.id, true)
			r.finish(10 * time.Second)
			r.expect(audit.AcksSurvive, test.words...)
		})
	}
}

func TestAClientThatGivesUpWaitingWasNotAnswered(t *testing.T) {
	stutter := func(stop, run time.Duration) func(*scenario.Scenario) {
		return events(scenario.Event{Kind: scenario.Stutter, At: fault, Victim: "west-2", Stop: stop, Run: run})
	}
	unanswered := []string{"no answer to a view"}
	for name, test := range map[string]struct {
		edit  func(*scenario.Scenario)
		died  bool
		words []string
	}{
		"its relay ran":            {nil, false, unanswered},
		"its relay closed":         {nil, true, nil},
		"its relay was paused":     {events(scenario.Event{Kind: scenario.Pause, At: fault, Victim: "west-2"}), false, nil},
		"its relay hardly ran":     {stutter(390*ms, 10*ms), false, nil},
		"its relay stuttered less": {stutter(60*ms, 40*ms), false, unanswered},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, test.edit)
			s, call := joined(r), &Call{Relay: west2}
			for index := range r.cast.Scenario.Events {
				r.strike(index)
			}
			s.Sent(at(3*time.Second), call, &protocol.Message{Type: protocol.SetView, ID: 9, View: view(4)})
			if test.died {
				s.Died(at(5900*ms), call)
			}
			s.Hangup(at(5900*ms), call)
			r.finish(10 * time.Second)
			r.expect(audit.ExplicitRefusal, test.words...)
		})
	}
}

func TestNoQuorumNeedsMostOfACellOut(t *testing.T) {
	refused := []string{"no_quorum"}
	for name, test := range map[string]struct {
		west  int
		down  []string
		words []string
	}{
		"two of five":                    {5, []string{"west-1", "west-3"}, refused},
		"three of five":                  {5, []string{"west-1", "west-3", "west-4"}, nil},
		"two of four":                    {4, []string{"west-1", "west-3"}, nil},
		"a pair's lender, and its other": {2, []string{"east-1", "east-2"}, refused},
		"one of a pair, and a far relay": {2, []string{"west-1", "far-1"}, refused},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, func(s *scenario.Scenario) {
				s.Regions[1].Relays = test.west
				s.Regions = append(s.Regions, scenario.Region{Name: "far", Relays: 1})
				s.Trunks = append(s.Trunks, scenario.Trunk{Between: [2]int{0, 2}, Shape: s.Trunks[0].Shape})
				for _, relay := range test.down {
					s.Events = append(s.Events, crash(relay, 0))
				}
			})
			s := joined(r)
			for index := range test.down {
				r.strike(index)
			}
			exchange(s, fault+time.Second, &Call{Relay: west2}, resume, noQuorum)
			r.finish(10 * time.Second)
			r.expect(audit.AcksSurvive, test.words...)
		})
	}
}

func TestAStallIsNoTimeToRefillADisk(t *testing.T) {
	wiped := func(relay string, at time.Duration) scenario.Event {
		return scenario.Event{Kind: scenario.Crash, At: at, Victim: relay, Lasts: time.Second, Disk: scenario.EmptyDisk}
	}
	for stall, words := range map[time.Duration][]string{900 * ms: {"refused as ended"}, 1100 * ms: nil} {
		r := newRig(t, func(s *scenario.Scenario) {
			s.Regions[1].Relays, s.Events = 3, []scenario.Event{wiped("west-1", fault), wiped("west-3", 7*time.Second)}
		})
		s := joined(r)
		r.strike(0)
		r.strike(1)
		r.timeline.Stalls = []audit.Stop{{Relay: west2, Span: audit.Span{From: at(3 * time.Second), To: at(3*time.Second + stall)}}}
		exchange(s, 12*time.Second, &Call{Relay: west2}, resume, ended)
		r.finish(15 * time.Second)
		r.expect(audit.AcksSurvive, words...)
	}
}

func TestASessionIsNotGivenUpUnnoticed(t *testing.T) {
	r := newRig(t, nil)
	exchange(joined(r), 3*time.Second, &Call{Relay: west2}, protocol.Message{Type: protocol.Join}, ack)
	r.expect(audit.AcksSurvive, "given up")
}

func TestAThinLinkExcusesTheStreamThatIsTooMany(t *testing.T) {
	for notice, edit := range map[protocol.Reason]func(*scenario.Scenario){
		protocol.TrunkCongested:    func(s *scenario.Scenario) { s.Trunks[0].Shape.Capacity = 370 * units.Kbps },
		protocol.LastMileCongested: func(s *scenario.Scenario) { s.Meetings[0].Views[0].Access.Capacity = 370 * units.Kbps },
	} {
		r, low := newRig(t, edit), Want{stage.Sender, protocol.Low}
		v := r.watch(low, tile)
		v.Notice(at(0), tile.Sender, notice)
		r.play(v, 0, 10*time.Second, low)
		r.finish(10 * time.Second)
		r.expect(audit.Resume3s)
	}
}

func TestOnlyATrunkThatLosesAllIsACause(t *testing.T) {
	never := []string{"never played"}
	for _, test := range []struct {
		loss   float64
		notice protocol.Reason
		words  []string
	}{{1, protocol.SourceUnreachable, nil}, {1, "", never}, {0.99, protocol.SourceUnreachable, never}, {0.5, protocol.SourceUnreachable, never}} {
		r := newRig(t, func(s *scenario.Scenario) { s.Trunks[0].Shape.Loss = test.loss })
		r.watch(stage).Notice(at(time.Second), stage.Sender, test.notice)
		r.finish(10 * time.Second)
		r.expect(audit.Resume3s, test.words...)
	}
}

func TestATrunkThatIsTooThinForAVoiceIsACause(t *testing.T) {
	silent := []string{"heard no speaker"}
	for _, test := range []struct {
		capacity units.Rate
		notice   protocol.Reason
		words    []string
	}{{40 * units.Kbps, protocol.TrunkCongested, nil}, {40 * units.Kbps, "", silent}, {50 * units.Kbps, protocol.TrunkCongested, silent}} {
		r, l := listen(t, scenario.Event{Kind: scenario.SetTrunk, Set: scenario.ShapeChange{Capacity: &test.capacity}})
		r.strike(0)
		l.CameraNotice(at(time.Second), 0, test.notice)
		l.Close(at(5 * time.Second))
		r.finish(5 * time.Second)
		r.expect(audit.Resume3s, test.words...)
	}
}

func TestAnEndedSpeakersSilenceNeedsANotice(t *testing.T) {
	for told, words := range map[bool][]string{true: nil, false: {"heard no speaker"}} {
		r, l := listen(t)
		r.cast.Senders[0].Leaves = time.Second
		if told {
			l.Told(at(1100*ms), &protocol.Message{Gone: []protocol.SourceID{idOf(0)}}, nil)
		}
		l.Close(at(5 * time.Second))
		r.finish(5 * time.Second)
		r.expect(audit.Resume3s, words...)
	}
}

func TestFullRelaysAreACauseOnlyIfAllAre(t *testing.T) {
	never := []string{"never played"}
	for _, test := range []struct {
		attendees int64
		told      bool
		words     []string
	}{{4, true, nil}, {4, false, never}, {3, true, never}} {
		r := newRig(t, func(s *scenario.Scenario) { s.MaxAttendees, s.Events = 1, []scenario.Event{crash("west-1", 0)} })
		r.collector.records.Counts.Attendees = test.attendees
		v := r.watch(stage)
		r.play(v, 0, fault, stage)
		r.strike(0)
		if test.told {
			v.TurnedAway(at(fault + 100*ms))
		}
		r.finish(10 * time.Second)
		r.expect(audit.Resume3s, test.words...)
	}
}

func TestANewcomerWhoWasRefusedTakesNoPlace(t *testing.T) {
	r := newRig(t, func(s *scenario.Scenario) { s.MaxAttendees, s.Events = 1, []scenario.Event{crash("west-1", 0)} })
	r.collector.records.Counts.Attendees = 4
	newcomer := &r.cast.Attendees[1] // takes the place of one of the four
	newcomer.Founder, newcomer.Joins = false, fault/2
	NewAttendeeSession(r.collector, newcomer).FirstAnswer(false)
	v := r.watch(stage)
	r.play(v, 0, fault, stage)
	r.strike(0)
	v.TurnedAway(at(fault + 100*ms))
	r.finish(10 * time.Second)
	wantBreachOf(r, audit.Resume3s, "an attendee was told full for 8 s, where three relays had a place each for three")
}

func TestOnePlaceTooFewExcusesOneAttendee(t *testing.T) {
	r := newRig(t, func(s *scenario.Scenario) { s.MaxAttendees, s.Events = 1, []scenario.Event{crash("west-1", 0)} })
	r.collector.records.Counts.Attendees = 4
	viewers := []*Viewer{r.watch(stage), r.watch(stage)}
	for _, v := range viewers {
		r.play(v, 0, fault, stage)
	}
	r.strike(0)
	for _, v := range viewers {
		v.TurnedAway(at(fault + 100*ms))
	}
	r.finish(10 * time.Second)
	wantBreachOf(r, audit.Resume3s, "two attendees had no place for 8 s, where three relays had one each for four")
}
