package moderation

import (
	"trunkline/internal/store/custody"
	"trunkline/internal/store/moderation/decision"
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

// LogCustody is Custody for the log of decisions. That is never Behind, since no join waits for it.
func (s *Store) LogCustody() custody.State {
	state := custody.State{Failure: s.writer.Failure()}
	switch status := s.Deciding(); {
	case status.Leaderless:
		state.Thin = "it has no leader for decisions: start the voters that are down, or if most are gone for good run `trunkline recover`"
	case status.Behind:
		state.Thin = "it votes on decisions, and is still fetching earlier ones"
	}
	return state
}

// Deciding is this relay's place in the log of decisions.
func (s *Store) Deciding() decision.Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.decisions.Status()
}

// Drain has another voter take the lead.
func (s *Store) Drain() { s.do(func(mono.Time) { s.decisions.Drain() }) }

// Retire is decision.Node's.
func (s *Store) Retire() { s.do(s.decisions.Retire) }

// HandedOver is ledger.Node's, as of the turn after the last call. A voter hands nothing over while the log needs it.
func (s *Store) HandedOver() bool {
	s.do(func(mono.Time) { s.handedOver.Store(!s.decisions.Status().Needed && s.ledger.HandedOver()) })
	return s.handedOver.Load()
}
