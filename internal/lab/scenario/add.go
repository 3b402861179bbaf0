package scenario

import (
	"time"

	"trunkline/internal/base/wire"
	"trunkline/internal/config/strictyaml"
)

// addition is a relay that an event adds.
type addition struct {
	name string
	by   *eventKeys
}

// numberAdded numbers new relays on from a region's last.
func (b *builder) numberAdded(at strictyaml.Place, keys *eventKeys) {
	b.require(len(keys.Add) > 0, at, "say how many relays each region gains, like add: {%s: 2}", b.Regions[0].Name)
	if b.Added == nil {
		b.Added = map[int]int{}
	}
	for _, entry := range keys.Add {
		index := b.region(at.At(entry.Key), entry.Key)
		region := b.Regions[index]
		if !b.require(entry.Value > 0 && entry.Value < wire.MaxRelaysPerRegion, at.At(entry.Key), "must be from 1 to %d", wire.MaxRelaysPerRegion-1) {
			continue
		}
		for range entry.Value {
			b.Added[index]++
			b.added = append(b.added, addition{relayName(region.Name, region.Relays+b.Added[index]), keys})
		}
	}
}

// addAdditions adds an event for each new relay.
func (b *builder) addAdditions(keys *eventKeys, event Event) {
	for _, added := range b.added {
		if added.by == keys {
			event.Victim = added.name
			b.Events = append(b.Events, event)
			event.Sibling++
		}
	}
}

// awaited reports whether a relay is added only after the event that is being read.
func (b *builder) awaited(name string) bool {
	due := func(keys *eventKeys) time.Duration {
		if keys.At.joining {
			return keys.At.Std() - b.JoinOver()
		}
		return keys.At.Std()
	}
	for _, added := range b.added {
		if added.name == name {
			return due(added.by)+added.by.Within.Std() >= due(b.reading)
		}
	}
	return false
}
