package session

import (
	"errors"
	"fmt"
	"testing"
	"time"
)

// cutSecondRegion begins or heals a cut between two regions of three.
func (r *virtualRig) cutSecondRegion(cut bool) {
	for _, relay := range r.relays[3:] {
		relay.cut = cut
	}
}

// outliveACut saves view 2 on the cell's side of a cut, is away at the heal, and resumes with its token alone.
func (r *virtualRig) outliveACut(token string) {
	r.cutSecondRegion(true)
	home, _, err := r.resume(r.relays[1], token, Events{})
	must(r.t, err)
	must(r.t, r.write(home, 2))
	r.run(10 * time.Second)
	token = r.drop(home)
	r.cutSecondRegion(false)
	r.run(10 * time.Second)
	if _, version, err := r.resume(r.relays[2], token, Events{}); err != nil || version != 2 {
		r.t.Errorf("the latest token gives view %d: %v", version, err)
	}
}

func TestAConnectionThatWasLeftBeyondACutRetiresNoLaterView(t *testing.T) {
	r := startVirtual(t, 3, 3)
	far, _, err := r.resume(r.relays[3], r.away(), Events{})
	must(t, err)
	r.outliveACut(far.Token())
}

func TestAResumeThatWasGivenUpBeyondACutRetiresNoLaterView(t *testing.T) {
	r := startVirtual(t, 3, 3)
	token := r.away()
	_, err := r.relays[3].store.Resume(token, meeting, Events{}, nil)
	must(t, err)
	r.run(time.Second)
	r.outliveACut(token)
}

// beyondACut returns a client that has changed its view for a minute beyond a cut from its cell, with the last version
// that was acknowledged, and all of its tokens.
func beyondACut(t *testing.T) (c *client, saved uint64, tokens []string) {
	r := startVirtual(t, 3, 3)
	c, saved = r.connect(r.relays[0]), 1
	c.stay(time.Second)
	c.cutSecondRegion(true)
	tokens = append(tokens, c.session.Token())
	c.moveTo(r.relays[3], tokens[0])
	tokens = append(tokens, c.session.Token())
	for range 20 {
		if c.view++; c.write(c.session, c.view) == nil {
			saved = c.view
		}
	}
	return c, saved, append(tokens, c.session.Token())
}

func TestNoTokenGivesAnOlderViewBeyondACut(t *testing.T) {
	for _, healed := range []bool{false, true} {
		for i := range 3 {
			c, saved, tokens := beyondACut(t)
			if healed { // with nothing left of what the client's relay had in memory
				c.start(c.relays[3:]...)
				c.cutSecondRegion(false)
			}
			if _, version, err := c.resume(c.relays[0], tokens[i], Events{}); err == nil && version < saved {
				t.Errorf("view %d was acknowledged, and token %d gives view %d", saved, i, version)
			}
		}
	}
}

func TestAClientThatGoesBackToItsCellInACutIsSaved(t *testing.T) {
	c, _, tokens := beyondACut(t)
	c.session = c.relays[0].store.Create(meeting, Events{}) // so that the move does not detach the former connection
	c.moveTo(c.relays[0], tokens[2])
	c.savedWithin(time.Second)
	c.cutSecondRegion(false)
	c.run(3 * time.Second)
	c.requireFound(c.relays[1])
}

func TestALeaveInACutEndsTheOtherSidesConnectionAtItsEnd(t *testing.T) {
	c, _, tokens := beyondACut(t)
	other := &client{virtualRig: c.virtualRig, session: c.relays[0].store.Create(meeting, Events{})}
	other.moveTo(c.relays[0], tokens[1])
	must(t, c.await(other.session.End))
	c.cutSecondRegion(false)
	if c.run(2 * time.Second); c.fenced == nil {
		t.Error("the other side's connection is told nothing")
	}
	c.requireEnded(other.session.Token())
}

func TestALeaveBeyondACutIsRefusedAndHoldsAtItsEnd(t *testing.T) {
	c, _, tokens := beyondACut(t)
	if err := c.await(c.session.End); !errors.Is(err, ErrNoQuorum) {
		t.Errorf("the leave gives %v", err)
	}
	c.session.Detach()
	c.cutSecondRegion(false)
	c.run(2 * time.Second)
	c.requireEnded(tokens[2])
}

