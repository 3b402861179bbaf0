package backbone

import (
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
)

// WatchChanges sets cascade.Node's OnChange. It runs on the backbone's goroutine, and must not block.
func (b *Backbone) WatchChanges(changed func(inspect.Change)) {
	live := func(change inspect.Change) {
		if _, backstage := media.MeetingOf(change.Meeting); !backstage {
			changed(change)
		}
	}
	b.call(func(mono.Time) { b.node.OnChange = live })
}

// WatchSound sets cascade.Node's OnSound. It runs on the backbone's goroutine, and must not block.
func (b *Backbone) WatchSound(heard func(now mono.Time, room string, packet *media.Packet)) {
	b.call(func(mono.Time) { b.node.OnSound = heard })
}

// SendBulk is SendDatagram for a payload that waits behind media at each trunk.
func (b *Backbone) SendBulk(to cluster.RelayID, payload []byte) {
	payload = slices.Clone(payload)
	b.call(func(now mono.Time) { b.node.Mesh.SendBulk(now, to, payload) })
}

// InReach is mesh.Mesh's, with the layout that it goes by.
func (b *Backbone) InReach() (layout *cluster.Layout, all, neighbours []cluster.Relay) {
	layout = read(b, func(mono.Time) *cluster.Layout {
		all, neighbours = b.node.Mesh.InReach()
		return b.config.Layout
	})
	return layout, all, neighbours
}
