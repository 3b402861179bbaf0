package service

import (
	"cmp"
	"fmt"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/recording/capture"
	"trunkline/internal/recording/replica"
	"trunkline/internal/sys/mono"
)

// newFollower takes the time before which no sound is kept. A relay's cache is no older than its process.
func (r *recorder) newFollower(heard mono.Time) *capture.Follower {
	return capture.NewFollower(mono.Now(), r.info.Meeting, max(heard, mono.Of(r.started)), capture.Mesh{
		Self: r.Self, HomeOf: r.Backbone.HomeOf, InReach: func(id cluster.RelayID) bool { return r.reach.Load().has(id) },
	})
}

// noteVoices tells of a break at once. What has been followed counts only as the writer saves it.
func (r *recorder) noteVoices(f *capture.Follower) {
	broken, followed := f.Account(mono.Time(r.origin.Load()), func(id cluster.RelayID) string {
		relay, _ := r.reach.Load().layout.Find(id)
		return cmp.Or(relay.Name, fmt.Sprint(id))
	})
	r.followed.Store(&followed)
	r.held.Update(func(m *replica.Meta) { m.Broken = m.Broken.With(broken) })
}

// followedThrough is what it has followed up to the end of a window.
func (r *recorder) followedThrough(window int) (followed recording.ByRelay) {
	for relay, spans := range *r.followed.Load() {
		followed = followed.With(recording.ByRelay{relay: spans.Within(recording.Millis(0, recording.StartOf(window+1)))})
	}
	return followed
}
