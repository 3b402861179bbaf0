package backbone

import (
	"trunkline/internal/backbone/cascade"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/sys/mono"
)

// read runs a function on the backbone's goroutine. The result is zero once the backbone is closed.
func read[T any](b *Backbone, function func(mono.Time) T) (result T) {
	results := make(chan T, 1)
	b.call(func(now mono.Time) { results <- function(now) })
	select {
	case result = <-results:
	case <-b.done:
	}
	return result
}

// Census counts what the cascade holds.
func (b *Backbone) Census() cascade.Census {
	return read(b, func(mono.Time) cascade.Census { return b.node.Census() })
}

// Ways describes the trunks that this relay is the gateway of.
func (b *Backbone) Ways() []inspect.Way {
	return read(b, func(now mono.Time) []inspect.Way { return b.node.Ways(now) })
}

// Presences lists this relay's meetings.
func (b *Backbone) Presences() []inspect.Presence {
	return read(b, func(mono.Time) []inspect.Presence { return b.node.Presences() })
}

// Hops returns the link by which each of a meeting's sources comes here.
func (b *Backbone) Hops(meeting string) []inspect.Hop {
	return read(b, func(mono.Time) []inspect.Hop { return b.node.Hops(meeting) })
}

// Reachable lists the relays to which there is a path, this one included, in the order of the layout.
func (b *Backbone) Reachable() []cluster.Relay {
	_, all, _ := b.InReach()
	return all
}

// OtherVersions has, by name, the link version of each relay that cannot link to this one because of it.
func (b *Backbone) OtherVersions() map[string]int {
	return read(b, func(now mono.Time) map[string]int {
		versions := map[string]int{}
		for _, relay := range b.config.Layout.Relays() {
			if version := b.node.Mesh.OtherVersion(now, relay.ID); version != 0 {
				versions[relay.Name] = version
			}
		}
		return versions
	})
}

// Losses counts what the link socket has lost.
func (b *Backbone) Losses() inspect.Socket {
	return inspect.Socket{Dropped: b.socket.Drops(), Unsent: b.socket.Unsent()}
}
