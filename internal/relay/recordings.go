package relay

import (
	"context"
	"fmt"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/recording"
	"trunkline/internal/recording/bucket"
	recordings "trunkline/internal/recording/service"
	"trunkline/protocol"
)

// startRecordings needs the backbone and the activity. No client has come yet.
func (r *Relay) startRecordings(c *config.Cluster, self config.Relay) (err error) {
	described := recordings.Config{
		Self: cluster.IDOf(self.Name), Dir: self.DataDir, NewDisk: r.newDisk, Backbone: r.backbone.Load(), Moderation: r.moderation, Activity: r.activity.Load().Do,
		Restored: r.damage.copied,
		Keep:     func() time.Duration { return r.cluster.Load().KeepRecordings },
		Keys:     func() []cluster.Key { return r.cluster.Load().Keys() },
		Send:     r.sender(recordingChannel), SendBulk: r.bulkSender(pieceChannel), SendUrgently: r.sender(pieceChannel), Log: r.log,
		Stranded: func() bool {
			r.mu.Lock()
			defer r.mu.Unlock()
			return r.stranded
		},
	}
	if c.Bucket != nil {
		described.Bucket, err = bucket.New(*c.Bucket)
		if err != nil {
			return fmt.Errorf("the bucket for recordings: %w", err)
		}
	}
	if c.Webhook != nil {
		described.Announce = func(ctx context.Context, info recording.Info) bool {
			reporter := r.webhooks.Load()
			return reporter != nil && reporter.Announce(ctx, info)
		}
	}
	r.recordings.Store(recordings.Start(described))
	return nil
}

// recorded is moderation.Config.Recorded. Until the service has started, nobody here can wait for it.
func (r *Relay) recorded(meeting string, rolling func()) {
	if service := r.recordings.Load(); service != nil {
		service.Ruled(meeting, rolling)
	}
}

// captionDeleted is activity.Config.CaptionDeleted.
func (r *Relay) captionDeleted(meeting string, id protocol.ItemID) {
	r.moderation.RetractCaption(meeting, id)
	if service := r.recordings.Load(); service != nil {
		service.Review(meeting)
	}
}

// knowsCuts is activity.Config.KnowsCuts. The ledger and the bucket are asked at the same time.
func (r *Relay) knowsCuts(meeting string) bool {
	assured, service := r.moderation.Assured(meeting), r.recordings.Load()
	return service != nil && service.KnowsCuts(meeting, r.moderation.Generation(meeting)) && assured
}

// hosted is moderation.Config.Listen. No host comes before these parts.
func (r *Relay) hosted(meeting string, has bool) {
	r.backbone.Load().Listen(meeting, has)
	r.recordings.Load().SetHosted(meeting, has)
}

// Recordings reads the whole cluster's.
func (r *Relay) Recordings() *recordings.Service { return r.recordings.Load() }

func regionOf(c *config.Cluster, name string) string {
	self, _ := c.Layout.Find(cluster.IDOf(name))
	return c.Layout.Regions[self.Region].Name
}

func (r *Relay) receiveRecording(on channel, from cluster.RelayID, payload []byte) {
	switch service := r.recordings.Load(); {
	case service == nil:
	case on == pieceChannel:
		service.HandleBulk(from, payload)
	default:
		service.HandleDatagram(from, payload)
	}
}
