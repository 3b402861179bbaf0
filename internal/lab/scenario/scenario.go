// Package scenario reads and checks the files that describe a run of the lab. A Scenario is plain
// data with every default filled in. A period of zero means never, and shares are from 0 to 1.
package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

// Scenario is one run of the lab.
type Scenario struct {
	Name     string
	Seed     uint64
	Duration time.Duration // from when every first join is answered

	Regions      []Region // in the file's order; everything else names a region by its index here
	Zones        int      // in each region; zero for none
	LAN          netem.Shape
	RealLAN      bool // the hosts' own network is part of the LAN, and its delay is not the lab's lag
	MaxAttendees int  // per relay; zero is the product's default
	Trunks       []Trunk
	Offices      []Office  // one for each copy
	Boxes        []Box     // office by office
	Meetings     []Meeting // one for each copy
	Events       []Event   // one for each relay or office that an event of the file names

	// Added counts, by region, the relays that events add.
	Added map[int]int
	// Unbuilt says, for each key that needs a feature which relays lack, where it is and what is lacking.
	Unbuilt []string
}

// Runnable returns why the scenario cannot be run, if it cannot.
func (s *Scenario) Runnable() error {
	if len(s.Unbuilt) == 0 {
		return nil
	}
	return fmt.Errorf("the scenario is valid, but cannot be run:\n%s", strings.Join(s.Unbuilt, "\n"))
}

// Region is a set of relays, named after it: east-1, east-2 and so on.
type Region struct {
	Name   string
	Relays int // that the cluster file lists
}

// Trunk joins two regions. Each way is shaped apart.
type Trunk struct {
	Between [2]int
	Shape   netem.Shape
}

// Meeting is one meeting and its crowd.
type Meeting struct {
	Name             string // unique: copies are NAME-1, NAME-2 and so on
	Attendees        []int  // by region
	InOffices        []int  // further attendees, by office
	RelaySkew        float64
	JoinOver         time.Duration
	AttendeeTurnover float64 // share per minute
	Senders          []int   // by region
	SenderTurnover   time.Duration
	Media            Media
	Audio            Audio
	Speaker          Speaker
	Views            []View // their shares add up to 1
	SenderAccess     netem.Shape
	Activity         Activity
	Record           bool
	Panels           []Panel // in order
}

// Panel is a time in which a scene has the speaker on air, with a screen or three more senders, and all the others off it.
type Panel struct {
	At, Until time.Duration
	Layout    protocol.Layout
}

// PanelLead is how long before a panel its senders are settled. A screen is shared for so long before and after its own.
const PanelLead = 3 * time.Second

// Media describes what each sender sends.
type Media struct {
	Layers         []units.Rate // one to three, lowest first
	FPS            []int        // one for each layer
	FrameVariation float64
	KeyframeRatio  float64
	KeyframeEvery  time.Duration
	// TemporalLayers is how many each layer has, up to three. A frame of the lowest is TemporalRatio times as large as another.
	TemporalLayers int
	TemporalRatio  float64
}

// Speaker says how the floor moves.
type Speaker struct {
	Every time.Duration
	Skew  float64
}

// View describes one group of attendees.
type View struct {
	Name             string // for reports; "view-1" and so on unless the file names it
	Share            float64
	Follow           bool // mode: follow
	Gallery          bool // stage: none
	HTTPS            bool // transport: https
	Stage            protocol.Layer
	Tiles            int // may be more than there are senders
	TileLayer        protocol.Layer
	TileSkew         float64
	PageEvery        time.Duration
	Access           netem.Shape
	KeyframeRequests time.Duration
}

// EventKind says what an event does.
type EventKind string

// The kinds of event, by their keys.
const (
	Crash     EventKind = "crash"
	Pause     EventKind = "pause"
	Isolate   EventKind = "isolate"
	Partition EventKind = "partition"
	SetTrunk  EventKind = "trunk"
	Drain     EventKind = "drain"
	Throttle  EventKind = "throttle"
	Stutter   EventKind = "stutter"
	Grey      EventKind = "grey"
	SetLine   EventKind = "line"
	Fill      EventKind = "fill"
	Hands     EventKind = "hands"
	Add       EventKind = "add"
	Poll      EventKind = "poll"
)

