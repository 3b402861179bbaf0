package reporter

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/inspect"
	"trunkline/internal/lab/known"
	"trunkline/internal/lab/receiver"
	"trunkline/internal/webhook/facts"
	"trunkline/protocol"
)

func TestAMeetingOfAnInstantIsReportedWithItsOwnDates(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(5*time.Second, w.meet("blink", "west-3", 1))
		began := w.host("west-3").date(w.now)
		w.after(20*time.Millisecond, w.leave("blink"))
		w.expect(t, 7*time.Second, wholeMeeting("blink")...)
		for subject, runs := range w.receiver.Runs {
			if !runs[0].From.Equal(began) || runs[0].Until.Sub(began) != 20*time.Millisecond {
				t.Errorf("%v has the dates %v", subject, runs)
			}
		}
	})
}

func TestEventsDoNotWaitForARelayThatStaysSilent(t *testing.T) {
	for _, deaf := range [][]string{nil, {"east-2"}, {"east-2", "west-1", "west-4"}, {"east-3", "west-2", "west-4"}} {
		inWorld(t, func(t *testing.T, w *world) {
			w.run(5 * time.Second)
			for _, name := range deaf {
				w.host(name).deaf = true
			}
			w.after(unreachedFor+2*patience, w.meet("room", "west-3", 1))
			w.expect(t, 1500*time.Millisecond, wholeMeeting("room")[:2]...)
			w.after(0, w.leave("room"))
			w.expect(t, facts.EmptyFor+1500*time.Millisecond, wholeMeeting("room")...)
		})
	}
}

// Its relay answers the reporter, but its streams are held up.
func TestAViewerWhoseFactsAreLateEndsNoMeeting(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(5*time.Second, w.meet("room", "east-2", 0))
		w.after(5*time.Second, func() { w.host("west-3").streamsCut = true; w.homes["room"] = "west-3" })
		w.after(20*time.Second, func() { w.host("west-3").streamsCut = false })
		w.expect(t, time.Minute, "meeting.started room")
	})
}

func TestAWrongClockChangesNoEvent(t *testing.T) {
	for _, wrong := range []string{"east-1", "west-1"} {
		for _, skew := range []time.Duration{-48 * time.Hour, -8 * time.Second, 8 * time.Second, 48 * time.Hour} {
			inWorld(t, func(t *testing.T, w *world) {
				w.host(wrong).skew = skew
				w.restart(w.host(wrong).Relay)
				w.run(5 * time.Second)
				began := w.host("west-4").date(w.now)
				for range 2 {
					for _, home := range []string{"west-1", "east-1", "west-2", "west-1"} {
						w.after(0, w.meet("room", home, 1))
						w.run(3 * time.Second)
					}
					w.after(0, w.leave("room"))
					w.after(7*time.Second, func() { w.apart = []string{"east-3"} })
				}
				w.expect(t, unreachedFor-17*time.Second, slices.Repeat(wholeMeeting("room"), 2)...)
				if off := w.receiver.Runs[receiver.Subject{Meeting: "room"}][0].From.Sub(began); off.Abs() > time.Second {
					t.Errorf("with %s off by %v, the first date is off by %v", wrong, skew, off)
				}
			})
		}
	}
}

func TestClocksThatAreAllSetBackHoldUpNoEnd(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(5*time.Second, w.meet("room", "west-1", 1))
		w.after(5*time.Second, w.leave("room"))
		w.run(1500 * time.Millisecond)
		for _, h := range w.hosts {
			h.skew = -time.Hour
		}
		w.expect(t, 15*time.Second, wholeMeeting("room")...)
	})
}

