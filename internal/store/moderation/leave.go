package moderation

import (
	"trunkline/internal/store/custody"
	"trunkline/internal/sys/mono"
)

// Custody is for a store that Open has started.
func (s *Store) Custody() custody.State {
	select {
	case <-s.Current():
	default:
		return custody.State{Behind: true, Failure: s.runner.Failure()}
	}
	kept := make(chan bool, 1)
	s.do(func(mono.Time) { kept <- s.ledger.Keeps() })
	select {
	case keeps := <-kept:
		return custody.State{Behind: !keeps, Failure: s.runner.Failure()}
	case <-s.runner.Stopping():
		return custody.State{Behind: true}
	}
}

// HandedOver is ledger.Node's, as of the turn after the last call.
func (s *Store) HandedOver() bool {
	s.do(func(mono.Time) { s.handedOver.Store(s.ledger.HandedOver()) })
	return s.handedOver.Load()
}
