package reporter

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestACutLosesAndRepeatsNoEvent(t *testing.T) {
	for name, apart := range map[string][]string{
		"the first region": {"east-1", "east-2", "east-3"}, "every holder of the outbox": {"east-1", "east-2", "west-1"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.after(0, func() { w.homes["eastern"], w.homes["western"] = "east-2", "west-2" })
				w.after(7*time.Second, func() { w.apart = apart; delete(w.homes, "eastern") })
				w.after(10*time.Second, func() { w.apart = nil })
				w.expect(t, 15*time.Second, "meeting.started eastern", "meeting.started western", "meeting.ended eastern")
			})
		})
	}
}

func TestAReporterThatWakesStartsNoMeetingThatEndedMeanwhile(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(0, func() { w.homes["brief"] = "west-2" })
		w.after(5*time.Second, func() { w.apart, w.host("east-1").paused = []string{"east-1"}, true })
		w.after(5*time.Second, func() { delete(w.homes, "brief") })
		w.after(time.Minute, func() { w.apart = nil })
		w.host("east-1").resume()
		w.expect(t, 15*time.Second, "meeting.started brief", "meeting.ended brief")
	})
}

// Ballots are partly random, so it has several tries.
func TestTheFirstOfAPairThatRestartsInACutKeepsTheOutbox(t *testing.T) {
	for range 16 {
		inWorldOf(t, 1, 1, func(t *testing.T, w *world) {
			w.after(0, func() { w.homes["long"] = "west-1" })
			w.after(5*time.Second, func() { w.refusing, w.homes["waiting"] = true, "west-1" })
			w.after(5*time.Second, func() { w.apart = []string{"east-1"} })
			w.restart(w.layout.Relays()[0])
			w.after(3*time.Second, func() { w.apart, w.refusing = nil, false; delete(w.homes, "waiting") })
			w.expect(t, 15*time.Second, "meeting.started long", "meeting.started waiting", "meeting.ended waiting")
		})
	}
}

func TestAMajorityThatRestartsWaitsForADeputysOutbox(t *testing.T) {
	for range 16 {
		inWorldOf(t, 3, 1, func(t *testing.T, w *world) {
			w.after(0, func() { w.homes["long"] = "west-1" })
			w.after(5*time.Second, func() { w.refusing, w.homes["waiting"] = true, "west-1" })
			w.after(5*time.Second, func() { w.apart = []string{"west-1"} })
			for _, relay := range w.layout.Regions[0].Relays {
				w.restart(relay)
			}
			w.after(3*time.Second, func() { w.apart, w.refusing = nil, false; delete(w.homes, "waiting") })
			w.expect(t, 15*time.Second, "meeting.started long", "meeting.started waiting", "meeting.ended waiting")
		})
	}
}

func TestALongCutOfEveryHolderRepeatsNoEvent(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(0, func() { w.homes["long"] = "west-2" })
		w.after(7*time.Second, func() { w.apart = []string{"east-1", "east-2", "west-1"} })
		w.after(2*unreachedFor, func() { w.apart = nil })
		w.expect(t, 15*time.Second, "meeting.started long")
	})
}

func TestNoMinorityTakesWaitingEventsWithIt(t *testing.T) {
	t.Parallel()
	for chosen := range uint(1 << 7) {
		if bits.OnesCount(chosen) != 3 {
			continue
		}
		inWorld(t, func(t *testing.T, w *world) {
			var apart []string
			var home string
			for i, relay := range w.layout.Relays() {
				if chosen>>i&1 == 1 {
					apart = append(apart, relay.Name)
				} else {
					home = relay.Name
				}
			}
			w.after(0, func() { w.homes["long"] = home })
			w.after(5*time.Second, func() { w.refusing, w.homes["waiting"] = true, home })
			w.after(5*time.Second, func() { delete(w.homes, "waiting") })
			w.after(10*time.Second, func() { w.apart = apart })
			w.after(2*time.Second, func() { w.homes["brief"] = home })
			w.after(8*time.Second, func() { w.refusing = false; delete(w.homes, "brief") })
			w.after(2*unreachedFor, func() { w.apart = nil })
			w.expect(t, 15*time.Second,
				"meeting.started long", "meeting.started waiting", "meeting.ended waiting", "meeting.started brief", "meeting.ended brief")
		})
	}
}

