package sim

import (
	"fmt"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/lab/receiver"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A scenario's meetings last as long as its run. So that others begin and end among the faults, visitors come and go in a few rooms.
// They have no media and no session, and speak to a relay's cascade as a shard would.

const (
	visitorTap = shards
	rooms      = 8
	// These are the longest: the time between two visitors, a stay, and a move.
	visitorEvery = 2 * time.Second
	stayFor      = 4 * time.Second
	moveTakes    = time.Second
	// lookEvery is how often a visitor looks whether its relay has died.
	lookEvery = 50 * time.Millisecond
)

// stay is a visitor's time on one relay, by when the relay acted on it.
type stay struct {
	receiver.Subject
	process     *process
	from, until mono.Time
	moves       bool // so its relay keeps its source a while
	// doubtful says that the reporter has had its relay out of reach, or that the relay has died, before its end could be known.
	doubtful bool
	// lost says that its relay died before its facts could reach a disk, or that the disk was lost while they could be nowhere else.
	lost bool
}

func (a *application) inviteVisitors(last protocol.SourceID) {
	a.after(a.upTo(visitorEvery), func() {
		if !a.over() {
			a.visit(receiver.Subject{Meeting: fmt.Sprint("room-", a.random.IntN(rooms)), Source: last + 1}, 1)
			a.inviteVisitors(last + 1)
		}
	})
}

// visit has a visitor stay on some relay. It goes on to another if that dies, and one time in four.
func (a *application) visit(who receiver.Subject, incarnation uint32) {
	running := slices.DeleteFunc(slices.Clone(a.hosts), func(h *host) bool { return !h.running() })
	if len(running) == 0 {
		return
	}
	p := running[a.random.IntN(len(running))].process
	s, leavesAt := &stay{Subject: who, process: p, moves: a.random.IntN(4) == 0}, a.now.Add(a.upTo(stayFor))
	p.tellOfVisitor(who.Meeting, 1, feed.Publish{Source: feed.Source{Meeting: who.Meeting, ID: who.Source, Incarnation: incarnation}}, func() {
		s.from, a.stays = a.now, append(a.stays, s)
	})
	var look func()
	look = func() {
		dead := p.host.process != p
		switch {
		case dead:
			s.until = a.now
		case a.now >= leavesAt:
			goes := feed.Unpublish{Meeting: who.Meeting, Source: media.KeyOf(who.Meeting, who.Source), Incarnation: incarnation, Ended: !s.moves}
			p.tellOfVisitor(who.Meeting, -1, goes, func() { s.until = a.now })
		default:
			a.after(lookEvery, look)
			return
		}
		if (dead || s.moves) && !a.over() {
			a.after(a.upTo(moveTakes), func() { a.visit(who, incarnation+1) })
		}
	}
	a.after(a.upTo(lookEvery), look)
}

func (p *process) tellOfVisitor(room string, more int, about feed.Request, done func()) {
	p.requests = append(p.requests, request{call: func(now mono.Time) {
		if p.visitors == nil {
			p.visitors = map[string]int{}
		}
		p.visitors[room] += more
		p.cascade.Request(now, visitorTap, feed.Watch{Meeting: room, Clients: p.visitors[room]})
		p.cascade.Request(now, visitorTap, about)
		p.host.logf("%s has %d visitors in %s: %+v", p.host.Name, p.visitors[room], room, about)
		done()
	}})
	p.wakeSoon()
}