func TestARelayThatStaysAwayHasItsMeetingEndedAndBegunAgain(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(5*time.Second, w.meet("room", "west-1", 1))
		w.after(5*time.Second, func() { w.apart = []string{"west-1"} })
		w.expect(t, unreachedFor-time.Second, wholeMeeting("room")[:2]...)
		w.expect(t, 3*time.Second, wholeMeeting("room")...)
		w.after(time.Minute, func() { w.apart = nil })
		w.expect(t, 3*time.Second, slices.Concat(wholeMeeting("room"), wholeMeeting("room")[:2])...)
	})
}

func TestAnEarlierMeetingOfARunningNameComesAfterItsEnd(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(5*time.Second, func() { w.apart = []string{"west-1"} })
		w.after(unreachedFor, w.meet("room", "west-1", 1))
		w.after(5*time.Second, w.leave("room"))
		w.after(10*time.Second, w.meet("room", "east-2", 2))
		w.after(5*time.Second, func() { w.apart = nil })
		w.expect(t, 20*time.Second, wholeMeeting("room")[:2]...)
		w.after(0, w.leave("room"))
		w.expect(t, 10*time.Second, slices.Repeat(wholeMeeting("room"), 2)...)
	})
}

func TestAMeetingBeyondACutIsReportedThoughTheRestMakeManyEvents(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.passOnBothSides()
		for i := range 1000 {
			w.after(0, w.meet(fmt.Sprint(i), "east-2", 1))
			w.after(10*time.Millisecond, w.leave(fmt.Sprint(i)))
		}
		w.after(20*time.Second, func() { w.apart = nil })
		if w.run(10 * time.Second); len(w.story) != 4008 || !slices.Equal(w.story[4004:], wholeMeeting("beyond")) {
			t.Errorf("the receiver has %d events, the last of which is %s", len(w.story), w.story[len(w.story)-1])
		}
	})
}

func TestASenderWhoseRelayRestartsKeepsItsTimeToResume(t *testing.T) {
	for _, home := range []string{"west-1", "east-1"} { // the second is the reporter
		inWorld(t, func(t *testing.T, w *world) {
			w.after(5*time.Second, w.meet("room", home, 7))
			w.after(5*time.Second, func() { clear(w.homes); clear(w.seated) })
			w.powerCut(w.host(home).Relay)
			w.expect(t, 19*time.Second, wholeMeeting("room")[:2]...)
			w.expect(t, 2500*time.Millisecond, wholeMeeting("room")...)
		})
	}
}

func TestASourceOnARelayThatHasJustStartedEndsInTime(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.run(5 * time.Second)
		w.powerCut(w.host("west-1").Relay)
		w.after(time.Second, w.meet("room", "west-1", 7))
		w.after(time.Second, w.meet("room", "west-1", 0))
		w.expect(t, facts.GoneFor+2*tick+100*time.Millisecond, wholeMeeting("room")[:3]...)
	})
}

// The second relay keeps its viewers, and is cut off for 10 s.
func TestAMeetingDoesNotEndWhileARelayWithItsClientsIsBrieflyCutOff(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(5*time.Second, func() { w.homes["m/a"], w.homes["m/b"] = "east-2", "west-1" })
		w.after(2*time.Second, func() { w.apart = []string{"west-1"} })
		w.after(2*time.Second, w.leave("m/a"))
		w.after(8*time.Second, func() { w.apart = nil })
		w.expect(t, time.Minute, "meeting.started m")
	})
}

func TestAReporterThatMostRelaysDoNotAnswerReportsNothing(t *testing.T) {
	for told, deaf := range [][]string{{"east-2", "east-3"}, {"east-3"}} {
		inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
			w.run(5 * time.Second)
			for _, name := range deaf {
				w.host(name).deaf = true
			}
			w.after(0, w.meet("room", "east-1", 0))
			w.expect(t, time.Minute, wholeMeeting("room")[:told]...)
		})
	}
}

// pauseInARequest stops the reporter while the receiver's answer is on its way.
func (w *world) pauseInARequest(meanwhile func()) {
	w.onTaken = func() { w.host("east-1").paused, w.apart = true, []string{"east-1"} }
	w.after(5*time.Second, w.meet("first", "east-3", 0))
	w.run(2 * time.Second)
	meanwhile()
	w.apart = nil
	w.host("east-1").resume()
}

