package mesh

import (
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/sys/mono"
)

// A link of the region that is in doubt beats each leastQuick, or each quickPerRelay for each relay of a large one.
const leastQuick, quickPerRelay = 10 * time.Millisecond, time.Millisecond

// redialSpan is how long a relay that loses nine packets in ten may miss all its neighbours' dials.
const redialSpan = 5 * time.Second

// survey is the detector's round over the links.
type survey struct {
	dueAt     mono.Time
	dropped   uint64    // Config.Dropped at the last round
	dialledAt mono.Time // by a relay of the region
	probation probation
	lan       lanWatch
	replaced  bool // others can take this relay's clients
}

// surveyLinks measures every link, tells the neighbours of those in doubt, and counts their votes.
func (h *health) surveyLinks(now mono.Time) {
	s := &h.detector.survey
	if now < s.dueAt {
		return
	}
	s.dueAt = now - now%mono.Time(round) + mono.Time(round)
	h.sampleLinks(now)
	share := 1.0
	if s.probation.fault != 0 {
		share = 0.5 // so that a fault near the limits does not come and go
	}
	var region, trunks votes
	for _, p := range h.peers {
		switch {
		case p.gauge.rtt == 0:
		case !p.OnTrunk():
			h.compare(p)
			region.add(&p.gauge, quality{}, share)
		case now >= p.trunk.lowBandwidthUntil: // a low-bandwidth trunk has no room for readings
			h.compare(p)
			if p.gauge.theirs.usual.rtt != 0 {
				trunks.add(&p.gauge, p.gauge.theirs.usual, share)
			} else if p.gauge.theirsAt == 0 {
				trunks.sound++ // neither end has any doubt
			}
		}
	}
	found, links := judgeLinks(region, trunks)
	if s.replaced && region.sound == 0 && now.Sub(s.dialledAt) < redialSpan {
		return // its neighbours run, and it is too bad to keep links with them
	}
	if s.probation.fault == greyLinks && len(region.against) > region.sound { // fewer votes keep it out than put it out
		found, links = greyLinks, region.against
	}
	s.probation.follow(now, found, links)
	grey, fit := h.sortPart()
	s.lan.follow(region, grey != 0)
	if s.probation.fault != greyLinks {
		s.replaced = false
	} else if !s.replaced || now.Sub(h.partSince) >= redialSpan { // a grey relay loses neighbours for moments
		s.replaced = mayLeave(h.self, grey, fit, h.roster.regions[h.self.Region])
	}
}

// sampleLinks ends a round in each gauge. One in which the relay stood still, or its socket overflowed, says nothing of any path.
func (h *health) sampleLinks(now mono.Time) {
	s, starved := &h.detector.survey, now.Sub(h.detector.silence.ranFrom) < round
	if h.config.Dropped != nil {
		dropped := h.config.Dropped()
		s.dropped, starved = dropped, starved || dropped != s.dropped
	}
	for _, p := range h.peers {
		sample := p.Link.TakeSample()
		if starved {
			sample = link.Sample{}
		}
		p.gauge.add(now, sample)
	}
}

// compare sends a neighbour a reading, if either end doubts their link.
func (h *health) compare(p *Peer) {
	g := &p.gauge
	mine := reading{loss: g.loss, sure: g.sure, path: g.proved()}
	if p.OnTrunk() {
		mine.usual = h.usualBeside(p)
		mine.doubts = g.sure >= greyLoss || mine.usual.rtt != 0 && quality{rtt: g.rtt}.exceeds(mine.usual, 0.5)
	} else {
		mine.doubts = quality{g.loss, g.rtt}.exceeds(quality{}, 0.5)
		p.Link.Quicken(0)
		if g.seen().loss >= greyLoss/2 {
			p.Link.Quicken(max(leastQuick, quickPerRelay*time.Duration(h.part.count())))
		}
	}
	if mine.doubts || g.theirs.doubts {
		mine.usual = h.usualBeside(p)
		p.Link.SendMessage(mine.marshal(), link.Lazy)
	}
}

// usualBeside is the quality of this relay's other links into a neighbour's region.
func (h *health) usualBeside(p *Peer) quality {
	others := make([]quality, 0, standbys*4)
	for _, other := range h.peers {
		if other != p && other.Region == p.Region && other.gauge.rtt != 0 {
			others = append(others, other.gauge.seen())
		}
	}
	return median(others)
}

// sortPart returns the relays of the part that say that they are grey, and those that could take their clients.
func (h *health) sortPart() (grey, fit places) {
	for relay := range h.roster.each(h.self.Region, h.part) {
		if status := h.statusOf(relay); status.grey {
			grey |= relay.only()
		} else if status.stays() {
			fit |= relay.only()
		}
	}
	return grey, fit
}
