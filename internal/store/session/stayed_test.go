package session

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"trunkline/internal/store/quorum"
)

// client treats its session as a relay does: it has its token dated, and restates its view when a resume is refused.
type client struct {
	*virtualRig
	session *Session
	view    uint64 // the last that it has sent
	outcome error  // of its last resume
	found   uint64
	fenced  error
}

func (r *virtualRig) date() time.Time { return time.Unix(1e9, int64(r.now)) }

func (r *virtualRig) connect(on *virtualRelay) *client {
	c := &client{virtualRig: r, view: 1}
	c.session = on.store.Create(meeting, Events{})
	c.session.InUse()
	must(r.t, r.write(c.session, 1))
	return c
}

func (c *client) stay(span time.Duration) {
	for ; span > 0; span -= 20 * time.Second {
		c.session.Alive(c.date())
		c.run(min(span, 20*time.Second))
	}
}

// moveTo resumes with a token, and has its media up a little later.
func (c *client) moveTo(on *virtualRelay, token string) {
	var session *Session
	c.outcome, c.fenced = errors.New("no answer"), nil
	events := Events{Date: c.date(), Fenced: func(err error) {
		if c.session == session {
			c.fenced = err
		}
	}}
	session, err := on.store.Resume(token, meeting, events, func(got State, err error) {
		if c.outcome, c.found = err, got.View.Version; errors.Is(err, ErrNoQuorum) {
			session.Alive(c.date())
			session.Write(stateWith(c.view, 1), nil)
		}
	})
	must(c.t, err)
	former := c.session
	c.session = session
	c.run(300 * time.Millisecond)
	session.InUse()
	former.Detach()
}

// goesOn requires that the session is saved again, and can be resumed.
func (c *client) goesOn() {
	c.t.Helper()
	if c.run(5 * time.Second); c.fenced != nil || c.outcome == nil && c.found != c.view {
		c.t.Fatalf("its resume found view %d of %d, and it was told: %v", c.found, c.view, c.fenced)
	}
	must(c.t, c.write(c.session, c.view+1))
	if _, version, err := c.resume(c.relays[1], c.drop(c.session), Events{}); err != nil || version != c.view+1 {
		c.t.Errorf("a later resume gives view %d and error %v", version, err)
	}
}

// cutOffSite has a client of the first region's cell on the fourth relay, whose region is cut off and split, so that it saves nothing.
func cutOffSite(t *testing.T, size int) *client {
	r := startVirtual(t, 3, size)
	c := r.connect(r.relays[3])
	if size == 3 {
		c = r.connect(r.relays[0])
		c.moveTo(r.relays[3], c.session.Token())
	}
	c.stay(time.Minute)
	c.cutSite(true)
	return c
}

func (c *client) cutSite(cut bool) {
	for _, relay := range c.relays[3:] {
		relay.alone = cut
	}
}

var longCuts = []time.Duration{100 * time.Second, 130 * time.Second, 235 * time.Second, 245 * time.Second, 5 * time.Minute, 7 * time.Minute, 20 * time.Minute}

// Its old relay goes on alone at the same time, before or after, and its new token comes too late.
func TestAClientThatMovesAsALongCutHealsKeepsItsSession(t *testing.T) {
	for _, size := range []int{1, 3} {
		for _, span := range longCuts {
			for _, ms := range []int{0, 20, 50, 100, 200, 300, 2000} {
				after := time.Duration(ms) * time.Millisecond
				t.Run(fmt.Sprint(size, span, after), func(t *testing.T) {
					c := cutOffSite(t, size)
					c.stay(span)
					token := c.session.Token()
					c.cutSite(false)
					c.run(after)
					c.moveTo(c.relays[0], token)
					c.goesOn()
					if span < 200*time.Second && c.outcome != nil {
						t.Errorf("its resume gives %v", c.outcome)
					}
				})
			}
		}
	}
}

func TestAClientThatChangesRelayThroughALongCutKeepsItsSession(t *testing.T) {
	for _, span := range longCuts {
		for _, last := range []int{0, 4} {
			t.Run(fmt.Sprint(span, last), func(t *testing.T) {
				c := cutOffSite(t, 3)
				for i := range int(span / (5 * time.Second)) {
					c.moveTo(c.relays[3+i%3], c.session.Token())
					c.run(4700 * time.Millisecond)
				}
				c.moveTo(c.relays[last], c.session.Token())
				c.cutSite(false)
				c.goesOn()
			})
		}
	}
}

func TestAClientWhoseRelayDiesInALongCutHasItsTimeToResume(t *testing.T) {
	for _, span := range longCuts {
		for away, resumes := range map[time.Duration]bool{time.Second: true, 95 * time.Second: true, quorum.Lease + time.Second: false} {
			t.Run(fmt.Sprint(span, away), func(t *testing.T) {
				c := cutOffSite(t, 3)
				c.stay(span)
				c.relays[3].store = nil
				c.run(away)
				if c.moveTo(c.relays[0], c.session.Token()); resumes {
					c.goesOn()
				} else if !errors.Is(c.outcome, ErrEnded) {
					t.Errorf("its resume gives %v", c.outcome)
				}
			})
		}
	}
}

func TestAGivenUpResumeEndsNoSessionAfterALongCut(t *testing.T) {
	for _, span := range longCuts {
		c := cutOffSite(t, 3)
		c.stay(span)
		givenUp, err := c.relays[1].store.Resume(c.session.Token(), meeting, Events{Date: c.date()}, nil)
		must(t, err)
		c.run(10 * time.Second)
		c.moveTo(c.relays[0], c.session.Token())
		givenUp.Detach()
		c.goesOn()
	}
}

// The relay that it left behind in the cut goes on alone, or not, and every token is tried twice.
func TestNoDatedTokenRevivesASessionThatLeftAfterALongCut(t *testing.T) {
	for _, span := range longCuts {
		for _, later := range []time.Duration{time.Second, 100 * time.Second, 5 * time.Minute, 15 * time.Minute} {
			for _, stays := range []bool{false, true} {
				t.Run(fmt.Sprint(span, later, stays), func(t *testing.T) {
					c := cutOffSite(t, 3)
					c.stay(span)
					tokens := []string{c.session.Token()}
					if stays {
						c.session = c.relays[0].store.Create(meeting, Events{}) // so that the move does not detach it
					}
					c.moveTo(c.relays[0], tokens[0])
					c.stay(30 * time.Second)
					must(t, c.await(c.session.End))
					tokens = append(tokens, c.session.Token())
					c.run(later)
					c.start(c.relays[:3]...)
					c.cutSite(false)
					c.run(5 * time.Second)
					for _, token := range tokens {
						c.relays[4].cut = true
						c.moveTo(c.relays[4], token)
						c.run(3 * time.Second)
						c.moveTo(c.relays[1], c.session.Token())
						c.relays[4].cut = false
						if c.run(5 * time.Second); c.outcome == nil || c.write(c.session, 9) == nil {
							t.Fatal("a session that had left goes on")
						}
					}
				})
			}
		}
	}
}

func TestAClientThatRestatesNothingKeepsItsSessionAfterALongCut(t *testing.T) {
	c := cutOffSite(t, 3)
	c.stay(260 * time.Second)
	c.relays[3].store = nil
	var fenced error
	s, err := c.relays[0].store.Resume(c.session.Token(), meeting, Events{Date: c.date(), Fenced: func(err error) { fenced = err }}, nil)
	must(t, err)
	s.InUse()
	if c.run(10 * time.Second); fenced != nil {
		t.Errorf("it is told: %v", fenced)
	}
}
