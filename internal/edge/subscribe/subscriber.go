// Package subscribe sends clients the video that they watch, and their sound with it.
//
// It keeps each client's view, slots and access link, and leaves the decisions and the writing to allocate, pace and fanout.
// A new frame gives its viewers a time for a flush (source.go, cadence.go). That reviews the allocation if it is due (review.go),
// and sends steady slots' frames whole (steady.go), and all else by one loop (send.go).
// docs/architecture.md follows a packet, and a change of speaker, all the way.
//
// # Starting a slot
//
//   - It replays from the cached keyframe if that is sooner than a fresh one, and else asks for one, once for all who wait.
//     A replay's timestamps are squeezed together, and it leaves out the higher temporal layers.
//     In a large meeting whose speaker keeps changing, base layers' keyframes are kept in the cache (renew.go).
//   - The old layer or speaker plays until the new one can be decoded, if the line has room. If the view drops the new
//     speaker's tile meanwhile, that tile becomes the stage.
//   - While its layer does not come, the base layer plays. For a camera, that keyframe is asked for 200 ms into the pause.
//   - A source takes a slot whose section has its codec. Slots get only the header extensions that all of their kind have.
//   - For a client that names each speaker itself, the speaker is fetched at once, and sent when it asks.
//
// # After a move
//
// A source's home answers once it has had media from the sender again, or for a screen or an encoder any packet. For another
// silent source it needs a packet, and a majority's word that it holds the session. The answer says how far each layer has
// got, and the age of its last keyframe. A stream goes on at once from the client's mark, or else from a keyframe that the
// answer shows to be newer than the move. The client keeps its old list for 2.5 s, or longer behind a lagging trunk, and a
// source that is dropped from it needs a newer answer. A slot that has had nothing for 500 ms gets source_stalled.
//
// # Repair
//
// Resends go by RTX, or on the slot's own stream if the viewer has reported the RTX copy and still asks. A NACK for a packet
// that is gone asks for a keyframe. A client cannot see that a frame's end is lost until another packet comes. So padding
// opens each slot and, on a lossy line, follows each base frame. What feedback names as lost is resent unasked, once NACKs
// have shown that it is true. Extended reports (RFC 3611) are echoed, so that the client learns how soon to ask again.
// A resting source's last frame is followed by padding every 300 ms, for up to 30 s, until the viewer reports it.
// A viewer that asks for a keyframe only because nothing comes gets one every 8 s.
package subscribe

