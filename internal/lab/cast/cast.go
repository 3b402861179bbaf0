// Package cast turns a scenario and its seed into a script: who joins where and when, who leaves,
// and who speaks. It is a pure function, so every process of a run works out the same one.
package cast

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
)

// Nobody stands for no sender.
const Nobody = -1

// Headroom is how much more than it asks for a last mile must carry for its attendees to be in
// the main figures.
const Headroom = 1.25

// Cast is everybody in a run.
type Cast struct {
	Scenario  *scenario.Scenario
	Relays    []scenario.Relay
	Delays    [][]time.Duration // the least, between regions
	Meetings  []Meeting
	Senders   []Sender // a meeting's senders are consecutive
	Attendees []Attendee
	Offices   []Office
	Groups    []Group
}

// Group is the attendees of one view, in one office or in none. The copies of a meeting or an office share their groups.
type Group struct {
	Name string
	// Roomy says that its last mile has at least 1.25 times the rate that it asks for, and
	// CarriesBase that it has that much room for the base layers alone.
	Roomy, CarriesBase bool
}

// Meeting is the script of one meeting.
type Meeting struct {
	*scenario.Meeting
	Seats       int // senders at any one time. Seat 0 is the most popular.
	FirstSender int // the number of its first sender
	SenderCount int // turnover included
	Opening     int // the sender that has the floor before the first switch
	Switches    []Switch
	Panelists   [][]int // the senders of each of the Panels: the speaker first
	// Follows says that its attendees take part. Polls has the number of each poll's item, by its event's.
	Follows bool
	Items   []Item
	Polls   map[int]int
}

// Switch is a sender taking the floor, so long after the run starts.
type Switch struct {
	At     time.Duration
	Sender int
	// Directed says that a scene gives the floor, to a screen or back from it. Whoever spoke goes on speaking.
	Directed bool
}

// Person is what senders and attendees have in common.
type Person struct {
	Number  int // its index in Cast.Senders or Cast.Attendees
	Name    string
	Meeting int
	Region  int
	Relay   int // where it first knocks
	// Founder is there from the first: its Joins counts from the launch, not from the run's start.
	Founder bool
	Joins   time.Duration
	Leaves  time.Duration // from the run's start; zero for one that stays
}

// Sender is one camera, or a screen, which has no sound and a seat of its own. One that replaces another takes its seat.
type Sender struct {
	Person
	Seat   int
	Screen bool
}

// Attendee is one viewer.
type Attendee struct {
	Person
	View   *scenario.View
	Group  int           // index in Cast.Groups
	Office *Office       // nil for one on a line of its own
	Bare   bool          // resumes with its token alone
	Role   protocol.Role // empty for the audience
	Acts   []Act
}

// Purpose keeps the random streams of one run apart.
type Purpose uint64

// What randomness is drawn for.
const (
	forSenders Purpose = iota + 1
	forAttendees
	ForAttendee
	ForSender
	ForHands
	ForOffice
	forActivity
)

// New works out the script of a checked scenario.
func New(s *scenario.Scenario) *Cast {
	c := &Cast{Scenario: s, Relays: s.Relays(), Delays: s.LeastDelays()}
	c.addOffices()
	for index := range s.Meetings {
		c.Meetings = append(c.Meetings, Meeting{Meeting: &s.Meetings[index], FirstSender: len(c.Senders), Opening: Nobody})
		c.addSenders(index)
		first := len(c.Attendees)
		c.addAttendees(index)
		c.addActivity(index, c.Attendees[first:])
	}
	c.groupOffices()
	return c
}

// Random returns the run's random stream for one purpose and number.
func (c *Cast) Random(purpose Purpose, number int) *rand.Rand {
	mixer := rand.NewPCG(c.Scenario.Seed, uint64(purpose)<<48|uint64(number))
	return rand.New(rand.NewPCG(mixer.Uint64(), mixer.Uint64()))
}

// Floor is the least one-way delay from a sender to an attendee, last miles included.
func (c *Cast) Floor(sender int, attendee *Attendee) time.Duration {
	from := &c.Senders[sender]
	return c.Meetings[from.Meeting].SenderAccess.Delay + c.Delays[from.Region][attendee.Region] + attendee.Delay()
}

// Tiles is how many tiles a view has in this meeting. In follow mode one may be the speaker's.
func (m *Meeting) Tiles(view *scenario.View) int {
	others := m.Seats
	if !view.Gallery && !view.Follow {
		others--
	}
	return max(0, min(view.Tiles, others))
}

// Layer is the layer to ask for: the one named, or the top one if the senders have fewer.
func (m *Meeting) Layer(named protocol.Layer) protocol.Layer {
	return min(named, protocol.Layer(len(m.Media.Layers)-1))
}

// CarriesBase reports whether a view's own last mile has room for its base layers.
func (m *Meeting) CarriesBase(view *scenario.View) bool {
	return fits(m.rate(view, protocol.Low, protocol.Low), view.Access.Capacity)
}

func fits(rate, capacity units.Rate) bool { return capacity == 0 || capacity >= rate.Times(Headroom) }

// rate is that of a view's sound, and its stage and tiles at these layers.
func (m *Meeting) rate(view *scenario.View, stage, tile protocol.Layer) units.Rate {
	tiles, asked := m.Tiles(view), units.Rate(0)
	if !view.Gallery {
		tiles, asked = min(tiles, m.Seats-1), m.Media.Layers[m.Layer(stage)]
	}
	asked += units.Rate(tiles) * m.Media.Layers[m.Layer(tile)]
	return asked + units.Rate(min(m.Audio.Voices, m.Seats))*m.Audio.Rate
}

// group returns the index of a view's group, adding it if it is new.
func (c *Cast) group(meeting *Meeting, view *scenario.View) int {
	name := meeting.Name
	if family, isCopy := strings.CutSuffix(strings.TrimRight(name, "0123456789"), "-"); isCopy {
		name = family
	}
	return c.indexOf(Group{
		Name:        name + "/" + view.Name,
		Roomy:       fits(meeting.rate(view, view.Stage, view.TileLayer), view.Access.Capacity),
		CarriesBase: meeting.CarriesBase(view),
	})
}

func (c *Cast) indexOf(group Group) int {
	if !slices.Contains(c.Groups, group) {
		c.Groups = append(c.Groups, group)
	}
	return slices.Index(c.Groups, group)
}

// firstRelay is the number of a region's first relay.
func (c *Cast) firstRelay(region int) int {
	return slices.IndexFunc(c.Relays, func(relay scenario.Relay) bool { return relay.Region == region })
}
