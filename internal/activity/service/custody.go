package service

import (
	"context"
	"sync/atomic"

	"trunkline/internal/activity"
	"trunkline/internal/store/custody"
	"trunkline/internal/sys/mono"
)

// Custody takes a turn.
func (s *Service) Custody() custody.State {
	caughtUp, _ := Call(context.Background(), s, func(_ mono.Time, n *activity.Node, done func(bool)) { done(n.CaughtUp()) }) // or it is closed
	return custody.State{Behind: !caughtUp, Failure: s.runner.Failure()}
}

// HandOver returns a custody.Store's HandedOver, which answers as of the turn after its last call.
func (s *Service) HandOver() func() bool {
	var handedOver atomic.Bool
	return func() bool {
		s.Do(func(now mono.Time, n *activity.Node) { handedOver.Store(n.HandedOver(now)) })
		return handedOver.Load()
	}
}
