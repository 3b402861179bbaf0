package scenario

import (
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/base/wire"
	"trunkline/internal/config"
	"trunkline/internal/config/strictyaml"
	"trunkline/internal/lab/netem"
)

// The shapes that a file's keys are laid over.
var (
	defaultPath  = netem.Shape{Queue: 50 * time.Millisecond, Burst: 1}
	defaultTrunk = netem.Shape{Queue: 50 * time.Millisecond, Burst: 1, Capacity: 400 * units.Mbps, Delay: 30 * time.Millisecond}
)

// maxPathTime bounds a path's delay, jitter and queue, and so the packets that the lab holds.
const maxPathTime = 10 * time.Second

const leastPolicer units.Size = 1500

// maxZones have a letter each.
const maxZones = 26

type file struct {
	Name     string              `yaml:"name"`
	Seed     uint64              `yaml:"seed"`
	Duration units.Duration      `yaml:"duration"`
	Regions  strictyaml.Map[int] `yaml:"regions,required"`
	Zones    int                 `yaml:"zones"`
	LAN      struct {
		// Real counts the hosts' own network against the relays, and not as the lab's lag; the gain was not measured. It is off
		// because one machine has no such network. Turn it on for a run on several hosts. See journal/quotas-and-a-real-lan.md.
		Real  bool      `yaml:"real"`
		Shape shapeKeys `yaml:",inline"`
	} `yaml:"lan"`
	Relay struct {
		MaxAttendees int `yaml:"max_attendees"`
	} `yaml:"relay"`
	TrunkDefaults shapeKeys     `yaml:"trunk_defaults"`
	Trunks        []trunkKeys   `yaml:"trunks"`
	Offices       []officeKeys  `yaml:"offices"`
	Meetings      []meetingKeys `yaml:"meetings,required"`
	Events        []eventKeys   `yaml:"events"`
}

type trunkKeys struct {
	Between [2]string `yaml:"between,required"`
	Shape   shapeKeys `yaml:",inline"`
}

type shapeKeys struct {
	Capacity  *units.Rate     `yaml:"capacity"`
	Policer   *units.Size     `yaml:"policer"`
	Queue     *units.Duration `yaml:"queue"`
	Delay     *units.Duration `yaml:"delay"`
	Jitter    *units.Duration `yaml:"jitter"`
	Loss      *units.Share    `yaml:"loss"`
	Burst     *float64        `yaml:"burst"`
	Reorder   *units.Share    `yaml:"reorder"`
	Duplicate *units.Share    `yaml:"duplicate"`

	Outage     *units.Duration `yaml:"outage"`
	Stall      *units.Duration `yaml:"stall"`
	StallEvery *units.Duration `yaml:"stall_every"`
	Download   *bool           `yaml:"download"`
}

// Load reads and checks a scenario file. An error names the line and the cause.
func Load(path string) (*Scenario, error) { return LoadShare(path, 1) }

// LoadShare is Load with a share of each region's relays. Each zone keeps the same number, and at least one.
func LoadShare(path string, share float64) (*Scenario, error) {
	f := newFile(path)
	root, err := strictyaml.ReadFile(path, f)
	if err != nil {
		return nil, err
	}
	if zones := max(1, f.Zones); share < 1 {
		for i, region := range f.Regions {
			f.Regions[i].Value = min(region.Value, zones*max(1, int(math.Round(float64(region.Value)*share/float64(zones)))))
		}
	}
	return f.build(root)
}

// Parse is Load for a file in memory.
func Parse(name string, data []byte) (*Scenario, error) {
	f := newFile(name)
	root, err := strictyaml.Decode(name, data, f)
	if err != nil {
		return nil, err
	}
	return f.build(root)
}

func newFile(path string) *file {
	return &file{Name: strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)), Seed: 1, Duration: units.Duration(time.Minute)}
}

// builder fills in a Scenario. It keeps the first mistake, and goes on with harmless values.
type builder struct {
	Scenario
	err error

	added   []addition
	reading *eventKeys
}

// require notes a mistake unless ok, and returns ok.
func (b *builder) require(ok bool, at strictyaml.Place, format string, args ...any) bool {
	if !ok {
		b.note(at.Errorf(format, args...))
	}
	return ok
}

func (b *builder) note(err error) {
	if b.err == nil {
		b.err = err
	}
}

func (f *file) build(root strictyaml.Place) (*Scenario, error) {
	b := &builder{Scenario: Scenario{Name: f.Name, Seed: f.Seed, Duration: f.Duration.Std(), Zones: f.Zones, MaxAttendees: f.Relay.MaxAttendees}}
	b.require(f.Zones >= 1 && f.Zones <= maxZones || !root.At("zones").Present(), root.At("zones"), "must be from 1 to %d", maxZones)
	b.require(f.Duration > 0 && f.Duration < units.Never, root.At("duration"), "must be a time above zero, like 60s")
	b.require(b.MaxAttendees >= 0, root.At("relay", "max_attendees"), "must not be negative; 0 is the product's default")
	b.addRegions(root.At("regions"), f.Regions)
	if b.err != nil {
		return nil, b.err
	}
	b.LAN, b.RealLAN = b.path(root.At("lan"), f.LAN.Shape, defaultPath), f.LAN.Real
	trunkDefaults := b.shape(root.At("trunk_defaults"), f.TrunkDefaults).Apply(defaultTrunk)
	for i, trunk := range f.Trunks {
		b.addTrunk(root.At("trunks", i), trunk, trunkDefaults)
	}
	for i := range f.Offices {
		b.addOffice(root.At("offices", i), &f.Offices[i])
	}
	b.require(len(f.Meetings) > 0, root.At("meetings"), "a scenario needs at least one meeting")
	for i := range f.Meetings {
		b.addMeeting(root.At("meetings", i), &f.Meetings[i])
	}
	for i := range f.Events { // first, since any event may name the relays that one adds
		if at := root.At("events", i, string(Add)); at.Present() {
			b.numberAdded(at, &f.Events[i])
		}
	}
	for i := range f.Events {
		b.addEvent(root.At("events", i), &f.Events[i])
	}
	b.checkBoxEvents(root.At("events"))
	if b.err != nil {
		return nil, b.err
	}
	return &b.Scenario, nil
}

