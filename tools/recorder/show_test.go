package main

import "net/http"

// addShow has a speaker who goes live at 10 s, one who never does, and a listener who asks twice and votes.
func (r *Record) addShow() {
	speaker, secret, ann := soundSender(50), soundSender(51), soundSender(52)
	for _, p := range []*Person{speaker, secret, ann} {
		p.Room, p.Guest = show, true
		p.Log = append(p.Log, Logged{M: Message{Type: "standing", Backstage: 2}})
	}
	speaker.Log = append(speaker.Log, Logged{At: 10 * second, M: Message{Type: "standing"}})
	r.Played = []Got{{Tag: Tag{Sender: uint8(len(r.People)), Captured: 11 * second}}}
	r.People = append(r.People, speaker, secret, ann)
	r.Calls = append(r.Calls, Call{Span: Span{9 * second, 10 * second}, Register: backstage.path(), Rank: 2, Status: http.StatusNoContent})
	items := func() []Item {
		return []Item{{Place: Place{"1", 1}, Kind: "question", Text: "one", Participant: "ann", Votes: []int{1}},
			{Place: Place{"2", 2}, Kind: "question", Text: "two", Participant: "ann", Votes: []int{0}}}
	}
	ann.Name, ann.Kind, ann.Sender = "ann", "audience", false
	for i, m := range []Message{{Type: "post", Key: "1", Item: &items()[0]}, {Type: "post", Key: "2", Item: &items()[1], After: &Place{"1", 1}}, {Type: "vote", Target: "1", Choice: 1}} {
		ann.asks(uint64(2+i), m)
	}
	for _, a := range []Activity{{Begins: true, Complete: true}, {Items: items()}} {
		ann.Log = append(ann.Log, Logged{At: 5 * second, M: Message{Type: "activity", Activity: &a}})
	}
	ann.Conns[0].Silences = []Span{{0, 800 * ms}}
	r.Exports = []Export{{Span: Span{20 * second, 20 * second}, Items: items()}, {Span: Span{r.End, r.End}, Items: items(), Final: true}}
}

func (p *Person) asks(id uint64, m Message) {
	m.ID, m.Version = id, id
	p.Log = append(p.Log, Logged{At: T(id) * second, Out: true, M: m}, Logged{At: T(id) * second, M: Message{Type: "ack", ID: id, Item: m.Item}})
}

func (r *Record) ann() *Person { return r.People[len(r.People)-1] }

func (r *Record) news() []Item { return r.ann().Log[len(r.ann().Log)-1].M.Activity.Items }

func (r *Record) firstPost() *Item { return r.ann().Log[4].M.Item }

var showPlants = []plant{
	{"backstage", "a player gets a packet of the rehearsal", always(func(r *Record) { r.Played[0].Captured = 9 * second })},
	{"backstage", "the audience gets one", always(func(r *Record) { r.ann().Got = []Got{{Tag: Tag{Sender: r.Played[0].Sender, Captured: second}}} })},
	{"backstage", "a speaker goes on air unasked", always(func(r *Record) { r.Calls = r.Calls[:len(r.Calls)-1] })},
	{"backstage", "a seat names somebody who only rehearsed", always(func(r *Record) {
		r.ann().Log = append(r.ann().Log, Logged{M: Message{Type: "seats", Seats: []Seat{{"sender-51"}}}})
	})},
	{"backstage", "the audience reads the rehearsal's post", always(func(r *Record) { r.firstPost().Backstage = true })},
	{"activity", "a post is lost", always(func(r *Record) { r.Exports[0].Items = nil })},
	{"activity", "a post is listed twice", always(func(r *Record) { r.Exports[0].Items = append(r.Exports[0].Items, r.news()[0]) })},
	{"activity", "posts are listed out of order", always(func(r *Record) { r.Exports[0].Items[0].At = 3 })},
	{"activity", "posts are shown out of order", always(func(r *Record) { r.news()[0], r.news()[1] = r.news()[1], r.news()[0] })},
	{"activity", "a post overtakes an acknowledged one", always(func(r *Record) {
		second := &r.ann().Log[6].M
		second.After, second.Acked, r.news()[0], r.news()[1] = &Place{"lost", 1}, second.After, r.news()[1], r.news()[0]
	})},
	{"activity", "a deleted one stays", always(func(r *Record) { r.ann().asks(6, Message{Type: "set_state", Target: "2"}) })},
	{"activity", "an anonymous one is named", always(func(r *Record) { r.firstPost().Anonymous = true })},
	{"activity", "a client keeps a wrong total", always(func(r *Record) { r.news()[0].Votes[0] = 0 })},
	{"totals", "a vote counts twice", always(func(r *Record) { r.Exports[1].Items[0].Votes[0] = 2 })},
	{"totals", "an earlier vote stands", always(func(r *Record) { r.ann().asks(6, Message{Type: "vote", Target: "1"}) })},
	{"sockets", "a notice overtakes the answer", always(func(r *Record) { r.ann().Log[1], r.ann().Log[3] = r.ann().Log[3], r.ann().Log[1] })},
	{"sockets", "a heartbeat is missing", always(func(r *Record) { r.ann().Conns[0].Silences[0].To *= 2 })},
	{"head_count", "those who move count twice", always(func(r *Record) {
		r.Steady, r.Faults, r.ann().Counts = true, []Fault{{}}, []Logged{{M: Message{Count: len(r.People) + 2}}}
	})},
}

func showRecord() *Record {
	r := soundRecord()
	r.addShow()
	return r
}
