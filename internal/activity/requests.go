package activity

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"trunkline/internal/activity/board"
	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// A vote waits until the date is a multiple of voteBatch milliseconds. All relays' votes then share the replicas' syncs.
	voteBatch = 400
	// maxWaiting bounds the requests that wait for an item, which may be made up.
	maxWaiting = 1000
	// A record is full with so many votes, or so many of the rest.
	recordVotes, recordRest = 1000, 16
	// maxLead bounds, in milliseconds, how far a client can date its request ahead.
	maxLead = 10_000
)

// request is one that is to be answered by due.
type request struct {
	*protocol.Message
	who      Who
	ofMember bool
	due      mono.Time
	done     func(*protocol.Message)
	// serve acts on it once the board has caught up. Unless it refuses, the ack follows when what it has written is committed.
	serve     func(*room, *request) *refusal
	ack       protocol.Interaction
	unreached []string // for the ack
	written   bool
	notBefore mono.Time       // for the ack
	round     *round          // nil unless the ack waits for every relay
	cursor    stream.Cursor   // zero until its batch is in the stream
	proxy     *proxy          // nil unless another relay writes it
	then      func() *refusal // if set, it is called before the ack
	failed    func()          // if set, the request is the relay's own, and has no done
}

type refusal struct {
	reason protocol.Reason
	detail string
}

func refuse(reason protocol.Reason, format string, args ...any) *refusal {
	return &refusal{reason, fmt.Sprintf(format, args...)}
}

var (
	// A request that gets one of these is tried again until it is due.
	refusedBehind  = &refusal{protocol.NoQuorum, "this relay is still fetching the meeting's activity, so nothing was done: ask again"}
	refusedUnknown = &refusal{protocol.NoQuorum, "this relay has not heard of that item, so nothing was done"}

	refusedUnsaved  = &refusal{protocol.NoQuorum, "too few relays have saved it so far"}
	refusedUnspread = &refusal{protocol.NoQuorum, "it is saved, but some relays in reach have not confirmed it, and may not go by it yet"}
	refusedStopping = &refusal{protocol.NoQuorum, "this relay is stopping, so nothing was done: ask another"}
	refusedCutShort = &refusal{protocol.NoQuorum, "this relay is stopping, and too few have saved it so far: repeat it through another"}
	refusedFull     = &refusal{protocol.Full, "the cluster holds as much activity as it may: the operator must erase some"}
)

var servers = map[protocol.Type]func(*room, *request) *refusal{
	protocol.Post: (*room).post, protocol.Vote: (*room).vote, protocol.React: (*room).react,
	protocol.GetHistory: (*room).history, protocol.SetState: (*room).setState, protocol.SetRules: (*room).setRules,
}

// Serves reports whether a type of request is for Ask.
func Serves(kind protocol.Type) bool { return servers[kind] != nil }

// Ask takes a request that it Serves. done is given the ack or the refusal, by due.
// The operator's is called directly, and not through Config.Deliver, so it must not call the Node.
func (n *Node) Ask(now mono.Time, who Who, message *protocol.Message, due mono.Time, done func(*protocol.Message)) {
	n.enqueue(now, &request{Message: message, who: who, due: due, done: done, serve: servers[message.Type]})
}

// Export is Ask for all that a meeting holds. The ack has it as Activity, and has Unreached.
func (n *Node) Export(now mono.Time, meeting Meeting, due mono.Time, done func(*protocol.Message)) {
	n.enqueue(now, &request{Message: new(protocol.Message), who: Who{Meeting: meeting}, due: due, done: done, serve: (*room).export})
}

// Find is Ask for whether a meeting has an item, even a deleted one. The ack has it as Item, or else has Unreached.
func (n *Node) Find(now mono.Time, meeting Meeting, id protocol.ItemID, due mono.Time, done func(*protocol.Message)) {
	n.enqueue(now, &request{Message: new(protocol.Message), who: Who{Meeting: meeting}, due: due, done: done, serve: func(r *room, q *request) *refusal {
		if p, _, found := r.board.Find(id); found {
			q.ack.Item = &protocol.Item{Place: p.Place}
			return nil
		}
		if !r.hasAll(q) {
			return refusedBehind
		}
		q.unreached = r.node.unreached(q.round)
		return nil
	}})
}

func (n *Node) enqueue(now mono.Time, q *request) {
	r := n.room(now, q.who.Meeting.topic())
	n.wakeUp(now)
	q.ofMember = !q.who.isOperator() && r.people[q.who.Participant] != nil // a recorder is a member with no name too
	if !r.try(q) {
		r.waiting = append(r.waiting, q)
	}
}

// try reports false if the request has to wait.
func (r *room) try(q *request) bool {
	why := refusedBehind
	if r.current && r.node.streams.Current(r.topic) && (q.failed != nil || r.hasConfirmed()) && !r.abandoned(q) {
		why = q.serve(r, q)
	}
	switch {
	case (why == refusedBehind || why == refusedUnknown && len(r.waiting) <= maxWaiting) && r.node.now < q.due:
		return false
	case why == nil && (q.written || q.proxy != nil):
		r.saving = append(r.saving, q)
	default:
		r.reply(q, why)
	}
	return true
}

// abandoned reports whether a request's asker has left while it waited. Another relay may have refused it since.
func (r *room) abandoned(q *request) bool { return q.ofMember && r.people[q.who.Participant] == nil }

func (r *room) serveWaiting() mono.Time {
	for before := 0; before != len(r.waiting); { // an earlier one may have waited for a later
		before = len(r.waiting)
		r.waiting = slices.DeleteFunc(r.waiting, r.try)
	}
	next := mono.Never
	for _, q := range r.waiting {
		next = min(next, cmp.Or(r.askRound(q), q.due))
	}
	return next
}

