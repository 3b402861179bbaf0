package session

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"
)

// calamity cuts, crashes and empties or rolls back any number of relays, while clients stay connected, move and leave.
type calamity struct {
	*shakeUp
	disks     string // what becomes of them in a crash
	snapshots map[*virtualRelay][][]byte
	stayers   []*stayer
	calm      bool
}

// stayer does as our clients do. It restates its view after a refusal, and moves at once if its relay stops.
type stayer struct {
	guest
	home *Store
	gone bool // it has asked to leave
}

func (c *calamity) eventsOf(s *stayer, session **Session) Events {
	events := Events{Date: c.date(), Fenced: func(err error) {
		if s.session == *session && !s.gone {
			c.t.Fatalf("a connected session was told: %v", err)
		}
	}}
	if c.disks == "rolled back" {
		events.Saved = s.saved
	}
	return events
}

// connect has media come up a little later.
func (c *calamity) connect(s *stayer, home *Store, session *Session) {
	s.home, s.session = home, session
	c.after(c.upTo(300*time.Millisecond), func() {
		if s.session == session {
			session.InUse()
		}
	})
}

func (c *calamity) arrive() {
	s, home := &stayer{}, c.anyUp().store
	var session *Session
	session = home.Create(meeting, c.eventsOf(s, &session))
	c.connect(s, home, session)
	c.stayers = append(c.stayers, s)
	c.change(&s.guest)
	c.live(s)
}

// move resumes with the last token that the client has had. The connection before it may linger.
func (c *calamity) move(s *stayer) {
	var session *Session
	home, check, former := c.anyUp().store, c.expect(&s.guest), s.session
	session, err := home.Resume(former.Token(), meeting, c.eventsOf(s, &session), func(got State, err error) {
		if check(got.View.Version, err); errors.Is(err, ErrNoQuorum) && s.session == session && !s.gone {
			session.Alive(c.date())
			c.change(&s.guest)
		}
	})
	must(c.t, err)
	c.after(c.upTo(3*time.Second), former.Detach)
	c.connect(s, home, session)
}

func (c *calamity) live(s *stayer) {
	if c.calm {
		return
	}
	running := slices.ContainsFunc(c.relays, func(r *virtualRelay) bool { return r.store == s.home })
	if running {
		s.session.Alive(c.date())
	}
	switch dice := c.dice.IntN(200); {
	case !running || dice < 20:
		c.move(s)
	case dice < 21:
		s.gone = true
		s.session.End(func(err error) { s.left = err == nil })
		c.arrive()
		return
	case dice < 40:
		check := c.expect(&s.guest)
		s.session.Recall(func(got State, err error) { check(got.View.Version, err) })
	case dice < 80:
		c.change(&s.guest)
	}
	c.after(c.upTo([]time.Duration{time.Second, 10 * time.Second}[c.dice.IntN(2)]), func() { c.live(s) })
}

// strike hits some relays, but never the last, for moments or minutes.
func (c *calamity) strike() {
	span, crash := c.upTo([]time.Duration{time.Second, 20 * time.Second, 8 * time.Minute}[c.dice.IntN(3)]), c.dice.IntN(3) > 0
	share := c.dice.Float64()
	for _, r := range c.relays[:len(c.relays)-1] {
		if c.dice.IntN(3) == 0 {
			c.snapshots[r] = r.disk
		}
		if c.dice.Float64() > share {
			continue
		}
		if r.cut = !crash; crash {
			r.store, r.disk = nil, map[string][][]byte{"kept": r.disk, "rolled back": c.snapshots[r]}[c.disks]
		}
		c.after(span+c.upTo(2*time.Second), func() {
			if r.cut = false; crash {
				c.start(r)
			}
		})
	}
	c.pass(span + 2*time.Second + c.upTo(10*time.Second))
}

func TestConnectedSessionsOutliveAnyOutage(t *testing.T) {
	runCalamities(t, [][]int{{3, 3}, {5, 3}, {1, 2, 3}, {4, 1}, {3}})
}

func TestConnectedSessionsOutliveOneStandInAfterAnother(t *testing.T) {
	runCalamities(t, [][]int{{4}, {8}, {4, 4}, {5}})
}

func runCalamities(t *testing.T, shapes [][]int) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := &calamity{shakeUp: newShakeUp(t, seed, shapes), disks: []string{"kept", "emptied", "rolled back"}[seed%3], snapshots: map[*virtualRelay][][]byte{}}
			for range 8 {
				c.arrive()
			}
			for range 5 {
				c.strike()
			}
			c.pass(15 * time.Second)
			c.calm, c.loss = true, 0
			c.pass(10 * time.Second)
			for _, s := range c.stayers {
				c.requireOutcome(s)
			}
		})
	}
}

// requireOutcome wants a session that has stayed to be saved, and one that has left to stay so while the disks are kept.
func (c *calamity) requireOutcome(s *stayer) {
	switch {
	case !s.gone:
		c.change(&s.guest)
		if c.pass(time.Second); s.saved != s.sent {
			c.t.Fatalf("in the calm, view %d is not saved", s.sent)
		}
	case s.left && c.disks == "kept":
		s.session.Alive(c.date())
		c.move(s)
		c.pass(time.Second)
		c.change(&s.guest)
		c.pass(time.Second)
	}
}
