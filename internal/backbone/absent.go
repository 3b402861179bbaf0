package backbone

import (
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

// EndEarlier is cascade.Node's.
func (b *Backbone) EndEarlier(source feed.Source) {
	b.call(func(now mono.Time) { b.node.EndEarlier(now, source) })
}

// Forbid is cascade.Node's.
func (b *Backbone) Forbid(meeting, participant string, stops func(kind media.Kind, host bool) bool) {
	b.inBothRooms(meeting, func(now mono.Time, room string) { b.node.Forbid(now, room, participant, stops) })
}

// ForbidAll is cascade.Node's.
func (b *Backbone) ForbidAll(meeting string, endedAt uint64) {
	b.inBothRooms(meeting, func(now mono.Time, room string) { b.node.ForbidAll(now, room, endedAt) })
}