func (r *room) reply(q *request, why *refusal) {
	if q.failed != nil {
		if why != nil {
			q.failed()
		}
		return
	}
	reply := &protocol.Message{Type: protocol.Ack, ID: q.ID, Interaction: q.ack, Unreached: q.unreached}
	if why != nil {
		reply.Type, reply.Reason, reply.Detail = protocol.Refused, why.reason, why.detail
		reply.Applied = why == refusedUnsaved || why == refusedUnspread || why == refusedOpenBeyond || why == refusedCutShort
		reply.Later = why == refusedOutOfTouch || why == refusedBehind || why == refusedEnded
	}
	if q.who.isOperator() {
		q.done(reply)
		return
	}
	r.node.outbox = append(r.node.outbox, func() { q.done(reply) })
}

// Stop answers the operator's requests that are under way. Clients have gone by then. Make no call after it.
func (n *Node) Stop() {
	for _, r := range n.rooms.All() {
		refuseAll := func(requests []*request, why *refusal) {
			for _, q := range requests {
				if q.who.isOperator() {
					r.reply(q, why)
				}
			}
		}
		refuseAll(r.waiting, refusedStopping)
		refuseAll(r.saving, refusedCutShort)
	}
}

// dateAbove is the date of a write that must follow all that this relay knows, and what its client has known.
func (r *room) dateAbove(known uint64) uint64 {
	date := r.node.date()
	return max(date, r.board.Latest(), min(known, date+maxLead))
}

// stamp is for a write to a register. A request with no version goes above all that this relay knows.
func (r *room) stamp(q *request, standing board.Stamp) (board.Stamp, *refusal) {
	if q.Version != 0 && q.Version < standing.Version {
		return standing, refuse(protocol.Superseded, "a later request has decided this")
	}
	at := max(r.dateAbove(q.Version), standing.At+1)
	return board.Stamp{Version: min(cmp.Or(q.Version, at), at), At: at}, nil
}

// write applies a change, and adds it to the batch.
func (r *room) write(q *request, change *board.Record) {
	r.board.Apply(change)
	r.tellSoon()
	b, by := &r.batch, r.node.now
	if len(b.Votes) >= recordVotes || len(b.Posts)+len(b.Marks)+len(b.Rulings)+len(b.Lost) == recordRest {
		r.commit()
	}
	if len(change.Votes) > 0 {
		by = by.Add(time.Duration(voteBatch-r.node.date()%voteBatch) * time.Millisecond)
	}
	q.written, r.batchBy, b.At = true, min(cmp.Or(r.batchBy, by), by), max(b.At, change.At)
	b.Posts, b.Votes = append(b.Posts, change.Posts...), append(b.Votes, change.Votes...)
	b.Marks, b.Rulings = append(b.Marks, change.Marks...), append(b.Rulings, change.Rulings...)
	b.Lost = append(b.Lost, change.Lost...)
}

// commit puts the batch into the stream. If that is full, the batch comes off the board again.
func (r *room) commit() {
	slices.SortStableFunc(r.batch.Votes, func(a, b board.Vote) int { return cmp.Compare(a.Target, b.Target) })
	cursor, err := r.node.streams.Commit(r.topic, r.batch.Encode())
	r.batch, r.batchBy = board.Record{}, 0
	r.saving = slices.DeleteFunc(r.saving, func(q *request) bool {
		if !q.written || q.cursor != 0 {
			return false
		}
		q.cursor = cursor
		if err != nil {
			r.reply(q, refusedFull)
		}
		return err != nil
	})
	if err != nil {
		r.rebuild(new(board.Record))
	}
}

// save commits the batch when it is due, and answers the requests whose records are committed, or late.
func (r *room) save() mono.Time {
	now := r.node.now
	if r.batchBy != 0 && now >= r.batchBy {
		r.commit()
	}
	r.resaveTrimmed()
	next := cmp.Or(r.batchBy, mono.Never)
	r.saving = slices.DeleteFunc(r.saving, func(q *request) bool {
		switch heldUntil := max(q.notBefore, r.askRound(q), min(q.due, q.round.noticedAt())); {
		case now < heldUntil:
			next = min(next, heldUntil)
			return false
		case q.cursor != 0 && r.node.streams.Committed(r.topic, q.cursor), q.proxy != nil && q.proxy.written:
			var why *refusal
			if q.then != nil {
				why = q.then()
			}
			r.reply(q, why)
		case now >= q.due:
			r.reply(q, refusedUnsaved)
		default:
			next = min(next, q.due, r.remind(q.proxy))
			return false
		}
		return true
	})
	return next
}

func (r *room) history(q *request) *refusal {
	hidden := r.hiddenUpTo(&q.who)
	if hidden != 0 && r.node.touch.in { // it will soon know
		return refusedBehind
	}
	if why := r.spend(q, usePage); why != nil {
		return why
	}
	q.ack.Activity = new(withoutUpTo(hidden, r.board.ChatBefore(q.Before, q.who.sight())))
	return nil
}

func (r *room) export(q *request) *refusal {
	if !r.hasAll(q) {
		return refusedBehind
	}
	r.board.Show(r.node.overdue, math.MaxInt)
	q.unreached = r.node.unreached(q.round)
	all := r.board.All(len(q.unreached) < 2) // no acknowledged post can then be missing before those that wait
	items, known := r.withoutCarried(all.Items)
	if !known {
		return refusedBehind
	}
	all.Items, all.Version, q.ack.Activity = items, r.dateAbove(0), &all
	return nil
}
