// Package activity is one relay's part in its meetings' questions, polls, chat, captions and reactions, as a state
// machine. docs/activity.md says what holds when. Package service drives it, and so does the simulator.
//
// Each generation of a meeting is a topic of package stream. A relay writes what its clients ask for to its own stream,
// and folds all streams of the topic into a board. So it needs no leader.
//
//   - A request takes effect at once, and is acknowledged when its record is committed.
//   - A relay that is out of touch takes no post but a caption, and no vote, state or rule (gate.go).
//   - Nothing is answered from a board, or judged by its rules, until it has caught up. A stop of the relay undoes that.
//   - Clients are told in batches. Each is encoded once for all who see the same.
//   - No record names the author of an anonymous question, and a relay that is drawn by lot writes it.
//   - Reactions are counts, which are added up on their way, and never saved.
package activity

import (
	"math/rand/v2"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/ordered"
	"trunkline/internal/base/pack"
	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// lookEvery is how often a relay sees who is in reach. With no meeting, and no news for quietAfter, it goes by quietLook.
	lookEvery             = 250 * time.Millisecond
	quietAfter, quietLook = 10 * time.Second, time.Second
	// An item waits for its author's last one as long as two relays are out of reach, since those may have acknowledged it.
	// After that it has holdOverTrunks to come, or in a cluster of one region holdOnLAN, and is otherwise lost.
	// One relay alone can hide only a post that was never acknowledged, which is given holdForOne unless its client says so.
	holdForOne, holdOverTrunks, holdOnLAN = 5 * time.Minute, time.Minute, 5 * time.Second
	// maxBytes bounds the records of all meetings on one relay.
	maxBytes = 256 << 20
	// saveEvery is for the copies that no acknowledgement depends on.
	saveEvery = time.Second
)

// The first byte of a datagram. An unknown kind is ignored.
const (
	kindStream      = iota
	kindWrite       // a topic, a number, and a record that the receiver is to commit
	kindWritten     // that topic and number
	kindReactions   // counts
	kindRound       // a topic, a number, and the sender's boot and cursor
	kindRoundAnswer // the same
	// 6 to 8 are not to be used again.
)

// Config is what a Node needs. Its functions must not call back.
type Config struct {
	Self cluster.RelayID
	// Reach gives the cluster file, the relays that have a path from here, and the neighbours as in stream.Node.SetNeighbours.
	// It gives no layout until the relay has found its cluster.
	Reach func() (layout *cluster.Layout, reachable, neighbours []cluster.Relay)
	// InTouch is membership.InTouch, for a relay without those members.
	InTouch func(layout *cluster.Layout, away []cluster.RelayID) bool
	// Forgot, if set, reports whether the relay may lack decisions that it has helped to make, as after the loss of its disk.
	Forgot func() bool
	// Date is the cluster's wall clock.
	Date func(now mono.Time) time.Time
	// SteadyDate, if set, is the date by which things expire.
	SteadyDate func() time.Time
	// Generation, if set, gives a meeting's, as far as the relay knows.
	Generation func(meeting string) uint64
	// Keys, if set, gives the cluster's. Older, if set, reports whether any relay has a release that keys no votes.
	Keys  func() []cluster.Key
	Older func() bool
	// CaptionDeleted, if set, is told of each that a host deletes here.
	CaptionDeleted func(meeting string, id protocol.ItemID)
	// WithoutCutCaptions, if set, takes out those that quote a recording's cuts. KnowsCuts then reports whether it has all of
	// a meeting's, and otherwise has them fetched.
	WithoutCutCaptions func(meeting string, generation uint64, items []protocol.Item) []protocol.Item
	KnowsCuts          func(meeting string) bool
	Random             *rand.Rand
	// Send offers a datagram to another relay's Receive. It must not keep it.
	Send func(to cluster.RelayID, datagram []byte)
	// Save and Discard are stream.Config's. The outcome of a Save goes to Saved.
	Save    func(frame []byte, snapshot bool)
	Discard func(failure error) bool
	// Deliver runs a task, after those before it, where a Member's Send and a client's done may be called.
	Deliver func(task func())
}

// Node is one relay's activity. After any input, call Advance.
type Node struct {
	config  Config
	boot    uint64
	streams *stream.Node
	folded  uint64 // the streams' version
	rooms   ordered.Map[string, *room]
	busy    ordered.Map[string, *room] // those that have something to do
	outbox  []func()
	scratch []byte

	now, lookedAt, stirredAt mono.Time
	dueAt                    mono.Time // of the next look
	dateThen                 uint64
	reachable                []cluster.Relay
	apartAt, splitAt         mono.Time // when one relay was last out of reach, and when two were
	overdue                  uint64    // items up to this date wait no longer for their authors' last
	terminal                 bool
	touch                    touch

	errands   ordered.Map[errand, stream.Cursor]
	reactions reactions
	expireAt  mono.Time
	scrubAt   mono.Time
	scrubbed  uint64                 // the streams' version
	spells    map[string]spell       // the first of each topic that began long ago
	unfetched map[string][]unfetched // by topic
}

