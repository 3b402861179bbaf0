package mesh

import (
	"cmp"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/sys/mono"
)

// Health is how well a relay does its work. Each states its own in its status, and only the difference counts: a sick relay
// gives its trunks and clients to neighbours that are much better, and sheds if it has none. So nobody moves while all are short.
type Health uint8

// The values of Health, from the best. They cross links.
const (
	well       Health = iota
	recovering        // it keeps up, but was behind or out lately, or has little CPU to spare
	short             // of CPU, and it keeps up
	crowded           // it waits for cores, as the other relays of its machine do
	grey              // see judgeLinks
	lagging           // see lag
	stopping          // its process is stopped again and again, for longer than it runs
)

const (
	// A relay that lags gives its neighbours lagVote to say that they are short too. If most were lately, they get waryVote,
	// since relays with a mild quota lag in turns. If most are now, the rest get lateVote.
	lagVote, waryVote, lateVote = tick, 4 * tick, 8 * tick
	// leastOut lets its work leave, though it keeps up as soon as some has.
	leastOut = time.Second
	// A relay is recovering for leastRecovery. That doubles if it is out again after that and within relapseSpan, up to mostProbation.
	leastRecovery = 10 * time.Second
	// callEvery spaces the calls for a sick neighbour's clients.
	callEvery = tick
	// A lost region's clients are called for regionCalls. By then they are looking by themselves.
	regionCalls = 5 * tick
)

// rank is where a relay stands among its neighbours.
type rank struct {
	health Health
	out    bool // others can do its work better, and get it all

	stopsAt  mono.Time // since when it has been stopping
	betterAt mono.Time // since when a neighbour has been much better, or zero
	// outrun says that a neighbour in the region was running in the midst of a stop.
	outrun bool
	shared bool // at its last stop most of its neighbours were stopping too
	spell  spell

	calls []Call
}

// Call names a neighbour that is silent or lags, or else a region with which no link is left. Their clients should be called here.
type Call struct{ Name, Region string }

// judge ends a turn's evidence.
func (h *health) judge(now mono.Time) {
	d := &h.detector
	r, l := &d.rank, &d.lag
	found, wasOut := l.health(now), r.out
	if r.out && r.health == lagging && now.Sub(l.lastAt) < leastOut {
		found = max(found, lagging)
	}
	if d.survey.probation.fault == greyLinks {
		found = max(found, grey)
	}
	switch found {
	case stopping:
		r.out = h.stopsAlone(now)
	case lagging:
		r.out = r.out || h.lagsAlone(now)
	default:
		r.betterAt, r.out, r.shared, r.outrun = 0, false, false, r.outrun && l.stopped > 0
	}
	r.out = r.out || d.survey.replaced
	if r.out && !wasOut && !r.spell.lasts(now) { // or it is still the same sickness
		r.spell.begin(now, leastRecovery)
	}
	if r.out {
		r.spell.endedAt = now
	} else if r.spell.lasts(now) {
		found = max(found, recovering)
	}
	r.health, h.changed = found, h.changed || found != r.health
}

// lagsAlone reports whether a neighbour keeps up, and has had the time to say otherwise.
func (h *health) lagsAlone(now mono.Time) bool {
	r := &h.detector.rank
	vote := h.voteOn(h.self)
	if vote == 0 {
		r.betterAt = 0
		return false
	}
	r.betterAt = cmp.Or(r.betterAt, now)
	return h.detector.lag.lastAt == now && now.Sub(r.betterAt) >= vote
}

// voteOn is how long a relay of the region may lag before it is out, or zero if no other keeps up.
// Only a quota makes a relay stop pictures, so then even one that waits for a core now and then is a better place.
func (h *health) voteOn(sick *Relay) time.Duration {
	var relays, fit, fittest int
	anyPlays := sick == h.self && h.detector.lag.stopsPictures
	for relay := range h.roster.each(h.self.Region, h.part) {
		relays++
		health, serves, waits := h.detector.rank.health, !h.Draining(), false
		if p := h.peerOf(relay); relay != h.self {
			serves = p != nil && p.report != nil && !p.Link.Overdue(h.lastSettle)
			if serves {
				status := &p.report.status
				health, serves, waits = status.health, status.stays(), status.health == crowded && status.crowded && !status.swamped
			}
		}
		if relay != sick && serves && (health <= recovering || waits && anyPlays) {
			fit++
			if health == well {
				fittest++
			}
		}
	}
	switch {
	case fit == 0:
		return 0
	case 2*fittest >= relays:
		return lagVote
	case 2*fit >= relays:
		return waryVote
	}
	return lateVote
}

