package desk

import (
	"container/list"
	"time"

	"trunkline/internal/signal/token"
	"trunkline/protocol"
)

// maxLoad is the shards' load beyond which new sessions are refused. What is left is for
// keyframes, and for clients that come from a failed relay.
const maxLoad = 0.8

// ticket is what a connection has been counted as.
type ticket struct {
	halfOpen bool
	stranger *list.Element
	count    *int // watchers or senders, once it has joined

	meeting, participant string
}

// enter counts a new connection if there is room, and says why a join would be refused.
func (d *Desk) enter(c visitor) (warning *refusal, counted bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.closed:
		return refusedDraining, false
	case d.halfOpen >= d.Cluster().Limits.MaxHandshakes && !d.evictStranger():
		return &refusal{protocol.Overloaded, "too many clients are connecting at once"}, false
	}
	d.conns[c] = &ticket{halfOpen: true, stranger: d.strangers.PushBack(stranger{c, time.Now()})}
	d.halfOpen++
	d.readers.Add(1)
	return d.obstacle(&d.watchers, false), true
}

func (d *Desk) obstacle(count *int, lastResort bool) *refusal {
	switch {
	case d.draining:
		return refusedDraining
	case d.stranded && !lastResort:
		return refusedStranded
	case *count >= d.Cluster().Limits.MaxAttendees:
		return refusedFull
	}
	return nil
}

// admit counts a join at the moment that it is accepted.
func (d *Desk) admit(c visitor, claims token.Claims, join *protocol.Message, watches bool) *refusal {
	if join.Resume == "" && d.Shards.Load() > maxLoad {
		return &refusal{protocol.Overloaded, "this relay's CPU is nearly used up"}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	count := &d.senders
	if watches {
		count = &d.watchers
	}
	if why := d.obstacle(count, join.LastResort); why != nil {
		return why
	}
	if join.Resume == "" && !d.joins.Allow() {
		return &refusal{protocol.Overloaded, "too many sessions are beginning at once"}
	}
	*count++
	d.strangers.Remove(d.conns[c].stranger)
	t := d.conns[c]
	t.count, t.meeting, t.participant = count, claims.Meeting, claims.Subject
	return nil
}

// connected notes that a connection's media handshake is over.
func (d *Desk) connected(c visitor) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if t := d.conns[c]; t != nil && t.halfOpen {
		t.halfOpen = false
		d.halfOpen--
	}
}

// release gives back all that a connection was counted as.
func (d *Desk) release(c visitor) {
	d.mu.Lock()
	defer d.mu.Unlock()
	t := d.conns[c]
	if t == nil {
		return
	}
	delete(d.conns, c)
	d.strangers.Remove(t.stranger)
	if t.halfOpen {
		d.halfOpen--
	}
	if t.count != nil {
		*t.count--
		d.noteIfEmpty()
	}
}

func (d *Desk) noteIfEmpty() {
	if d.draining && d.watchers+d.senders == 0 {
		close(d.empty) // happens once, since a draining desk admits nobody
	}
}

// Obstacle says why a new attendee would be refused now, or is empty.
func (d *Desk) Obstacle() protocol.Reason {
	d.mu.Lock()
	defer d.mu.Unlock()
	if why := d.obstacle(&d.watchers, false); why != nil {
		return why.reason
	}
	return ""
}