// The first connection stays open, with two of its cell's five.
func TestAConnectionThatStaysWithAMinorityLeadsToNoOlderView(t *testing.T) {
	r := startVirtual(t, 5)
	c := r.connect(r.relays[0])
	c.stay(5 * time.Second)
	token := c.session.Token()
	r.relays[0].cut, r.relays[1].cut = true, true
	c.session = r.relays[2].store.Create(meeting, Events{}) // so that the move does not detach the first
	c.moveTo(r.relays[2], token)
	c.savedWithin(time.Second)
	c.run(10 * time.Second)
	c.moveTo(r.relays[1], c.session.Token())
	c.run(10 * time.Second)
	r.relays[0].cut, r.relays[1].cut = false, false
	c.goesOn()
}

// The first connection stays open, on either side.
func TestAResumeBeyondACutShutsTheOldConnectionOutAtItsEnd(t *testing.T) {
	for _, homes := range [][2]int{{0, 3}, {3, 0}} {
		for _, away := range []bool{false, true} {
			r := startVirtual(t, 3, 3)
			old := r.connect(r.relays[0])
			old.requireFound(r.relays[homes[0]])
			old.cutSecondRegion(true)
			c := &client{virtualRig: r, view: 1, session: r.relays[0].store.Create(meeting, Events{})}
			c.moveTo(r.relays[homes[1]], old.session.Token())
			c.run(10 * time.Second)
			if err := c.write(c.session, 2); homes[1] == 0 {
				must(t, err)
			}
			if away {
				c.session.Detach()
			}
			c.cutSecondRegion(false)
			if c.run(2 * time.Second); !errors.Is(old.fenced, ErrSuperseded) || c.fenced != nil {
				t.Errorf("%v: the old connection is told %v, and the new one %v", homes, old.fenced, c.fenced)
			}
			if _, version, err := r.resume(r.relays[1], old.session.Token(), Events{}); err == nil {
				t.Errorf("%v: the old connection's token gives view %d", homes, version)
			}
		}
	}
}

func TestASessionThatLeftIsNotSavedAgainBeyondACut(t *testing.T) {
	r := startVirtual(t, 3, 3)
	c := r.connect(r.relays[0])
	c.cutSecondRegion(true)
	must(t, c.await(c.session.End))
	c.moveTo(r.relays[3], c.session.Token())
	if c.run(10 * time.Second); c.write(c.session, 2) == nil {
		t.Error("a session that had left goes on")
	}
}

// Beyond a cut, a client leaves one connection open and has another for a moment. At the heal, the first one's relay
// hears the cell a little before it has a path to it.
func TestAFormerConnectionCostsTheLatestTokenNothingAtAHeal(t *testing.T) {
	for wait := time.Duration(0); wait < time.Second; wait += 50 * time.Millisecond {
		r := startVirtual(t, 3, 3)
		token := r.away()
		r.cutSecondRegion(true)
		former, _, _ := r.resume(r.relays[3], token, Events{})
		latest, err := r.relays[4].store.Resume(former.Token(), meeting, Events{}, nil)
		must(t, err)
		token = r.drop(latest)
		r.run(10*time.Second + wait)
		r.carry = func(_, _ *virtualRelay, deliver func()) {
			r.cutSecondRegion(false)
			deliver()
			r.cutSecondRegion(true)
		}
		r.run(500 * time.Millisecond)
		r.carry = func(_, _ *virtualRelay, deliver func()) { deliver() }
		r.cutSecondRegion(false)
		r.run(14 * time.Second)
		if _, version, err := r.resume(r.relays[5], token, Events{}); err != nil || version != 1 {
			t.Errorf("%v: the latest token gives view %d: %v", wait, version, err)
		}
	}
}

// Clients arrive, write, leave, and resume with any of their tokens, while long cuts move and relays restart.
func TestNoTokenIsAnsweredWronglyInLongCuts(t *testing.T) {
	shapes := [][]int{{3, 3}, {4}, {4, 4}, {5, 3}, {1, 2, 3}, {6}, {3, 3, 3}, {2, 2}}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newShakeUp(t, seed, shapes)
			for range 10 {
				span := time.Second + s.upTo(20*time.Second)
				for range 3 {
					s.after(s.upTo(span), s.arrive)
				}
				for _, g := range s.guests {
					for range s.dice.IntN(8) {
						s.after(s.upTo(span), func() { s.act(g) })
					}
				}
				if s.pass(span); s.dice.IntN(3) == 0 {
					s.start(s.anyUp())
				}
				share := []float64{0, 0.3, 0.5}[s.dice.IntN(3)]
				for _, r := range s.relays {
					r.cut = s.dice.Float64() < share
				}
			}
		})
	}
}
