package config

import (
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/units"
	"trunkline/internal/config/strictyaml"
)

const (
	// leastCap leaves the relays' own messages room beside a few base layers.
	leastCap = units.Mbps
	mostCost = time.Minute
	mostDSCP = 63
	// tiebreakerCap leaves room for sound too, when a tiebreaker is the only way between two regions.
	tiebreakerCap = 5 * units.Mbps
)

func (c *checker) addTrunk(at strictyaml.Place, trunk Trunk) error {
	built := cluster.Trunk{Delay: trunk.Delay.Std(), Cost: trunk.Cost.Std(), DSCP: uint8(trunk.DSCP)}
	for end, name := range trunk.Between {
		index, ok := c.regions[name]
		if !ok {
			return at.At("between", end).Errorf("there is no region %q", name)
		}
		built.Between[end] = index
	}
	a, b := built.Between[0], built.Between[1]
	switch {
	case a == b:
		return at.At("between").Errorf("a trunk joins two different regions")
	case c.Layout.Adjacent(a, b):
		return at.At("between").Errorf("there is already a trunk between %s and %s", trunk.Between[0], trunk.Between[1])
	case trunk.Delay == units.Never:
		return at.At("delay").Errorf("must be a time, like 30ms")
	case trunk.Cost.Std() > mostCost:
		return at.At("cost").Errorf("must be a time of at most %v, like 50ms", mostCost)
	case trunk.DSCP < 0 || trunk.DSCP > mostDSCP:
		return at.At("dscp").Errorf("must be from 0 to %d, like 34 for AF41", mostDSCP)
	case trunk.Cap != nil && *trunk.Cap < leastCap:
		return at.At("cap").Errorf("must be at least %v, or be left out", leastCap)
	case trunk.Cap != nil && *trunk.Cap < units.Unlimited:
		built.Cap = *trunk.Cap
	}
	if c.Layout.Regions[a].Tiebreaker || c.Layout.Regions[b].Tiebreaker {
		built.Cost = mostCost // more than any trouble on another path
		if trunk.Cap == nil {
			built.Cap = tiebreakerCap
		}
	}
	c.Layout.Trunks = append(c.Layout.Trunks, built)
	return nil
}

// checkPaths refuses two regions that only a refusal of transit keeps apart.
func (c *checker) checkPaths(at strictyaml.Place) error {
	regions := c.Layout.Regions
	for from, region := range regions {
		allowed := cluster.Layout{Regions: regions}
		for _, to := range c.Layout.Nearest(from) {
			allowed.Trunks = slices.DeleteFunc(slices.Clone(c.Layout.Trunks), func(t cluster.Trunk) bool {
				return slices.ContainsFunc(t.Between[:], func(end int) bool { return regions[end].Terminal && end != from && end != to })
			})
			if !slices.Contains(allowed.Nearest(from), to) {
				return at.At(from, "name").Errorf("every path from %s to %s crosses a region with transit: false: add a trunk, or allow transit", region.Name, regions[to].Name)
			}
		}
	}
	return nil
}

// checkTiebreakers refuses one that would be lost with a single region, or that others would need for their media.
func (c *checker) checkTiebreakers(at strictyaml.Place) error {
	layout := c.Layout
	serving := layout.Only(func(relay cluster.Relay) bool { return !layout.BreaksTies(relay.ID) })
	for i, region := range layout.Regions {
		ends := slices.DeleteFunc(slices.Clone(layout.Trunks), func(t cluster.Trunk) bool { return !slices.Contains(t.Between[:], i) })
		switch {
		case !region.Tiebreaker:
		case len(ends) < 2 || len(serving.Regions) == 0:
			return at.At(i, "tiebreaker").Errorf("a tiebreaker needs a trunk to each of two regions")
		case len(serving.Nearest(0)) < len(serving.Regions):
			return at.At(i, "tiebreaker").Errorf("the other regions need trunks that join them without the tiebreaker")
		}
	}
	return nil
}

// noteUnjoined finds the first region of several that has no trunk.
func (c *checker) noteUnjoined(at strictyaml.Place) {
	for i, region := range c.Layout.Regions {
		if c.unjoined == nil && len(c.Layout.Regions) > 1 && len(c.Layout.Nearest(i)) == 1 {
			c.unjoined = at.At(i, "name").Errorf("no trunk leads to the region %s: add one under trunks", region.Name)
		}
	}
}

// Unjoined says which region has no trunk, if one has none. A relay starts on such a file, since it can serve its own region.
func (c *Cluster) Unjoined() error { return c.unjoined }
