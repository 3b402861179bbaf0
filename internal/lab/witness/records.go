// Package witness is the lab's audit of what clients see. Its checkers are fed observations and
// instants, and share nothing with the relay or the client but the parsing of messages. They write
// Records, which merge across goroutines, processes and hosts. What needs the whole picture is kept
// there as a suspicion, and decided by Judge.
package witness

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/linkaudit"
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
	Outage   OutageRecords
	Messages MessageRecords
	Played   map[int]*Played                       // by recorded meeting
	Panels   map[time.Duration]*audit.Distribution // by each one's time in the script: from then until an attendee has been told and has played all its senders
	Offices  []OfficeRecords                       // as in Cast.Offices
	Hands    audit.Distribution                    // the wait for each one's acknowledgement

	Tracks  []Track
	Homes   []Home
	Turns   []Turn
	Samples []SwitchSample
	Freezes BySecond

	Events  []Exposure // by the event's index
	Seated  [2][]int64 // attendees by relay, when the run starts and when it ends
	Hangups []Hangup
	// With what the links showed, Higher has the higher layers sent to attendees.
	linkaudit.Evidence

	Standstills  []Standstill
	LostSessions []LostSession
	HastyAcks    []HastyAck
	Unanswered   []Exchange // whose clients hung up for want of the answer
	Latecomers   []Latecomer
	Rejoined     []string // senders that began more than one session
	Unadmitted   []int    // attendees that came to replace another, and were refused
	Starved      []Starved
	Strays       []Stray
}

// Counts are totals over clients.
type Counts struct {
	Attendees, Senders int64 // founders that were let in
	Refused            int64 // joins
	Packets, Bytes     int64 // media handed up during the scenario's duration
	AllBytes           int64 // media handed up at any time
	OfferedBytes       int64 // datagrams and signalling sent to attendees at any time
	UnaskedPackets     int64 // handed up to attendees in explicit mode that had not asked for them
	OvertakenPackets   int64 // that a kernel delivered after one which it got later
	StrayPackets       int64 // that reached an attendee's port and were not of its connection
}

// Group holds the samples of one view group.
type Group struct {
	StageDelay, TileDelay            Delays
	Frozen                           audit.Distribution
	DrainStayed, DrainMoved          audit.Distribution
	Join, JoinExcess, Ack, AckExcess audit.Distribution
	Surviving, Displaced, Recovery   audit.Distribution
	StageResume                      audit.Distribution // of stages and sound
	// Subscribed is calm time past each subscription's first second. AsAsked and Playing are parts of it.
	Subscribed, AsAsked, Playing float64 // seconds
	// AllSubscribed and AllAsAsked are the same over the scenario's duration, calm or not.
	AllSubscribed, AllAsAsked float64
	Whole                     Exposure
	Founders                  int64 // that were let in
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
	Played        [protocol.LayerCount]audit.Spans // when some attendee played that layer or a lower one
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
	Relays           [2]int32      // the attendee's last, at this switch and the next
	Notice           time.Duration // the relay said who speaks
	Asked, LabLate   time.Duration // an explicit view with the speaker reached the relay; and how late the lab sent that
	FirstPacket      time.Duration // of the speaker at the layer asked for
	FirstFrame       time.Duration // decodable, at that layer, and captured after the switch
	Wait             time.Duration // the same, with no freeze after it; Never for a miss
	AnyWait          time.Duration // Wait at whatever layer came first
	AnyFrame         time.Duration // FirstFrame at any layer
	Lowered          protocol.Reason
	Partial          bool // its attendee left too soon for any but AnyFrame to count
}

// SlotKind says what a slot is for.
type SlotKind string

// The kinds. All of an attendee's sound counts as one slot.
const (
	Stage SlotKind = "stage"
	Tile  SlotKind = "tile"
	Sound SlotKind = "sound"
)

// Standstill is over 3 s in which a slot did not play, or played nothing captured after a fault.
type Standstill struct {
	audit.Span
	Attendee int
	Of       SlotKind
	Resumed  bool           // or else its attendee left, or the run ended
	History  []Shown        // at least one
	After    []Interruption // the faults from which it took over 3 s
}

// Interruption is a fault as one attendee met it.
type Interruption struct {
	At        mono.Time
	Displaced bool
}

// Shown is the state of a slot from an instant until its next one.
type Shown struct {
	From   mono.Time
	Sender int             // or cast.Nobody
	Relay  int             // the attendee's last
	Notice protocol.Reason // that stood for the sender
	Seat   int             // whose sender a tile is for
	Full   bool            // it has no relay, and one has turned it away as full
	// Expected is for sound. It has a byte for each of the meeting's senders, which is 1 if its
	// microphone is listed and no notice stands for that or for its camera.
	Expected string
}

// Exchange is a request and its answer, from the earliest that it can have reached a relay to the
// latest that the answer can have left.
type Exchange struct {
	audit.Span
	Client  string
	Relay   int
	Request protocol.Type
}

