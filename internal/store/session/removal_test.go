package session

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/lab/agenda"
	"trunkline/internal/store/quorum"
)

// shakeUp removes a relay among crashes, cuts and rollbacks, while clients write, leave, and resume with any of their tokens.
type shakeUp struct {
	*virtualRig
	dice    *rand.Rand
	due     agenda.Agenda[func()]
	loss    float64
	severed map[[2]*virtualRelay]bool
	backups [][][]byte    // of the one relay whose disk is rolled back
	unsound *virtualRelay // nil in half of the runs
	guests  []*guest
}

type guest struct {
	session     *Session
	tokens      []string
	sent, saved uint64 // versions of its view
	confirmed   bool   // its resume has succeeded
	left        bool
}

func (s *shakeUp) upTo(limit time.Duration) time.Duration {
	return time.Duration(s.dice.Int64N(int64(limit)))
}

func (s *shakeUp) after(d time.Duration, do func()) { s.due.Add(s.now.Add(d), do) }

func (s *shakeUp) pass(span time.Duration) {
	for end := s.now.Add(span); s.now < end; s.run(5 * time.Millisecond) {
		for s.due.Next() <= s.now {
			s.due.Take()()
		}
	}
}

func (s *shakeUp) anyUp() *virtualRelay {
	for {
		if r := s.relays[s.dice.IntN(len(s.relays))]; r.store != nil {
			return r
		}
	}
}

// expect returns what holds an outcome to all that was acknowledged until now.
func (s *shakeUp) expect(g *guest) func(version uint64, err error) {
	saved, left := g.saved, g.left
	return func(version uint64, err error) {
		switch {
		case err != nil:
		case left:
			s.t.Fatal("a session that had left is served")
		case version < saved:
			s.t.Fatalf("view %d was acknowledged, and then view %d", saved, version)
		default:
			g.saved = max(g.saved, version)
		}
	}
}

func (s *shakeUp) eventsOf(g *guest, session **Session) Events {
	return Events{Moved: func() { g.tokens = append(g.tokens, (*session).Token()) }}
}

func (s *shakeUp) arrive() {
	g := &guest{confirmed: true}
	var session *Session
	session = s.anyUp().store.Create(meeting, s.eventsOf(g, &session))
	g.session, g.tokens, s.guests = session, []string{session.Token()}, append(s.guests, g)
	session.InUse()
	s.change(g)
}

func (s *shakeUp) change(g *guest) {
	if s.unsound != nil && !g.confirmed {
		return // see TestALeaveOutlivesEveryRelayThatHeardOfIt
	}
	g.sent++
	version, check := g.sent, s.expect(g)
	g.session.Write(stateWith(version, 1), func(err error) { check(version, err) })
}

func (s *shakeUp) comeBack(g *guest, token string) {
	var session *Session
	check := s.expect(g)
	session, err := s.anyUp().store.Resume(token, meeting, s.eventsOf(g, &session), func(got State, err error) {
		check(got.View.Version, err)
		g.confirmed = g.confirmed || err == nil && g.session == session
	})
	must(s.t, err)
	g.session.Detach()
	g.session, g.tokens, g.confirmed = session, append(g.tokens, session.Token()), false
	session.InUse()
}

func (s *shakeUp) act(g *guest) {
	switch dice := s.dice.IntN(40); {
	case dice < 1:
		g.session.End(func(err error) { g.left = g.left || err == nil })
	case dice < 12:
		s.comeBack(g, g.tokens[max(0, len(g.tokens)-1-s.dice.IntN(2))])
	default:
		s.change(g)
	}
}

func (s *shakeUp) harm() {
	r, other, span := s.anyUp(), s.anyUp(), s.upTo(4*time.Second)
	if s.unsound != nil {
		s.backups = append(s.backups, s.unsound.disk)
	}
	if up := slices.DeleteFunc(slices.Clone(s.relays), func(r *virtualRelay) bool { return r.store == nil }); s.dice.IntN(2) == 0 && len(up) > 2 {
		if r.store = nil; r == s.unsound {
			r.disk = append(s.backups, nil)[s.dice.IntN(len(s.backups)+1)]
		}
		s.after(span/time.Duration(1+50*s.dice.IntN(2)), func() {
			if !r.removed {
				s.start(r)
			}
		})
		return
	}
	whole := s.dice.IntN(2) == 0
	for _, to := range s.relays {
		if pair := [2]*virtualRelay{r, to}; whole || to == other {
			s.severed[pair] = true
			s.after(span, func() { delete(s.severed, pair) })
		}
	}
}

func TestSessionsThroughARemovalAmongRestartsAndRollbacks(t *testing.T) {
	runShakeUps(t, func(s *shakeUp) { s.remove(s.relays[s.dice.IntN(3)]) })
}

