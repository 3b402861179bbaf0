package session

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first long run")
	seedCount = flag.Uint64("seeds", 16, "how many long runs")
)

// seasons is a cluster through long outages and reloads, with calm between them.
type seasons struct {
	*virtualRig
	dice      *rand.Rand
	attendees []*attendee
	left      []string // every token of the sessions that have ended
}

// attendee is connected at all times, and moves only if its relay stops.
type attendee struct {
	home    *Store
	session *Session
	version uint64 // the last that it has sent
	tokens  []string
}

func (s *seasons) among(test func(*virtualRelay) bool) []*virtualRelay {
	return slices.DeleteFunc(slices.Clone(s.relays), func(r *virtualRelay) bool { return r.removed || !test(r) })
}

func (s *seasons) awake() []*virtualRelay {
	return s.among(func(r *virtualRelay) bool { return r.store != nil && !r.paused })
}

func pick[T any](s *seasons, from []T) T { return from[s.dice.IntN(len(from))] }

func (s *seasons) eventsOf(a *attendee) Events {
	return Events{
		Moved:  func() { a.tokens = append(a.tokens, a.session.Token()) },
		Fenced: func(err error) { s.t.Fatalf("a connected session was told: %v", err) },
	}
}

func (s *seasons) join() *attendee {
	a := &attendee{home: pick(s, s.awake()).store, version: 1}
	a.session = a.home.Create(meeting, s.eventsOf(a))
	a.session.InUse()
	a.tokens = append(a.tokens, a.session.Token())
	must(s.t, s.write(a.session, a.version))
	return a
}

// move resumes an attendee on any relay, and restates its view. It returns what the resume found.
func (s *seasons) move(a *attendee) (found uint64, outcome error) {
	token := s.drop(a.session)
	a.home = pick(s, s.awake()).store
	outcome = s.await(func(done func(error)) {
		var err error
		a.session, err = a.home.Resume(token, meeting, s.eventsOf(a), func(got State, err error) { found = got.View.Version; done(err) })
		must(s.t, err)
		a.session.InUse()
		a.session.Write(stateWith(a.version, 1), nil)
	})
	a.tokens = append(a.tokens, a.session.Token())
	return found, outcome
}

func (s *seasons) failOver() {
	for _, a := range s.attendees {
		if len(s.awake()) > 0 && !slices.ContainsFunc(s.relays, func(r *virtualRelay) bool { return r.store == a.home }) {
			_, _ = s.move(a) // the calm that follows shows whether it has been saved
		}
	}
}

// outage stops, cuts off or pauses any relays, for days if that is all of them.
func (s *seasons) outage() {
	hit := s.among(func(*virtualRelay) bool { return s.dice.IntN(2) == 0 })
	span := pick(s, []time.Duration{20 * time.Second, 130 * time.Second, 5 * time.Minute, 15 * time.Minute})
	kind := s.dice.IntN(4)
	if s.dice.IntN(5) == 0 {
		hit, span, kind = s.awake(), 72*time.Hour, s.dice.IntN(3)
	}
	s.t.Logf("outage of kind %d, of %d relays, for %v", kind, len(hit), span)
	for _, r := range hit {
		switch kind {
		case 0:
			r.store, r.clock = nil, time.Duration(s.dice.Int64N(int64(1000*time.Hour)))
		case 1, 2:
			r.paused = true
		default:
			r.cut = true
		}
	}
	s.failOver()
	began := s.now
	s.run(span)
	for _, r := range hit {
		if r.cut, r.paused = false, false; kind == 0 {
			s.start(r)
		} else if kind == 2 { // its whole machine was suspended
			r.clock -= s.now.Sub(began)
		}
	}
	s.failOver()
}

// change removes a relay or adds one, while a session is away.
func (s *seasons) change() {
	away, r := s.join(), pick(s, s.relays)
	token := s.drop(away.session)
	s.t.Logf("relay %d is added: %v", r.ID, r.removed)
	switch {
	case r.removed:
		r.removed, r.disk = false, nil
		s.reload()
		s.start(r)
	case len(s.awake()) > 3:
		s.remove(r)
	}
	s.failOver()
	s.run(20 * time.Second)
	back, version, err := s.resume(pick(s, s.awake()), token, Events{})
	if back.Detach(); err != nil || version != 1 {
		s.t.Fatalf("a session that was away for a reload resumes with view %d and error %v", version, err)
	}
}

// calm holds every session to what was acknowledged.
func (s *seasons) calm() {
	s.run(5 * time.Second)
	for _, token := range s.left {
		back, err := pick(s, s.awake()).store.Resume(token, meeting, Events{}, func(_ State, err error) {
			if err == nil {
				s.t.Fatal("a session that had left resumes")
			}
		})
		must(s.t, err)
		defer back.Detach()
	}
	for _, a := range s.attendees {
		a.version++
		must(s.t, s.write(a.session, a.version))
	}
	a := pick(s, s.attendees)
	if found, err := s.move(a); err != nil || found != a.version {
		s.t.Fatalf("view %d was acknowledged, and a resume gives view %d and error %v", a.version, found, err)
	}
	i := s.dice.IntN(len(s.attendees))
	a = s.attendees[i]
	must(s.t, s.await(a.session.End))
	if _, _, err := s.resume(pick(s, s.awake()), s.drop(a.session), Events{}); !errors.Is(err, ErrEnded) {
		s.t.Fatalf("after a leave: %v", err)
	}
	s.left, s.attendees[i] = append(s.left, a.tokens...), s.join()
}

func TestSessionsThroughLongOutagesAndReloads(t *testing.T) {
	shapes := [][]int{{1}, {2}, {3}, {6}, {3, 3}, {4, 3}, {1, 2, 3}, {3, 3, 3}}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &seasons{virtualRig: newVirtual(t, shapes[seed%uint64(len(shapes))]...), dice: rand.New(rand.NewPCG(seed, 0))}
			for _, region := range s.dice.Perm(len(s.layout.Regions)) { // so that their ages differ
				s.start(s.among(func(r *virtualRelay) bool { return r.Region == region })...)
				s.run(8 * time.Minute)
			}
			for range 4 {
				s.attendees = append(s.attendees, s.join())
			}
			for range 8 {
				pick(s, []func(){s.outage, s.change})()
				s.calm()
			}
		})
	}
}