// LostSession is a live session that a relay could not find.
type LostSession struct {
	Exchange
	Reason  protocol.Reason
	Unsaved bool      // a change was waiting to be saved with it
	Saved   mono.Time // it was last known to be on disk at this instant or later
	Homes   []int     // the relays that it has joined
}

// HastyAck is a change that seemed to be acknowledged before it was saved.
type HastyAck = Exchange

// Latecomer is a source that an attendee first heard of over 3 s after its sender had ended.
type Latecomer struct {
	Attendee, Relay, Sender int
	At                      mono.Time
}

// Stray is the first packet on a connection of an SSRC that its answer did not name.
type Stray struct {
	Attendee, Relay int
	SSRC            uint32
	At              mono.Time
}

// Hangup is the end of an attendee's connection.
type Hangup struct {
	At    mono.Time
	SSRCs []uint32
}

// Starved is a second in which a last mile was offered higher layers, and nothing of a wanted source.
type Starved struct {
	Attendee, Relay, Sender int
	Source                  media.SourceKey
	From                    mono.Time
	// The layer asked for, the one last offered, and when. HadAt is zero for never.
	Asked, Had     protocol.Layer
	AskedAt, HadAt mono.Time
	WantedAt       mono.Time // since when the source has been, at any layer
	Notice         protocol.Reason
	OwnHigher      bool // or else they were offered only to others in its office, if to any
}

// NewRecords returns empty records for a cast.
func NewRecords(c *cast.Cast) *Records {
	relays, regions := len(c.Relays), len(c.Scenario.Regions)
	return &Records{
		Promises: audit.NewPromises(), Groups: make([]Group, len(c.Groups)), Outage: OutageRecords{Abroad: make([]series, regions*regions)},
		Offices: make([]OfficeRecords, len(c.Offices)),
		Seated:  [2][]int64{make([]int64, relays), make([]int64, relays)}, Evidence: linkaudit.Evidence{Higher: make([]audit.Spans, relays)},
	}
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
	r.Outage.merge(&other.Outage)
	r.Messages.merge(&other.Messages)
	r.mergePlayed(other)
	r.Hands.Merge(&other.Hands)
	r.mergePanels(other)
	for i := range other.Offices {
		r.Offices[i].merge(&other.Offices[i])
	}
	r.Tracks = mergeTracks(append(r.Tracks, other.Tracks...))
	r.Freezes.merge(other.Freezes)
	r.Homes = append(r.Homes, other.Homes...)
	r.Turns = append(r.Turns, other.Turns...)
	r.Samples = append(r.Samples, other.Samples...)
	for index, exposure := range other.Events {
		r.event(index).add(exposure, 1)
	}
	for when, seated := range other.Seated {
		for relay, attendees := range seated {
			r.Seated[when][relay] += attendees
		}
	}
	r.Learn(other.Evidence)
	r.Hangups = append(r.Hangups, other.Hangups...)
	r.Standstills = append(r.Standstills, other.Standstills...)
	r.HastyAcks = append(r.HastyAcks, other.HastyAcks...)
	r.Unanswered = append(r.Unanswered, other.Unanswered...)
	r.Latecomers = append(r.Latecomers, other.Latecomers...)
	r.Rejoined = append(r.Rejoined, other.Rejoined...)
	r.Unadmitted = append(r.Unadmitted, other.Unadmitted...)
	r.Strays = append(r.Strays, other.Strays...)
	r.LostSessions = append(r.LostSessions, other.LostSessions...)
	r.Starved = append(r.Starved, other.Starved...)
}

// Learn adds what the links showed.
func (r *Records) Learn(evidence linkaudit.Evidence) {
	r.Decodable = append(r.Decodable, evidence.Decodable...)
	r.Keyframes = append(r.Keyframes, evidence.Keyframes...)
	for relay, spans := range evidence.Higher {
		r.Higher[relay] = append(r.Higher[relay], spans...).Union()
	}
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
	c.StrayPackets += other.StrayPackets
	c.OvertakenPackets += other.OvertakenPackets
}

func (g *Group) distributions() []*audit.Distribution {
	return []*audit.Distribution{
		&g.DrainStayed, &g.DrainMoved, &g.StageResume,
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
	g.AllSubscribed += other.AllSubscribed
	g.AllAsAsked += other.AllAsAsked
	g.Founders += other.Founders
	g.Whole.add(other.Whole, 1)
}

func (g *GateFigures) merge(other GateFigures) {
	if g.MinGap == 0 || other.MinGap != 0 && other.MinGap < g.MinGap {
		g.MinGap = other.MinGap
	}
	g.RequestsPerSecond = max(g.RequestsPerSecond, other.RequestsPerSecond)
	g.NACKsPerSecond = max(g.NACKsPerSecond, other.NACKsPerSecond)
}
