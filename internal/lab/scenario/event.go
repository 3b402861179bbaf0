package scenario

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/config/strictyaml"
)

// eventOptions lists the keys that each kind takes besides its own, at and within.
var eventOptions = []struct {
	kind EventKind
	keys []string
}{
	{Crash, []string{"restart_after", "disk", "silent"}},
	{Drain, []string{"restart_after", "disk"}},
	{Pause, []string{"for"}},
	{Isolate, []string{"for"}},
	{Fill, []string{"for"}},
	{Partition, []string{"for", "one_way"}},
	{SetTrunk, []string{"for", "set"}},
	{Throttle, []string{"for", "to"}},
	{Stutter, []string{"for", "stop", "run"}},
	{Grey, []string{"for", "set", "links", "only"}},
	{SetLine, []string{"for", "set"}},
	{Hands, []string{"over"}},
	{Poll, []string{"over"}},
	{Add, nil},
}

// instant is when an event is due: 10s into the run, or joining+5s from the first join.
type instant struct {
	units.Duration
	joining bool
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (i *instant) UnmarshalText(text []byte) error {
	text, i.joining = bytes.CutPrefix(text, []byte("joining+"))
	return i.Duration.UnmarshalText(text)
}

type eventKeys struct {
	At           instant             `yaml:"at,required"`
	Within       units.Duration      `yaml:"within"`
	Crash        string              `yaml:"crash"`
	Drain        string              `yaml:"drain"`
	Pause        string              `yaml:"pause"`
	Isolate      string              `yaml:"isolate"`
	Fill         string              `yaml:"fill"`
	Throttle     string              `yaml:"throttle"`
	Stutter      string              `yaml:"stutter"`
	Grey         string              `yaml:"grey"`
	Line         string              `yaml:"line"`
	Hands        units.Share         `yaml:"hands"`
	Poll         units.Share         `yaml:"poll"`
	Add          strictyaml.Map[int] `yaml:"add"`
	Partition    [][]string          `yaml:"partition"`
	Trunk        [2]string           `yaml:"trunk"`
	RestartAfter *units.Duration     `yaml:"restart_after"`
	For          *units.Duration     `yaml:"for"`
	Disk         *Disk               `yaml:"disk"`
	Over         units.Duration      `yaml:"over"`
	Silent       bool                `yaml:"silent"`
	OneWay       bool                `yaml:"one_way"`
	Links        GreyLinks           `yaml:"links"`
	Only         GreyWay             `yaml:"only"`
	To           units.Factor        `yaml:"to"`
	Stop         units.Duration      `yaml:"stop"`
	Run          units.Duration      `yaml:"run"`
	Set          shapeKeys           `yaml:"set"`
}

func (b *builder) addEvent(at strictyaml.Place, keys *eventKeys) {
	event := Event{
		Kind: b.eventKind(at), At: keys.At.Std(), Within: b.finite(at.At("within"), keys.Within),
		Joining: keys.At.joining, Disk: KeptDisk, OneWay: keys.OneWay, Silent: keys.Silent,
	}
	b.reading = keys
	end := b.Duration
	if event.Joining {
		end += b.JoinOver()
	}
	b.require(event.At < end, at.At("at"), "must be before the run ends at %v", end)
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
		event.Set = b.change(at.At("set"), keys.Set)
	case SetLine:
		event.Set = b.change(at.At("set"), keys.Set)
		offices := b.officesNamed(keys.Line)
		b.require(offices != nil, own, "there is no office %q", keys.Line)
		for event.Sibling, event.Office = range offices {
			event.GroupName = keys.Line
			b.Events = append(b.Events, event)
		}
		return
	case Grey:
		b.fillGrey(at, keys, &event)
	case Hands, Poll:
		event.Share, event.Lasts = float64(keys.Hands+keys.Poll), max(b.finite(at.At("over"), keys.Over), 1)
		b.require(event.Share > 0, own, "say what share of the attendees take part, like 50%%")
	case Add:
		b.addAdditions(keys, event)
		return
	case Throttle:
		event.Group, event.Drawn = b.throttled(own, keys.Throttle)
		if event.Group == nil {
			event.Victim = b.member(own, keys.Throttle)
		} else {
			event.GroupName = keys.Throttle
		}
		event.Share = float64(keys.To)
		b.require(event.Share > 0, at.At("to"), "say what share of its CPU a relay keeps, like to: 50%%; a pause leaves it none")
	case Stutter:
		event.Victim = b.victim(own, keys.Stutter)
		event.Stop, event.Run = b.stutterTime(at.At("stop"), keys.Stop), b.stutterTime(at.At("run"), keys.Run)
	default:
		b.addForEach(own, keys.Crash+keys.Drain+keys.Pause+keys.Isolate+keys.Fill, event) // only one is there
		return
	}
	b.Events = append(b.Events, event)
}

// throttled is group, but also takes a share of all the relays, such as 5%.
func (b *builder) throttled(at strictyaml.Place, name string) (group []string, drawn int) {
	if !strings.HasSuffix(name, "%") {
		return b.group(at, name), 0
	}
	var share units.Share
	b.require(share.UnmarshalText([]byte(name)) == nil && share > 0, at, "a share of the relays is above 0%% and at most 100%%")
	group = b.group(at, everyRelay)
	return group, max(1, int(math.Round(float64(share)*float64(len(group)))))
}

// addForEach adds an event for a victim, or for each relay of a group.
func (b *builder) addForEach(at strictyaml.Place, name string, event Event) {
	victims := b.group(at, name)
	if victims == nil {
		victims = []string{b.victimOfNoGroup(at, name)}
	} else {
		event.GroupName = name
	}
	for event.Sibling, event.Victim = range victims {
		b.Events = append(b.Events, event)
	}
}

func (b *builder) change(at strictyaml.Place, keys shapeKeys) ShapeChange {
	change := b.shape(at, keys)
	b.require(change != ShapeChange{}, at, "say what changes, like set: {capacity: 12Mbps}")
	return change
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
	b.require(kind != "", at, "an event needs one of crash, drain, pause, isolate, fill, partition, trunk, throttle, stutter, grey, line, hands, poll or add")
	for _, option := range eventOptions {
		for _, key := range option.keys {
			b.require(!at.At(key).Present() || slices.Contains(allowed, key), at.At(key),
				"does not go with %s, which takes %s", kind, cmp.Or(strings.Join(allowed, " and "), "no other key"))
		}
	}
	return kind
}
