package session

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/lab/known"
)

// changeInACut removes a relay just before or after a cut begins. A session leaves meanwhile, if it can.
func (s *seasons) changeInACut() {
	if len(s.awake()) <= 3 {
		return
	}
	leaver := s.join()
	_, _ = s.move(leaver) // so that its cell may be another region's
	gone := pick(s, s.among(func(r *virtualRelay) bool { return r.store != leaver.home }))
	steps := []func(){func() { s.remove(gone); s.failOver() }, func() {
		for _, r := range s.relays {
			r.cut = s.dice.IntN(2) == 0
		}
	}}
	steps = append(steps, func() {
		if r := pick(s, s.awake()); r.store != leaver.home && s.dice.IntN(2) == 0 {
			s.start(r)
			s.failOver()
		}
	})
	for _, i := range s.dice.Perm(len(steps)) {
		steps[i]()
		s.run(time.Duration(s.dice.Int64N(int64(1200 * time.Millisecond))))
	}
	left := s.await(leaver.session.End) == nil
	for _, r := range s.awake() {
		if left {
			back, version, err := s.resume(r, pick(s, leaver.tokens), Events{})
			if back.Detach(); err == nil {
				s.t.Fatalf("a session that had left resumes on relay %d with view %d", r.ID, version)
			}
		}
	}
	s.drop(leaver.session)
	s.run(pick(s, []time.Duration{time.Second, 3 * time.Minute, 10 * time.Minute}))
	for _, r := range s.relays {
		r.cut = false
	}
	if left {
		s.left = append(s.left, leaver.tokens...)
	}
}

func TestSessionsThroughReloadsInCuts(t *testing.T) {
	shapes := [][]int{{6}, {3, 3}, {4, 3}, {1, 2, 3}, {3, 3, 3}, {5, 5}}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &seasons{virtualRig: startVirtual(t, shapes[seed%uint64(len(shapes))]...), dice: rand.New(rand.NewPCG(seed, 0))}
			for range 4 {
				s.attendees = append(s.attendees, s.join())
			}
			for range 4 {
				s.changeInACut()
				s.calm()
			}
		})
	}
}

// Part of its majority answers before the cut and part after it, so the resume has to claim again.
func TestAResumeWhoseAnswersSpanALongCutGoesOn(t *testing.T) {
	for rest := time.Duration(0); rest < 3*time.Second; rest += 250 * time.Millisecond {
		resumeAcrossACut(t, rest)
	}
}

// resumeAcrossACut heals the cut to one member first, and to the rest some time later.
func resumeAcrossACut(t *testing.T, rest time.Duration) {
	r := startVirtual(t, 5, 3)
	r.run(10 * time.Minute) // or a restart might have forgotten the early answers
	first := r.relays[0].store.Create(meeting, Events{})
	must(t, r.write(first, 1))
	r.relays[0].cut, r.relays[1].cut, r.relays[5].cut = true, true, true
	s, _, _ := r.resume(r.relays[5], r.drop(first), Events{Fenced: func(err error) { t.Errorf("its client was told: %v", err) }})
	s.Write(stateWith(2, 1), nil)
	r.relays[0].cut, r.relays[1].cut, r.relays[2].paused = false, false, true
	r.run(3 * time.Minute)
	r.relays[2].paused, r.relays[2].cut = false, true
	r.run(rest)
	r.relays[2].cut, r.relays[5].cut = false, false
	r.run(5 * time.Second)
	must(t, r.write(s, 3))
}

func TestAResumeThatIsLedToACopyAfterALongCutGoesOn(t *testing.T) {
	r := startVirtual(t, 4, 3)
	first := r.relays[0].store.Create(meeting, Events{})
	must(t, r.write(first, 1))
	earlier := first.Token()
	r.remove(r.relays[3])
	r.run(3 * time.Second)
	first.Detach()
	r.relays[4].cut = true
	s, _, _ := r.resume(r.relays[4], earlier, Events{Fenced: func(err error) { t.Errorf("its client was told: %v", err) }})
	s.Write(stateWith(2, 1), nil)
	r.run(3 * time.Minute)
	r.relays[4].cut = false
	r.run(5 * time.Second)
	must(t, r.write(s, 3))
}

// A member that restarts can never count in the former cell again, since it would have to merge with the removed one.
func TestAMoveDoesNotWaitForMembersThatCannotCount(t *testing.T) {
	for _, restarts := range []int{1, 2} {
		for _, cut := range []time.Duration{0, 3 * time.Minute} {
			r := startVirtual(t, 3, 3)
			r.unaware = true
			first := r.relays[0].store.Create(meeting, Events{})
			must(t, r.write(first, 1))
			s, _, err := r.resume(r.relays[3], r.drop(first), Events{})
			must(t, err)
			r.relays[0].cut, r.relays[1].cut = true, true
			r.remove(r.relays[2])
			r.start(r.relays[:restarts]...)
			r.run(cut)
			r.relays[0].cut, r.relays[1].cut = false, false
			r.run(10 * time.Second)
			saved := r.write(s, 2)
			if _, version, err := r.resume(r.relays[4], r.drop(s), Events{}); saved != nil || err != nil || version != 2 {
				t.Errorf("after %d restarts and a cut of %v a write gives %v, and a resume view %d and error %v", restarts, cut, saved, version, err)
			}
		}
	}
}

func TestASessionThatIsAwayThroughARemovalAndARestartResumes(t *testing.T) {
	known.Bug(t, "bug-a-move-waits-for-good", "are out of reach", func(t *testing.T) {
		r := startVirtual(t, 3, 3)
		first := r.relays[0].store.Create(meeting, Events{})
		must(t, r.write(first, 1))
		token := r.drop(first)
		r.remove(r.relays[2])
		r.start(r.relays[1])
		r.run(10 * time.Second)
		_, _, err := r.resume(r.relays[3], token, Events{})
		must(t, err)
	})
}

// Its last write is on the removed relay, and was on the one that is rolled back.
func TestARemovalAndARollbackServeNoOlderView(t *testing.T) {
	r := startVirtual(t, 3, 3)
	first := r.relays[0].store.Create(meeting, Events{})
	must(t, r.write(first, 1))
	snapshot := r.relays[0].disk
	r.relays[1].cut = true
	must(t, r.write(first, 2))
	token := r.drop(first)
	r.remove(r.relays[2])
	r.relays[0].disk, r.relays[1].cut = snapshot, false
	r.start(r.relays[0])
	r.run(10 * time.Second)
	if _, version, err := r.resume(r.relays[3], token, Events{}); err == nil && version != 2 {
		t.Error("a resume gives an older view")
	}
}
