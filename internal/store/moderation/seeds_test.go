package moderation

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/lab/history"
	"trunkline/internal/store/disklog"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/protocol"
)

var seeds, firstSeed = flag.Uint64("seeds", 40, "how many seeds to run"), flag.Uint64("first-seed", 1, "the first of them")

var shapes = [][]int{{1}, {2}, {1, 1}, {3}, {2, 1}, {1, 1, 1}, {2, 2, 2}, {3, 2}, {7}, {7, 1, 1}}

// trial is a world in which callers rule and read while relays fail.
type trial struct {
	*world
	record    history.Registers
	registers []string
	byValue   map[string][]*history.Request // the tries of each write
	inForce   map[string]bool               // the values that any relay has had
	over      bool
	damaged   *relay // whose disk is old or empty, until all is well again
	backups   map[*relay][2]disklog.Contents
}

func TestDecisionsAreLinearizableUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newTrial(t, seed).judge()
		})
	}
}

func newTrial(t *testing.T, seed uint64) *trial {
	w := &trial{world: newWorld(t, seed, shapes[seed%uint64(len(shapes))]...), byValue: map[string][]*history.Request{}, inForce: map[string]bool{}, backups: map[*relay][2]disklog.Contents{}}
	for _, r := range w.relays {
		r.skew = w.within(8*time.Second) - 4*time.Second
	}
	w.learnt = func(r *relay, meeting, participant string) {
		w.inForce[r.store.ledger.Lookup(ledger.Question{Meeting: meeting, Participant: participant, Topic: ledger.MicrophoneMuted}).Value] = true
	}
	w.begin()
	w.loss, w.late = []float64{0, 0.01, 0.1}[w.IntN(3)], []float64{0, 0.01}[w.IntN(2)]
	w.jitter = w.within(5 * time.Millisecond)
	for i := range 6 {
		(&caller{trial: w, id: i, conditional: i%2 == 1, numbered: i >= 2}).next()
	}
	for range 15 {
		w.run(w.within(6 * time.Second))
		w.fail()
	}
	return w
}

// fail strikes the leader half of the time.
func (w *trial) fail() {
	r, span := w.any(), w.within([]time.Duration{time.Second, 5 * time.Second, 20 * time.Second}[w.IntN(3)])
	if leader := w.leader(); leader != nil && w.IntN(2) == 0 {
		r = leader
	}
	restart := func(r *relay) {
		r.crash()
		w.after(w.within(span+1), func() {
			if r.store == nil {
				r.start()
			}
		})
	}
	network := func(change func(broken bool)) {
		change(true)
		w.notice()
		w.after(span, func() { change(false); w.notice() })
	}
	switch w.IntN(10) {
	case 0:
		w.backups[r] = [2]disklog.Contents{r.rulings, r.log}
		restart(r)
	case 1:
		for _, r := range w.relays {
			restart(r)
		}
	case 2:
		r.pause(span)
	case 3, 4:
		network(func(broken bool) {
			for _, other := range w.relays {
				if other.side = 0; broken && (other == r || w.IntN(3) == 0) {
					other.side = 1
				}
			}
		})
	case 5:
		network(func(broken bool) { r.deaf = broken })
	case 6:
		network(func(broken bool) { r.diskFails = broken })
	case 7:
		if store := r.store; store != nil {
			store.Drain()
			w.after(w.within(time.Second), func() { r.do(store, func() { restart(r) }) })
		}
	case 8:
		w.changeVoter(r.ID)
	case 9:
		if len(w.relays) > 1 && len(w.voters) > 1 && w.damaged == nil { // M1 allows one
			w.damaged = r
			restart(r)
			old := w.backups[r]
			old[0].Copied = w.IntN(2) == 0
			old[1].Copied = old[0].Copied
			r.rulings, r.log = old[0], old[1]
		}
	}
}

// changeVoter keeps two voters, so that one disk may be lost.
func (w *trial) changeVoter(id cluster.RelayID) {
	voters := slices.DeleteFunc(slices.Clone(w.voters), func(voter cluster.RelayID) bool { return voter == id })
	if len(voters) == len(w.voters) {
		voters = append(voters, id)
	}
	if len(voters) >= 2 && len(voters) <= 5 {
		w.voters = voters
	}
}

type caller struct {
	*trial
	id                    int
	conditional, numbered bool
	sequence              uint64
}

func (c *caller) next() { c.after(c.within(400*time.Millisecond), c.act) }

// once has a caller go on at the reply, or when it gives up.
func (c *caller) once(then func()) func() {
	called := false
	first := func() {
		if !called {
			called = true
			then()
		}
	}
	c.after(c.within(8*time.Second), first)
	return first
}

