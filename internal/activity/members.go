package activity

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"trunkline/internal/activity/board"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// tellEvery is the least time between two batches. Each costs a write for every client.
	tellEvery = 400 * time.Millisecond
	// countEvery is the same for totals and reactions, which change all the time.
	countEvery = 2 * tellEvery
	// mostNews bounds the new items of a batch, so that a flood fills nobody's line.
	mostNews = 100
	// pageByteTime paces a newcomer's pages at 320 kbps. It waits before each, since its media is just starting.
	pageByteTime = 25 * time.Microsecond
	// firstPageWait bounds that wait for the first, since the news only follows it.
	firstPageWait = time.Second
)

// Member is a connection that is told of a meeting's activity. Nobody changes its exported fields after Enter.
type Member struct {
	Who
	// Send takes a message and its JSON, which nobody changes.
	Send func(message *protocol.Message, text []byte)

	room *room
	// begun says that it has had its first page, and gets the news. It is owed so many older pages.
	begun   bool
	owed    int
	pagedAt mono.Time
	partial bool // its pages leave something out
	skipped bool // past captions, and it may have had later ones
}

// broadcast is what a room has yet to tell its members.
type broadcast struct {
	due               bool
	toldAt, countedAt mono.Time
	rules             protocol.Rules
	reactions         counts
	// audiences have the members that have begun. Deliveries share them, so they are replaced, and never changed.
	audiences [board.Sights][]*Member
	regroup   bool
	newcomers []*Member
	wanting   []*Member // have had their last page, and it was not complete
}

// Enter has a member sent what its meeting holds, and from then on the news.
func (n *Node) Enter(now mono.Time, m *Member) {
	r := n.room(now, m.Meeting.topic())
	if r.people[m.Participant] == nil {
		r.people[m.Participant] = &person{voters: map[roll]board.Voter{}}
	}
	r.people[m.Participant].members = append(r.people[m.Participant].members, m)
	r.members.Set(m, struct{}{})
	m.room, m.pagedAt, r.broadcast.newcomers = r, now, append(r.broadcast.newcomers, m)
	r.tellSoon()
}

// Leave undoes Enter. A delivery that is on its way still reaches the member.
func (n *Node) Leave(now mono.Time, m *Member) {
	r := m.room
	p := r.people[m.Participant]
	p.members = slices.DeleteFunc(p.members, func(other *Member) bool { return other == m })
	if len(p.members) == 0 {
		delete(r.people, m.Participant)
	}
	r.members.Delete(m)
	m.room, r.broadcast.regroup, r.usedAt = nil, true, now
	r.tellSoon()
}

func (r *room) restartMembers() {
	b := &r.broadcast
	b.newcomers, b.wanting, b.regroup = nil, nil, true
	for m := range r.members.All() {
		m.begun, b.newcomers = false, append(b.newcomers, m)
	}
	r.tellSoon()
}

// completeLists starts those members again who can now be given all.
func (r *room) completeLists() {
	b := &r.broadcast
	b.wanting = slices.DeleteFunc(b.wanting, func(m *Member) bool {
		if m.room == nil {
			return true
		}
		if r.hiddenUpTo(&m.Who) != 0 || !r.node.streams.Current(r.topic) || r.node.streams.Partial(r.topic) || r.mayMissCuts() {
			return false
		}
		m.begun, b.newcomers, b.regroup = false, append(b.newcomers, m), true
		r.tellSoon()
		return true
	})
}

func (r *room) tellSoon() {
	r.broadcast.due = true
	r.wake()
}

func (r *room) tell() mono.Time {
	b, now := &r.broadcast, r.node.now
	if b.due && now >= b.toldAt.Add(tellEvery) {
		held, before := r.board.Show(r.node.overdue, mostNews), len(r.node.outbox)
		r.regroup()
		r.tellNews(now >= b.countedAt.Add(countEvery))
		r.tellNewcomers()
		b.due = held || r.board.Untold() || b.reactions != counts{} || len(b.newcomers) > 0
		if b.due || len(r.node.outbox) > before {
			b.toldAt = now
		}
	}
	if !b.due {
		return mono.Never
	}
	return b.toldAt.Add(tellEvery)
}

func (r *room) regroup() {
	if b := &r.broadcast; b.regroup {
		b.regroup, b.audiences = false, [board.Sights][]*Member{}
		for m := range r.members.All() {
			if m.begun {
				b.audiences[m.sight()] = append(b.audiences[m.sight()], m)
			}
		}
	}
}

