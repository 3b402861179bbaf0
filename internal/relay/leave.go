package relay

import (
	"sync"
	"sync/atomic"

	"trunkline/internal/activity"
	"trunkline/internal/membership"
	"trunkline/internal/sys/mono"
)

// hold is something that a relay must hand over before it leaves.
type hold struct {
	name       string
	handedOver func() bool
}

// holdLeave keeps a relay that is leaving in the cluster, with its links, until Active relays have some data.
// handedOver is polled after the drain, and must not block.
func (r *Relay) holdLeave(name string, handedOver func() bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holds = append(r.holds, hold{name, handedOver})
}

func (r *Relay) holdLeaveForStores() {
	r.holdLeave("rulings", r.moderation.HandedOver)
	r.holdLeave("recordings", r.recordings.Load().HandOn)
	r.holdLeave("visits", r.visitLog.Load().HandedOver)
	var posts atomic.Bool
	r.holdLeave("posts", func() bool {
		r.activity.Load().Do(func(now mono.Time, n *activity.Node) { posts.Store(n.HandedOver(now)) })
		return posts.Load()
	})
	if reporter := r.webhooks.Load(); reporter != nil {
		r.holdLeave("webhook events", reporter.HandedOver)
	}
}

// depart drains the relay, and has it leave the cluster unless it is expected back.
func (r *Relay) depart(forGood bool) {
	r.stopping.Store(true)
	r.mu.Lock()
	holds := r.holds
	r.mu.Unlock()
	drained := make(chan struct{})
	drain := sync.OnceFunc(func() {
		go func() {
			defer close(drained)
			r.Drain()
		}()
	})
	r.members.Stop(membership.Departure{
		ForGood: forGood, HandOnSessions: r.sessions.HandOff,
		Drain: func() bool {
			drain()
			return isClosed(drained)
		},
		Holding: func() (names []string) {
			for _, h := range holds {
				if !h.handedOver() {
					names = append(names, h.name)
				}
			}
			return names
		},
	})
}
