package scenario

import (
	"trunkline/internal/backbone/wire"
	"trunkline/internal/config/strictyaml"
)

// The keys in this file need features that relays lack. They are checked, and a scenario that has one is not run.

func (b *builder) lacks(at strictyaml.Place, what string) {
	b.Unbuilt = append(b.Unbuilt, at.Errorf("%s", what).Error())
}

// checkAdd numbers new relays on from a region's last, so that later events can name them.
func (b *builder) checkAdd(at strictyaml.Place, counts strictyaml.Map[int]) {
	b.require(len(counts) > 0, at, "say how many relays each region gains, like add: {%s: 2}", b.Regions[0].Name)
	for _, entry := range counts {
		region := b.Regions[b.region(at.At(entry.Key), entry.Key)]
		if !b.require(entry.Value > 0 && entry.Value < wire.MaxRelaysPerRegion, at.At(entry.Key), "must be from 1 to %d", wire.MaxRelaysPerRegion-1) {
			continue
		}
		for range entry.Value {
			b.added[region.Name]++
			b.unbuiltRelays[relayName(region.Name, region.Relays+b.added[region.Name])] = true
		}
	}
	b.lacks(at, "a relay that no file lists cannot join yet")
}
