package moderation

import (
	"testing"
	"time"

	"trunkline/protocol"
)

// farApart has three regions, with a round trip between any two.
func farApart(t *testing.T, seed uint64, roundTrip time.Duration) *world {
	w := newWorld(t, seed, 2, 2, 1)
	w.path = func(from, to int) (time.Duration, int) {
		if from == to {
			return 0, 1
		}
		return roundTrip / 2, 1
	}
	w.begin().run(time.Minute)
	return w
}

func TestVotersThatAreFarApartDecide(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{700 * time.Millisecond, 1200 * time.Millisecond, 2 * time.Second} {
		for seed := range uint64(5) {
			w := farApart(t, seed, roundTrip)
			leader := w.leader()
			if leader == nil {
				t.Fatalf("with a round trip of %v, seed %d has no leader", roundTrip, seed)
			}
			for _, r := range w.relays {
				if o := r.ask(on(protocol.Mute, r.Name)); o.Err != nil || r.store.Deciding().Behind {
					t.Errorf("with a round trip of %v and seed %d, %s has %v and %+v", roundTrip, seed, r.Name, o.Err, r.store.Deciding())
				}
			}
		}
	}
}

// A host's client sends a request three times, and no try lasts long enough for a far leader's answer.
func TestAFarHostLearnsThatARequestIsDone(t *testing.T) {
	t.Parallel()
	w := farApart(t, 1, 1200*time.Millisecond)
	for _, r := range w.relays {
		request := on(protocol.Unmute, r.Name)
		request.Meeting, request.Subject, request.Sequence = "m", "host", "page:1"
		r.store.Knows("m")
		w.run(5 * time.Second)
		o := Outcome{Err: ErrUnknown}
		for try := 0; try < 3 && o.Unknown(); try++ {
			over := false
			if err := r.store.Submit(request, func(outcome Outcome) { o, over = outcome, true }); err != nil {
				t.Fatal(err)
			}
			w.runUntil(time.Minute, func() bool { return over })
		}
		if stands := r.read(request); o.Err != nil || o.Version != stands.Version {
			t.Errorf("on %s the outcome is %+v, and %+v stands", r.Name, o, stands)
		}
	}
}
