package link

import (
	"time"

	"trunkline/internal/base/wire"
	"trunkline/internal/sys/mono"
)

const (
	// HaltingLease replaces Lease while either end is short of CPU. That end falls silent for long, and a new link would cost
	// CPU that is not there. All that goes by the lease is stretched with it, an idle link's heartbeats too.
	// It can be no longer: a relay that is cut off keeps its clients until its last link ends.
	HaltingLease = 3 * Lease
	// A link is idle once it has carried only control and datagrams for idleAfter.
	idleAfter = time.Second
)

// halting says which ends are short of CPU.
type halting struct {
	self, peer bool
	busyAt     mono.Time // see idleAfter
}

// SetHalting says whether this end is short of CPU, which the peer is then told at once.
func (l *Link) SetHalting(now mono.Time, halts bool) {
	if halts != l.pulse.halting.self {
		l.pulse.halting.self = halts
		l.controlBy(now)
		l.renew(now)
	}
}

// Quiet reports whether the peer has been silent for so long that the link may be about to end.
func (l *Link) Quiet(now mono.Time) bool { return now.Sub(l.heard) > l.lease()*2/5 }

// Overdue reports whether the peer has missed a heartbeat, and had the time for another. It goes by no lease.
func (l *Link) Overdue(now mono.Time) bool {
	beat := LocalHeartbeat
	if l.rests(now) {
		beat = l.stretch(beat)
	}
	return l.heard != 0 && now.Sub(l.heard) >= beat+LocalHeartbeat*3/2
}

func (l *Link) lease() time.Duration {
	if l.pulse.halting.self || l.pulse.halting.peer {
		return HaltingLease
	}
	return Lease
}

// stretch lengthens a span as the lease is lengthened.
func (l *Link) stretch(span time.Duration) time.Duration {
	return span * time.Duration(int64(l.lease()/Lease))
}

func (l *Link) suspectAfter() time.Duration { return l.stretch(suspectAfter) }

// renew lengthens the present lease, if the link is alive and is now due a longer one.
func (l *Link) renew(now mono.Time) {
	if l.heard != 0 && l.Alive(now) {
		l.expires = max(l.expires, l.heard.Add(l.lease()))
	}
}

// rests reports whether the link's heartbeats are stretched.
func (l *Link) rests(now mono.Time) bool {
	return l.lease() > Lease && now.Sub(l.pulse.halting.busyAt) > idleAfter
}

// stir notes a packet that leaves or comes. Media and probes need feedback, and word of their end, at the usual pace.
func (l *Link) stir(now mono.Time, kind wire.Type) {
	if kind == wire.Control || kind == wire.Datagram || kind == wire.Bundle {
		return
	}
	if l.rests(now) {
		l.controlBy(now.Add(trunkHeartbeat))
	}
	l.pulse.halting.busyAt = now
}
