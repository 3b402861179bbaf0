package cascade_test

import (
	"fmt"
	"testing"
	"time"

	"trunkline/internal/feed"
)

// A crash moves people between relays. None may be counted twice or missed meanwhile, whenever in the round of
// reports it comes, and whichever relay reports the region.
func TestACrashLeavesTheHeadCountAlone(t *testing.T) {
	for _, victim := range []string{"a0", "a1", "a2"} {
		for phase := time.Duration(0); phase < 2*time.Second; phase += 250 * time.Millisecond {
			t.Run(fmt.Sprint(victim, " ", phase), func(t *testing.T) {
				w := newWorld(t, []int{3, 2}, "ab")
				for _, member := range w.layout.Relays() {
					w.relays[member.Name].send(feed.Watch{Meeting: meeting, Clients: 10})
					w.run(130 * time.Millisecond)
				}
				w.run(6*time.Second + phase)
				holds := func(span time.Duration) {
					for end := w.now.Add(span); w.now < end; w.run(50 * time.Millisecond) {
						for _, r := range w.relays {
							if !r.down && r.count != 0 && r.count != 50 {
								t.Fatalf("%s counts %d of 50, %v before the end of %v", r.Name, r.count, end.Sub(w.now), span)
							}
						}
					}
				}
				dead := w.relays[victim]
				dead.down = true
				for _, member := range w.layout.Regions[0].Relays { // some find a relay at once, and some late
					if member.Name != victim {
						holds(100 * time.Millisecond)
						w.relays[member.Name].send(feed.Watch{Meeting: meeting, Clients: 15, Resumed: 5})
						holds(1500 * time.Millisecond)
					}
				}
				holds(2 * time.Second)
				w.start(dead.Relay)
				holds(9 * time.Second)
			})
		}
	}
}

func TestTheHeadCountFollowsACutAndItsHealing(t *testing.T) {
	w := newWorld(t, []int{2, 2}, "ab")
	w.watchEverywhere()
	expect := func(span time.Duration, want int) {
		t.Helper()
		w.run(span)
		for _, r := range w.relays {
			if r.count != want {
				t.Errorf("%s counts %d, not %d", r.Name, r.count, want)
			}
		}
	}
	expect(5*time.Second, 4)
	w.shape("ab", 0, 1)
	expect(7*time.Second, 2)
	w.shape("ab", 0, 0)
	expect(4*time.Second, 4)
}

func TestAQuickRestartLeavesTheHeadCountRight(t *testing.T) {
	for _, c := range []struct{ victim, refuge string }{{"a0", "a1"}, {"a1", "a2"}, {"a2", "a0"}, {"c0", "b1"}} {
		for phase := time.Duration(0); phase < time.Second; phase += 250 * time.Millisecond {
			t.Run(fmt.Sprint(c, phase), func(t *testing.T) {
				w := newWorld(t, []int{3, 2, 1}, "ab", "bc")
				w.watchEverywhere()
				w.run(6*time.Second + phase)
				w.crashFor(c.victim, 0)
				w.run(200 * time.Millisecond)
				w.relays[c.refuge].send(feed.Watch{Meeting: meeting, Clients: 2, Resumed: 1})
				for i := range 250 {
					w.run(100 * time.Millisecond)
					for name, r := range w.relays {
						if name != c.victim && r.count != 6 {
							t.Fatalf("%s counts %d of 6 at look %d", name, r.count, i)
						}
					}
				}
			})
		}
	}
}

func TestThoseWhoResumeInAnotherRegionAreCountedOnce(t *testing.T) {
	for _, victim := range []string{"a0", "a1", "c0"} {
		for phase := time.Duration(0); phase < 2*time.Second; phase += 250 * time.Millisecond {
			t.Run(fmt.Sprint(victim, " ", phase), func(t *testing.T) {
				w := newWorld(t, []int{2, 2, 1}, "ab", "bc")
				w.watchEverywhere()
				w.run(6*time.Second + phase)
				w.relays[victim].down = true
				w.run(500 * time.Millisecond)
				w.relays["b1"].send(feed.Watch{Meeting: meeting, Clients: 2, Resumed: 1})
				for i := range 150 {
					w.run(100 * time.Millisecond)
					for name, r := range w.relays {
						if name != victim && r.count != 5 {
							t.Fatalf("%s counts %d of 5 at look %d", name, r.count, i)
						}
					}
				}
			})
		}
	}
}

func TestARelayThatKeepsCrashingDoesNotFreezeTheHeadCount(t *testing.T) {
	w := newWorld(t, []int{3})
	w.relays["a0"].send(feed.Watch{Meeting: meeting, Clients: 1})
	w.run(3 * time.Second)
	for round := range 6 {
		w.crashFor("a2", time.Second)
		w.relays["a0"].send(feed.Watch{Meeting: meeting, Clients: min(2+round, 3)})
		w.run(time.Second)
	}
	if count := w.relays["a0"].count; count != 3 {
		t.Errorf("it counts %d of 3", count)
	}
}
