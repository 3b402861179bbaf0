package quorum

import (
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

const (
	// firstTimeout is used until a round trip has been measured.
	firstTimeout = 100 * time.Millisecond
	// minTimeout is above a usual fsync, which is part of the round trip.
	minTimeout = 25 * time.Millisecond
	// maxTimeout gives every operation several tries, even where the round trip is longer.
	maxTimeout = 250 * time.Millisecond

	// burst is how many requests another relay gets in one sendInterval: about 80 kB, as in a large keyframe.
	burst = 512
	// A peer that has not answered for silence gets only a packet of requests every probeInterval.
	silence       = 1500 * time.Millisecond
	probeBurst    = 8
	probeInterval = 100 * time.Millisecond
)

// ticket stamps a request with the instant that it was sent. Tickets rise strictly and start at
// random, so an answer cannot pass for that to a later request, or to another process's.
type ticket uint64

// peer is another relay, or this one as a member of its own cells.
type peer struct {
	id       cluster.RelayID
	self     bool // so nothing on the way to it overflows, or is lost
	boot     uint32
	bootSeen ticket    // when boot last changed; zero if the peer was never heard
	ageZero  mono.Time // when its age was zero
	pulledBy uint32    // the boot whose recovery was served last
	pulledAt ticket    // when that changed
	running  uint32    // the boot that has answered a request sent since then, if any
	merge    *merge    // nil unless it shares a cell with this relay

	met     bool // it has been heard since it has shared one
	skipped age  // the most that this boot has stated
	failing bool // its disk is
	heardAt mono.Time
	// answeredAt is when the latest request that it has answered was sent. The answer may have waited out a pause.
	answeredAt mono.Time

	rtt, rttSpread    time.Duration
	unanswered        mono.Time // the first request since it was last heard
	cutOffAt          mono.Time // when no path last led to it, or zero if it has been heard since
	takesPledgesUntil mono.Time // it has shown that it does, and is taken to until then
	slowUntil         mono.Time // see spared
	refill            mono.Time
	allowance         int

	withdrawals map[uint32]ticket // the latest from each boot; a pledge that was sent before it is void

	gossip    gossip
	outbox    outbox
	held      [2]outbox // answers that wait for a commit, by whether its number is even or odd
	assembler assembler
}

func (p *peer) ageAt(now mono.Time) age { return ageOf(now.Sub(p.ageZero)) }

// trim frees the buffers that are idle, which a burst may have made large.
func (p *peer) trim() {
	for _, box := range []*outbox{&p.outbox, &p.held[0], &p.held[1]} {
		if len(box.ends) == 0 {
			*box = outbox{}
		}
	}
}

// measure smooths round trips as in RFC 6298.
func (p *peer) measure(rtt time.Duration) {
	rtt = min(max(rtt, time.Microsecond), silence)
	if p.rtt == 0 {
		p.rtt, p.rttSpread = rtt, rtt/2
		return
	}
	p.rttSpread += ((p.rtt - rtt).Abs() - p.rttSpread) / 4
	p.rtt += (rtt - p.rtt) / 8
}

// timeout is how long to wait for an answer after this many fruitless tries.
func (p *peer) timeout(tries int) time.Duration {
	timeout := firstTimeout
	if p.rtt != 0 {
		timeout = max(p.rtt+max(4*p.rttSpread, p.rtt/4), minTimeout)
	}
	if p.self {
		timeout = max(timeout, firstTimeout)
	}
	return min(timeout<<min(tries, 4), maxTimeout)
}

// admit reports whether one more request may go now. If not, p.refill is when to ask again.
func (p *peer) admit(now mono.Time) bool {
	if now >= p.refill {
		p.allowance, p.refill = burst, now.Add(sendInterval)
		if p.unanswered != 0 && now.Sub(p.unanswered) > silence {
			p.allowance, p.refill = probeBurst, now.Add(probeInterval)
		}
	}
	if p.allowance == 0 {
		return false
	}
	if !p.self {
		p.allowance--
	}
	if p.unanswered == 0 {
		p.unanswered = now
	}
	return true
}

// retry times the repeats of one request.
type retry struct {
	due   mono.Time
	tries int
}

// ready reports whether the request should go to p now, and if so counts it as sent.
func (r *retry) ready(now mono.Time, p *peer) bool {
	if now < r.due || !p.admit(now) {
		return false
	}
	r.due = now.Add(p.timeout(r.tries))
	r.tries++
	return true
}

// next is when to call ready again.
func (r *retry) next(p *peer) mono.Time {
	if p.allowance == 0 {
		return max(r.due, p.refill)
	}
	return r.due
}

// peerSet has the relays that this one has dealt with, and itself.
type peerSet struct {
	config *Config
	all    []*peer // in order of first contact
	byID   map[cluster.RelayID]*peer
	asSelf func(mono.Time, *peer) // fills in this relay's own
}

func (s *peerSet) get(now mono.Time, id cluster.RelayID) *peer {
	p := s.byID[id]
	if p == nil {
		p = &peer{id: id, ageZero: now}
		if id == s.config.Self {
			s.asSelf(now, p)
		}
		s.byID[id] = p
		s.all = append(s.all, p)
	}
	return p
}

func (s *peerSet) heard(cell *Cell) int {
	return cell.count(func(member cluster.RelayID) bool {
		p := s.byID[member]
		return p != nil && p.bootSeen != 0
	})
}

// mostOf reports whether a majority of a cell is in reach, and passes a test.
func (s *peerSet) mostOf(now mono.Time, cell Cell, test func(*peer) bool) bool {
	return cell.count(func(member cluster.RelayID) bool {
		p := s.get(now, member)
		return (member == s.config.Self || p.inReach(now)) && test(p)
	}) >= cell.majority()
}
