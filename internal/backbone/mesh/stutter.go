package mesh

import (
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/sys/mono"
)

// A relay stutters when its process is stopped again and again, for longer than it runs. Each stop may be too short
// for its links or clients to give it up, while it serves them nothing of use. Only the relay itself can tell, so it
// yields its trunks as a draining relay does, and sends its clients away as if it were stranded.
//
// A wait for a core is no stop, nor is a short one for a quota. The relay then sends less, and to give its work away would only load the machine more.
const (
	// stopGap is a gap between two turns that a running relay never has.
	stopGap = tick * 3 / 2
	// steadyAfter is how long it must run with no stop before it takes trunks and clients again.
	steadyAfter = 3 * time.Second
)

// stutter follows the gaps between a relay's turns.
type stutter struct {
	// behind is how much longer it has lately been stopped than it has run. One stop alone never makes it a stutter.
	behind          time.Duration
	since, lastStop mono.Time // since is zero while it is steady
	// shared says that at its last stop most of its neighbours stuttered too, as on one overloaded machine.
	shared bool
	// outrun says that a neighbour in the region was running in the midst of one of these stops.
	outrun    bool
	wokeAt    mono.Time     // from a stop that outlasted its links
	halts     bool          // see SetHalting
	contended bool          // see SetContended
	queued    time.Duration // Config.Queued at the last turn
	waits     waits
}

// follow is told the time since the last turn.
func (s *stutter) follow(now mono.Time, gap time.Duration, peers []*Peer) {
	waited := s.waits.queued - s.queued
	s.queued = s.waits.queued
	if gap < stopGap || s.rationed() && gap < link.Lease || waited > gap/2 {
		s.behind = max(0, s.behind-gap)
		s.outrun = s.outrun && s.behind > 0
	} else {
		s.behind, s.lastStop = min(s.behind+min(gap, link.Lease), steadyAfter), now
	}
	if s.lastStop == now && gap > s.tolerance() {
		s.wokeAt = now
	}
	switch {
	case now.Sub(s.lastStop) >= steadyAfter:
		s.since, s.shared = 0, false
	case s.since == 0 && s.behind > s.tolerance():
		s.since = now
	}
	if s.since != 0 && s.lastStop.Add(stopGap) > now {
		s.compare(now, peers)
	}
}

// rationed reports whether stops may be a quota's.
func (s *stutter) rationed() bool { return s.halts && !s.contended }

// tolerance is how far behind it may fall. A quota's stops are over once the relay has shed, so they get longer.
func (s *stutter) tolerance() time.Duration {
	if s.rationed() {
		return link.HaltingLease
	}
	return link.Lease
}

// SetHalting says whether a CPU quota may stop the relay at any moment. Its links then bear with longer silences.
func (h *health) SetHalting(now mono.Time, halts bool) {
	h.detector.stutter.halts = halts
	h.stretchLinks(now, now)
}

// SetContended says whether the relay halts for want of a core, and not for a quota. Its waits are known, so they excuse no other stop.
func (h *health) SetContended(contended bool) { h.detector.stutter.contended = contended }

// noteArrival takes a packet that a link has accepted. One that came in the midst of a stop shows that the stop was not the peer's too.
func (h *health) noteArrival(now, arrived mono.Time, from *Peer) {
	if arrived.Sub(h.lastSettle) >= stopGap/2 && now.Sub(arrived) >= tick/2 && !from.OnTrunk() {
		h.detector.stutter.outrun = true
	}
}

// compare asks whether most neighbours stutter too. While none has said, the last answer stands.
func (s *stutter) compare(now mono.Time, peers []*Peer) {
	var live, steady int
	for _, p := range peers {
		reports := !p.OnTrunk() && p.report != nil
		if !p.Link.Alive(now) || !p.greeted && !reports {
			continue
		}
		live++
		if p.greeted && !p.theirs.draining || reports && !p.report.status.draining {
			steady++
		}
	}
	if live > 0 {
		s.shared = 2*steady < live
	}
}

// alone reports whether the relay stutters while others could do better. They get a tick to say that they cannot,
// unless one has run while it stood, or its next turn may be long in coming: it is far behind, or its last stop outlasted its links.
func (s *stutter) alone(now mono.Time) bool {
	sure := now.Sub(s.since) >= tick || s.outrun || s.behind > 2*link.Lease || s.wokeAt == s.lastStop
	return s.since != 0 && sure && !s.shared
}
