package cascade_test

import (
	"fmt"
	"testing"
	"time"

	"trunkline/internal/feed"
)

// crowd is ten clients on each of five relays, all of which must go on counting fifty.
type crowd struct {
	*world
	watches map[string]feed.Watch
	stayed  int // on a relay that is stopped, so they may be left out
}

func inEveryPhase(t *testing.T, name string, test func(*crowd)) {
	for phase := time.Duration(0); phase < 2400*time.Millisecond; phase += 900 * time.Millisecond {
		t.Run(fmt.Sprint(name, " ", phase), func(t *testing.T) {
			c := &crowd{world: newWorld(t, []int{3, 2}, "ab"), watches: map[string]feed.Watch{}}
			for _, member := range c.layout.Relays() {
				c.change(member.Name, feed.Watch{Clients: 10})
				c.run(430 * time.Millisecond)
			}
			c.run(8*time.Second + phase)
			test(c)
		})
	}
}

func (c *crowd) change(relay string, by feed.Watch) {
	w := c.watches[relay]
	w = feed.Watch{Meeting: meeting, Clients: w.Clients + by.Clients, Resumed: w.Resumed + by.Resumed, Dropped: w.Dropped + by.Dropped, Silent: by.Silent}
	c.watches[relay] = w
	c.relays[relay].send(w)
}

func (c *crowd) resume(relay string, clients int) {
	c.change(relay, feed.Watch{Clients: clients, Resumed: clients})
}

func (c *crowd) drop(relay string, clients int) {
	c.change(relay, feed.Watch{Clients: -clients, Dropped: clients})
}

// holds looks at every relay that runs and has clients, but for one that is cut off.
func (c *crowd) holds(span time.Duration) {
	c.t.Helper()
	for end := c.now.Add(span); c.now < end; c.run(50 * time.Millisecond) {
		for name, r := range c.relays {
			if w := c.watches[name]; !r.down && w.Clients > w.Silent && (r.count > 50 || r.count < 50-c.stayed) {
				c.t.Fatalf("%s counts %d of 50, %v before the end of %v", name, r.count, end.Sub(c.now), span)
			}
		}
	}
}

func TestTheHeadCountHoldsWhenAStoppedRelayWakes(t *testing.T) {
	for _, move := range [][2]string{{"a0", "a1"}, {"a1", "a0"}, {"a2", "b0"}, {"b0", "a1"}, {"b1", "a1"}} {
		for _, stop := range []time.Duration{1500 * time.Millisecond, 6 * time.Second, 25 * time.Second} {
			inEveryPhase(t, fmt.Sprint(move, stop), func(c *crowd) {
				c.relays[move[0]].stoppedUntil, c.stayed = c.now.Add(stop), 1
				c.holds(time.Second)
				c.resume(move[1], 9)
				c.holds(stop - time.Second + 300*time.Millisecond)
				c.drop(move[0], 9)
				c.holds(15 * time.Second)
			})
		}
	}
}

func TestTheHeadCountHoldsThroughSlowResumes(t *testing.T) {
	for _, move := range [][2]string{{"a0", "a1"}, {"a1", "a0"}, {"a2", "b0"}, {"a0", "b1"}, {"a1", "b1"}} {
		inEveryPhase(t, fmt.Sprint(move), func(c *crowd) {
			c.relays[move[0]].down = true
			for range 5 {
				c.holds(3 * time.Second)
				c.resume(move[1], 2)
			}
			c.holds(15 * time.Second)
		})
	}
}

func TestTheHeadCountHoldsWhileClientsMoveBetweenLiveRelays(t *testing.T) {
	for _, move := range [][2]string{{"a0", "a1"}, {"a1", "a0"}, {"a2", "b0"}, {"b0", "a1"}, {"b1", "b0"}} {
		for _, clients := range []int{4, 10} {
			inEveryPhase(t, fmt.Sprint(move, clients), func(c *crowd) {
				c.drop(move[0], clients)
				c.holds(500 * time.Millisecond)
				c.resume(move[1], clients)
				c.holds(15 * time.Second)
			})
		}
	}
}

func TestARelayThatWasCutOffAddsNoneWhoHaveMovedToTheHeadCount(t *testing.T) {
	for _, victim := range []string{"a0", "a1", "a2"} {
		inEveryPhase(t, victim, func(c *crowd) {
			c.cut = map[[2]string]bool{}
			for other := range c.relays {
				c.cut[[2]string{victim, other}], c.cut[[2]string{other, victim}] = true, true
			}
			c.holds(time.Second)
			c.resume("b0", 10)
			c.holds(2 * time.Second)
			c.change(victim, feed.Watch{Silent: 10})
			c.holds(9 * time.Second)
			c.cut = nil
			c.holds(4 * time.Second)
			c.drop(victim, 10)
			c.holds(15 * time.Second)
		})
	}
}

