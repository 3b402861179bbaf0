package scenario

import (
	"slices"
	"strings"

	"trunkline/internal/config/strictyaml"
)

// everyRelay is the group of them all.
const everyRelay = "all"

var resolvedVictims = []string{Random, Busiest, BusiestTransit, SpeakerHome, LastAck}

func (b *builder) isVictim(name string) bool {
	if name == Recorder {
		return slices.ContainsFunc(b.Meetings, func(m Meeting) bool { return m.Record })
	}
	return slices.Contains(resolvedVictims, name) || b.BoxNamed(name) >= 0 || slices.ContainsFunc(b.Relays(), func(r Relay) bool { return r.Name == name })
}

func (b *builder) victim(at strictyaml.Place, name string) string {
	b.require(name != Recorder || b.isVictim(name), at, "there is no recorder: no meeting has record: true")
	b.require(!b.awaited(name), at, "%s has not been added by then", name)
	b.require(b.isVictim(name), at, "there is no relay %q: name one, like %s, or use %s",
		name, relayName(b.Regions[0].Name, 1), strings.Join(resolvedVictims, ", "))
	return name
}

// victimOfNoGroup is victim for a key that also takes a group.
func (b *builder) victimOfNoGroup(at strictyaml.Place, name string) string {
	b.require(b.isVictim(name) || !strings.Contains(name, "zone-"), at, "there is no zone %q: the scenario has %d, lettered from a", name, b.Zones)
	return b.victim(at, name)
}

func (b *builder) member(at strictyaml.Place, name string) string {
	b.require(b.isVictim(name), at, "there is no relay or region %q", name)
	return name
}

// group returns the relays of a region, a zone, a region's zone or all. It is nil for any other name.
func (b *builder) group(at strictyaml.Place, name string) (members []string) {
	var inRegion []string
	for _, relay := range b.Relays() {
		if b.awaited(relay.Name) {
			continue
		}
		region, zone := b.Regions[relay.Region].Name, "zone-"+relay.Zone
		if name == region {
			inRegion = append(inRegion, relay.Name)
		}
		if name == everyRelay || relay.Zone != "" && (name == zone || name == region+"/"+zone) {
			members = append(members, relay.Name)
		}
	}
	if inRegion == nil {
		return members
	}
	b.require(!b.isVictim(name), at, "%q could be a region or a relay: rename the region", name)
	b.require(members == nil || slices.Equal(members, inRegion), at, "%q could be a region, or a zone or every relay: rename the region", name)
	return inRegion
}

// sides replaces each group with its relays.
func (b *builder) sides(at strictyaml.Place, names [][]string) [][]string {
	b.require(len(names) >= 2, at, "a partition has at least two sides, like [[east-1], [east-2, west]]")
	sides := make([][]string, len(names))
	sideOf := map[string]int{}
	for i, side := range names {
		b.require(len(side) > 0, at.At(i), "a side needs at least one relay or region")
		for j, name := range side {
			members := b.group(at.At(i, j), name)
			if members == nil {
				members = []string{b.member(at.At(i, j), name)}
			}
			for _, member := range members {
				other, placed := sideOf[member]
				b.require(!placed || other == i || member == Random, at.At(i, j), "%s is already on another side", member)
				sideOf[member], sides[i] = i, append(sides[i], member)
			}
		}
	}
	return sides
}