func TestAReporterThatWasPausedInARequestRepeatsNothingUnderNewIDs(t *testing.T) {
	inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
		w.pauseInARequest(func() {
			w.after(0, w.meet("z", "east-3", 0))
			w.after(time.Second, w.meet("y", "east-3", 0))
			w.run(2 * time.Second)
		})
		w.expect(t, 4*time.Second, "meeting.started first", "meeting.started z", "meeting.started y")
	})
}

// The receiver is down during the pause, so the next reporter's events wait.
func TestAReporterThatWasPausedInARequestLosesNoEvent(t *testing.T) {
	inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
		w.pauseInARequest(func() {
			w.after(0, func() { w.refusing, w.homes["brief"] = true, "east-3" })
			w.after(time.Second, w.leave("brief"))
			w.after(facts.EmptyFor+time.Second, func() { w.refusing = false })
		})
		w.expect(t, 4*time.Second, "meeting.started first", "meeting.started brief", "meeting.ended brief")
	})
}

// holdMany has a relay hold meetings with seven senders each.
func (w *world) holdMany(home string, meetings int) {
	uuid := func() string { return fmt.Sprintf("%016x%016x", w.random.Uint64(), w.random.Uint64()) }
	for range meetings {
		name := uuid()
		w.record(0, home, name, inspect.Change{Here: true})
		for range 7 {
			w.record(0, home, name, inspect.Change{Here: true, Source: &inspect.Source{ID: protocol.SourceID(w.random.Uint32()), Kind: protocol.Camera, Participant: uuid()}})
		}
	}
}

// The three are 160 ms apart, as the first relays of different regions are. The receiver is down while the queue fills.
func TestAReporterThatRestartsBehindALongQueueReportsAgain(t *testing.T) {
	t.Parallel()
	inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
		w.after(5*time.Second, func() { w.refusing = true })
		w.holdMany("east-3", 1000)
		w.after(time.Minute, func() { w.delay, w.refusing = 80*time.Millisecond, false })
		waiting := len(w.host("east-2").node.outbox.Queue)
		w.restart(w.layout.Relays()[0])
		if w.run(30 * time.Second); waiting != 8000 || len(w.story) == 0 {
			t.Errorf("%d events wait on the deputies, and %d have come 30 s after the receiver's return", waiting, len(w.story))
		}
	})
}

func TestADeputyIsSentOnlyWhatHasChanged(t *testing.T) {
	inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
		w.holdMany("east-3", 1000)
		w.after(0, w.meet("room", "east-3", 1))
		w.run(30 * time.Second)
		for source := range protocol.SourceID(5) {
			reporter, deputy := w.host("east-1").node.outbox, w.host("east-2").node.outbox.edition
			w.record(0, "east-3", "room", inspect.Change{Source: &inspect.Source{ID: 1 + source}})
			w.record(0, "east-3", "room", inspect.Change{Source: &inspect.Source{ID: 2 + source}, Here: true})
			for reporter.Step == deputy.Step {
				w.run(time.Millisecond)
			}
			if text, _ := json.Marshal(reporter.updateFor(deputy)); len(text) > 1000 {
				t.Fatalf("it is sent %d bytes: %s", len(text), text)
			}
			w.run(5 * time.Second)
		}
	})
}

func TestAFullQueueDropsNothing(t *testing.T) {
	t.Parallel()
	inWorldOf(t, 1, 0, func(t *testing.T, w *world) {
		w.refusing = true
		for range 5 {
			w.holdMany("east-1", maxQueue/32)
			w.run(time.Second)
		}
		if waiting := len(w.host("east-1").node.outbox.Queue); waiting != maxQueue {
			t.Error(waiting, "events wait")
		}
		w.refusing = false
		if w.run(2 * time.Minute); len(w.story) != maxQueue*5/4 {
			t.Error(len(w.story), "events have come")
		}
	})
}