func (r *room) tellNews(counting bool) {
	b, news, rules := &r.broadcast, r.board.TakeNews(counting, r.awaitsCuts), r.board.Rules().Rules
	for sight, audience := range b.audiences {
		if len(audience) == 0 {
			continue
		}
		if late := news.Late(board.Sight(sight)); len(late) > 0 {
			r.sendUncut(protocol.Activity{Older: true, Items: late}, audience)
		}
		a := news.For(board.Sight(sight))
		if counting {
			a.Reactions = b.reactions.byName()
		}
		if rules != b.rules {
			a.Rules = &rules
		}
		if len(a.Totals)+len(a.Reactions) > 0 {
			b.countedAt = r.node.now
		}
		if len(a.Items)+len(a.Gone)+len(a.Totals)+len(a.Reactions) > 0 || a.Rules != nil {
			r.sendUncut(a, audience)
		}
	}
	b.rules = rules
	if counting {
		b.reactions = counts{}
	}
	if len(news.Votes) == 0 {
		return
	}
	voters := r.voters()
	for _, v := range news.Votes {
		if p := voters[v.Voter]; p != nil {
			begun := slices.DeleteFunc(slices.Clone(p.members), func(m *Member) bool { return !m.begun })
			r.tellVotes(slices.DeleteFunc(r.votesUnder(maps.Values(p.voters)), func(own board.Vote) bool { return own.Target != v.Target }), begun)
		}
	}
}

func (r *room) tellVotes(votes []board.Vote, to []*Member) {
	if len(votes) == 0 {
		return
	}
	mine := map[protocol.ItemID]int{}
	for _, v := range votes {
		mine[v.Target] = int(v.Choice)
	}
	r.send(r.encode(protocol.Activity{Mine: mine}), to)
}

// notice is a message with its JSON.
type notice struct {
	message *protocol.Message
	text    []byte
}

// page is a notice for newcomers, with the number of pages that follow it.
type page struct {
	notice
	left int
	past *notice // the captions that follow it as older ones
}

type pageKey struct {
	sight   board.Sight
	owed    int
	hidden  uint64
	partial bool
	// uncut is for a recorder. unsure leaves out all captions that may have been cut, and skipped follows such a page.
	uncut, unsure, skipped bool
}

// tellNewcomers gives each the next page that it has waited for. A page is as the board is now, so it undoes no news.
func (r *room) tellNewcomers() {
	b, now, pages := &r.broadcast, r.node.now, map[pageKey]page{}
	unsure := len(b.newcomers) > 0 && r.mayMissCuts()
	b.newcomers = slices.DeleteFunc(b.newcomers, func(m *Member) bool {
		if m.room == nil {
			return true
		}
		k := pageKey{sight: m.sight(), owed: m.owed, hidden: r.hiddenUpTo(&m.Who), partial: m.partial, uncut: m.isOperator()}
		k.unsure, k.skipped = !m.begun && !k.uncut && unsure, !m.begun && m.skipped
		if (k.hidden != 0 || k.unsure) && !m.begun && r.node.touch.in && now.Sub(m.pagedAt) < firstPageWait { // it will soon know
			return false
		}
		if !m.begun {
			k.owed, k.partial = 0, r.node.streams.Partial(r.topic)
		}
		k.partial = k.partial || k.hidden != 0 || k.unsure
		if _, made := pages[k]; !made {
			pages[k] = r.page(k)
		}
		p := pages[k]
		due := m.pagedAt.Add(time.Duration(len(p.text)) * pageByteTime)
		if now >= due || len(p.message.Activity.Items) == 0 || !m.begun && now.Sub(m.pagedAt) >= firstPageWait {
			r.send(p.notice, []*Member{m})
			if p.past != nil {
				r.send(*p.past, []*Member{m})
			}
			if !m.begun {
				m.skipped = k.unsure
				r.tellVotes(r.votesOf(&m.Who), []*Member{m})
				b.regroup = true
			}
			m.begun, m.partial, m.owed, m.pagedAt = true, k.partial, p.left, max(due, now.Add(-tellEvery))
		}
		done := m.begun && m.owed == 0
		if done && m.partial {
			b.wanting = append(b.wanting, m)
		}
		return done
	})
}

// page is the first, if none is owed yet.
func (r *room) page(k pageKey) page {
	a, left := protocol.Activity{}, k.owed-1
	var past *notice
	if k.owed > 0 {
		a = r.board.OlderPage(left, k.sight)
	} else {
		a, left = r.board.FirstPage(k.sight)
		if k.unsure {
			a.Items = slices.DeleteFunc(a.Items, r.isPast)
		}
		if !k.uncut {
			a.Items = r.withoutCuts(a.Items)
		}
		if k.skipped {
			a.Items, past = r.setPastApart(a.Items, k.hidden)
		}
	}
	if a.Complete && k.partial { // a client drops nothing by itself then
		a.Gone = r.board.Gone(k.sight)
	}
	a.Complete = a.Complete && !k.partial
	return page{r.encode(withoutUpTo(k.hidden, a)), left, past}
}

func (r *room) encode(a protocol.Activity) notice {
	a.Version = r.dateAbove(0)
	message := &protocol.Message{Type: protocol.NewActivity, Interaction: protocol.Interaction{Activity: &a}}
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false) // which could make a text six times as long
	_ = encoder.Encode(message)  // a Message holds nothing that can fail to encode
	return notice{message, bytes.TrimSpace(text.Bytes())}
}

func (r *room) send(n notice, to []*Member) {
	r.node.outbox = append(r.node.outbox, func() {
		for _, m := range to {
			m.Send(n.message, n.text)
		}
	})
}
