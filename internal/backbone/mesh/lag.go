package mesh

import (
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/sys/mono"
)

// A relay lags while its link packets wait for it, by the kernel's dates. The cause may be a quota, a hypervisor or stops of
// its process. Waits for a core are counted apart: other relays of that machine wait too, and a move to those frees nothing.
const (
	// leastStall is longer than a packet waits for a relay that has CPU, also in the burst of work at a change of speaker.
	leastStall = 40 * time.Millisecond
	// stopGap is a gap between two turns that a running relay never has. A relay lags once it is so far behind.
	stopGap = tick * 3 / 2
	// A stall counts for stallSpan, in which a quota brings the next.
	stallSpan = 3 * tick
	// Beyond tightLoad a relay had better get no rush of clients, and beyond fullLoad it refuses newcomers.
	tightLoad, fullLoad = 0.65, 0.8
	// steadyAfter is the same for stops, of which the next may be seconds away.
	steadyAfter = 3 * time.Second
)

// lag measures how much longer a relay has lately stalled than it has run.
type lag struct {
	unread time.Duration // the longest that a packet of this turn has waited
	// behind counts all stalls but waits for a core, held those too, and stopped the long ones. One alone takes none beyond a lease.
	behind, held, stopped time.Duration
	// until is when the evidence for each health lapses.
	until  [stopping + 1]mono.Time
	lastAt mono.Time // of the last stall that left it behind
	wokeAt mono.Time // from a stop that outlasted its links
	// Until starvedUntil it has no CPU even to forward in time. Without the traffic it catches up, so that stands while it halts.
	starvedUntil mono.Time
	swampedAt    mono.Time // of the last wait for a core that left it held for over a lease

	halts         bool    // see SetHalting
	contended     bool    // see SetContended
	load          float64 // see SetStrain
	stopsPictures bool
	queued        time.Duration // Config.Queued at the last turn
	waits         waits
}

// follow is told the time since the last turn.
func (l *lag) follow(now mono.Time, gap time.Duration) {
	late := l.unread > longestQueue
	stall, forCore := l.takeStall(now, gap)
	l.held = fallBehind(l.held, stall, gap)
	if forCore && stall > 0 && l.held > link.Lease {
		l.swampedAt = now
	}
	if forCore {
		stall = 0
	}
	l.behind = fallBehind(l.behind, stall, gap)
	if l.load > fullLoad || l.load > tightLoad && l.rationed() { // near its quota even an idle relay can take no work
		l.until[short] = now.Add(stallSpan)
	}
	if stall > 0 && l.behind >= tick || l.load > tightLoad {
		l.until[recovering] = now.Add(waitSpan)
	}
	if stall > 0 && l.behind >= stopGap || l.stopsPictures { // which may be how it keeps up
		l.noteLag(now)
	}
	if late && stall > 0 && l.behind > link.Lease || l.halts && now < l.starvedUntil {
		l.starvedUntil = now.Add(steadyAfter)
	}
	if stall < stopGap || l.rationed() && stall < link.Lease {
		l.stopped = fallBehind(l.stopped, 0, gap)
		return
	}
	l.stopped = fallBehind(l.stopped, stall, gap)
	if gap > l.tolerance() {
		l.wokeAt = now
	}
	if l.stopped > l.tolerance() || now < l.until[stopping] {
		l.until[stopping] = now.Add(steadyAfter)
	}
}

func (l *lag) noteLag(now mono.Time) { l.lastAt, l.until[lagging] = now, now.Add(stallSpan) }

// takeStall returns how much of the gap before this turn was a stall, and whether that was a wait for a core.
func (l *lag) takeStall(now mono.Time, gap time.Duration) (stall time.Duration, forCore bool) {
	waited := l.waits.queued - l.queued
	if gap >= stopGap {
		stall = gap
	} else if l.unread >= leastStall {
		stall = min(gap, l.unread)
	}
	l.queued, l.unread = l.waits.queued, 0
	if stall > 0 {
		l.until[short] = now.Add(stallSpan)
	}
	if stall > 0 && waited > stall*3/4 || gap >= stopGap && waited > gap/2 || l.contended && gap < stopGap {
		l.until[crowded] = now.Add(steadyAfter)
		forCore = !l.rationed() || gap >= link.Lease // a kernel may count a quota's stops as waits
	}
	return stall, forCore
}

// crowded reports whether it has lately waited for a core.
func (l *lag) crowded(now mono.Time) bool { return now < l.until[crowded] && !l.rationed() }

// swamped reports whether those waits have lately kept it from its work.
func (l *lag) swamped(now mono.Time) bool {
	return l.swampedAt != 0 && now.Sub(l.swampedAt) < steadyAfter
}

func fallBehind(behind, stall, gap time.Duration) time.Duration {
	return min(max(0, behind+min(stall, link.Lease)-(gap-stall)), steadyAfter)
}

// rationed reports whether stops may be a quota's.
func (l *lag) rationed() bool { return l.halts && !l.contended }

// tolerance is how long it may be stopped. A quota's stops are over once the relay has shed, so they get longer.
func (l *lag) tolerance() time.Duration {
	if l.rationed() {
		return link.HaltingLease
	}
	return link.Lease
}

// health is the worst that the evidence shows.
func (l *lag) health(now mono.Time) Health {
	worst := stopping
	for worst > well && now >= l.until[worst] {
		worst--
	}
	return worst
}

// SetHalting says whether a CPU quota may stop the relay at any moment. Its links then bear with longer silences.
func (h *health) SetHalting(now mono.Time, halts bool) {
	h.detector.lag.halts = halts
	h.stretchLinks(now, now)
}

// SetContended says whether the relay halts for want of a core, and not for a quota. Its waits are known, so they excuse no other stop.
func (h *health) SetContended(contended bool) { h.detector.lag.contended = contended }

// SetStrain gives the share of its CPU that the relay uses, and says whether it stops pictures for want of more.
func (h *health) SetStrain(load float64, stopsPictures bool) {
	h.detector.lag.load, h.detector.lag.stopsPictures = load, stopsPictures
}
