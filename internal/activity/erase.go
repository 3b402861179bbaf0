package activity

import (
	"math"
	"slices"
	"time"

	"trunkline/internal/activity/board"
	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// Retention is how long a meeting's activity is kept after the last of it.
	Retention = 7 * 24 * time.Hour
	// expireEvery is how often a relay looks for what it can drop.
	expireEvery = time.Minute
)

// Erase is Ask for dropping all that a meeting holds but its rules, from every board and disk. The ack's Activity has its date as Version.
func (n *Node) Erase(now mono.Time, meeting Meeting, due mono.Time, done func(*protocol.Message)) {
	n.enqueue(now, &request{Message: new(protocol.Message), who: Who{Meeting: meeting}, due: due, done: done, serve: (*room).erase})
}

// erase restates the rules, and trims their old records only when that is committed.
func (r *room) erase(q *request) *refusal {
	if r.batchBy != 0 {
		r.commit()
	}
	streams := r.node.streams
	heads := streams.Heads(r.topic)
	for _, head := range heads {
		r.fold(head.ID, false) // or rules that have just come would be trimmed, and not restated
	}
	date := r.dateAbove(0)
	q.then = func() *refusal {
		for _, head := range heads {
			streams.Trim(head.ID, head.End)
		}
		return nil
	}
	if streams.Fullness(r.topic) >= 1 {
		q.then()
	}
	cursor, err := r.eraseUpTo(date, r.node.date())
	if err != nil {
		return refusedFull
	}
	// Whatever is posted after the ack must have a later date, on any relay. An anonymous question's is a whole second.
	wait := time.Duration((date/1000+1)*1000-r.node.date()) * time.Millisecond
	q.ack.Activity = &protocol.Activity{Version: date}
	q.written, q.cursor, q.notBefore = true, cursor, min(q.due, r.node.now.Add(wait))
	return nil
}

// Unerased reports whether this relay or its disk may still have some of a meeting's records up to a date.
func (n *Node) Unerased(meeting string, upTo uint64) bool {
	return slices.ContainsFunc(n.Generations(meeting), func(generation uint64) bool {
		topic := Meeting{meeting, generation}.topic()
		return n.erasureDatesOf(topic).oldest <= upTo || n.streams.Remembers(topic)
	})
}

func (r *room) eraseUpTo(date, asked uint64) (stream.Cursor, error) {
	record := board.Record{At: date + 1, Erased: date, Asked: asked}
	if rules := r.board.Rules(); rules != (board.Ruling{}) { // without them its stream is slight, and takes no other's place
		record.Rulings = []board.Ruling{rules}
	}
	cursor, err := r.node.streams.Commit(r.topic, record.Encode())
	if err == nil {
		r.rebuild(&record)
	}
	return cursor, err
}

// resaveTrimmed has the requests whose records were trimmed wait for a new one, with the erasure and the rules that stand.
// What is trimmed counts as committed, though neither it nor the erasure need be on any disk.
func (r *room) resaveTrimmed() {
	n := r.node
	first := n.streams.First(stream.ID{Topic: r.topic, Relay: n.config.Self, Boot: n.boot})
	trimmed := func(q *request) bool { return q.cursor != 0 && q.cursor <= first }
	if !slices.ContainsFunc(r.saving, trimmed) {
		return
	}
	record := board.Record{At: r.dateAbove(0), Erased: r.board.Erased(), Rulings: []board.Ruling{r.board.Rules()}}
	cursor, err := n.streams.Commit(r.topic, record.Encode())
	r.saving = slices.DeleteFunc(r.saving, func(q *request) bool {
		if !trimmed(q) {
			return false
		}
		q.cursor = cursor
		if err != nil {
			r.reply(q, refusedUnsaved)
		}
		return err != nil
	})
}

// completeErasure has a replica write one again for what was beyond a cut: rules, which keep all that follows them in their
// stream from being trimmed, or a whole generation.
func (r *room) completeErasure() {
	date := max(r.erases, r.board.Erased())
	if r.node.streams.Keeps() && r.board.Erases(&board.Record{Erased: date, Rulings: []board.Ruling{r.board.Rules()}}) {
		_, _ = r.eraseUpTo(date, 0) // expireTopics comes back to it
	}
	r.erases = 0
}

// expire has a replica trim the meetings whose time is over, and drops the boards that are idle or whose records have gone.
func (n *Node) expire() {
	n.expireTopics()
	n.scrub(n.streams.Topics())
	for topic, r := range n.rooms.All() {
		if r.members.Len()+len(r.waiting)+len(r.saving) == 0 && n.now.Sub(r.usedAt) >= idleFor {
			n.rooms.Delete(topic)
			n.busy.Delete(topic)
			n.streams.Follow(topic, false)
		} else if r.current && r.board.Latest() > 1 && n.isOver(r.board.Latest()) {
			r.rebuild(new(board.Record))
		}
	}
}

func (n *Node) isOver(latest uint64) bool {
	end := latest + uint64(Retention.Milliseconds())
	return end < n.date() && (n.config.SteadyDate == nil || int64(end) < n.config.SteadyDate().UnixMilli())
}

// spreadErasures applies each erasure to all generations of its name. An old disk or a cut can bring records from before it.
func (n *Node) spreadErasures() {
	topics := n.streams.Topics()
	dates, asked, erased := make([]erasureDates, len(topics)), map[string]uint64{}, map[string]uint64{}
	for i, topic := range topics {
		dates[i] = n.erasureDatesOf(topic)
		if name := meetingOf(topic).Name; dates[i].asked <= n.date() {
			asked[name] = max(asked[name], dates[i].asked)
		}
	}
	for i, topic := range slices.Backward(topics) {
		name := meetingOf(topic).Name
		erased[name] = max(erased[name], asked[name], dates[i].erased)
		if dates[i].oldest <= erased[name] {
			n.room(n.now, topic).erases = erased[name] // it trims as it folds
		}
	}
}

// erasureDates are those of a topic's oldest record and of its last erasure, which is at the start of its stream.
type erasureDates struct{ oldest, erased, asked uint64 }

func (n *Node) erasureDatesOf(topic string) erasureDates {
	d := erasureDates{oldest: math.MaxUint64}
	for _, head := range n.streams.Heads(topic) {
		for _, encoded := range n.streams.Read(head.ID, 0) {
			record := board.Decode(encoded)
			d.erased, d.asked = max(d.erased, record.Erased), max(d.asked, record.Asked)
			if record.Erased == 0 {
				d.oldest = min(d.oldest, record.At)
				break
			}
		}
	}
	return d
}
