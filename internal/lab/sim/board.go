package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/ordered"
	"trunkline/internal/feed"
	"trunkline/internal/lab/history"
	"trunkline/internal/lab/shaper"
	"trunkline/internal/store/moderation"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// boardMeeting has no attendee of the crowd, so that its rulings excuse nothing that the lab checks.
	boardMeeting = "the board"
	// widestSkew is how far a relay's clock may be off, in the runs whose clocks are the worst.
	widestSkew = 25 * time.Second
	// A caller waits up to thinking between requests. It gives up on one after patience, which the network holds for up to longestHold.
	thinking    = time.Second
	patience    = 3 * time.Second
	longestHold = 12 * time.Second
	turnover    = 2 * time.Second
	// requestsToAnEnding leaves most runs with none, since an ending hides what a relay has lost.
	requestsToAnEnding = 400
	// settling covers the last requests, an election, and a few rounds of gossip.
	settling = longestHold + 15*time.Second
)

// board is a meeting in which hosts and callers of the API rule at random, and a record of what they are told.
type board struct {
	*world
	*rand.Rand // its own, so that the world's draws stay as they are
	disks      []rulingsDisk
	record     history.Registers
	subjects   ordered.Map[string, protocol.Message] // the registers that were written
	diskLostAt mono.Time
	asking     bool
	over       bool
}

// caller is a host's client, or a program that uses the API.
type caller struct {
	*board
	id          int
	host        bool
	conditional bool
	numbered    bool
	sequence    uint64
	seen        uint64 // a host's highest version
}

func newBoard(w *world) *board {
	if !w.Moderated {
		return nil
	}
	b := &board{world: w, Rand: rand.New(rand.NewPCG(w.scenario.Seed, 1)), disks: make([]rulingsDisk, len(w.scenario.Relays()))}
	skew := []time.Duration{wallSkew, 4 * time.Second, widestSkew}[b.IntN(3)]
	for i := range b.disks {
		b.disks[i].skew = b.within(2*skew) - skew
	}
	return b
}

func (b *board) within(limit time.Duration) time.Duration {
	return time.Duration(b.Int64N(int64(limit) + 1))
}

// loseDisk spares a disk that may have the last copy of a ruling: the only one, or one of several that are lost together.
func (b *board) loseDisk(h *host) {
	if b != nil && len(b.hosts) > 1 && b.now.Sub(b.diskLostAt) > settling {
		b.disks[h.index], b.diskLostAt = rulingsDisk{skew: b.disks[h.index].skew}, b.now
	}
}

// cameraOf is the source that a relay's client sends. It has another id after each restart, as after a reload.
func cameraOf(h *host) feed.Source {
	id := protocol.SourceID(1000*(h.index+1) + int(h.process.offset.Abs()/time.Second%1000))
	return feed.Source{Meeting: boardMeeting, ID: id, Incarnation: 1, Kind: media.Camera, Participant: h.Name}
}

// seat gives a relay its client once it knows the meeting, and takes that away at the end.
func (b *board) seat(p *process) {
	m, camera := p.moderated, cameraOf(p.host)
	if m.attending != b.over || !b.over && !m.Knows(boardMeeting) {
		return
	}
	m.attending = !b.over
	requests := []feed.Request{feed.Watch{Meeting: boardMeeting, Clients: 1}, feed.Publish{Source: camera}}
	change := +1
	if b.over {
		stop := feed.Unpublish{Meeting: boardMeeting, Source: media.KeyOf(boardMeeting, camera.ID), Incarnation: 1, Ended: true}
		requests, change = []feed.Request{stop, feed.Watch{Meeting: boardMeeting}}, -1
	}
	m.Use(boardMeeting, change)
	for _, r := range requests {
		p.requests = append(p.requests, request{tap: boardTap, Request: r})
	}
}

// begin starts two hosts, and a caller of the API for each way of naming versions.
func (b *board) begin() {
	if b == nil {
		return
	}
	b.asking = true
	for i := range 6 {
		c := &caller{board: b, id: i, host: i >= 4, conditional: i == 1 || i == 3, numbered: i >= 2}
		b.after(b.within(thinking), c.act)
	}
}

