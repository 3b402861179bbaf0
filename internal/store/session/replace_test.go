package session

import (
	"errors"
	"testing"
	"time"

	"trunkline/internal/lab/known"
)

// taking has a session's client take each new one at once.
func taking(events Events, session **Session) Events {
	events.Replaced = func() { (*session).Take() }
	return events
}

func TestASessionWhoseCellIsDeadGoesOnAsANewOne(t *testing.T) {
	eachOutage(t, func(r *virtualRig, dead, alive []*virtualRelay) {
		c := r.connect(dead[0])
		c.replaced = (*Session).Take
		seed := c.session.Seed()
		r.stop(dead...)
		c.moveTo(alive[0], c.session.Token())
		c.savedWithin(7 * time.Second)
		c.requireFound(alive[1])
		c.savedWithin(time.Second)
		r.start(r.relays...)
		if c.requireFound(dead[0]); c.session.Seed() != seed {
			r.t.Error("its sources have other ids")
		}
	})
}

func TestASessionIsReplacedIfTheRestOfItsCellCannotRecover(t *testing.T) {
	r := startVirtual(t, 3)
	c := r.connect(r.relays[0])
	c.replaced = (*Session).Take
	r.stop(r.relays[0])
	r.start(r.relays[1])
	c.moveTo(r.relays[2], c.session.Token())
	c.savedWithin(7 * time.Second)
	c.requireFound(r.relays[1])
}

// offered returns a client beyond a cut from its cell that has been offered a new session, and its token from before that.
func offered(t *testing.T) (c *client, former string) {
	r := startVirtual(t, 3, 3)
	c, offers := r.connect(r.relays[0]), 0
	c.replaced = func(*Session) { offers++ }
	c.cutSecondRegion(true)
	c.moveTo(r.relays[3], c.session.Token())
	former = c.session.Token()
	if c.refusedFor(10 * time.Second); offers != 1 {
		t.Fatalf("it was offered %d new sessions", offers)
	}
	return c, former
}

func TestANewSessionThatIsNotTakenCostsTheFormerNothing(t *testing.T) {
	c, former := offered(t)
	c.cutSecondRegion(false)
	c.run(5 * time.Second)
	if _, version, err := c.resume(c.relays[1], former, Events{}); err != nil || version != 1 {
		t.Errorf("the former token gives view %d: %v", version, err)
	}
}

// usedOnBothSides returns a client that has taken a new session, and a resume of its former token beyond the cut.
func usedOnBothSides(t *testing.T) (c *client, beyond *Session, found uint64) {
	c, former := offered(t)
	c.session.Take()
	c.savedWithin(time.Second)
	beyond, found, err := c.resume(c.relays[1], former, Events{})
	must(t, err)
	return c, beyond, found
}

func TestALaterResumeBeyondACutShutsANewSessionOut(t *testing.T) {
	c, beyond, _ := usedOnBothSides(t)
	must(t, c.write(beyond, 100))
	c.cutSecondRegion(false)
	if c.run(2 * time.Second); !errors.Is(c.fenced, ErrSuperseded) {
		t.Errorf("the earlier connection is told %v", c.fenced)
	}
	must(t, c.write(beyond, 101))
	if _, version, err := c.resume(c.relays[4], beyond.Token(), Events{}); err != nil || version != 101 {
		t.Errorf("the later one's token gives view %d: %v", version, err)
	}
}

func TestALeaveBeyondACutEndsANewSession(t *testing.T) {
	c, beyond, _ := usedOnBothSides(t)
	must(t, c.await(beyond.End))
	c.cutSecondRegion(false)
	if c.run(2 * time.Second); c.fenced == nil {
		t.Error("the new session goes on")
	}
	c.requireEnded(c.session.Token())
}

func TestATokenThatWasGivenUpFindsNoOlderViewBeyondACut(t *testing.T) {
	known.Bug(t, "bug-a-dead-cell-refuses-every-change", "gives view", func(t *testing.T) {
		if c, _, found := usedOnBothSides(t); found < c.view {
			t.Errorf("it gives view %d", found)
		}
	})
}

func TestATokenThatWasGivenUpIsRefusedAfterTheHeal(t *testing.T) {
	for _, heard := range []bool{true, false} { // whether its relay has the client's answer
		c, former := offered(t)
		c.cutSecondRegion(false)
		if c.run(2 * time.Second); heard {
			c.session.Take()
		} else {
			c.moveTo(c.relays[4], c.session.Token())
		}
		c.run(2 * time.Second)
		if _, version, err := c.resume(c.relays[1], former, Events{}); !errors.Is(err, ErrSuperseded) {
			t.Errorf("%t: it gives view %d: %v", heard, version, err)
		}
		c.savedWithin(time.Second)
	}
}

func TestANewSessionThatHasLeftStaysEndedThoughItsCellIsLost(t *testing.T) {
	c, _ := offered(t)
	c.session.Take()
	c.cutSecondRegion(false)
	must(t, c.await(c.session.End))
	c.rebuild(c.relays[3:], 0)
	c.run(3 * time.Second)
	c.requireEnded(c.session.Token())
}

func TestClientsThatTakeNewSessionsOutliveAnyOutage(t *testing.T) {
	runCalamities(t, [][]int{{3, 3}, {5, 3}, {1, 2, 3}, {4}, {8}, {4, 4}, {3}}, true)
}
