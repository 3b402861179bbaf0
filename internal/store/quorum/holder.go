package quorum

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// Timeout is when an operation that no majority has confirmed is refused.
const Timeout = 2300 * time.Millisecond

// How an operation can fail. After ErrNoQuorum a write may yet take effect, and after ErrSuperseded
// it may have.
var (
	ErrNoQuorum   = errors.New("most of the relays that store this session are out of reach")
	ErrSuperseded = errors.New("the session has resumed elsewhere")
	ErrEnded      = errors.New("the session has ended")
	ErrLost       = fmt.Errorf("%w, because most of the relays that stored it have lost their disks", ErrEnded)
	ErrTooLarge   = fmt.Errorf("the session's state is larger than %d bytes", MaxValue)
	// ErrOutranked is an ErrSuperseded that leaves the holder in place.
	ErrOutranked error = outranked{}
)

type outranked struct{}

func (outranked) Error() string { return "the session has a newer view" }
func (outranked) Unwrap() error { return ErrSuperseded }

// Done is told how an operation went, exactly once. Operations on one holder finish in order.
type Done func(Value, error)

// Events tell a holder's user what it did not ask. All that can happen must be set.
type Events struct {
	// Found gives the newest value that a resume has reached so far. It is not confirmed.
	Found func(Value)
	// Confirmed, if set, gives the value that a resume goes on from, when its claim ends.
	Confirmed func(Value)
	// Fenced says that the holder is finished, with ErrSuperseded or ErrEnded.
	Fenced func(error)
	// Lost says that the record can take no more writes. Operations wait for a HandOver.
	Lost func()
	// Followed says that a resume found its record moved, and now holds the copy.
	Followed func(Key, Cell)
}

// Holder is the right to write one record, for one epoch.
type Holder struct {
	key    Key
	name   Key // see Name
	cell   Cell
	events Events
	born   ticket // when the key was created, if that was here

	incarnation uint32 // see Name

	// entry has the holder's epoch and its latest write. Its version is zero until there is one.
	entry      entry
	claim      *claim // set until a majority has promised the epoch
	round      round
	operations []operation
	confirmed  mono.Time // a majority still accepted the epoch after this
	saved      Value     // the last one acknowledged, or found by a claim
	floor      uint64    // see AtLeast

	// In a move, these link the two holders until the former record is out of the way. See Forward.
	former, successor *Holder
	moved             func()
	harmless          uint8  // a bit for each member that has the tombstone, or whose word does not count
	endedAt           ticket // requests from then on carry the tombstone

	retirement *retirement // see retire
	outdates   uint32      // the counter that its claim found, if last copies may have that: see retire.go

	decided      bool // see decide
	mayHaveEnded bool // it is lost, and may have missed a tombstone
	abandoned    bool // it is lost, but its cell may yet answer a resume
	inherits     bool // it is lost, and goes on from last copies
	refused      bool // an operation has run out of time while it claimed
	wrote        bool // entry has a value of its own, not one that it found

	seated, active, established, inUse, stayed, hasty, lost, detached, leaving, forwarding bool
	closed                                                                                 error
}

type verb uint8

const (
	read verb = iota
	write
	end
)

// operation waits until a majority has answered a request sent after it began. Such a request
// carries its write or a later one.
type operation struct {
	verb    verb
	since   ticket
	began   mono.Time
	written bool // value is set: the holder had written by then
	value   Value
	err     error // the outcome, if a majority confirms it
	done    Done
}

// proposer writes the records that this relay holds for its clients.
type proposer struct {
	*common
	acceptor *acceptor // this relay's own
	endings  *endings
	holders  table[Holder]
	active   []*Holder // those that are waiting for their cell

	// Tests break the protocol through this, to show that their checks notice.
	votesNeeded func(*Cell) int
}

// Create makes a holder for a key that has never been used, with a first value. That is saved by the
// first operation or renewal. The cell is one that Cell has returned, now or earlier.
func (pr *proposer) Create(now mono.Time, key Key, cell Cell, first Value, events Events) *Holder {
	h := newHolder(now, key, cell, epoch{counter: 1}, events)
	pr.seat(h)
	h.born, h.wrote, h.entry.version, h.entry.value = pr.tickets.next(now), true, 1, first
	return h
}