// Relays report in turn, and miss copies. In the end every outbox must say what the reporter's does, and so must every disk.
func TestAnUpdateGivesWhatTheWholeOutboxWould(t *testing.T) {
	t.Parallel()
	inWorldOf(t, 5, 0, func(t *testing.T, w *world) {
		relays := w.layout.Relays()
		for round := range 300 {
			w.after(time.Second, func() {
				w.meet(fmt.Sprint(w.random.IntN(20)), relays[w.random.IntN(5)].Name, protocol.SourceID(round))()
				delete(w.homes, fmt.Sprint(w.random.IntN(20)))
				if w.refusing = round%50 > 30; w.random.IntN(10) == 0 {
					w.apart = []string{relays[w.random.IntN(5)].Name, relays[w.random.IntN(2)].Name}
				}
			})
			whole := map[uint64]string{}
			for _, relay := range relays {
				h := w.hosts[relay.ID]
				saved := &Node{config: h.node.config}
				if saved.restore(nil); round%20 == 0 {
					saved.restore(h.outbox)
				}
				for _, b := range []*outbox{h.node.outbox, saved.outbox} {
					text, _ := json.Marshal([]any{said(b), b.Table})
					if other, known := whole[b.Version]; known && b.Version > 0 && other != string(text) {
						t.Fatalf("one copy says\n%s, and another\n%s", other, text)
					}
					whole[b.Version] = string(text)
				}
			}
		}
	})
}

// Otherwise a reporter that has been outbid could have an event confirmed, which the next one's outbox lacks.
func TestAVoteOutlivesARestart(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		voter := w.host("west-1")
		w.after(5*time.Second, func() { w.apart = []string{"west-1", "west-2"} })
		asker := w.impersonate("west-2")
		promised := func(ballot uint64) uint64 {
			question, _ := json.Marshal(offer{edition: noOutboxWanted, votes: votes{Promised: ballot}})
			return asker.ask(voter.ID, string(question)).Promised
		}
		former := promised(0)
		next := promised(former + 1<<ballotShift)
		if w.powerCut(voter.Relay); next <= former || promised(former) != next {
			t.Error("it has forgotten its vote")
		}
	})
}

// The second relay has voted for the third, and then lost its disk. The first wakes, and reaches only the second.
func TestABlankRelayConfirmsNothingForAReporterThatWasOutbid(t *testing.T) {
	inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
		w.after(5*time.Second, func() { w.host("east-1").paused, w.apart = true, []string{"east-1"} })
		w.after(5*time.Second, w.meet("room", "east-2", 0))
		w.after(5*time.Second, func() { w.apart = []string{"east-3"} })
		w.restart(w.layout.Relays()[1])
		w.host("east-1").resume()
		w.after(time.Minute, func() { w.apart = nil })
		w.expect(t, time.Minute, "meeting.started room")
	})
}

func TestTheFirstOutboxWaitsForEveryRelayAndSaysSo(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(0, func() { w.apart = []string{"west-4"} })
		w.after(time.Second, w.meet("room", "west-1", 1))
		w.after(5*time.Second, w.leave("room"))
		w.expect(t, 5*time.Minute)
		if said := strings.Count(w.host("east-1").log.String(), awaitWarning); said != 1 {
			t.Errorf("it has warned %d times", said)
		}
		w.layout.Regions[1].Relays = w.layout.Regions[1].Relays[:3]
		w.expect(t, 5*time.Second, wholeMeeting("room")...)
	})
}

