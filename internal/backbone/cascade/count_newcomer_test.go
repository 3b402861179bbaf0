package cascade_test

import (
	"fmt"
	"testing"
	"time"

	"trunkline/internal/feed"
)

// In a small meeting, a dead relay's clients go one by one to relays that are new to it. The other regions must not
// take the first of them for all, and the new relays must be right before a browser stops holding its last count.
func TestTheHeadCountHoldsWhileClientsMoveToRelaysNewToTheMeeting(t *testing.T) {
	const browserHolds = 5 * time.Second
	for _, refuges := range [][]string{{"a1", "a1"}, {"a1", "a2"}} {
		for _, apart := range []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 900 * time.Millisecond} {
			for phase := time.Duration(0); phase < 2*time.Second; phase += 700 * time.Millisecond {
				t.Run(fmt.Sprint(refuges, apart, phase), func(t *testing.T) {
					w := newWorld(t, []int{3, 2}, "ab")
					w.relays["a0"].send(feed.Watch{Meeting: meeting, Clients: 2})
					w.relays["b0"].send(feed.Watch{Meeting: meeting, Clients: 3})
					w.run(8*time.Second + phase)
					w.relays["a0"].down = true
					crash, moved := w.now, map[string]int{}
					holds := func(span time.Duration, names ...string) {
						for end := w.now.Add(span); w.now < end; w.run(20 * time.Millisecond) {
							for _, name := range names {
								if count := w.relays[name].count; count != 5 {
									t.Fatalf("%s counts %d of 5, %v after the crash", name, count, w.now.Sub(crash))
								}
							}
						}
					}
					for _, name := range refuges {
						holds(apart, "b0")
						moved[name]++
						w.relays[name].send(feed.Watch{Meeting: meeting, Clients: moved[name], Resumed: moved[name]})
					}
					holds(browserHolds-apart, "b0")
					holds(5*time.Second, append(refuges, "b0")...)
				})
			}
		}
	}
}

// A relay's clients are counted at its first, and then only every two seconds. So a region's first new tally can be short.
func TestTheHeadCountHoldsThroughAShortFirstTally(t *testing.T) {
	for phase := time.Duration(0); phase < 2*time.Second; phase += 300 * time.Millisecond {
		w := newWorld(t, []int{3, 2}, "ab")
		w.relays["a0"].send(feed.Watch{Meeting: meeting, Clients: 12})
		w.relays["b0"].send(feed.Watch{Meeting: meeting, Clients: 1})
		w.run(8*time.Second + phase)
		w.relays["a0"].down = true
		crash := w.now
		for _, step := range []struct {
			clients int
			span    time.Duration
		}{{2, 300 * time.Millisecond}, {6, 10 * time.Second}} {
			w.relays["a1"].send(feed.Watch{Meeting: meeting, Clients: step.clients, Resumed: step.clients})
			w.relays["a2"].send(feed.Watch{Meeting: meeting, Clients: step.clients, Resumed: step.clients})
			for end := w.now.Add(step.span); w.now < end; w.run(20 * time.Millisecond) {
				if count := w.relays["b0"].count; count != 13 {
					t.Fatalf("the far relay counts %d of 13, %v after the crash", count, w.now.Sub(crash))
				}
			}
		}
	}
}
