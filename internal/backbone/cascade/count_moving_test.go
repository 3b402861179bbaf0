package cascade_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/feed"
)

func TestTheHeadCountSettlesThoughAFewKeepMoving(t *testing.T) {
	inEveryPhase(t, "two leave", func(c *crowd) {
		relays := []string{"a1", "b1"}
		for turn := range 30 {
			c.drop(relays[turn%2], 1)
			c.resume(relays[1-turn%2], 1)
			if turn == 5 {
				c.change("a2", feed.Watch{Clients: -2})
			}
			c.run(2 * time.Second)
		}
		if count := c.relays["a0"].count; count != 48 {
			c.t.Errorf("a0 counts %d of 48", count)
		}
	})
}

// shuffle moves about one client a second between relays that it picks, and calls pass to let the time go by.
func (c *crowd) shuffle(span time.Duration, pass func(time.Duration), relays ...string) {
	random := rand.New(rand.NewPCG(uint64(c.now), 0))
	for end := c.now.Add(span); c.now < end; pass(time.Duration(random.IntN(2000)) * time.Millisecond) {
		if from := relays[random.IntN(len(relays))]; c.watches[from].Clients > 1 {
			c.drop(from, 1)
			c.resume(relays[random.IntN(len(relays))], 1)
		}
	}
}

func TestTheHeadCountFollowsEveryChangeAmongSteadyMoves(t *testing.T) {
	for name, by := range map[string]feed.Watch{"joins": {Clients: 1}, "leaves": {Clients: -1}, "vanishes": {Clients: -1, Dropped: 1}} {
		inEveryPhase(t, name, func(c *crowd) {
			relays := []string{"a0", "a1", "b0", "b1"}
			c.change("a2", feed.Watch{Clients: -by.Clients})
			c.run(8 * time.Second)
			c.shuffle(10*time.Second, c.run, relays...)
			c.change("a2", by)
			c.shuffle(25*time.Second, c.run, relays...)
			c.shuffle(time.Minute, c.holds, relays...)
		})
	}
}

func TestARestartedRelayTellsTheHeadCountThatOthersDo(t *testing.T) {
	for _, victim := range []string{"a0", "a2"} {
		inEveryPhase(t, victim, func(c *crowd) {
			c.crashFor(victim, 0)
			delete(c.watches, victim)
			c.run(time.Second)
			c.resume(victim, 1)
			c.run(300 * time.Millisecond)
			for range 3 {
				c.holds(time.Second)
				c.resume("b1", 3)
			}
			c.holds(15 * time.Second)
		})
	}
}

func TestTheHeadCountFallsThoughRelaysKeepFailingAndClientsKeepMoving(t *testing.T) {
	inEveryPhase(t, "", func(c *crowd) {
		relays := []string{"a0", "a1", "b0", "b1"}
		for round := range 4 {
			c.crashFor("a2", 0)
			delete(c.watches, "a2")
			c.run(time.Second)
			c.resume("a2", 10)
			if round == 0 {
				c.change("b1", feed.Watch{Clients: -2})
			}
			c.shuffle(12*time.Second, c.run, relays...)
			if count := c.relays["b0"].count; round > 0 && count != 48 {
				c.t.Fatalf("b0 counts %d of 48 in round %d", count, round)
			}
		}
	})
}