// Resume takes a record over and reads it. The counter must be above that of the holder before:
// a lower one is refused, and an equal one waits until it is InUse. If the record is not found, it has ended.
// After ErrNoQuorum the holder goes on trying.
func (pr *proposer) Resume(now mono.Time, key Key, cell Cell, counter uint32, events Events, done Done) *Holder {
	h := newHolder(now, key, cell, pr.outbid(epoch{counter: counter}), events)
	pr.startClaim(now, h)
	pr.seatClaim(now, h)
	pr.Recall(now, h, done)
	return h
}

func (pr *proposer) seatClaim(now mono.Time, h *Holder) {
	if old := pr.localRival(h); old != nil {
		pr.standBackFor(now, h.claim, old.entry.epoch)
	} else {
		pr.seat(h)
	}
}

func newHolder(now mono.Time, key Key, cell Cell, e epoch, events Events) *Holder {
	return &Holder{key: key, name: key, cell: cell, events: events, entry: entry{epoch: e}, confirmed: now}
}

// seat makes h this relay's one holder of its key, or closes it. Only a seated holder talks to its cell.
func (pr *proposer) seat(h *Holder) {
	if old := pr.holders.get(h.key); old != nil && old != h {
		if old.entry.epoch.counter > h.entry.epoch.counter {
			pr.close(h, ErrSuperseded)
			return
		}
		pr.close(old, ErrSuperseded)
	}
	if !h.seated {
		h.seated = true
		pr.holders.insert(h.key, h)
	}
}

// Write replaces the record's value. After ErrNoQuorum it is still saved once a majority is back.
func (pr *proposer) Write(now mono.Time, h *Holder, value Value, done Done) {
	op := operation{verb: write, done: done}
	switch {
	case len(value.Data) > MaxValue:
		op.err = ErrTooLarge
	case value.Rank < max(h.entry.value.Rank, h.floor):
		op.err = ErrOutranked
	case !h.entry.ended:
		h.entry.value, h.wrote = value, true
		h.entry.version++
	}
	pr.submit(now, h, op)
}

// Recall reads the record's value, and has a majority confirm that it is on disk.
func (pr *proposer) Recall(now mono.Time, h *Holder, done Done) {
	pr.submit(now, h, operation{verb: read, done: done})
}

// End ends the record for good. A client that asks for that has no use for any rival.
func (pr *proposer) End(now mono.Time, h *Holder, done Done) {
	for h.lost && len(h.operations) > 0 {
		h.finish(Value{}, ErrNoQuorum) // they waited for a copy, which will not be made
	}
	pr.endWith(now, h, Value{}, done)
}

func (pr *proposer) endWith(now mono.Time, h *Holder, last Value, done Done) {
	h.leaving, h.inUse, h.lost, h.entry.ended, h.entry.value = true, true, false, true, last
	h.entry.version++
	pr.submit(now, h, operation{verb: end, done: done})
}

// Detach gives a holder up. What it has written is still saved, and then its lease runs down.
func (pr *proposer) Detach(h *Holder) {
	h.detached = true
	// A claim that nobody wants any more could only fence the rightful holder.
	if !h.active || h.lost || h.claim != nil && !h.leaving {
		pr.close(h, ErrNoQuorum)
	}
}

func (pr *proposer) submit(now mono.Time, h *Holder, op operation) {
	if h.closed != nil {
		op.done(Value{}, h.closed)
		return
	}
	if h.entry.ended && op.verb != end {
		op.err = ErrEnded
	}
	op.began, op.written, op.value = now, h.wrote, h.entry.value
	if h.claim == nil {
		pr.ask(now, h)
		op.since = h.round.since
	}
	h.operations = append(h.operations, op)
	pr.timer.driveBy(now)
}

// finish answers the oldest operation.
func (h *Holder) finish(value Value, err error) {
	done := h.operations[0].done
	h.operations = slices.Delete(h.operations, 0, 1)
	if err != nil {
		value = Value{}
	}
	done(value, err)
}

func (pr *proposer) close(h *Holder, why error) {
	if h.closed != nil {
		return
	}
	h.closed = why
	if h.seated {
		pr.holders.remove(h.key)
	}
	pr.release(h, why)
	for len(h.operations) > 0 {
		h.finish(Value{}, why)
	}
	if !h.detached && !h.leaving {
		h.events.Fenced(why)
	}
}

// renew extends the leases that were granted at least renewAfter ago.
func (pr *proposer) renew(now mono.Time) {
	for h := range pr.holders.all() {
		if !h.active && now.Sub(h.confirmed) >= renewAfter {
			pr.ask(now, h)
		}
	}
}

func (pr *proposer) renewAll(now mono.Time) {
	for h := range pr.holders.all() {
		pr.ask(now, h)
	}
}
