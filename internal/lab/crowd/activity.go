package crowd

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/clientcore"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/witness"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// An attendee that has not been shown a poll yet, or has no session, looks again after lookAgain.
	lookAgain = 200 * time.Millisecond
	// A host closes a poll lastCall after the last vote is due.
	lastCall = time.Second
	// One attendee in scrollShare scrolls back through all the chat that it lacks, a page every scrollEvery.
	scrollShare = 8
	scrollEvery = time.Second
)

var pollOptions = [cast.PollOptions]string{"Hiring", "Training", "New offices", "Better tools"}

// participant is an attendee's part in its meeting's activity. Its methods do nothing on nil, which stands for a meeting with none.
type participant struct {
	*attendee
	meeting *cast.Meeting
	reader  *witness.Reader
	acts    []cast.Act // yet to come
	chores  []chore    // in order
}

// chore is something that an event, or what the attendee is shown, calls for.
type chore struct {
	at mono.Time
	do func()
}

// participate is called as each session starts.
func (a *attendee) participate(config *clientcore.Config) protocol.Role {
	meeting := &a.loop.cast.Meetings[a.script.Meeting]
	config.Follows = meeting.Follows
	if meeting.Follows && a.part == nil {
		a.part = &participant{attendee: a, meeting: meeting, reader: witness.NewReader(a.loop.collector, a.script), acts: a.script.Acts}
	}
	return cmp.Or(a.script.Role, protocol.Audience)
}

func (p *participant) plan(at mono.Time, do func()) {
	i, _ := slices.BinarySearchFunc(p.chores, at+1, func(c chore, at mono.Time) int { return cmp.Compare(c.at, at) })
	p.chores = slices.Insert(p.chores, i, chore{at, do})
}

func (p *participant) cue() mono.Time {
	at := mono.Never
	if p != nil && len(p.chores) > 0 {
		at = p.chores[0].at
	}
	if p != nil && len(p.acts) > 0 {
		at = min(at, p.instant(p.acts[0].At))
	}
	return at
}

func (p *participant) act() {
	if len(p.chores) > 0 && p.chores[0].at <= p.clock {
		do := p.chores[0].do
		p.chores = p.chores[1:]
		do()
		return
	}
	act := p.acts[0]
	p.acts = p.acts[1:]
	switch {
	case p.client == nil:
	case act.Type == protocol.Post:
		p.post(act.Item)
	case act.Type == protocol.React:
		p.send(protocol.React, 0, protocol.Interaction{Reaction: protocol.Reactions[int(act.At)%len(protocol.Reactions)]})
	case p.reader.ID(act.Item) != 0:
		p.send(protocol.Vote, act.Item, protocol.Interaction{Target: p.reader.ID(act.Item), Choice: 1})
	}
}

func (p *participant) post(number int) {
	scripted := &p.meeting.Items[number]
	item := &protocol.Item{
		Kind: scripted.Kind, Anonymous: scripted.Anonymous, Backstage: scripted.Backstage, Text: witness.Text(p.loop.cast, p.script.Meeting, number, p.clock),
	}
	if item.Kind == protocol.Poll {
		item.Options = pollOptions[:]
	}
	if item.Kind == protocol.Caption {
		item.Language = "en"
	}
	p.send(protocol.Post, number, protocol.Interaction{Key: fmt.Sprintf("%016x", number), Item: item})
}

func (p *participant) send(kind protocol.Type, item int, fields protocol.Interaction) {
	deed, home := p.reader.Begin(p.clock, kind, item, fields.Choice), p.home
	p.client.TakePart(protocol.Message{Type: kind, Interaction: fields}, p.clock, func(reply *protocol.Message, _ *clientcore.Refusal) {
		p.reader.Finish(p.clock, deed, reply, p.home != home)
	})
}

func (p *participant) hear(activity *protocol.Activity) {
	if p == nil || activity == nil {
		return
	}
	p.reader.Hear(p.clock, activity)
	if activity.Begins && p.script.Number%scrollShare == 0 {
		p.scroll()
	}
}

func (p *participant) scroll() {
	before := p.reader.Earlier()
	p.plan(p.clock.Add(scrollEvery), func() {
		if before.ID == 0 || before != p.reader.Earlier() || p.client == nil {
			return
		}
		request := protocol.Message{Type: protocol.GetHistory, Interaction: protocol.Interaction{Before: &before}}
		p.client.TakePart(request, p.clock, func(reply *protocol.Message, _ *clientcore.Refusal) {
			if p.phase == present && before == p.reader.Earlier() {
				p.reader.HearHistory(p.clock, reply)
				p.scroll()
			}
		})
	})
}

func (p *participant) moved(relay int) {
	if p != nil {
		p.reader.Home(p.clock, relay)
	}
}

// once does something as soon as the attendee has a session and, unless it is the one to post that, has been shown an item.
func (p *participant) once(at mono.Time, item int, posts bool, do func(protocol.ItemID)) {
	p.plan(at, func() {
		if id := p.reader.ID(item); p.client != nil && (posts || id != 0) {
			do(id)
		} else {
			p.once(p.clock.Add(lookAgain), item, posts, do)
		}
	})
}

func (p *participant) afterStart(event audit.Event) {
	if p == nil || event.Kind != scenario.Poll {
		return
	}
	c := p.loop.cast
	poll, scripted := p.meeting.Polls[event.Index]
	if !scripted {
		return
	}
	stated, random := event.Stated(c.Scenario), c.Random(cast.ForHands, event.Index*len(c.Attendees)+p.script.Number)
	if p.meeting.Items[poll].Author == p.script.Number {
		p.once(event.Start, poll, true, func(protocol.ItemID) { p.post(poll) })
		p.once(event.Start.Add(stated.Lasts+lastCall), poll, false, func(id protocol.ItemID) {
			p.send(protocol.SetState, poll, protocol.Interaction{Target: id, State: protocol.ItemClosed})
		})
	}
	if random.Float64() < stated.Share {
		choice := 1 + cast.Ranking(random, cast.PollOptions, 1)[0]
		p.once(event.Start.Add(cast.Within(random, stated.Lasts)), poll, false, func(id protocol.ItemID) {
			p.send(protocol.Vote, poll, protocol.Interaction{Target: id, Choice: choice})
		})
	}
}

func (p *participant) afterEnd(event audit.Event) {
	if at := event.End.Add(witness.AgreeWithin); p != nil {
		p.plan(at, func() { p.reader.Check(p.clock) })
	}
}

func (p *participant) retire() {
	if p != nil {
		p.reader.Close(p.clock)
	}
}