func TestSessionsThroughARemovalThatIsTakenBack(t *testing.T) {
	runShakeUps(t, func(s *shakeUp) {
		r := s.relays[s.dice.IntN(3)]
		s.remove(r)
		s.after(s.upTo([]time.Duration{100 * time.Millisecond, time.Second, 10 * time.Second}[s.dice.IntN(3)]), func() {
			r.removed = false
			s.reload()
			s.start(r)
		})
	})
}

// newShakeUp starts a cluster whose disks and network are slow, and whose network loses packets.
func newShakeUp(t *testing.T, seed uint64, shapes [][]int) *shakeUp {
	s := &shakeUp{virtualRig: startVirtual(t, shapes[seed%uint64(len(shapes))]...), dice: rand.New(rand.NewPCG(seed, 0)), severed: map[[2]*virtualRelay]bool{}}
	s.loss = s.dice.Float64() / 10
	s.sync = func(write func()) { s.after(s.upTo(30*time.Millisecond), write) }
	s.carry = func(from, to *virtualRelay, deliver func()) {
		if dice := s.dice.Float64(); dice < s.loss/10 {
			s.after(s.upTo(3*time.Second), deliver)
		} else if dice >= s.loss && !s.severed[[2]*virtualRelay{from, to}] {
			s.after(s.upTo(20*time.Millisecond), deliver)
		}
	}
	return s
}

func runShakeUps(t *testing.T, changeFile func(*shakeUp)) {
	shapes := [][]int{{3, 3}, {3, 1}, {1, 2, 3}, {3, 3}, {4, 3}, {5, 3}, {1, 1, 1, 1}}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newShakeUp(t, seed, shapes)
			if seed%2 == 0 {
				s.unsound = s.relays[s.dice.IntN(3)]
			}
			for range 12 {
				s.arrive()
			}
			s.pass(2 * time.Second)
			s.after(s.upTo(6*time.Second), func() { changeFile(s) })
			for range 6 + s.dice.IntN(30) {
				s.after(s.upTo(20*time.Second), s.harm)
			}
			for _, g := range s.guests {
				for range s.dice.IntN(40) {
					s.after(s.upTo(22*time.Second), func() { s.act(g) })
				}
			}
			s.pass(30 * time.Second)
			for _, g := range s.guests {
				for _, token := range slices.Clone(g.tokens[max(0, len(g.tokens)-3):]) {
					s.after(s.upTo(3*quorum.Timeout), func() { s.comeBack(g, token) })
				}
			}
			s.pass(4 * quorum.Timeout)
		})
	}
}

// awayThroughARemoval returns the token of a session whose cell is the first two relays and a removed one.
func awayThroughARemoval(r *virtualRig) string {
	first := r.relays[0].store.Create(meeting, Events{})
	must(r.t, r.write(first, 1))
	r.relays[1].cut = true
	must(r.t, r.write(first, 2))
	token := r.drop(first)
	r.run(time.Second)
	r.relays[1].cut = false
	r.remove(r.relays[2])
	r.run(100 * time.Millisecond)
	return token
}

func TestASessionThatIsAwayResumesAfterARemovalAndLaterRestarts(t *testing.T) {
	for _, disk := range []string{"kept", "rolled back", "empty"} {
		for _, restarts := range [][]int{{0}, {1}, {0, 0}, {0, 1}, {1, 0, 1}} {
			r := startVirtual(t, 3, 3)
			snapshots := [][][]byte{r.relays[0].disk, r.relays[1].disk}
			token := awayThroughARemoval(r)
			for _, i := range restarts {
				relay := r.relays[i]
				relay.disk = map[string][][]byte{"kept": relay.disk, "rolled back": snapshots[i]}[disk]
				r.start(relay)
				r.run(time.Second)
			}
			s, version, err := r.resume(r.relays[3], token, Events{})
			if err = errors.Join(err, r.write(s, 3)); err != nil || version != 2 {
				t.Errorf("after restarts of %v with disks %s, a resume gives view %d and error %v", restarts, disk, version, err)
			}
		}
	}
}

// goneAlone has a resume restate its session, in a cell whose second relay restarted at the removal of its third.
func goneAlone(r *virtualRig, token string) *Session {
	s, _, _ := r.resume(r.relays[3], token, Events{})
	s.Write(stateWith(2, 1), nil)
	return s
}