func TestTheFirstOfAPairReportsThoughTheSecondNeverComes(t *testing.T) {
	known.Bug(t, "bug-long-cut-of-the-books-holders", "the receiver has", func(t *testing.T) {
		inWorldOf(t, 1, 1, func(t *testing.T, w *world) {
			w.after(0, func() { w.apart, w.homes["alone"] = []string{"west-1"}, "east-1" })
			w.expect(t, unreachedFor+5*time.Second, "meeting.started alone")
		})
	})
}

func TestAMeetingWhoseOnlyDiskIsLostBeyondACutHoldsUpNoOther(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.passOnBothSides()
		w.restart(w.host("west-1").Relay)
		w.after(10*time.Second, func() { w.apart = nil })
		w.expect(t, time.Minute, wholeMeeting("among")...)
	})
}

func TestAMeetingBeyondACutOutlivesItsRelayIfANeighbourHasItsFacts(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(5*time.Second, func() { w.apart = []string{"west-1", "west-2"} })
		w.after(unreachedFor, w.meet("beyond", "west-1", 1))
		w.after(4*time.Second, w.leave("beyond"))
		w.after(time.Second, func() { w.apart, w.host("west-1").node = []string{"west-1"}, nil })
		w.expect(t, 5*time.Second, wholeMeeting("beyond")...)
	})
}

func TestMeetingsOfOneNameStayApartThoughTheFirstEndedBeyondALongCut(t *testing.T) {
	for source, first := range [][]string{{"meeting.started room", "meeting.ended room"}, wholeMeeting("room")} {
		inWorld(t, func(t *testing.T, w *world) {
			w.after(5*time.Second, w.meet("room", "west-1", protocol.SourceID(source)))
			w.after(5*time.Second, func() { w.apart = []string{"west-1"} })
			w.after(time.Second, w.leave("room"))
			w.after(10*time.Second, w.meet("room", "east-2", 2))
			w.after(unreachedFor, func() { w.apart = nil })
			w.expect(t, 10*time.Second, append(first, "meeting.started room", "source.started room")...)
		})
	}
}

func TestAFailoverFromARelayThatNeverComesBackMakesNoEvent(t *testing.T) {
	for source, takes := range []time.Duration{4 * time.Second, 25 * time.Second} {
		inWorld(t, func(t *testing.T, w *world) {
			w.after(5*time.Second, w.meet("room", "west-1", protocol.SourceID(source)))
			w.after(5*time.Second, func() { w.apart = []string{"west-1"} })
			w.after(takes, w.meet("room", "east-2", protocol.SourceID(source)))
			w.expect(t, 2*time.Minute, wholeMeeting("room")[:1+source]...)
		})
	}
}

// The first of a pair stays in office, and its link comes back a moment after it wakes.
func TestAReportersOwnPauseIsNoOtherRelaysSilence(t *testing.T) {
	inWorldOf(t, 1, 1, func(t *testing.T, w *world) {
		w.after(5*time.Second, w.meet("room", "west-1", 1))
		w.after(5*time.Second, func() { w.host("east-1").paused, w.apart = true, []string{"east-1"} })
		w.after(time.Minute, w.host("east-1").resume)
		w.after(time.Second, func() { w.apart = nil })
		w.expect(t, time.Minute, wholeMeeting("room")[:2]...)
	})
}

func TestFourHundredRelaysReportPastDeafOnes(t *testing.T) {
	t.Parallel()
	inWorldOf(t, 200, 200, func(t *testing.T, w *world) {
		w.run(3 * time.Second)
		for n := range 20 {
			w.host(fmt.Sprint("west-", 1+n)).deaf = true
		}
		w.after(3*time.Second, w.meet("first", "west-200", 0))
		w.expect(t, unreachedFor+2*patience, "meeting.started first")
		w.story = nil
		w.after(0, w.meet("room", "west-200", 1))
		w.after(time.Second, w.leave("room"))
		w.expect(t, 500*time.Millisecond, wholeMeeting("room")[:2]...)
		w.expect(t, facts.EmptyFor+patience+time.Second, wholeMeeting("room")...)
	})
}