// subject draws a register. Callers turn to another participant every few seconds.
func (b *board) subject() protocol.Message {
	who := fmt.Sprint("person-", int(b.now.Sub(origin)/turnover))
	subject := []protocol.Message{
		{Type: protocol.Remove, Participant: who}, {Type: protocol.Mute, Participant: who},
		{Type: protocol.SetRole, Participant: who, Role: protocol.Speaker}, {Type: protocol.PinFloor},
	}[b.IntN(4)]
	if b.IntN(requestsToAnEnding) == 0 {
		subject = protocol.Message{Type: protocol.EndMeeting}
	}
	b.subjects.Set(registerOf(&subject), subject)
	return subject
}

var opposites = map[protocol.Type]protocol.Type{protocol.Remove: protocol.Readmit, protocol.Mute: protocol.Unmute, protocol.PinFloor: protocol.UnpinFloor}

func registerOf(subject *protocol.Message) string {
	if subject.Type == protocol.EndMeeting {
		return history.Ending
	}
	return fmt.Sprint(subject.Type, " ", subject.Participant)
}

// anyRelay is nil if the one that it draws would not answer.
func (b *board) anyRelay() *process {
	if h := b.hosts[b.IntN(len(b.hosts))]; h.running() && h.process.moderated.attending {
		return h.process
	}
	return nil
}

// act reads a register at one relay, and changes it at another.
func (c *caller) act() {
	if !c.asking {
		return
	}
	reader, writer := c.anyRelay(), c.anyRelay()
	if reader == nil || writer == nil {
		c.after(c.within(thinking), c.act)
		return
	}
	subject, seen := c.subject(), uint64(0)
	c.seen = max(c.seen, reader.moderated.Version(boardMeeting))
	write := c.once(func() { c.write(writer, reader.host, subject, seen) })
	read := &history.Request{Register: registerOf(&subject), Sent: c.now}
	reader.post(func(mono.Time) {
		reader.moderated.Refresh(boardMeeting, func(err error) {
			if err == nil {
				seen = c.note(read, must(reader.moderated.Read(boardMeeting, &subject))).Version
			}
			write()
		})
	})
}

// once has a caller go on at a reply, or when it gives up.
func (c *caller) once(then func()) func() {
	waiting := true
	first := func() {
		if waiting {
			waiting = false
			then()
		}
	}
	c.after(c.within(patience), first)
	return first
}

// note completes a read.
func (b *board) note(read *history.Request, got moderation.Reading) *history.Request {
	switch {
	case got.Pin.Source != 0:
		read.Value = b.hosts[got.Pin.Source/1000-1].Name
	case got.Yes:
		read.Value = "yes"
	case got.Stands:
		read.Value = "no"
	}
	read.Reply, read.Replied, read.Version = history.Read, b.now, got.Version
	b.record.Add(read)
	return read
}

func (c *caller) write(p *process, speaker *host, subject protocol.Message, seen uint64) {
	c.sequence++
	write := &history.Request{Register: registerOf(&subject), Caller: c.id, Host: c.host, Sent: c.now}
	r := moderation.Request{Meeting: boardMeeting, Message: &subject, IfSeen: c.conditional}
	if c.host {
		r.Seen, r.Subject = c.seen, fmt.Sprint(c.id)
	} else if c.conditional {
		r.Seen = seen
	}
	if c.numbered {
		r.Sequence, write.Sequence = fmt.Sprint(c.id, ":", c.sequence), c.sequence
	}
	write.Seen, write.IfSeen, write.Value = r.Seen, r.IfSeen, c.decide(&r, speaker)

	var hold time.Duration
	if c.IntN(5) == 0 {
		hold = c.within(longestHold)
	}
	next := c.once(func() { c.after(c.within(thinking), c.act) })
	c.after(hold, func() { p.post(func(now mono.Time) { c.send(now, p, r, write, next) }) })
}