func TestASessionThatGoesOnAloneIsFoundByItsEarlierToken(t *testing.T) {
	r := startVirtual(t, 3, 3)
	first := r.relays[0].store.Create(meeting, Events{})
	must(t, r.write(first, 1))
	r.remove(r.relays[2])
	r.start(r.relays[1])
	s := goneAlone(r, r.drop(first))
	earlier := s.Token()
	must(t, r.write(s, 3))
	if _, version, err := r.resume(r.relays[4], earlier, Events{}); err != nil || version != 3 {
		t.Errorf("a resume gives view %d and error %v", version, err)
	}
}

// The former cell is cut off just before the copy is saved.
func TestASessionThatGoesOnAloneWaitsForItsTombstone(t *testing.T) {
	r := startVirtual(t, 3, 3)
	first := r.relays[0].store.Create(meeting, Events{})
	must(t, r.write(first, 1))
	r.remove(r.relays[2])
	r.start(r.relays[1])
	s := goneAlone(r, r.drop(first))
	for s.successor == nil {
		r.run(5 * time.Millisecond)
	}
	r.relays[0].cut, r.relays[1].cut = true, true
	if r.write(s, 3) == nil {
		t.Error("a write is acknowledged while its earlier token could go on alone too")
	}
	r.relays[0].cut, r.relays[1].cut = false, false
	must(t, r.write(s, 4))
}

// Its relay is a member, and crashes as it gives out the new token, or is rolled back to then.
func TestAMemberThatMovesASessionLeavesNoEarlierTokenGood(t *testing.T) {
	for _, size := range []int{3, 4, 5} {
		r := startVirtual(t, size, 3)
		home := r.relays[0]
		s := home.store.Create(meeting, Events{})
		must(t, r.write(s, 1))
		earlier, snapshot := s.Token(), home.disk
		r.remove(r.relays[2])
		for s.Token() == earlier {
			r.run(5 * time.Millisecond)
		}
		home.disk = snapshot
		r.start(home)
		r.run(time.Second)
		moved, _, err := r.resume(r.relays[size], s.Token(), Events{})
		must(t, errors.Join(err, r.write(moved, 2)))
		if _, version, err := r.resume(r.relays[size+1], earlier, Events{}); err == nil && version != 2 {
			t.Errorf("in a cell of %d, the earlier token gives view %d", size, version)
		}
	}
}

// Its leave is on the removed relay, and was on the one that is rolled back.
func TestARemovalAndARollbackReviveNoSessionThatIsRestated(t *testing.T) {
	r := startVirtual(t, 3, 3)
	first := r.relays[0].store.Create(meeting, Events{})
	must(t, r.write(first, 1))
	snapshot := r.relays[0].disk
	r.relays[1].cut = true
	must(t, r.await(first.End))
	r.remove(r.relays[2])
	r.relays[0].disk, r.relays[1].cut = snapshot, false
	r.start(r.relays[0])
	if r.write(goneAlone(r, r.drop(first)), 3) == nil {
		t.Error("a session that had left goes on")
	}
}

// Nothing tells such a session from one that has stayed, so it goes on. But it does so as another record, which no earlier token reads.
func TestASessionThatMayHaveLeftGoesOnUnderANewKey(t *testing.T) {
	r := startVirtual(t, 3, 3)
	first := r.relays[0].store.Create(meeting, Events{})
	must(t, r.write(first, 1))
	earlier := r.drop(first)
	r.remove(r.relays[:2]...)
	s := goneAlone(r, earlier)
	must(t, r.write(s, 3))
	if _, version, err := r.resume(r.relays[4], earlier, Events{}); err == nil || s.claims.record == first.claims.record {
		t.Errorf("the earlier token gives view %d and error %v", version, err)
	}
}

func TestOneRelayThatIsLeftOfACellKeepsASessionEnded(t *testing.T) {
	r := startVirtual(t, 3, 3)
	token := r.left()
	r.forgetAll()
	r.remove(r.relays[:2]...)
	r.start(r.relays[2])
	if err := r.write(goneAlone(r, token), 3); !errors.Is(err, ErrEnded) {
		t.Errorf("a write gives %v", err)
	}
}

func TestARelayThatComesBackToTwoEmptiedDisksServesNoOlderView(t *testing.T) {
	r := startVirtual(t, 3, 3)
	first, third := r.relays[0].store.Create(meeting, Events{}), r.relays[2]
	must(t, r.write(first, 1))
	third.cut = true
	must(t, r.write(first, 2))
	token := r.drop(first)
	r.remove(third)
	r.relays[0].disk, r.relays[1].disk = nil, nil
	r.start(r.relays[:2]...)
	r.run(time.Second)
	third.cut, third.removed = false, false
	r.reload()
	r.start(third)
	r.run(time.Second)
	if _, version, err := r.resume(r.relays[3], token, Events{}); err == nil && version != 2 {
		t.Errorf("a resume gives view %d", version)
	}
}