func TestTheHeadCountFallsByThoseWhoNeverResume(t *testing.T) {
	inEveryPhase(t, "", func(c *crowd) {
		c.relays["a0"].down = true
		c.holds(time.Second)
		c.resume("a1", 7)
		c.drop("b0", 1)
		c.run(16 * time.Second)
		for name, r := range c.relays {
			if !r.down && r.count != 46 {
				c.t.Errorf("%s counts %d of 46", name, r.count)
			}
		}
	})
}

func TestTheHeadCountIsOfPeople(t *testing.T) {
	for _, others := range []int{0, 90, 400, 1500} {
		w := newWorld(t, []int{3, 2}, "ab")
		relays := w.layout.Relays()
		for i, member := range relays {
			var heads feed.Heads
			heads.Count(feed.Head{Participant: fmt.Sprint("captions-", i), Program: true}, +1)
			if i > 0 { // the first has only a program
				heads.Count(feed.Head{Participant: "ada"}, +1)
				heads.Count(feed.Head{Participant: "ada"}, +1)
			}
			if i == len(relays)-1 {
				for other := range others {
					heads.Count(feed.Head{Participant: fmt.Sprint(other)}, +1)
				}
			}
			w.relays[member.Name].send(heads.In(feed.Watch{Meeting: meeting}))
		}
		w.run(12*time.Second + time.Duration(others/100)*2*time.Second) // a roll call
		want := others + 1
		for name, r := range w.relays {
			if r.count != want {
				t.Errorf("%s counts %d people, not %d", name, r.count, want)
			}
		}
	}
}

// gathering is a large meeting of named people.
type gathering struct {
	*world
	heads map[string]*feed.Heads
	moved map[string]feed.Watch
}

// newGathering has 3,000 people on four of five relays. Some have a second device in their region, and some in the other.
func newGathering(w *world) *gathering {
	g := &gathering{w, map[string]*feed.Heads{}, map[string]feed.Watch{}}
	g.count("a0", 0, 750, +1)
	g.count("a1", 750, 1500, +1)
	g.count("b0", 1500, 2250, +1)
	g.count("b1", 2250, 3000, +1)
	g.count("a1", 0, 40, +1)
	g.count("b0", 20, 90, +1)
	g.run(rollCall + 12*time.Second)
	g.expect(3000)
	return g
}

const rollCall = 32 * time.Second

func (g *gathering) count(relay string, from, to, change int) {
	if g.heads[relay] == nil {
		g.heads[relay] = new(feed.Heads)
	}
	for person := from; person < to; person++ {
		g.heads[relay].Count(feed.Head{Participant: fmt.Sprint("person-", person)}, change)
	}
	watch := g.moved[relay]
	watch.Meeting = meeting
	g.relays[relay].send(g.heads[relay].In(watch))
}

func (g *gathering) expect(people int) {
	g.t.Helper()
	for name := range g.heads {
		if count := g.relays[name].count; count != people {
			g.t.Fatalf("%s counts %d people, not %d", name, count, people)
		}
	}
}

func (g *gathering) holds(people int, span time.Duration) {
	g.t.Helper()
	for end := g.now.Add(span); g.now < end; g.run(200 * time.Millisecond) {
		g.expect(people)
	}
}

func TestSecondDevicesComeAndGoInALargeMeeting(t *testing.T) {
	g := newGathering(newWorld(t, []int{3, 2}, "ab"))
	g.count("a2", 100, 200, +1) // on a relay that is new to the meeting
	g.run(4 * time.Second)
	g.holds(3000, 2*rollCall)
	g.count("b0", 20, 90, -1)
	g.run(rollCall + 12*time.Second)
	g.holds(3000, rollCall)
	g.count("b0", 1500, 1600, -1)
	g.run(8 * time.Second)
	g.holds(2900, rollCall)
}

func TestThoseWhoMoveDuringARollCallAreNoSecondDevices(t *testing.T) {
	g := newGathering(newWorld(t, []int{3, 2}, "ab"))
	for moved := 10; moved <= 160; moved += 10 { // in each round between two
		g.moved["b1"] = feed.Watch{Resumed: moved}
		g.count("b1", 990+moved, 1000+moved, +1)
		g.holds(3000, 2*time.Second)
		g.moved["a1"] = feed.Watch{Dropped: moved}
		g.count("a1", 990+moved, 1000+moved, -1)
		g.holds(3000, rollCall)
	}
}

func TestARollCallNeedsNoClocksThatAgree(t *testing.T) {
	w := newWorld(t, []int{3, 2}, "ab")
	w.ahead = map[string]time.Duration{"a2": time.Second, "b0": 5 * time.Second, "b1": 4300 * time.Millisecond}
	for _, member := range w.layout.Relays() {
		w.start(member)
	}
	w.run(2 * time.Second)
	newGathering(w).holds(3000, rollCall)
}
