package session

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"trunkline/internal/lab/known"
)

// savedWithin has the client change its view every second, and requires an acknowledgement by then.
func (c *client) savedWithin(limit time.Duration) {
	c.t.Helper()
	saved := false
	for end := c.now.Add(limit); !saved && c.now < end; c.run(time.Second) {
		c.view++
		c.session.Write(stateWith(c.view, 1), func(err error) { saved = saved || err == nil })
	}
	if !saved || c.fenced != nil {
		c.t.Fatalf("no change is saved in %v, and it is told: %v", limit, c.fenced)
	}
}

// requireFound requires that the client's token alone gives its last view.
func (c *client) requireFound(on *virtualRelay) {
	c.t.Helper()
	c.moveTo(on, c.session.Token())
	if c.run(3 * time.Second); c.outcome != nil || c.found != c.view {
		c.t.Fatalf("view %d was acknowledged, and a resume gives view %d and error %v", c.view, c.found, c.outcome)
	}
}

// eachOutage runs a test for each way in which the first relays of a cluster can die, with their cell's majority.
func eachOutage(t *testing.T, test func(r *virtualRig, dead, alive []*virtualRelay)) {
	for _, c := range []struct {
		sizes []int
		dead  int
	}{{[]int{4}, 2}, {[]int{5}, 3}, {[]int{12}, 6}, {[]int{3, 3}, 2}, {[]int{3, 3}, 3}, {[]int{5, 3}, 5}, {[]int{4, 4}, 6}, {[]int{1, 1, 1, 1, 1}, 2}} {
		t.Run(fmt.Sprint(c.dead, " of ", c.sizes), func(t *testing.T) {
			r := startVirtual(t, c.sizes...)
			r.run(5 * time.Second)
			test(r, r.relays[:c.dead], r.relays[c.dead:])
		})
	}
}

// refusedFor has the client change its view again and again, and requires that each change is refused and the session goes on.
func (c *client) refusedFor(span time.Duration) {
	c.t.Helper()
	for end := c.now.Add(span); c.now < end; c.session.Alive(c.date()) {
		c.view++
		if err := c.write(c.session, c.view); !errors.Is(err, ErrNoQuorum) || c.fenced != nil {
			c.t.Fatalf("with its cell out of reach a change gives %v, and it is told: %v", err, c.fenced)
		}
	}
}

func TestASessionWaitsForItsCellAndIsThenSavedAgain(t *testing.T) {
	for name, mend := range map[string]func(r *virtualRig, dead []*virtualRelay){
		"back":    func(r *virtualRig, dead []*virtualRelay) { r.start(dead...) },
		"rebuilt": func(r *virtualRig, dead []*virtualRelay) { r.rebuild(dead, 0) },
		"removed": func(r *virtualRig, dead []*virtualRelay) { r.remove(dead...) },
	} {
		t.Run(name, func(t *testing.T) {
			eachOutage(t, func(r *virtualRig, dead, alive []*virtualRelay) {
				moved := r.connect(dead[0])
				r.stop(dead...)
				moved.moveTo(alive[0], moved.session.Token())
				moved.refusedFor(10 * time.Minute)
				mend(r, dead)
				moved.savedWithin(7 * time.Second)
				moved.requireFound(alive[1])
				moved.savedWithin(time.Second)
			})
		})
	}
}

func TestNewcomersAreSavedThroughAnOutage(t *testing.T) {
	known.Bug(t, "bug-a-newcomer-at-the-start-of-an-outage", "are out of reach", func(t *testing.T) {
		eachOutage(t, func(r *virtualRig, dead, alive []*virtualRelay) {
			r.stop(dead...)
			for range 50 {
				for _, relay := range alive {
					relay.store.Create(meeting, Events{}).Write(stateWith(1, 1), func(err error) { must(r.t, err) })
					if !relay.store.CanSave() {
						r.t.Fatalf("relay %d is not ready", relay.ID)
					}
				}
				r.run(200 * time.Millisecond)
			}
			r.run(3 * time.Second)
		})
	})
}

// The first of them come before their relays have seen the outage, so they may belong to the cell that it has hit.
func TestNewcomersAreSavedOnceAnOutageIsSeen(t *testing.T) {
	eachOutage(t, func(r *virtualRig, dead, alive []*virtualRelay) {
		r.stop(dead...)
		for _, relay := range alive {
			relay.store.Create(meeting, Events{}).Write(stateWith(1, 1), func(err error) {
				if !errors.Is(err, ErrNoQuorum) {
					must(r.t, err)
				}
			})
			relay.store.HandleUndeliverable(dead[0].ID)
		}
		for range 50 {
			r.run(200 * time.Millisecond)
			for _, relay := range alive {
				relay.store.Create(meeting, Events{}).Write(stateWith(1, 1), func(err error) { must(r.t, err) })
				if !relay.store.CanSave() {
					r.t.Fatalf("relay %d is not ready", relay.ID)
				}
			}
		}
		r.run(3 * time.Second)
	})
}

func TestWhatIsSavedInAnOutageSurvivesAPowerCut(t *testing.T) {
	eachOutage(t, func(r *virtualRig, dead, alive []*virtualRelay) {
		r.stop(dead...)
		r.run(time.Second)
		c := r.connect(alive[0])
		c.savedWithin(time.Second)
		c.run(10 * time.Minute)
		alive[0].disk = nil
		r.start(r.relays...)
		c.requireFound(dead[0])
	})
}

func TestSessionsRunOutWhileHalfOfARegionIsDead(t *testing.T) {
	r := startVirtual(t, 4)
	r.stop(r.relays[:2]...)
	r.run(5 * time.Second)
	token := r.drop(r.connect(r.relays[2]).session)
	r.run(3 * time.Minute)
	if _, _, err := r.resume(r.relays[3], token, Events{}); !errors.Is(err, ErrEnded) {
		t.Errorf("a resume gives %v", err)
	}
}

// Its ids put the first relay's cell in two zones, three of five in one.
func TestZonesThatAreAddedToARunningClusterSpreadItsSessions(t *testing.T) {
	r := startVirtual(t, 9)
	connected, away := r.connect(r.relays[0]), r.connect(r.relays[0])
	away.session.Detach()
	for i, relay := range r.relays {
		relay.Zone = fmt.Sprint(i / 3)
	}
	r.reload()
	r.run(3 * time.Second)
	away.requireFound(r.relays[1])
	r.stop(r.relays[:3]...)
	connected.requireFound(r.relays[3])
	away.requireFound(r.relays[8])
}

func TestASessionThatBeganOnAStandInGoesHomeWithItsClient(t *testing.T) {
	r := startVirtual(t, 3, 3)
	r.stop(r.relays[1:3]...)
	r.run(5 * time.Second)
	c := r.connect(r.relays[0])
	c.start(c.relays[1:3]...)
	c.run(5 * time.Second)
	c.stop(c.relays[3:]...)
	c.requireFound(c.relays[1])
}