// decide turns a request into its opposite by chance, and returns the value that it writes.
func (c *caller) decide(r *moderation.Request, speaker *host) string {
	switch yes := c.IntN(2) == 0; {
	case r.Type == protocol.EndMeeting:
	case r.Type == protocol.PinFloor && speaker.process == nil:
		r.Type = protocol.UnpinFloor
	case r.Type == protocol.PinFloor && (yes || c.IntN(2) == 0):
		r.Pin = media.PinOf(cameraOf(speaker).ID, protocol.Camera, speaker.Name, 0)
		return speaker.Name
	case yes:
		return "yes"
	case r.Type == protocol.SetRole:
		r.Role = protocol.Audience
	default:
		r.Type = opposites[r.Type]
	}
	return "no"
}

func (c *caller) send(now mono.Time, p *process, r moderation.Request, write *history.Request, next func()) {
	r.Arrived = now
	c.record.Add(write)
	done := func(o moderation.Outcome) {
		write.Replied, write.Version = c.now, o.Version
		switch {
		case o.Err == nil:
			write.Reply, c.seen = history.Done, max(c.seen, o.Version)
		case o.Unknown():
		case errors.Is(o.Err, moderation.ErrChanged):
			write.Reply = history.Changed
		case errors.Is(o.Err, moderation.ErrSuperseded):
			write.Reply = history.Superseded
		default:
			write.Reply = history.NotDone
		}
		c.logf("at %s: %v: %v", p.host.Name, write, o.Err)
		next()
	}
	if !c.host {
		p.moderated.Call(r, done)
	} else if err := p.moderated.Submit(r, done); err != nil {
		done(moderation.Outcome{Err: err})
	}
}

// finish mends what the scenario has left broken, and judges what every relay then says.
func (b *board) finish() {
	if b == nil {
		return
	}
	b.asking = false
	b.inForce = nil
	b.network.set(shaper.NormalConditions(b.scenario))
	for _, h := range b.lasting() {
		h.start()
		h.process.pauses = 0
		h.process.wakeSoon()
	}
	b.runUntil(b.now.Add(settling))
	b.judge()
	b.decideOnceMore()
	b.over = true
	for _, h := range b.lasting() {
		h.process.wakeSoon()
	}
}

// decideOnceMore wants the log back, now that all is mended.
func (b *board) decideOnceMore() {
	p, outcome := b.lasting()[0].process, errors.New("it has no answer")
	p.post(func(now mono.Time) {
		last := moderation.Request{Meeting: boardMeeting, Message: &protocol.Message{Type: protocol.Remove, Participant: "the last"}, Arrived: now}
		p.moderated.Call(last, func(o moderation.Outcome) { outcome = o.Err })
	})
	b.runUntil(b.now.Add(patience))
	if outcome != nil {
		b.violate(RulingsHold, "%s cannot decide after the faults: %v", p.host.Name, outcome)
	}
}

// judge goes by what clients get, with no word from the leader: a pin by the floor, and the rest by each relay's own rulings.
func (b *board) judge() {
	for _, subject := range b.subjects.All() {
		readings := map[moderation.Reading]bool{}
		for _, h := range b.lasting() {
			m := h.process.moderated
			got := must(m.Read(boardMeeting, &subject))
			if subject.Type == protocol.PinFloor && m.floor.Pinned {
				got.Pin = media.Pin{Source: m.floor.Source}
			} else {
				got.Pin = media.Pin{}
			}
			if !m.attending {
				b.violate(RulingsHold, "%s admits nobody", h.Name)
			} else if !readings[got] {
				readings[got] = true
				b.note(&history.Request{Register: registerOf(&subject), Sent: b.now}, got)
			}
			b.result.Promises[RulingsHold].Checked++
		}
		if len(readings) > 1 {
			b.violate(RulingsHold, "relays differ on %s: %+v", registerOf(&subject), readings)
		} else if err := b.record.Check(registerOf(&subject)); err != nil {
			b.violate(RulingsHold, "%v", err)
		}
	}
}
