package link

import (
	"time"

	"trunkline/internal/sys/mono"
)

// HaltingLease replaces Lease while either end has a CPU quota. A quota that is overdrawn stops a process for
// several of its periods, and a new link would cost CPU that is not there.
const HaltingLease = 3 * Lease

// halting says which ends have a quota.
type halting struct{ self, peer bool }

// SetHalting says whether this end has a quota, which the peer is then told at once.
func (l *Link) SetHalting(now mono.Time, halts bool) {
	if halts != l.pulse.halting.self {
		l.pulse.halting.self = halts
		l.controlBy(now)
		l.renew(now)
	}
}

func (l *Link) lease() time.Duration {
	if l.pulse.halting.self || l.pulse.halting.peer {
		return HaltingLease
	}
	return Lease
}

func (l *Link) suspectAfter() time.Duration {
	return suspectAfter * time.Duration(int64(l.lease()/Lease))
}

// renew lengthens the present lease, if the link is alive and is now due a longer one.
func (l *Link) renew(now mono.Time) {
	if l.heard != 0 && l.Alive(now) {
		l.expires = max(l.expires, l.heard.Add(l.lease()))
	}
}
