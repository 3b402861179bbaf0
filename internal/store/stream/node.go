// Package stream replicates append-only streams among the relays, as a state machine. It does not know what their records mean.
//
// A stream has one writer: one boot of one relay. So an old or empty disk reuses no cursor, and copies merge by union.
// The streams of a topic are read together.
//
//   - A copy is the writer's bytes between two cursors. Both only rise.
//   - Only Trim drops a record, and it spreads to every copy. A node that is full refuses instead.
//   - Three active relays in reach of each region, in different zones, are its replicas, and hold every stream. Others hold what they write or follow.
//   - A node asks for each byte once, from one peer. Only a region's first replica has peers in other regions,
//     so a byte enters a region once. With Config.Push it crosses each trunk at most once each way instead.
//   - A record is Committed when two replicas have synced it, so it survives any one crash, with any disk.
//     A relay that is alone in its region counts the first replicas of the next. A cluster of one has only its own disk.
package stream

import (
	"cmp"
	"container/list"
	"errors"
	"iter"
	"slices"
	"strings"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/ordered"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

const (
	// MaxTopic is the longest name of a topic, in bytes.
	MaxTopic = 300
	// MaxRecord is the longest record.
	MaxRecord = 64 << 10
	// A topic gets at most one in topicShare of a node's bytes, so that it cannot crowd out the rest.
	usualBytes = 64 << 20
	topicShare = 4
	// A node begins no stream once it knows of maxStreams. Those of up to slightBytes do not count, and can still be begun,
	// so that an erasure, which is one, makes room. With them it takes mostKnown.
	maxStreams, mostKnown = 1 << 16, 4 << 16
	slightBytes           = 24
	// maxSpent is how many wholly trimmed streams a node remembers, to tell stale copies of the trim.
	maxSpent = 4096
)

// Append's errors.
var (
	ErrTooLong = errors.New("the record or its topic is too long")
	ErrFull    = errors.New("too many records wait to be trimmed")
)

// ID names a stream.
type ID struct {
	Topic string
	Relay cluster.RelayID
	Boot  uint64
}

// Cursor is a place between two records of a stream, in bytes from its start.
type Cursor uint64

// Head says which part of a stream a node holds.
type Head struct {
	ID
	First, End Cursor
	// Behind says that a peer has more.
	Behind bool
}

// Config is what a Node needs. Its functions must not call back.
type Config struct {
	Self cluster.RelayID
	// Boot differs from that of every earlier process of this relay.
	Boot uint64
	// Send offers a datagram to another relay's Receive. It must not keep it.
	Send func(to cluster.RelayID, datagram []byte)
	// Save starts to add a frame to the disk, or with snapshot to replace all. There is no other call until Saved.
	Save func(frame []byte, snapshot bool)

	// MaxBytes bounds the records that a node holds. Zero means 64 MiB.
	MaxBytes int
	// Push sends short records along with their heads, which saves a round trip at each hop. It is off for webhooks'
	// facts, since a region may then get a byte over several trunks. Turn it on where people wait. See journal/activity.md.
	Push bool
	// SaveEvery is the least time between two syncs for which no Commit waits.
	SaveEvery time.Duration
	// Scrub replaces the log soon after a trim, so that the disk forgets too.
	Scrub bool
	// Discard, if set, is disklog.Log's. It is called when a Scrub has failed, and two others have all that the log holds.
	Discard func(failure error) bool
	// Bulky lets a replica be CaughtUp with its own region alone. Set it where a full trunk could take long over a backlog.
	Bulky bool
	// Trickles, if set, says which topics come slowly from beyond the next regions, but for a Hurry. Set it for
	// what is written in bursts and seldom read. See journal/control-on-a-trunk.md.
	Trickles func(topic string) bool
}

// Node is one relay's copies. After any input, call Advance.
type Node struct {
	config  Config
	streams map[ID]*localCopy
	topics  map[string]*topic
	follows map[string]*follower
	bytes   int
	slight  int    // streams, as lately counted
	written Cursor // in all its own streams
	// offeredBytes is what a replica holds, as lately heard.
	offeredBytes int

	changes list.List // of copies, the last to change at the back
	version uint64    // counts those changes

	place       place
	peers       ordered.Map[cluster.RelayID, *peer]
	doubted     map[*peer]doubt
	subscribers ordered.Map[cluster.RelayID, *subscriber]
	wanted      ordered.Map[ID, *localCopy] // may lack what a peer has
	requests    uint64                      // the last id
	tendAt      mono.Time
	hurryUntil  mono.Time
	disk        disk
	commits     ordered.Map[ID, *commit] // its own streams whose end is not Committed yet
	handOver    *handOver                // nil unless it is leaving
	// informed says that it knows which streams there are, and whole that it has fetched them since it became a replica.
	informed, whole bool
	// hasHistory says that it has been whole and not partial, maybe before a restart, and a replica ever since.
	hasHistory bool
}

type topic struct {
	streams ordered.Map[ID, *localCopy]
	bytes   int
	trim    uint64 // the number of its last that the disk must forget
}

// New returns a node that holds the saved frames. They may be old, or only the first few.
func New(config Config, saved [][]byte) *Node {
	n := &Node{config: config, streams: map[ID]*localCopy{}, topics: map[string]*topic{}, follows: map[string]*follower{}, requests: config.Boot}
	n.config.MaxBytes = cmp.Or(config.MaxBytes, usualBytes)
	for _, frame := range saved {
		n.restore(frame)
	}
	return n
}

// Append adds a record to this boot's stream of a topic. It is saved and offered to peers at the next Advance.
func (n *Node) Append(name string, record []byte) error {
	if len(name) > MaxTopic || len(record) > MaxRecord {
		return ErrTooLong
	}
	id, framed := ID{name, n.config.Self, n.config.Boot}, pack.Writer(nil).Bytes(record)
	if n.streams[id] == nil && len(framed) > slightBytes && len(n.streams)-n.slight >= maxStreams {
		return ErrFull
	}
	// A spent stream may have been forgotten, so a new one starts above any cursor that this boot has used.
	r := n.localCopy(id, n.written)
	if r == nil || n.full(r) {
		return ErrFull
	}
	n.written += Cursor(len(framed))
	n.insert(r, r.end, framed)
	return nil
}

// Follow has this node fetch all streams of a topic, or stop.
func (n *Node) Follow(name string, follows bool) {
	if !follows {
		delete(n.follows, name)
	} else if n.follows[name] == nil {
		n.follows[name] = new(follower)
		for _, r := range n.streamsOf(name) {
			n.consider(r)
		}
	}
}

// Heads lists the streams of a topic that this node knows of, in a repeatable order.
func (n *Node) Heads(name string) (heads []Head) {
	for _, r := range n.streamsOf(name) {
		heads = append(heads, Head{r.id, r.first, r.end, r.offered() > r.end})
	}
	return heads
}

// First is the cursor up to which a stream has been trimmed, or at which it began.
func (n *Node) First(id ID) Cursor {
	if r := n.streams[id]; r != nil {
		return r.first
	}
	return 0
}

// HeadsFor has those of them that have records here, which can go to another relay, if only by way of a writer that it reaches.
// It leaves to the region's first replica those of other writers that this has too.
func (n *Node) HeadsFor(name string, to cluster.RelayID, reaches func(writer cluster.RelayID) bool) []Head {
	return slices.DeleteFunc(n.Heads(name), func(h Head) bool {
		o := n.streams[h.ID].onFirst
		onFirst := o.peer != nil && o.peer.id == n.place.first && o.end >= h.End
		return h.End == h.First || !n.place.passesOn(h.ID, to) && !reaches(h.Relay) || onFirst && h.Relay != n.config.Self
	})
}

func (n *Node) streamsOf(name string) iter.Seq2[ID, *localCopy] {
	if t := n.topics[name]; t != nil {
		return t.streams.All()
	}
	return func(func(ID, *localCopy) bool) {}
}

// Topics lists those that have a record, here or on a peer, in order.
func (n *Node) Topics() []string { return n.TopicsUnder("") }

// TopicsUnder lists those of them whose names have a prefix.
func (n *Node) TopicsUnder(prefix string) (names []string) {
	for name, t := range n.topics {
		if !strings.HasPrefix(name, prefix) {
			continue
		}
		for _, r := range t.streams.All() {
			if max(r.end, r.offered()) > r.first {
				names = append(names, name)
				break
			}
		}
	}
	slices.Sort(names)
	return names
}

// Changes lists the streams that have grown or been trimmed since a version, and returns the present one.
func (n *Node) Changes(since uint64) (changed []ID, version uint64) {
	for e := n.changes.Back(); e != nil && copyIn(e).version > since; e = e.Prev() {
		changed = append(changed, copyIn(e).id)
	}
	return changed, n.version
}

// Read visits the records from a cursor on, each with the cursor after it. The caller must not change them.
func (n *Node) Read(id ID, from Cursor) iter.Seq2[Cursor, []byte] {
	return func(yield func(Cursor, []byte) bool) {
		r := n.streams[id]
		if r == nil || from >= r.end {
			return
		}
		end, records := r.end, pack.NewReader(r.between(max(from, r.first), r.end))
		for len(records.Rest()) > 0 {
			if record := records.Bytes(); !records.OK() || !yield(end-Cursor(len(records.Rest())), record) {
				return
			}
		}
	}
}

// Trim drops the records before a cursor, here and then on every relay.
func (n *Node) Trim(id ID, before Cursor) {
	if r := n.streams[id]; r != nil && before > r.first {
		n.trim(r, before)
		n.announce(r)
	}
}

// Size is how many bytes of records the node holds.
func (n *Node) Size() int { return n.bytes }

// Advance acts on the inputs so far and on the time. It returns when it must next be called.
func (n *Node) Advance(now mono.Time) mono.Time {
	if now >= n.tendAt {
		n.tendAt = now.Add(pollEvery)
		n.choosePeers(now)
		n.forgetSpent()
		n.reconsider()
	}
	n.catchUp()
	return min(n.tendAt, n.poll(now), n.replicate(now), n.publish(now), n.fetch(now), n.save(now))
}

// localCopy finds a stream, or adds one that starts at a cursor. It returns nil if there are too many.
func (n *Node) localCopy(id ID, first Cursor) *localCopy {
	r := n.streams[id]
	if r == nil && len(n.streams) < mostKnown {
		if n.topics[id.Topic] == nil {
			n.topics[id.Topic] = new(topic)
		}
		r = &localCopy{id: id, topic: n.topics[id.Topic], first: first, end: first, asked: first}
		r.change = n.changes.PushFront(r)
		n.streams[id] = r
		r.topic.streams.Set(id, r)
	}
	return r
}

func (n *Node) full(r *localCopy) bool {
	return n.bytes >= n.config.MaxBytes || r.topic.bytes >= n.config.MaxBytes/topicShare
}

// Fullness is the share that is used of the tightest limit on a topic. At 1 a node neither appends nor fetches.
func (n *Node) Fullness(name string) float64 {
	bytes := max(n.bytes, n.offeredBytes)
	if t := n.topics[name]; t != nil {
		bytes = max(bytes, t.bytes*topicShare)
	}
	return max(float64(bytes)/float64(n.config.MaxBytes), float64(len(n.streams)-n.slight)/maxStreams, float64(len(n.streams))/mostKnown)
}

func (n *Node) insert(r *localCopy, at Cursor, data []byte) {
	size, end := len(r.data), r.end
	r.insert(at, data)
	n.account(r, len(r.data)-size)
	if r.end > end {
		n.announce(r)
	}
}

func (n *Node) trim(r *localCopy, before Cursor) {
	size := len(r.data)
	r.trim(before)
	if n.config.Scrub && len(r.data) < size {
		n.disk.trims++
		r.topic.trim = n.disk.trims
	}
	n.account(r, len(r.data)-size)
}

func (n *Node) account(r *localCopy, growth int) {
	n.bytes += growth
	r.topic.bytes += growth
	if growth != 0 {
		n.disk.unsaved.Set(r.id, r)
		n.disk.awaited = n.disk.awaited || r.awaited > r.saved
	}
}

func (n *Node) announce(r *localCopy) {
	n.version++
	r.version = n.version
	n.changes.MoveToBack(r.change)
}

// forgetSpent drops the spent streams that changed longest ago, and counts the slight ones that are left.
func (n *Node) forgetSpent() {
	spent := 0
	n.slight = 0
	for e := n.changes.Back(); e != nil; {
		r := copyIn(e)
		e = e.Prev()
		if max(r.top(), r.offered())-r.first <= slightBytes {
			n.slight++
		}
		if len(r.data) > 0 || r.offered() > r.end {
			continue
		}
		spent++
		if spent > maxSpent {
			n.slight--
			n.changes.Remove(r.change)
			delete(n.streams, r.id)
			r.topic.streams.Delete(r.id)
			if r.topic.streams.Len() == 0 {
				delete(n.topics, r.id.Topic)
			}
		}
	}
}

func copyIn(e *list.Element) *localCopy {
	r, _ := e.Value.(*localCopy) // the list holds nothing else
	return r
}