// New returns a node that holds the saved frames.
func New(config Config, saved [][]byte) *Node {
	n := &Node{config: config, boot: config.Random.Uint64() >> 15, unfetched: map[string][]unfetched{}}
	n.streams = stream.New(stream.Config{
		Self: config.Self, Boot: n.boot, Save: config.Save, Discard: config.Discard,
		MaxBytes: maxBytes, Push: true, SaveEvery: saveEvery, Scrub: true,
		Send: func(to cluster.RelayID, datagram []byte) {
			n.scratch = append(append(n.scratch[:0], kindStream), datagram...)
			config.Send(to, n.scratch)
		},
	}, saved)
	return n
}

// Receive takes a datagram from another relay, and does not keep it.
func (n *Node) Receive(now mono.Time, from cluster.RelayID, datagram []byte) {
	n.now = now
	switch r := pack.NewReader(datagram); r.Byte() {
	case kindStream:
		n.streams.Receive(now, from, r.Rest())
	case kindWrite:
		n.receiveWrite(from, &r)
	case kindWritten:
		n.receiveWritten(&r)
	case kindRound:
		n.receiveRound(from, &r)
	case kindRoundAnswer:
		n.receiveRoundAnswer(from, &r)
	case kindReactions:
		n.receiveReactions(from, &r)
	}
}

// Fetches is stream.Fetches for a datagram of a Node's.
func Fetches(datagram []byte) bool {
	return len(datagram) > 0 && datagram[0] == kindStream && stream.Fetches(datagram[1:])
}

// Fetching is stream.Node's.
func (n *Node) Fetching() bool { return n.streams.Fetching() }

// Saved gives the outcome of Config.Save.
func (n *Node) Saved(now mono.Time, err error) { n.streams.Saved(now, err) }

// Advance acts on the inputs so far and on the time. It returns when it must next be called.
func (n *Node) Advance(now mono.Time) mono.Time {
	n.wakeUp(now)
	if n.busy.Len() > 0 || n.reachable == nil {
		n.stirredAt = now
	}
	if n.lookedAt == 0 || now >= n.lookAt() {
		n.look()
	}
	n.streams.Advance(now)
	changed, version := n.streams.Changes(n.folded)
	n.folded = version
	for _, id := range changed {
		n.stirredAt = now
		if r := n.rooms.Get(id.Topic); r != nil && r.current {
			r.fold(id, false)
		}
		if n.hasEnded(id.Topic) { // a later generation's erasure may hold for what has come, or the other way round
			n.expireAt = min(n.expireAt, now.Add(holdOnLAN))
		}
	}
	n.dueAt = n.lookAt()
	next := min(n.dueAt, n.passReactions())
	n.finishErrands()
	for topic, r := range n.busy.All() {
		due := r.advance()
		next = min(next, due)
		if due == mono.Never {
			n.busy.Delete(topic)
		}
	}
	if tasks := n.outbox; len(tasks) > 0 {
		n.outbox = nil
		n.config.Deliver(func() {
			for _, task := range tasks {
				task()
			}
		})
	}
	return min(next, n.streams.Advance(now))
}

// wakeUp sees from a late look that the relay has stood still. Its boards may lack posts and rules by then.
func (n *Node) wakeUp(now mono.Time) {
	n.now = now
	if n.dueAt != 0 && now.Sub(n.dueAt) > lookEvery {
		if now.Sub(n.lookedAt) > roundWait { // and so may the replica have that it catches up from
			n.doubt()
		}
		n.dueAt = 0
		n.streams.Doubt(now)
	}
}

func (n *Node) lookAt() mono.Time {
	if n.now.Sub(n.stirredAt) > quietAfter && n.rooms.Len() == 0 {
		return n.lookedAt.Add(quietLook)
	}
	return n.lookedAt.Add(lookEvery)
}

func (n *Node) look() {
	if n.reachable == nil || n.now.Sub(n.lookedAt) > 2*quietLook { // it is starting, or has been stopped
		n.apartAt, n.splitAt = n.now, n.now
	}
	n.lookedAt, n.dateThen = n.now, uint64(n.config.Date(n.now).UnixMilli())
	layout, reachable, neighbours := n.config.Reach()
	if layout == nil {
		return
	}
	n.lookAtTouch(layout, reachable)
	unreached := len(n.touch.away)
	n.streams.SetUnreached(unreached)
	n.streams.SetNeighbours(n.now, layout, neighbours)
	n.advanceOverdue(len(layout.Regions), unreached)
	self, _ := layout.Find(n.config.Self)
	n.reachable, n.terminal = reachable, layout.Regions[self.Region].Terminal
	for _, r := range n.rooms.All() {
		if r.members.Len() > 0 {
			r.doubts() // so that it has caught up before they ask
		}
		r.completeLists()
		r.seekLost(unreached)
	}
	if n.now >= n.expireAt {
		n.expireAt = n.now.Add(expireEvery)
		n.expire()
		n.forgetUnfetched()
	}
}

// date is in Unix milliseconds.
func (n *Node) date() uint64 { return n.dateThen + uint64(n.now.Sub(n.lookedAt).Milliseconds()) }

func (n *Node) advanceOverdue(regions, outOfReach int) {
	if outOfReach > 0 {
		n.apartAt = n.now
	}
	if outOfReach > 1 {
		n.splitAt = n.now
	}
	hold := holdOverTrunks
	if regions == 1 {
		hold = holdOnLAN
	}
	if n.now.Sub(n.splitAt) < hold {
		return
	}
	if n.now.Sub(n.apartAt) < hold {
		hold = holdForOne
	}
	n.overdue = n.date() - uint64(hold.Milliseconds())
}
