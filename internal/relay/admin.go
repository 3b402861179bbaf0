package relay

import (
	"context"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/store/custody"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
	"trunkline/internal/visits"
	"trunkline/internal/webhook"
)

// startAdmin comes last, since it reads all the other parts. Until then other relays' questions are ignored.
func (r *Relay) startAdmin(c *config.Cluster, name string) {
	b := r.backbone.Load()
	service := admin.New(admin.Config{
		Cluster: r.cluster.Load, Name: name, Backbone: b, Shards: r.shards, Signalling: r.signalling, Moderation: r.holds,
		Activity: r.activity.Load(), Offices: r.offices.Inspect, Recordings: r.recordings.Load(), Members: r.members, InTouch: r.inTouch,
		Visits: r.visits, VisitLog: r.visitLog.Load(), Unready: r.unready, Drain: r.drainAndExit, Send: r.sender(adminChannel), Log: r.log,
	})
	self, _ := c.Relay(name)
	reporter := webhook.Start(webhook.Config{
		Target: c.Webhook, Self: cluster.IDOf(name), Dir: self.DataDir, Reach: b.InReach,
		Send: r.sender(webhookChannel), SendStreams: r.bulkSender(streamChannel), Log: r.log,
	})
	r.webhooks.Store(reporter)
	b.WatchChanges(reporter.Record) // no client has come yet
	r.stores = custody.Of(r.listStores())
	service.Stores = r.stores
	r.admin.Store(service)
}

const readyPoll = 250 * time.Millisecond

func (r *Relay) reportReady(ctx context.Context) {
	for !r.Ready() {
		if !mono.Sleep(ctx, readyPoll) {
			return
		}
	}
	r.webhooks.Load().Ready()
}

func (r *Relay) startVisits(c *config.Cluster) {
	self, _ := c.Relay(r.name)
	described := visits.Config{
		Name: r.name, Dir: self.DataDir, Layout: func() *cluster.Layout { return r.cluster.Load().Layout }, ResumeSpan: quorum.Lease,
		Send: r.sender(visitChannel), Log: r.log, Swept: true,
	}
	if c.Webhook != nil && c.Webhook.Visits {
		described.Written = func(record visits.Record) { r.webhooks.Load().AddVisit(record) } // no client comes before startAdmin
	}
	r.visits = visits.Start(described)
}
