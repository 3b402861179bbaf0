package relay

import (
	"trunkline/internal/store/custody"
	"trunkline/internal/store/persist"
)

// listStores has every part that keeps data. Readiness, the status and a leave know of them only from here.
func (r *Relay) listStores() []custody.Store {
	talk, visitLog, recordings, reporter := r.activity.Load(), r.visitLog.Load(), r.recordings.Load(), r.webhooks.Load()
	probe := &persist.Probe{Dir: r.self.DataDir}
	return []custody.Store{
		{Contents: "new files", State: func() custody.State { return custody.State{Failure: probe.Failure()} }},
		{Contents: "logs", State: r.damageCustody},
		{Contents: "the list of members", State: r.members.Custody},
		{Contents: "sessions", State: r.sessions.Custody},
		{Contents: "hosts' rulings", State: r.moderation.Custody, HandedOver: r.moderation.HandedOver},
		{Contents: "decisions", State: r.moderation.LogCustody},
		{Contents: "posts", State: talk.Custody, HandedOver: talk.HandOver()},
		{Contents: "visits", State: visitLog.Custody, HandedOver: visitLog.HandedOver},
		{Contents: "recordings", State: recordings.Custody, HandedOver: recordings.HandOn},
		{Contents: "webhook events", State: reporter.Custody, HandedOver: reporter.HandedOver},
	}
}
