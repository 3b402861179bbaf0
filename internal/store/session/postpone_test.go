package session

import (
	"errors"
	"testing"
	"time"

	"trunkline/internal/store/quorum"
)

// postponing returns a cell, and a session in it whose first write has not waited.
func postponing(t *testing.T, delay time.Duration) ([]*Store, *Session) {
	r := newRig(t, 1, 3)
	r.postpone = func() time.Duration { return delay }
	stores := r.openAll()
	s := stores[0].Create(meeting, Events{})
	must(t, write(s, stateWith(1, 1)))
	return stores, s
}

func TestPostponedWritesAreSavedByThemselves(t *testing.T) {
	_, s := postponing(t, time.Millisecond)
	must(t, write(s, stateWith(2, 1)))
	must(t, write(s, stateWith(3, 1)))
}

func TestPostponedWritesAreSavedBeforeADetach(t *testing.T) {
	stores, s := postponing(t, time.Hour)
	written := make(chan error, 2)
	s.Write(stateWith(2, 1), func(err error) { written <- err })
	s.Write(stateWith(3, 1), func(err error) { written <- err })
	s.Detach()
	must(t, errors.Join(<-written, <-written))
	if _, state, err := resume(stores[1], s.Token(), Events{}); err != nil || state.View.Version != 3 {
		t.Errorf("resumed with view %d: %v", state.View.Version, err)
	}
}

func TestAWritesTimeRunsWhileItIsPostponed(t *testing.T) {
	_, s := postponing(t, quorum.Timeout)
	if err := write(s, stateWith(2, 1)); !errors.Is(err, ErrNoQuorum) {
		t.Errorf("a write that had no time left gave %v", err)
	}
}
