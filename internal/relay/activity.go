package relay

import (
	"fmt"
	"time"

	"trunkline/internal/activity"
	"trunkline/internal/activity/service"
	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/sys/mono"
)

// openActivity needs the backbone. Start the service once signalling runs.
func (r *Relay) openActivity(self config.Relay) (*service.Service, error) {
	opened, err := service.Open(activity.Config{
		Self:    cluster.IDOf(self.Name),
		Send:    r.sendActivity,
		Date:    func(mono.Time) time.Time { return r.moderation.EarlierDate() },
		Deliver: func(task func()) { r.signalling.Deliver(task) },
		Reach:   r.reachOnceCurrent, SteadyDate: r.moderation.SteadyDate, Generation: r.moderation.Generation,
		CaptionDeleted: r.captionDeleted, WithoutCutCaptions: r.moderation.WithoutCutCaptions, KnowsCuts: r.knowsCuts, InTouch: r.inTouchWithout,
		Forgot: func() bool { return !isClosed(r.moderation.Current()) || r.moderation.Deciding().Forgot },
		Keys:   func() []cluster.Key { return r.cluster.Load().Keys() }, Older: func() bool { return len(r.moderation.Older()) > 0 },
	}, self.DataDir, r.log)
	if err != nil {
		return nil, fmt.Errorf("open the meetings' activity: %w", err)
	}
	r.activity.Store(opened)
	return opened, nil
}

func (r *Relay) sendActivity(to cluster.RelayID, payload []byte) {
	send := r.backbone.Load().SendBulkSoon
	if activity.Fetches(payload) {
		send = r.backbone.Load().SendBulk
	}
	send(to, append([]byte{byte(activityChannel)}, payload...))
}

// reachOnceCurrent gives nothing until the relay has its links, and the cluster's rulings and date.
func (r *Relay) reachOnceCurrent() (layout *cluster.Layout, reachable, neighbours []cluster.Relay) {
	b := r.backbone.Load()
	if !isClosed(b.Ready()) || !isClosed(r.moderation.Current()) {
		return nil, nil, nil
	}
	return b.InReach()
}