// A throttle deals out CPU in every QuotaPeriod, which is the usual one for containers. Its share is
// of what a relay used in the NeedSpan before.
const (
	QuotaPeriod = 100 * time.Millisecond
	NeedSpan    = 3 * time.Second
)

// Victims that are resolved when their event fires.
const (
	Random         = "random"
	Busiest        = "busiest"
	BusiestTransit = "busiest-transit"
	SpeakerHome    = "speaker-home"
	LastAck        = "last-ack"
	Recorder       = "recorder"
)

// Disk says what a relay finds in its data directory when it restarts.
type Disk string

// The states of a disk.
const (
	KeptDisk  Disk = "kept"
	EmptyDisk Disk = "empty"
	OldDisk   Disk = "old" // as it was some time before the fault
)

// Event is one fault.
type Event struct {
	Kind EventKind
	At   time.Duration
	// Joining says that At counts from the first join.
	Joining bool
	Within  time.Duration
	// Lasts is the time until the restart, or until the fault is undone. Zero is for good.
	Lasts time.Duration

	Victim string // of a fault that hits one relay: its name, or one to resolve
	Disk   Disk
	Silent bool // of a crash: nothing answers for the relay

	// GroupName is the zone, region, office or all that the file names. Its events happen together, and
	// Sibling counts those before this one.
	GroupName string
	Sibling   int

	Group []string // the relays of a throttle that names a region or all, in place of a victim
	Drawn int      // unless zero, the seed picks only so many of the Group
	Share float64  // of a throttle: of the CPU that each used just before, and it may pass 1; of hands: of the attendees

	Stop, Run time.Duration // of a stutter: the longest of each

	Sides  [][]string // of a partition: names of relays, or victims to resolve
	OneWay bool       // only what a side sends to the sides after it is lost

	Trunk  int         // index in Scenario.Trunks
	Office int         // index in Scenario.Offices
	Set    ShapeChange // of a trunk, a line or a grey relay's links

	Links GreyLinks
	Only  GreyWay // empty for both
}

// ShapeChange holds the keys of a shape that a file states. The others are nil.
type ShapeChange struct {
	Capacity                        *units.Rate
	Policer                         *units.Size
	Queue, Delay, Jitter            *time.Duration
	Loss, Burst, Reorder, Duplicate *float64
	Outage, Stall, StallEvery       *time.Duration
	Download                        *bool
}

// Apply returns shape with the stated keys changed.
func (c ShapeChange) Apply(shape netem.Shape) netem.Shape {
	override(&shape.Capacity, c.Capacity)
	override(&shape.Policer, c.Policer)
	override(&shape.Queue, c.Queue)
	override(&shape.Delay, c.Delay)
	override(&shape.Jitter, c.Jitter)
	override(&shape.Loss, c.Loss)
	override(&shape.Burst, c.Burst)
	override(&shape.Reorder, c.Reorder)
	override(&shape.Duplicate, c.Duplicate)
	override(&shape.Outage, c.Outage)
	override(&shape.Stall, c.Stall)
	override(&shape.StallEvery, c.StallEvery)
	override(&shape.Download, c.Download)
	return shape
}

// String writes the stated keys as a file would.
func (c ShapeChange) String() string {
	return strings.Join(slices.Concat(
		stated("capacity", c.Capacity), stated("policer", c.Policer),
		stated("queue", c.Queue), stated("delay", c.Delay), stated("jitter", c.Jitter),
		stated("loss", (*units.Share)(c.Loss)), stated("burst", c.Burst),
		stated("reorder", (*units.Share)(c.Reorder)), stated("duplicate", (*units.Share)(c.Duplicate)),
		stated("outage", c.Outage), stated("stall", c.Stall), stated("stall_every", c.StallEvery), stated("download", c.Download),
	), ", ")
}

func stated[T any](key string, value *T) []string {
	if value == nil {
		return nil
	}
	return []string{fmt.Sprint(key, " ", *value)}
}

func override[T any](value, with *T) {
	if with != nil {
		*value = *with
	}
}
