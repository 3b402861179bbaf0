package activity

import (
	"math"
	"time"

	"trunkline/internal/activity/board"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// Retention is how long a meeting's activity is kept after the last of it.
	Retention = 7 * 24 * time.Hour
	// expireEvery is how often a relay looks for what it can drop.
	expireEvery = time.Minute
)

// Erase is Ask for dropping all that a meeting holds but its rules, from every board and disk.
func (n *Node) Erase(now mono.Time, meeting Meeting, due mono.Time, done func(*protocol.Message)) {
	n.enqueue(now, &request{Message: new(protocol.Message), who: Who{Meeting: meeting}, due: due, done: done, serve: (*room).erase})
}

// erase restates the rules, and trims their old records only when that is committed.
func (r *room) erase(q *request) *refusal {
	if r.batchBy != 0 {
		r.commit()
	}
	streams, date := r.node.streams, r.dateAbove(0)
	heads := streams.Heads(r.topic)
	q.then = func() {
		for _, head := range heads {
			streams.Trim(head.ID, head.End)
		}
	}
	if streams.Fullness(r.topic) >= 1 {
		q.then()
	}
	record := board.Record{At: date + 1, Erased: date, Rulings: []board.Ruling{r.board.Rules()}}
	cursor, err := streams.Commit(r.topic, record.Encode())
	if err != nil {
		return refusedFull
	}
	q.written, q.cursor = true, cursor
	r.rebuild(&record)
	return nil
}

// expire has a replica trim the meetings whose time is over, and drops the boards that are idle or whose records have gone.
func (n *Node) expire() {
	n.expireTopics()
	for topic, r := range n.rooms.All() {
		if r.members.Len()+len(r.waiting)+len(r.saving) == 0 && n.now.Sub(r.usedAt) >= idleFor {
			n.rooms.Delete(topic)
			n.busy.Delete(topic)
			n.streams.Follow(topic, false)
		} else if r.current && len(r.cursors) > 0 && n.isOver(r.board.Latest()) {
			r.rebuild(new(board.Record))
		}
	}
}

func (n *Node) isOver(latest uint64) bool { return latest+uint64(Retention.Milliseconds()) < n.date() }

// expireTopics reads a topic again only when the last date that it found there is over.
func (n *Node) expireTopics() {
	if !n.streams.Keeps() {
		return
	}
	latest := map[string]uint64{}
	for _, topic := range n.streams.Topics() {
		if n.hasErased(topic) {
			n.room(n.now, topic) // which trims as it folds
		}
		latest[topic] = n.latest[topic]
		if !n.isOver(latest[topic]) {
			continue
		}
		heads, behind := n.streams.Heads(topic), false
		for _, head := range heads {
			behind = behind || head.Behind
			for _, record := range n.streams.Read(head.ID, 0) {
				latest[topic] = max(latest[topic], board.DateOf(record))
			}
		}
		for _, head := range heads {
			if !behind && n.isOver(latest[topic]) {
				n.streams.Trim(head.ID, head.End)
			}
		}
	}
	n.latest = latest
}

// hasErased reports whether a stream begins before an erasure, which is the first record of its own. An old disk may have brought it back.
func (n *Node) hasErased(topic string) bool {
	oldest, erased := uint64(math.MaxUint64), uint64(0)
	for _, head := range n.streams.Heads(topic) {
		for _, encoded := range n.streams.Read(head.ID, 0) {
			first := board.Decode(encoded)
			oldest, erased = min(oldest, first.At), max(erased, first.Erased)
			break
		}
	}
	return oldest <= erased
}
