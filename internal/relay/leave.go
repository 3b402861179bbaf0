package relay

import (
	"sync"

	"trunkline/internal/membership"
)

// depart drains the relay, and has it leave the cluster unless it is expected back.
func (r *Relay) depart(forGood bool) {
	r.stopping.Store(true)
	drained := make(chan struct{})
	drain := sync.OnceFunc(func() {
		go func() {
			defer close(drained)
			var both sync.WaitGroup
			both.Go(r.Drain)
			both.Go(r.handLeadOver)
			both.Wait()
		}()
	})
	r.members.Stop(membership.Departure{
		ForGood: forGood, Holding: r.stores.Holding,
		HandOnSessions: func() uint32 {
			r.handedOver.Store(true)
			return r.sessions.HandOff()
		},
		Drain: func() bool {
			drain()
			return isClosed(drained)
		},
	})
	r.moderation.Retire()
}
