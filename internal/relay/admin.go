package relay

import (
	"trunkline/internal/config"
	"trunkline/internal/config/cluster"
	"trunkline/internal/ops/admin"
	"trunkline/internal/ops/webhook"
)

// startAdmin comes last, since it reads all the other parts. Until then other relays' questions are ignored.
func (r *Relay) startAdmin(c *config.Cluster, name string) {
	b := r.backbone.Load()
	service := admin.New(admin.Config{
		Cluster: r.cluster.Load, Name: name, Backbone: b, Shards: r.shards, Signalling: r.signalling, Moderation: r.moderation,
		Unready: r.unready, Drain: r.drainAndExit, Send: r.sender(adminChannel), Log: r.log,
	})
	r.admin.Store(service)
	if c.Webhook != nil {
		r.webhooks.Store(webhook.Start(webhook.Config{
			Target: *c.Webhook, Layout: func() *cluster.Layout { return r.cluster.Load().Layout }, Self: cluster.IDOf(name),
			Reachable: b.Reachable, Meetings: service.Meetings, Send: r.sender(webhookChannel), Log: r.log,
		}))
	}
}
