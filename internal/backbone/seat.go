package backbone

import (
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// WatchSeats is cascade.Node's.
func (b *Backbone) WatchSeats(onSeat func(meeting string, seat protocol.Seat, taken bool)) {
	b.call(func(mono.Time) { b.node.WatchSeats(onSeat) })
}

// Sit is cascade.Node's.
func (b *Backbone) Sit(who feed.Source, taken bool) {
	b.call(func(now mono.Time) { b.node.Sit(now, who, taken) })
}