func (b *builder) addRegions(at strictyaml.Place, regions strictyaml.Map[int]) {
	b.require(len(regions) > 0 && len(regions) <= wire.MaxRegions, at, "a scenario has 1 to %d regions, not %d", wire.MaxRegions, len(regions))
	for _, region := range regions {
		b.note(config.CheckName(at.At(region.Key), region.Key))
		b.require(region.Value > 0 && region.Value <= wire.MaxRelaysPerRegion, at.At(region.Key),
			"a region has 1 to %d relays, not %d", wire.MaxRelaysPerRegion, region.Value)
		b.note(config.CheckName(at.At(region.Key), relayName(region.Key, region.Value)))
		b.Regions = append(b.Regions, Region{Name: region.Key, Relays: region.Value})
	}
}

// region finds a region by name.
func (b *builder) region(at strictyaml.Place, name string) int {
	var names []string
	for _, region := range b.Regions {
		names = append(names, region.Name)
	}
	index := slices.Index(names, name)
	b.require(index >= 0, at, "there is no region %q: the regions are %s", name, strings.Join(names, ", "))
	return max(index, 0)
}

func (b *builder) addTrunk(at strictyaml.Place, keys trunkKeys, defaults netem.Shape) {
	between := at.At("between")
	x, y := b.region(between.At(0), keys.Between[0]), b.region(between.At(1), keys.Between[1])
	b.require(x != y, between, "a trunk joins two different regions")
	b.require(b.TrunkBetween(x, y) < 0, between, "there is already a trunk between %s and %s", keys.Between[0], keys.Between[1])
	b.Trunks = append(b.Trunks, Trunk{Between: [2]int{x, y}, Shape: b.path(at, keys.Shape, defaults)})
}

// path lays a path's keys over its defaults.
func (b *builder) path(at strictyaml.Place, keys shapeKeys, defaults netem.Shape) netem.Shape {
	shape := b.shape(at, keys).Apply(defaults)
	b.require(keys.Policer == nil || shape.Policer == 0 || shape.Capacity > 0, at.At("policer"), "needs a capacity, which is the rate that it allows")
	b.require(shape.Stall == 0 || shape.StallEvery > 0, at.At("stall"), "needs stall_every, the mean time between stalls")
	b.require(!shape.Download || shape.Capacity > 0 && shape.Policer == 0, at.At("download"), "needs a capacity with a queue to share")
	return shape
}

func (b *builder) shape(at strictyaml.Place, keys shapeKeys) ShapeChange {
	change := ShapeChange{
		Capacity: keys.Capacity, Policer: keys.Policer, Burst: keys.Burst,
		Queue: b.pathTime(at.At("queue"), keys.Queue), Delay: b.pathTime(at.At("delay"), keys.Delay), Jitter: b.pathTime(at.At("jitter"), keys.Jitter),
		Loss: (*float64)(keys.Loss), Reorder: (*float64)(keys.Reorder), Duplicate: (*float64)(keys.Duplicate),
		Outage: b.pathTime(at.At("outage"), keys.Outage), Stall: b.pathTime(at.At("stall"), keys.Stall), Download: keys.Download,
	}
	if keys.StallEvery != nil {
		change.StallEvery = new(b.period(at.At("stall_every"), *keys.StallEvery))
	}
	b.require(keys.Outage == nil || *keys.Outage == 0 || keys.Outage.Std() >= time.Millisecond, at.At("outage"), "must be at least 1ms, or 0ms for none")
	if keys.Capacity != nil {
		b.require(*keys.Capacity > 0, at.At("capacity"), "must be above zero; loss: 100%% cuts a path")
		if *keys.Capacity == units.Unlimited {
			change.Capacity = new(units.Rate)
		}
	}
	b.require(keys.Policer == nil || *keys.Policer == 0 || *keys.Policer >= leastPolicer, at.At("policer"),
		"must hold a whole packet, so at least %v; or write none", leastPolicer)
	b.require(keys.Burst == nil || *keys.Burst >= 1, at.At("burst"), "is the mean length of a run of lost packets, so at least 1")
	return change
}

func (b *builder) pathTime(at strictyaml.Place, value *units.Duration) *time.Duration {
	b.require(value == nil || value.Std() <= maxPathTime, at, "must be at most %v", maxPathTime)
	return (*time.Duration)(value)
}

// period reads how often something happens. Never is zero.
func (b *builder) period(at strictyaml.Place, value units.Duration) time.Duration {
	if value == units.Never {
		return 0
	}
	b.require(value.Std() >= time.Millisecond, at, "must be at least 1ms, or never")
	return value.Std()
}

// finite reads a time that cannot be never.
func (b *builder) finite(at strictyaml.Place, value units.Duration) time.Duration {
	b.require(value < units.Never, at, "must be a time, like 10s")
	return value.Std()
}
