package link

import (
	"cmp"
	"time"

	"trunkline/internal/backbone/wire"
	"trunkline/internal/sys/mono"
)

// A relay that is short of CPU falls silent for long, and a new link would cost CPU that is not there. So each end says
// what lease it needs, and the longer one holds. All that goes by the lease is stretched with it, an idle link's heartbeats too:
// the fuller a machine is, the less its links cost.
const (
	// HaltingLease is the least that such an end asks for. A quota that is overdrawn stops a process for several of its periods.
	HaltingLease = 3 * Lease
	// LongestLease is the most.
	LongestLease = 12 * Lease
	// A link is idle once it has carried only control and datagrams for idleAfter.
	idleAfter = time.Second
)

// halting is the lease that each end needs, or zero for the usual one.
type halting struct {
	self, peer time.Duration
	busyAt     mono.Time // see idleAfter
}

// SetLease says how long this end may be silent, which the peer is then told at once.
func (l *Link) SetLease(now mono.Time, lease time.Duration) {
	lease = stretchedLease(lease)
	if lease != l.pulse.halting.self {
		l.pulse.halting.self = lease
		l.controlBy(now)
		l.renew(now)
	}
}

// stretchedLease rounds up to a whole number of leases, so that the heartbeats of all links stay together.
func stretchedLease(wanted time.Duration) time.Duration {
	if wanted <= Lease {
		return 0
	}
	return (min(max(wanted, HaltingLease), LongestLease) + Lease - 1).Truncate(Lease)
}

// Quiet reports whether the peer has been silent for so long that the link may be about to end.
func (l *Link) Quiet(now mono.Time) bool { return now.Sub(l.heard) > l.lease()*2/5 }

func (l *Link) lease() time.Duration { return max(Lease, l.pulse.halting.self, l.pulse.halting.peer) }

// stretch lengthens a span as the lease is lengthened.
func (l *Link) stretch(span time.Duration) time.Duration {
	return span * time.Duration(int64(l.lease()/Lease))
}

func (l *Link) suspectAfter() time.Duration { return l.stretch(suspectAfter) }

// renew lengthens the present lease, if the link is alive and is now due a longer one.
func (l *Link) renew(now mono.Time) {
	if l.Alive(now) {
		l.expires = max(l.expires, cmp.Or(l.heard, now).Add(l.lease()))
	}
}

// rests reports whether the link's heartbeats are stretched.
func (l *Link) rests(now mono.Time) bool {
	return l.lease() > Lease && now.Sub(l.pulse.halting.busyAt) > idleAfter
}

// stir notes a packet that leaves or comes. Media and probes need feedback, and word of their end, at the usual pace.
func (l *Link) stir(now mono.Time, kind wire.Type) {
	if kind == wire.Control || kind == wire.Datagram {
		return
	}
	if l.rests(now) {
		l.controlBy(now.Add(trunkHeartbeat))
	}
	l.pulse.halting.busyAt = now
}
