package activity

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/activity/board"
	"trunkline/internal/store/stream"
	"trunkline/protocol"
)

// A relay that is cut off from an ending takes the next meeting's people for the last one's. So each post says when its
// author entered. Any relay that knows of the ending, and has such posts, carries them to the next meeting's topic with
// their states and votes. Copies do no harm.
//
// That date would name the author of an anonymous question. Only their relay has it, in memory, and it writes the
// question again, dated just after the ending.

// carryWithin is how long a relay tries to save what it carries, before it starts again.
const carryWithin = 10 * time.Second

// ending is what a relay has noted of a topic's end.
type ending struct {
	nextKept uint64 // the next generation of its name that has records, or zero
	// generation was the name's, ended the date of the first ending since the topic's own, and held the sum of the streams' ends, when the relay last looked.
	generation, ended uint64
	held              stream.Cursor
	askers            []asker
	goesOn            bool // under that generation, since the ending repeated an earlier one
}

// asker is the author of an anonymous question.
type asker struct {
	question protocol.ItemID
	entered  uint64
}

func (n *Node) endingOf(topic string) *ending {
	if n.endings[topic] == nil {
		n.endings[topic] = new(ending)
	}
	return n.endings[topic]
}

// watchEnding has a topic's room carry, if its meeting has ended and was written to afterwards.
func (n *Node) watchEnding(topic string) {
	meeting := meetingOf(topic)
	if n.config.Generation == nil {
		return
	}
	generation := n.config.Generation(meeting.Name)
	if generation <= meeting.Generation {
		generation = 0
	}
	if generation == 0 && (n.endings[topic] == nil || n.endings[topic].nextKept == 0) {
		return
	}
	e, heads, held := n.endingOf(topic), n.streams.Heads(topic), stream.Cursor(0)
	for _, head := range heads {
		held += head.End
	}
	generation = max(generation, e.generation)
	ended := min(cmp.Or(generation, e.nextKept), cmp.Or(e.nextKept, generation))
	if n.config.MissedAfter != nil {
		ended = min(ended, cmp.Or(n.config.MissedAfter(meeting.Name, meeting.Generation), ended))
	}
	goesOn := generation != 0 && n.config.Began(meeting.Name) <= meeting.Generation && n.config.Generation(meeting.Name) == generation
	if e.generation == generation && e.ended == ended && e.held == held && e.goesOn == goesOn {
		return
	}
	e.generation, e.ended, e.held, e.goesOn = generation, ended, held, goesOn
	n.expireAt = min(n.expireAt, n.now.Add(holdOnLAN)) // a later generation's erasure may hold for what has come
	if goesOn || n.lastDate(heads) > ended {
		n.room(n.now, topic).carries = true
		n.config.FetchGeneration(meeting.Name) // a later topic proves no ending, and this relay need not keep the rulings
	}
}

// successor is the next meeting of the name, and tells the Entered dates of its people. Until an ending, no date is late.
func (r *room) successor() (next Meeting, late func(entered uint64) bool) {
	n, own := r.node, meetingOf(r.topic)
	next = Meeting{own.Name, n.endingOf(r.topic).generation}
	if next.Generation == 0 {
		return next, func(uint64) bool { return false }
	}
	if n.endingOf(r.topic).goesOn {
		return next, func(uint64) bool { return true }
	}
	for _, generation := range append(n.Generations(own.Name), n.endingOf(r.topic).ended) {
		if generation > own.Generation {
			next.Generation = min(next.Generation, generation)
		}
	}
	return next, func(entered uint64) bool { return entered > next.began() && entered < n.date()+maxLead }
}

// mayCarryTo reports whether the relay holds records of an earlier generation that were written after a meeting began.
func (n *Node) mayCarryTo(meeting Meeting) bool {
	return slices.ContainsFunc(n.Generations(meeting.Name), func(generation uint64) bool {
		return generation < meeting.Generation && n.lastDate(n.streams.Heads(Meeting{meeting.Name, generation}.topic())) > meeting.began()
	})
}

func (r *room) carry() {
	r.carries = false
	next, late := r.successor()
	for _, a := range r.node.endingOf(r.topic).askers {
		if p, _, found := r.board.Find(a.question); found && late(a.entered) && !late(p.Entered) {
			p.Entered = next.began() + 1
			r.carryTo(meetingOf(r.topic), func(_ *room, q *request) {
				q.proxy = r.newProxy(&board.Record{At: p.At, Posts: []board.Post{p}})
			})
		}
	}
	later := r.board.Later(late)
	for i, p := range later.Posts {
		later.Posts[i].Born = cmp.Or(p.Born, meetingOf(r.topic).Generation)
	}
	if len(later.Posts)+len(later.Rulings) > 0 {
		r.carryTo(next, func(to *room, q *request) {
			for _, change := range to.board.Lacking(&later) {
				to.write(q, &change)
			}
		})
	}
}

// inheritRules comes before a room's first request, since its meeting may have begun under an earlier generation.
func (r *room) inheritRules() {
	n, own := r.node, meetingOf(r.topic)
	if n.config.Generation == nil || n.config.Generation(own.Name) != own.Generation {
		return
	}
	if first := n.rooms.Get(Meeting{own.Name, n.config.Began(own.Name)}.topic()); first != nil && first.current {
		for _, change := range r.board.Lacking(&board.Record{Rulings: []board.Ruling{first.board.Rules()}}) {
			r.write(new(request), &change)
		}
	}
}

// carryTo writes in a room once that has caught up.
func (r *room) carryTo(meeting Meeting, write func(*room, *request)) {
	n := r.node
	n.enqueue(n.now, &request{
		Message: new(protocol.Message), who: Who{Meeting: meeting}, due: n.now.Add(carryWithin),
		serve: func(to *room, q *request) *refusal {
			write(to, q)
			return nil
		},
		failed: func() { n.endingOf(r.topic).held = 0 },
	})
}

// withoutLater leaves out the items that have been carried to the next meeting. It reports false until it can tell.
func (r *room) withoutLater(items []protocol.Item) (left []protocol.Item, known bool) {
	r.node.watchEnding(r.topic)
	next, late := r.successor()
	later := r.board.Later(late).Posts
	if len(later) == 0 {
		return items, true
	}
	to := r.node.room(r.node.now, next.topic())
	if !to.current {
		return nil, false
	}
	copies := to.board.CopiesOf(later)
	return slices.DeleteFunc(items, func(item protocol.Item) bool { return copies[item.ID] != 0 }), true
}

// entered is for what a request writes. Nothing goes to the next meeting that was written before the ending.
func (r *room) entered(q *request) uint64 { return min(q.who.Entered, r.node.date()) }

// votesOf includes those on items that were carried here.
func (r *room) votesOf(who *Who) []board.Vote {
	votes := r.board.Votes(who.voter())
	for _, generation := range r.board.Births() {
		votes = slices.Concat(votes, r.board.Votes(who.voterIn(generation)))
	}
	return votes
}

// earlierVoters has the room's people as they vote on the items that were carried here.
func (r *room) earlierVoters() map[board.Voter]*person {
	voters := map[board.Voter]*person{}
	for _, generation := range r.board.Births() {
		for _, p := range r.people {
			voters[p.members[0].voterIn(generation)] = p
		}
	}
	return voters
}
