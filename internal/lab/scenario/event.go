package scenario

import (
	"slices"
	"strings"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/config/strictyaml"
)

// everyRelay is what a throttle may name in place of a victim or a region.
const everyRelay = "all"

var resolvedVictims = []string{Random, Busiest, BusiestTransit, SpeakerHome, LastAck}

// eventOptions lists the keys that each kind takes besides its own, at and within.
var eventOptions = []struct {
	kind EventKind
	keys []string
}{
	{Crash, []string{"restart_after", "disk"}},
	{Drain, []string{"restart_after", "disk"}},
	{Pause, []string{"for"}},
	{Isolate, []string{"for"}},
	{Partition, []string{"for", "one_way"}},
	{SetTrunk, []string{"for", "set"}},
	{Throttle, []string{"for", "to"}},
	{Stutter, []string{"for", "stop", "run"}},
}

type eventKeys struct {
	At           units.Duration  `yaml:"at,required"`
	Within       units.Duration  `yaml:"within"`
	Crash        string          `yaml:"crash"`
	Drain        string          `yaml:"drain"`
	Pause        string          `yaml:"pause"`
	Isolate      string          `yaml:"isolate"`
	Throttle     string          `yaml:"throttle"`
	Stutter      string          `yaml:"stutter"`
	Partition    [][]string      `yaml:"partition"`
	Trunk        [2]string       `yaml:"trunk"`
	RestartAfter *units.Duration `yaml:"restart_after"`
	For          *units.Duration `yaml:"for"`
	Disk         *Disk           `yaml:"disk"`
	OneWay       bool            `yaml:"one_way"`
	To           units.Factor    `yaml:"to"`
	Stop         units.Duration  `yaml:"stop"`
	Run          units.Duration  `yaml:"run"`
	Set          shapeKeys       `yaml:"set"`
}

func (b *builder) addEvent(at strictyaml.Place, keys *eventKeys) {
	event := Event{
		Kind: b.eventKind(at), At: keys.At.Std(), Within: b.finite(at.At("within"), keys.Within),
		Disk: KeptDisk, OneWay: keys.OneWay,
	}
	b.require(event.At < b.Duration, at.At("at"), "must be before the run ends at %v", b.Duration)
	for _, lasts := range []*units.Duration{keys.RestartAfter, keys.For} {
		if lasts != nil && *lasts != units.Never {
			event.Lasts = max(lasts.Std(), 1) // zero would mean for good
		}
	}
	override(&event.Disk, keys.Disk)
	b.require(slices.Contains([]Disk{KeptDisk, EmptyDisk, OldDisk}, event.Disk), at.At("disk"), "unknown disk %q: use kept, empty or old", event.Disk)

	switch own := at.At(string(event.Kind)); event.Kind {
	case Partition:
		event.Sides = b.sides(own, keys.Partition)
	case SetTrunk:
		event.Trunk = b.TrunkBetween(b.region(own.At(0), keys.Trunk[0]), b.region(own.At(1), keys.Trunk[1]))
		b.require(event.Trunk >= 0, own, "there is no trunk between %s and %s", keys.Trunk[0], keys.Trunk[1])
		event.Set = b.shape(at.At("set"), keys.Set)
		b.require(event.Set != ShapeChange{}, at.At("set"), "say what changes, like set: {capacity: 12Mbps}")
	case Throttle:
		event.Victim, event.Group = b.throttled(own, keys.Throttle)
		event.Share = float64(keys.To)
		b.require(event.Share > 0, at.At("to"), "say what share of its CPU a relay keeps, like to: 50%%; a pause leaves it none")
	case Stutter:
		event.Victim = b.victim(own, keys.Stutter)
		event.Stop, event.Run = b.stutterTime(at.At("stop"), keys.Stop), b.stutterTime(at.At("run"), keys.Run)
	default:
		event.Victim = b.victim(own, keys.Crash+keys.Drain+keys.Pause+keys.Isolate) // only one is there
	}
	b.Events = append(b.Events, event)
}

func (b *builder) victim(at strictyaml.Place, name string) string {
	b.require(b.isVictim(name), at, "there is no relay %q: name one, like %s, or use %s",
		name, relayName(b.Regions[0].Name, 1), strings.Join(resolvedVictims, ", "))
	return name
}

// throttled returns either one victim, or the relays of a region or of all.
func (b *builder) throttled(at strictyaml.Place, name string) (victim string, group []string) {
	if name == everyRelay {
		for _, relay := range b.Relays() {
			b.require(len(b.Regions) == 1 || b.Regions[relay.Region].Name != name, at, "%q could be a region or every relay: rename the region", name)
			group = append(group, relay.Name)
		}
		return "", group
	}
	group = b.members(at, name)
	if b.isVictim(name) {
		return name, nil
	}
	return "", group
}

func (b *builder) stutterTime(at strictyaml.Place, value units.Duration) time.Duration {
	b.require(value.Std() >= time.Millisecond, at, "a stutter needs two times of at least 1ms, like stop: 390ms, run: 10ms")
	return b.finite(at, value)
}

// eventKind finds the one fault that an event names, and refuses the keys of other faults.
func (b *builder) eventKind(at strictyaml.Place) EventKind {
	var kind EventKind
	var allowed []string
	for _, option := range eventOptions {
		if own := at.At(string(option.kind)); own.Present() {
			b.require(kind == "", own, "this event is already a %s: give each fault its own event", kind)
			kind, allowed = option.kind, option.keys
		}
	}
	b.require(kind != "", at, "an event needs one of crash, drain, pause, isolate, partition, trunk, throttle or stutter")
	for _, option := range eventOptions {
		for _, key := range option.keys {
			b.require(!at.At(key).Present() || slices.Contains(allowed, key), at.At(key),
				"does not go with %s, which takes %s", kind, strings.Join(allowed, " and "))
		}
	}
	return kind
}

func (b *builder) isVictim(name string) bool {
	return slices.Contains(resolvedVictims, name) || slices.ContainsFunc(b.Relays(), func(r Relay) bool { return r.Name == name })
}

// sides replaces each region with its relays.
func (b *builder) sides(at strictyaml.Place, names [][]string) [][]string {
	b.require(len(names) >= 2, at, "a partition has at least two sides, like [[east-1], [east-2, west]]")
	sides := make([][]string, len(names))
	sideOf := map[string]int{}
	for i, side := range names {
		b.require(len(side) > 0, at.At(i), "a side needs at least one relay or region")
		for j, name := range side {
			for _, member := range b.members(at.At(i, j), name) {
				other, placed := sideOf[member]
				b.require(!placed || other == i || member == Random, at.At(i, j), "%s is already on another side", member)
				sideOf[member], sides[i] = i, append(sides[i], member)
			}
		}
	}
	return sides
}

func (b *builder) members(at strictyaml.Place, name string) []string {
	var members []string
	for _, relay := range b.Relays() {
		if b.Regions[relay.Region].Name == name {
			members = append(members, relay.Name)
		}
	}
	if members != nil {
		b.require(!b.isVictim(name), at, "%q could be a region or a relay: rename the region", name)
		return members
	}
	b.require(b.isVictim(name), at, "there is no relay or region %q", name)
	return []string{name}
}
