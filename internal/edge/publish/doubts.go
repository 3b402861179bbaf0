package publish

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

// A sender that has sent no media for silentAfter has its session checked instead, and no more often than that.
const silentAfter = 300 * time.Millisecond

func (pub *Publisher) senderDoubted(event feed.SenderDoubted) {
	const most = 64 // the last of them settles those before it too
	pub.doubts = append(pub.doubts[max(0, len(pub.doubts)+1-most):], event)
}

// Heard takes the time at which the system got any authentic packet of the client's. A connection that its sender
// has left may still be kept alive, so that vouches only for a screen, which may rest, or an encoder, which never moves.
// For any other silent source it starts a check that the session is still held here.
func (pub *Publisher) Heard(arrived mono.Time) {
	for _, t := range pub.tracks {
		for _, u := range t.uplinks {
			u.gate.hear(arrived)
		}
	}
	pub.settleDoubts(arrived, func(source media.SourceKey) bool {
		return pub.Encoder || slices.ContainsFunc(pub.tracks, func(t *track) bool { return t.key == source && t.source.MayRest() })
	})
	if len(pub.doubts) > 0 && pub.Silent != nil && arrived.Sub(max(pub.mediaAt, pub.checkedAt)) >= silentAfter {
		pub.checkedAt = arrived
		pub.Silent(arrived)
	}
}

// Confirm answers Config.Silent: the session had not resumed elsewhere at that time.
func (pub *Publisher) Confirm(at mono.Time) {
	pub.settleDoubts(at, func(media.SourceKey) bool { return true })
}

// settleDoubts takes a time at which the sender was still here, as far as some of its sources go.
func (pub *Publisher) settleDoubts(arrived mono.Time, of func(media.SourceKey) bool) {
	settled := func(d feed.SenderDoubted) bool { return d.Since <= arrived && of(d.Source) }
	for _, doubt := range pub.doubts {
		if settled(doubt) {
			pub.pool.request(feed.SenderHeard{Source: doubt.Source, At: arrived})
		}
	}
	pub.doubts = slices.DeleteFunc(pub.doubts, settled)
}
