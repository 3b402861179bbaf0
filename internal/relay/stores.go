package relay

import "trunkline/internal/store/custody"

// gatherStores lists every part that keeps data. Readiness, the status and a leave know of them only from here.
func (r *Relay) gatherStores() *custody.Stores {
	talk, visitLog, recordings := r.activity.Load(), r.visitLog.Load(), r.recordings.Load()
	stores := []custody.Store{
		{Contents: "the list of members", State: r.members.Custody},
		{Contents: "sessions", State: r.sessions.Custody},
		{Contents: "hosts' rulings", State: r.moderation.Custody, HandedOver: r.moderation.HandedOver},
		{Contents: "posts", State: talk.Custody, HandedOver: talk.HandOver()},
		{Contents: "visits", State: visitLog.Custody, HandedOver: visitLog.HandedOver},
		{Contents: "recordings", State: stateOf(recordings), HandedOver: recordings.HandOn},
	}
	if reporter := r.webhooks.Load(); reporter != nil {
		stores = append(stores, custody.Store{Contents: "webhook events", State: stateOf(reporter), HandedOver: reporter.HandedOver})
	}
	return custody.Of(stores...)
}

// stateOf is a store's Custody, for the two that do not have one yet.
func stateOf(store any) func() custody.State {
	if s, has := store.(interface{ Custody() custody.State }); has {
		return s.Custody
	}
	return func() custody.State { return custody.State{} }
}
