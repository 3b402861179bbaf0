// Package witness is the lab's audit of what clients see. Its checkers are fed observations and
// instants, and share nothing with the relay or the client but the parsing of messages. They write
// Records, which merge across goroutines, processes and hosts. What needs the whole picture is kept
// there as a suspicion, and decided by Judge.
package witness

import (
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Records is all that some clients saw. Relays, senders and attendees go by their numbers in the cast.
type Records struct {
	Promises audit.Promises
	Groups   []Group // as in Cast.Groups
	Counts   Counts
	Gate     GateFigures
	Sound    SoundRecords

	Tracks  []Track
	Homes   []Home
	Turns   []Turn
	Samples []SwitchSample
	Freezes BySecond

	LateSlots    []LateSlot
	LostSessions []LostSession
	Starved      []Starved
}

// Counts are totals over clients.
type Counts struct {
	Attendees, Senders int64 // founders that were let in
	Refused            int64 // joins
	Packets, Bytes     int64 // media handed up during the scenario's duration
	AllBytes           int64 // media handed up at any time
	OfferedBytes       int64 // datagrams and signalling sent to attendees at any time
	UnaskedPackets     int64 // handed up to attendees in explicit mode that had not asked for them
}

// Group holds the samples of one view group.
type Group struct {
	StageDelay, TileDelay            Delays
	Frozen                           audit.Distribution
	DrainStayed, DrainMoved          audit.Distribution
	Join, JoinExcess, Ack, AckExcess audit.Distribution
	Surviving, Displaced, Recovery   audit.Distribution
	// Subscribed is calm time past each subscription's first second. AsAsked and Playing are parts of it.
	Subscribed, AsAsked, Playing float64 // seconds
}

// Delays has each frame in one of two parts. Rest is keyframes and each subscription's first second.
type Delays struct{ Live, Rest audit.Distribution }

// Summary is over all frames.
func (d *Delays) Summary() audit.Summary {
	var all audit.Distribution
	all.Merge(&d.Live)
	all.Merge(&d.Rest)
	return all.Summary()
}

// GateFigures describe the feedback that reached senders.
type GateFigures struct {
	MinGap            time.Duration // between keyframe requests for one layer; zero if there never were two
	RequestsPerSecond int           // keyframe requests for one layer, in the worst second
	NACKsPerSecond    int           // packets asked of one sender, in the worst second
}

// Track is when some attendee of one relay was playing one sender.
type Track struct {
	Relay, Sender int
	Played        [protocol.LayerCount]Spans // when some attendee played that layer or a lower one
}

// Home says that a sender was on a relay from an instant until its next Home.
type Home struct {
	Sender, Relay int
	From          mono.Time
}

// Turn is a switch as its speaker saw it. An instant is zero if it did not come in that turn.
type Turn struct {
	Meeting, Switch int                            // the switch's index in its meeting
	At              mono.Time                      // when the sender took the floor
	Requested       [protocol.LayerCount]mono.Time // the first keyframe request after that
	Keyframe        [protocol.LayerCount]mono.Time // the capture of the first keyframe after that
}

// Never is the offset of something that did not happen.
const Never time.Duration = -1

// SwitchSample is a switch as one attendee saw it. Its offsets count from the switch.
type SwitchSample struct {
	Attendee, Switch int32
	Notice           time.Duration // the relay said who speaks
	FirstPacket      time.Duration // of the speaker at the layer asked for
	FirstFrame       time.Duration // decodable, at that layer, and captured after the switch
	Wait             time.Duration // the same, with no freeze after it; Never for a miss
	AnyWait          time.Duration // Wait at whatever layer came first
	Lowered          protocol.Reason
}

// LateSlot is a slot that did not play within 3 s of an event.
type LateSlot struct {
	Attendee, Relay int
	Event           int // index in Scenario.Events
	Displaced       bool
	History         []Shown   // from the event until it played
	Resumed         mono.Time // zero if it never did
	Left            mono.Time // when its attendee left, if it had not played by then
}

// Shown is the state of a slot from an instant until its next one.
type Shown struct {
	From   mono.Time
	Sender int             // or cast.Nobody
	Relay  int             // the attendee's last
	Notice protocol.Reason // that stood for the sender
}

// during returns the states that the slot had from one instant to another. There is at least one.
func (l *LateSlot) during(from, to mono.Time) []Shown {
	history := l.History
	for len(history) > 1 && history[len(history)-1].From > to {
		history = history[:len(history)-1]
	}
	// A slot that is empty throughout is judged by how it came to be.
	shows := func(state Shown) bool { return state.Sender != cast.Nobody }
	for len(history) > 1 && history[1].From < from && slices.ContainsFunc(history[1:], shows) {
		history = history[1:]
	}
	return history
}

// LostSession is a live session that a relay said it did not know.
type LostSession struct {
	Client string
	Relay  int
	At     mono.Time
	Reason protocol.Reason
}

// Starved is a second in which a last mile was offered higher layers, and nothing of a wanted source.
type Starved struct {
	Attendee, Relay, Sender int
	From                    mono.Time
	// For the example: the layer asked for, the one last played, and when. HadAt is zero for never.
	Asked, Had     protocol.Layer
	AskedAt, HadAt mono.Time
	Notice         protocol.Reason
}

// NewRecords returns empty records for a cast.
func NewRecords(c *cast.Cast) *Records {
	return &Records{Promises: audit.NewPromises(), Groups: make([]Group, len(c.Groups))}
}

// Merge adds other, which is of the same cast, to r.
func (r *Records) Merge(other *Records) {
	r.Promises.Merge(other.Promises)
	for i := range other.Groups {
		r.Groups[i].merge(&other.Groups[i])
	}
	r.Counts.merge(other.Counts)
	r.Gate.merge(other.Gate)
	r.Sound.merge(&other.Sound)
	r.Tracks = mergeTracks(append(r.Tracks, other.Tracks...))
	r.Freezes.merge(other.Freezes)
	r.Homes = append(r.Homes, other.Homes...)
	r.Turns = append(r.Turns, other.Turns...)
	r.Samples = append(r.Samples, other.Samples...)
	r.LateSlots = append(r.LateSlots, other.LateSlots...)
	r.LostSessions = append(r.LostSessions, other.LostSessions...)
	r.Starved = append(r.Starved, other.Starved...)
}

func (c *Counts) merge(other Counts) {
	c.Attendees += other.Attendees
	c.Senders += other.Senders
	c.Refused += other.Refused
	c.Packets += other.Packets
	c.Bytes += other.Bytes
	c.AllBytes += other.AllBytes
	c.OfferedBytes += other.OfferedBytes
	c.UnaskedPackets += other.UnaskedPackets
}

func (g *Group) distributions() []*audit.Distribution {
	return []*audit.Distribution{
		&g.DrainStayed, &g.DrainMoved,
		&g.Frozen, &g.StageDelay.Rest, &g.TileDelay.Rest, &g.Join, &g.JoinExcess, &g.Ack, &g.AckExcess,
		&g.Surviving, &g.Displaced, &g.Recovery, &g.StageDelay.Live, &g.TileDelay.Live,
	}
}

func (g *Group) merge(other *Group) {
	theirs := other.distributions()
	for i, ours := range g.distributions() {
		ours.Merge(theirs[i])
	}
	g.Subscribed += other.Subscribed
	g.AsAsked += other.AsAsked
	g.Playing += other.Playing
}

func (g *GateFigures) merge(other GateFigures) {
	if g.MinGap == 0 || other.MinGap != 0 && other.MinGap < g.MinGap {
		g.MinGap = other.MinGap
	}
	g.RequestsPerSecond = max(g.RequestsPerSecond, other.RequestsPerSecond)
	g.NACKsPerSecond = max(g.NACKsPerSecond, other.NACKsPerSecond)
}