// stopsAlone reports whether most neighbours, of any region, are not stopping. While none has said, the last answer stands.
// They get a tick to say that they are, unless one has run while it stood, or its next turn may be long in coming.
func (h *health) stopsAlone(now mono.Time) bool {
	r, l := &h.detector.rank, &h.detector.lag
	var live, steady int
	for _, p := range h.peers {
		reports := !p.OnTrunk() && p.report != nil
		if !p.Link.Alive(now) || !p.greeted && !reports {
			continue
		}
		live++
		if p.greeted && !p.theirs.draining || reports && p.report.status.stays() {
			steady++
		}
	}
	if live > 0 && now.Sub(l.lastAt) < stopGap {
		r.shared = 2*steady < live
	}
	if r.health != stopping {
		r.stopsAt = now
	}
	sure := r.out || now.Sub(r.stopsAt) >= tick || r.outrun || l.stopped > 2*link.Lease || l.wokeAt == now
	return sure && !r.shared && len(h.roster.byID) > 1
}

// noteArrival takes a packet that a link has accepted. One that came in the midst of a stop shows that the stop was not the peer's too.
func (h *health) noteArrival(now, arrived mono.Time, from *Peer) {
	if arrived.Sub(h.lastSettle) >= stopGap/2 && now.Sub(arrived) >= tick/2 && !from.OnTrunk() {
		h.detector.rank.outrun = true
	}
}

// watchNeighbours acts for those that may have no CPU to act for themselves. Only a relay with CPU to spare can judge,
// but any that keeps up calls the clients of one that is out.
func (h *health) watchNeighbours(now mono.Time) {
	r := &h.detector.rank
	if r.health > crowded || h.Draining() {
		return
	}
	judges := r.health <= recovering
	for _, p := range h.peers {
		if p.OnTrunk() || p.report == nil {
			continue
		}
		status := &p.report.status
		silent := judges && p.Link.Overdue(now) && !status.crowded
		// A trunk that moves costs every stream a keyframe, so it waits out the ordinary lease, though never the longer one.
		if silent && status.busy && h.inherits(p) && now.Sub(p.Link.LastHeard()) >= link.Lease {
			h.suspect(now, p)
		}
		lags := status.health >= lagging && (!status.stays() || judges && h.voteOn(p.Relay) == lagVote)
		if (silent || lags) && now.Sub(p.calledAt) >= callEvery {
			p.calledAt, r.calls = now, append(r.calls, Call{Name: p.Name})
		}
	}
	if judges {
		h.watchRegions(now)
	}
}

func (h *health) watchRegions(now mono.Time) {
	r := &h.detector.rank
	for _, t := range h.trunks {
		if len(t.pairs) > 0 {
			t.linkedAt = now
		} else if t.linkedAt != 0 && now.Sub(t.linkedAt) < regionCalls && now.Sub(t.calledAt) >= callEvery {
			t.calledAt, r.calls = now, append(r.calls, Call{Region: h.roster.names[t.far]})
		}
	}
}

// TakeCalls returns those that have become due since the last call.
func (h *health) TakeCalls() (sick []Call) {
	sick, h.detector.rank.calls = h.detector.rank.calls, nil
	return sick
}

// Recovering reports whether this relay was out lately, and has a neighbour that had better get new clients.
func (h *health) Recovering(now mono.Time) bool {
	if !h.detector.rank.spell.lasts(now) {
		return false
	}
	for _, p := range h.peers {
		if !p.OnTrunk() && p.report != nil && p.report.status.health == well && !p.report.status.draining {
			return true
		}
	}
	return false
}

// spell is how long a fault is held against a relay.
type spell struct {
	length  time.Duration
	endedAt mono.Time
}

func (s *spell) lasts(now mono.Time) bool { return s.endedAt != 0 && now.Sub(s.endedAt) < s.length }

func (s *spell) begin(now mono.Time, least time.Duration) {
	if s.endedAt != 0 && now.Sub(s.endedAt) < relapseSpan {
		s.length = min(2*s.length, mostProbation)
	} else {
		s.length = least
	}
}