// Nothing happens meanwhile, so no new event makes the reporter copy its outbox.
func TestRelaysThatRestartInTurnAreGivenTheOutbox(t *testing.T) {
	inWorldOf(t, 6, 7, func(t *testing.T, w *world) {
		w.after(0, func() { w.homes["long"] = "west-7" })
		for _, relay := range w.layout.Relays()[1:] {
			w.run(5 * time.Second)
			w.restart(relay)
		}
		w.after(5*time.Second, func() { w.apart = []string{"east-1"} })
		w.expect(t, 2*unreachedFor, "meeting.started long")
	})
}

func TestEventsComeWhileFilesDifferInTheirOrder(t *testing.T) {
	swapped, turned := []int{1, 0, 2, 3}, []int{2, 3, 0, 1}
	for name, orders := range map[string]map[string][]int{
		"nobody is first":           {"east-1": swapped},
		"two are first":             {"east-2": swapped},
		"nobody is first or second": {"east-1": turned, "east-2": turned},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, restarts), func(t *testing.T) {
				inWorldOf(t, 2, 2, func(t *testing.T, w *world) {
					w.after(5*time.Second, func() { w.orders = orders })
					if restarts {
						w.restart(w.layout.Relays()[0])
						w.run(10 * time.Second)
					}
					w.after(time.Second, func() { w.homes["brief"] = "west-2" })
					w.after(3*time.Second, func() { clear(w.homes) })
					w.expect(t, 10*time.Second, "meeting.started brief", "meeting.ended brief")
					w.after(0, func() { w.orders, w.homes["later"] = nil, "west-2" })
					w.expect(t, 10*time.Second, "meeting.started brief", "meeting.ended brief", "meeting.started later")
					if !w.host("east-1").node.Reports() {
						t.Error("the first relay does not report again")
					}
				})
			})
		}
	}
}

func TestReportsGoOnWithoutAnyHolderOfTheOutbox(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(7*time.Second, func() { w.apart, w.homes["late"] = []string{"east-1", "east-2", "west-1"}, "west-2" })
		w.expect(t, unreachedFor+5*time.Second, "meeting.started late")
	})
}

func TestASlowReceiverMissesNoMeeting(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(0, func() { w.answerIn, w.homes["first"] = 4500*time.Millisecond, "east-2" })
		for told := false; !told; {
			w.after(20*time.Millisecond, func() { told = len(w.story) > 0 })
		}
		w.after(0, func() { w.homes["second"] = "east-2" })
		w.after(4*time.Second, func() { delete(w.homes, "second") })
		w.expect(t, 15*time.Second, "meeting.started first", "meeting.started second", "meeting.ended second")
	})
}

// Each meeting outlasts the fault that it begins in, and a fault lasts under unreachedFor.
func TestEachMeetingStartsAndEndsOnceThroughRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		inWorld(t, func(t *testing.T, w *world) {
			random, relays := rand.New(rand.NewPCG(seed, 0)), w.layout.Relays()
			upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
			const meetings = 12
			for i := range meetings {
				w.after(0, func() {
					delete(w.homes, fmt.Sprint(i-1))
					w.homes[fmt.Sprint(i)] = relays[random.IntN(len(relays))].Name
					w.refusing, w.answerIn = random.IntN(3) == 0, upTo(2*time.Second)
				})
				w.after(upTo(3*time.Second), func() {
					for _, r := range random.Perm(len(relays))[:random.IntN(4)] {
						w.apart = append(w.apart, relays[r].Name)
					}
				})
				w.run(upTo(8 * time.Second))
				if random.IntN(2) == 0 {
					w.restart(relays[random.IntN(len(relays))])
				}
				w.after(upTo(8*time.Second), func() { w.apart = nil })
				w.run(8 * time.Second)
			}
			w.after(0, func() { clear(w.homes); w.refusing = false })
			w.after(2*time.Minute, func() {
				for i := range meetings {
					start, end := slices.Index(w.story, fmt.Sprint("meeting.started ", i)), slices.Index(w.story, fmt.Sprint("meeting.ended ", i))
					if start < 0 || end < start || len(w.story) != 2*meetings {
						t.Errorf("seed %d, meeting %d: the receiver has %q", seed, i, w.story)
						return
					}
				}
			})
		})
	}
}