import (
	"slices"
	"time"

	"trunkline/internal/base/inspect"
	"trunkline/internal/congestion"
	"trunkline/internal/edge/audio"
	"trunkline/internal/edge/cursor"
	"trunkline/internal/edge/directory"
	"trunkline/internal/edge/fanout"
	"trunkline/internal/edge/notice"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// MaxSlots is the most sources that one client is sent.
const MaxSlots = 128

// Config describes a Subscriber.
type Config struct {
	Conn   *transport.Conn
	Outbox *notice.Outbox
	// Slots are where the client receives, in the Formats. At most MaxSlots are used.
	Slots   []fanout.Track
	Formats transport.Formats
	// CNAME is what the answer calls the relay's streams.
	CNAME string
	// Sound describes its audio slots, if it has any. Only Participant, SSRCs and Formats are read.
	Sound audio.Config

	// Moved says that it comes from another relay, with Marks. Overlap holds its media back until TakeOver.
	Moved, Overlap bool
	Marks          []protocol.Mark
	// Waited is the least time since that move.
	Waited time.Duration
	// StoodMs and QuietMs are the Join's.
	StoodMs map[protocol.SourceID]uint32
	QuietMs uint32
	// Guest says that it has no signalling, as a WHEP player has none.
	Guest bool
	// Troubled, if set, is an inspect.Diary's.
	Troubled func([]inspect.Trouble)
}

// Subscriber is the part of a client that is sent media. It must not be copied.
type Subscriber struct {
	timer
	handover handover
	clogged  bool
	reportAt mono.Time
	// When a flush last sent all that the pacer and its scope allowed, and last left no frame for the sake of a new stage.
	completeAt, caughtUpAt mono.Time

	conn       *transport.Conn
	out        fanout.Writer
	access     accessLink
	lossCredit lossCredit
	layout

	arrivedAt   mono.Time // from another relay; zero for a new client
	connectedAt mono.Time
	troubles    troubles
}

// Start sets up a zero Subscriber, which is told of the meeting through member. Media starts after Connect.
func (sub *Subscriber) Start(now mono.Time, m *Meeting, member *directory.Member, sound *audio.Meeting, config Config) {
	scheduler := m.scheduler
	sub.timer = timer{scheduler: scheduler, place: scheduler.add(now, sub)}
	sub.conn, sub.out = config.Conn, fanout.NewWriter(config.Conn, &sub.access.estimator, config.Formats, config.CNAME)
	sub.layout = layout{
		slots: make([]slot, min(len(config.Slots), MaxSlots)),
		timer: &sub.timer, meeting: m, member: member, cursors: new(cursor.Set), outbox: config.Outbox,
	}
	for i := range sub.slots {
		sub.slots[i] = newSlot(sub, uint8(i), config.Slots[i])
	}
	sub.preroll = newSlot(sub, 0, fanout.Track{})
	sub.troubles, sub.handover.held = troubles{tell: config.Troubled, guest: config.Guest}, config.Overlap
	sub.access.budget, sub.access.startup.basesOnly = congestion.Unconstrained, !config.Overlap && sub.out.HasTWCC()
	m.subscribers = append(m.subscribers, sub)
	if config.Moved {
		sub.arrivedAt = now
		sub.cursors.Move(now.Add(-config.Waited), config.Marks)
		sub.cursors.NoteQuiet(time.Duration(config.QuietMs) * time.Millisecond)
		m.NoteMove(now)
	}
	sub.takeStood(now, config.StoodMs)

	voices := config.Sound
	voices.Place, voices.Video, voices.Cursors, voices.Outbox, voices.Epoch = sub.place, &sub.layout, sub.cursors, sub.outbox, scheduler.epoch
	if voices.Formats.TransportCC != config.Formats.TransportCC {
		voices.Formats.TransportCC = 0
	}
	sub.out.Listener = sound.Listen(voices, scheduler.random)
}

// SetLanguage is audio.Listener's.
func (sub *Subscriber) SetLanguage(language string) {
	if sub.out.Listener != nil {
		sub.out.Listener.SetLanguage(language)
	}
}

// Connect starts the client's media, once its Conn has a Link.
func (sub *Subscriber) Connect(now mono.Time) {
	sub.out.Connect()
	sub.connectedAt = now
	for _, s := range sub.showing {
		s.assignedAt, s.ChangedAt = min(now, s.assignedAt.Add(usualHandshake)), now
	}
	sub.ReallocateSoon(now)
}

// Close gives up all that the client wants, and its place.
func (sub *Subscriber) Close() {
	sub.leave()
	sub.leaveSharedLink()
	sub.scheduler.remove(sub.place)
}

// Clog says that the client's link loses nothing but has a backlog, as TCP does. Frames that have been
// begun are finished, and nothing else is sent. It may be called from the Link.
func (sub *Subscriber) Clog() { sub.clogged = true }

// Unclog undoes Clog. Each slot goes on from where it was if the cache still has that, or else from a keyframe.
func (sub *Subscriber) Unclog(now mono.Time) {
	if sub.clogged {
		sub.clogged = false
		sub.wake(now)
	}
}

func (sub *Subscriber) stopListening() {
	if sub.out.Listener != nil {
		sub.out.Listener.Stop()
	}
}

// run does a client's timed work, unless its connection cannot go on, and returns when more is due.
func (sub *Subscriber) run(now mono.Time, work func(*Subscriber, mono.Time) mono.Time) (next mono.Time) {
	next = mono.Never
	defer sub.conn.Contain()
	if sub.conn.Err() == nil {
		next = work(sub, now)
	}
	return next
}

// Move takes the client to another room. Its slots keep their numbers, and its view stands.
func (sub *Subscriber) Move(now mono.Time, m *Meeting, member *directory.Member, sound *audio.Meeting) {
	for _, s := range sub.showing {
		s.release() // its status stands for the client
	}
	sub.leave()
	sub.meeting, sub.member, sub.showing, sub.followed = m, member, sub.showing[:0], m.ActiveSpeaker
	m.subscribers = append(m.subscribers, sub)
	if sub.cursors.Moved() { // it starts no stream that its home has not dated
		m.NoteMove(now)
	}
	if sub.out.Listener != nil && !sub.handover.given {
		sub.out.Listener.Enter(sound)
	}
	sub.assign(now)
}

// leave gives up all that the client wants of its room.
func (sub *Subscriber) leave() {
	for i := range sub.slots { // a panic may have left one out of showing
		sub.slots[i].vacate()
	}
	sub.preroll.vacate()
	sub.wantOfSpeaker(0)
	sub.stopListening()
	sub.meeting.subscribers = slices.DeleteFunc(sub.meeting.subscribers, func(other *Subscriber) bool { return other == sub })
}