func (w *trial) readAt(r *relay, register string, then func(*history.Request)) {
	read, store := &history.Request{Register: register, Sent: w.now}, r.store
	store.Refresh("m", func(err error) {
		if err == nil {
			w.noteReading(read, store)
			then(read)
		}
	})
}

func (w *trial) noteReading(read *history.Request, store *Store) {
	reading, _ := store.Read("m", on(protocol.Mute, read.Register).Message)
	if read.Register == history.Ending {
		reading, _ = store.Read("m", on(protocol.EndMeeting, "").Message)
	} else if reading.Stands {
		read.Value = store.ledger.Lookup(ledger.Question{Meeting: "m", Participant: read.Register, Topic: ledger.MicrophoneMuted}).Value
	}
	read.Reply, read.Replied, read.Version = history.Read, w.now, reading.Version
	w.record.Add(read)
}

// act reads a register at one relay, and changes it at another.
func (c *caller) act() {
	r, register := c.any(), fmt.Sprint("person-", c.now/8e9, "-", c.IntN(2))
	if c.IntN(100) == 0 {
		register = history.Ending
	}
	if c.over {
		return
	} else if r.store == nil {
		c.next()
		return
	}
	if !slices.Contains(c.registers, register) {
		c.registers = append(c.registers, register)
	}
	var seen uint64
	write := c.once(func() {
		c.sequence++
		w := history.Request{Register: register, Value: fmt.Sprint(c.id, "/", c.sequence), Caller: c.id, IfSeen: c.conditional}
		if c.conditional {
			w.Seen = seen
		}
		if c.numbered {
			w.Sequence = c.sequence
		}
		c.try(w, []protocol.Type{protocol.Mute, protocol.Unmute}[c.IntN(2)])
	})
	r.do(r.store, func() {
		c.readAt(r, register, func(read *history.Request) {
			seen = read.Version
			write()
		})
	})
}

// try repeats a write that has a sequence, while its outcome is unknown.
func (c *caller) try(write history.Request, kind protocol.Type) {
	r, request, tried := c.any(), on(kind, write.Register), new(write)
	if write.Register == history.Ending {
		request = on(protocol.EndMeeting, "")
	}
	request.Meeting, request.Name, request.Seen, request.IfSeen = "m", write.Value, write.Seen, write.IfSeen
	if write.Sequence != 0 {
		request.Sequence = fmt.Sprint(c.id, ":", write.Sequence)
	}
	then := c.once(func() {
		if tried.Reply == history.Unknown && write.Sequence != 0 && !c.over && c.IntN(3) > 0 {
			c.try(write, kind)
		} else {
			c.next()
		}
	})
	tried.Sent = c.now
	r.do(r.store, func() {
		c.record.Add(tried)
		c.byValue[write.Value] = append(c.byValue[write.Value], tried)
		request.Arrived = c.now
		r.store.Call(request, func(o Outcome) {
			tried.Replied, tried.Version, tried.Reply = c.now, o.Version, replyOf(o)
			then()
		})
	})
}

func replyOf(o Outcome) history.Reply {
	switch {
	case o.Err == nil:
		return history.Done
	case o.Unknown():
		return history.Unknown
	case errors.Is(o.Err, ErrChanged):
		return history.Changed
	case errors.Is(o.Err, ErrSuperseded):
		return history.Superseded
	}
	return history.NotDone
}

// judge lets the faults end. Every relay must then decide, and have the last decisions without asking.
func (w *trial) judge() {
	w.run(21 * time.Second)
	w.over, w.loss, w.late = true, 0, 0
	w.run(40 * time.Second)
	for _, r := range w.relays {
		r.store.Use("m", +1)
		r.must(on(protocol.Remove, r.Name))
	}
	w.run(20 * time.Second)
	for _, r := range w.relays {
		for _, register := range w.registers {
			w.noteReading(&history.Request{Register: register, Sent: w.now}, r.store)
		}
		if status := r.store.Deciding(); status.Behind || status.Leaderless || status.Votes != slices.Contains(w.voters, r.ID) {
			w.t.Errorf("%s ends as %+v, and the voters are %v", r.Name, status, w.voters)
		}
	}
	for _, register := range w.registers {
		if err := w.record.Check(register); err != nil {
			w.t.Fatal(err)
		}
	}
	done := 0
	for value, tries := range w.byValue {
		done += strings.Count(fmt.Sprint(tries), ": done")
		if w.inForce[value] && !slices.ContainsFunc(tries, func(r *history.Request) bool { return r.Reply <= history.Done }) {
			w.t.Errorf("a relay has had in force what was refused: %v", tries)
		}
	}
	if done == 0 {
		w.t.Error("nothing was done")
	}
}
