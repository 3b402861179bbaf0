package activity

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"trunkline/internal/activity/board"
	"trunkline/internal/base/ordered"
	"trunkline/internal/base/pack"
	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Meeting is one generation of a meeting. An ending starts the next with an empty board.
type Meeting struct {
	Name       string
	Generation uint64
}

// A meeting's name has no control character.
const generationSeparator = "\n"

func (m Meeting) topic() string {
	return m.Name + generationSeparator + strconv.FormatUint(m.Generation, 36)
}

func meetingOf(topic string) Meeting {
	name, number, _ := strings.Cut(topic, generationSeparator)
	generation, _ := strconv.ParseUint(number, 36, 64) // only a relay writes it
	return Meeting{name, generation}
}

// began is the date of the ending before it, in Unix milliseconds.
func (m Meeting) began() uint64 { return m.Generation }

// Generations lists those of a meeting that have records, oldest first. It is complete once any board has caught up.
func (n *Node) Generations(meeting string) (generations []uint64) {
	for _, topic := range n.streams.TopicsUnder(meeting + generationSeparator) {
		generations = append(generations, meetingOf(topic).Generation)
	}
	slices.Sort(generations)
	return generations
}

// Who is somebody who takes part.
type Who struct {
	Meeting Meeting
	// Participant is empty for the operator, who has no allowance to use up.
	Participant, Name string
	Role              protocol.Role
	Captioner         bool // by their token
	// Backstage keeps all that they post from the audience.
	Backstage bool
	// Held says that they wait for the meeting to go live. Their captions are then of nothing that the audience hears.
	Held bool
	// Entered is their token's date, in Unix milliseconds, unless it claims the generation. An ending before that is not theirs.
	Entered uint64
}

func (w *Who) isOperator() bool { return w.Participant == "" }

func (w *Who) sight() board.Sight {
	switch {
	case w.Role == protocol.Host:
		return board.Hosts
	case w.Role.IsCrew():
		return board.Stage
	}
	return board.Public
}

// SeesAs reports whether two are shown the same.
func (w *Who) SeesAs(other Who) bool { return w.Meeting == other.Meeting && w.sight() == other.sight() }

func hash(parts ...string) uint64 {
	var w pack.Writer
	for _, part := range parts {
		w = w.Text(part)
	}
	sum := sha256.Sum256(w)
	return max(1, binary.BigEndian.Uint64(sum[:]))
}

// room is a meeting that this relay follows.
type room struct {
	node             *Node
	topic            string
	board            *board.Board
	current          bool // the board has caught up
	cursors          map[stream.ID]stream.Cursor
	usedAt           mono.Time
	erases           uint64    // the date of an erasure that it is to write, or zero
	expired          uint64    // the board leaves out the records up to this date
	rejudges         bool      // it is to find that again
	levels           bool      // it is to catch up after a doubt
	levelAt, levelBy mono.Time // when the last try that succeeded began, and when the last one ends
	sureUpTo         uint64    // as touch's, if it had caught up by the next doubt
	verifies         bool      // it is to look for what the relay has confirmed and not fetched
	verifyBy         mono.Time // when the last try at that ends
	seekAt           mono.Time // when it may next ask all relays for posts that have not come

	people    map[string]*person // by participant
	members   ordered.Map[*Member, struct{}]
	broadcast broadcast
	limits    limits

	waiting []*request // for the board to catch up, or for their item
	saving  []*request
	batch   board.Record
	batchBy mono.Time // or zero, if it is empty
}

// person is a participant who has a connection to this relay.
type person struct {
	members   []*Member
	allowance allowance
	voters    map[roll]board.Voter // as far as they have been worked out
}

// idleFor is how long a board outlasts its last use.
const idleFor = time.Minute

func (n *Node) room(now mono.Time, topic string) *room {
	n.now = now
	r := n.rooms.Get(topic)
	if r == nil {
		r = &room{node: n, topic: topic, people: map[string]*person{}}
		n.rooms.Set(topic, r)
		n.streams.Follow(topic, true)
	}
	r.wake()
	r.usedAt = now
	return r
}

func (r *room) wake() { r.node.busy.Set(r.topic, r) }

// rebuild folds all records anew, after an erasure or an empty record, and has every member start again.
func (r *room) rebuild(first *board.Record) {
	r.board, r.cursors = board.New(), map[stream.ID]stream.Cursor{}
	r.board.Apply(first)
	heads := r.node.streams.Heads(r.topic)
	r.expired, _ = r.node.expiredUpTo(heads, r.node.isOver)
	r.rejudges = false
	for _, head := range heads {
		r.fold(head.ID, true)
	}
	r.board.Apply(&r.batch)
	r.board.Show(r.node.overdue, math.MaxInt)
	r.board.TakeNews(true, func(protocol.Item) bool { return false })
	r.board.Posted = r.charge
	r.restartMembers()
}

// fold applies a stream's new records. It trims those that an erasure has missed, since their writer was out of reach.
func (r *room) fold(id stream.ID, rebuilding bool) {
	streams, void, leading := r.node.streams, stream.Cursor(0), r.cursors[id] == 0
	for end, encoded := range streams.Read(id, r.cursors[id]) {
		record := board.Decode(encoded)
		if r.judgesExpired(record.At, rebuilding) {
			r.cursors[id], leading = end, false
			continue
		}
		if r.board.Erases(record) {
			r.rebuild(record)
			return
		}
		r.board.Apply(record)
		if record.At <= r.board.Erased() && !r.board.Void(record) {
			r.erases = max(r.erases, r.board.Erased())
		}
		leading = leading && r.board.Void(record)
		if leading {
			void = end
		} else {
			r.cursors[id] = end
		}
		r.tellSoon()
	}
	streams.Trim(id, void)
}

func (r *room) advance() mono.Time {
	if !r.current && r.node.streams.Current(r.topic) {
		r.current = true
		r.rebuild(new(board.Record))
	}
	if r.rejudges {
		r.rebuild(new(board.Record))
	}
	if r.current {
		r.mergeVoters()
	}
	next := r.serveWaiting()
	if r.current {
		r.deleteOrphans()
	}
	next = min(next, r.save())
	if !r.current {
		return min(next, r.node.now.Add(lookEvery))
	}
	if r.erases != 0 {
		r.completeErasure()
	}
	if r.levels {
		r.level()
		next = r.node.now
	}
	if r.verifies {
		r.verify()
		next = r.node.now
	}
	return min(next, r.tell())
}
