package main

import "slices"

// session is what one client has been promised so far.
type session struct {
	*Person
	acked           uint64 // the highest view
	joined, leaving bool
	cell            int   // the region where it began
	standIns        []int // the regions that were in reach, if that one was not
	began           T
	views           map[uint64]string
}

// request is one that a client sent, with its session as it then was.
type request struct {
	Logged
	acked           uint64
	joined, replied bool
}

// reads reports whether its acknowledgement must have the saved view.
func (r *request) reads() bool { return r.M.Type == "recall" || r.M.Type == "join" && r.joined }

// checkRequests wants one reply to each request in 3 s, and every acknowledged view to be held.
func (c *checker) checkRequests(p *Person) {
	s, requests := &session{Person: p, views: map[uint64]string{}}, map[[2]uint64]*request{}
	for _, l := range p.Log {
		key := [2]uint64{uint64(l.Conn), l.M.ID}
		if l.Out {
			requests[key] = c.sent(s, l)
			continue
		}
		if l.M.Type == "closed" || l.M.Type == "refused" {
			c.judgeLoss(s, l)
		}
		if l.M.Type != "ack" && l.M.Type != "refused" {
			continue
		}
		r := requests[key]
		if r == nil || r.replied || l.M.Type == "refused" && l.M.Reason == "" {
			c.violate("explicit_refusal", l.At, "%s: a second or reasonless reply: %s", p, asJSON(l.M))
			continue
		}
		r.replied = true
		c.judgeWait(p, r.Logged, l.At)
		if l.M.Type == "ack" {
			c.judgeAck(s, r, l)
		} else if r.reads() && l.M.Reason == "no_quorum" && !s.leaving {
			c.judgeNoQuorum(s, r, l)
		}
	}
	for _, r := range requests {
		if !r.replied {
			c.judgeWait(p, r.Logged, p.Conns[r.Conn].To)
		}
	}
}

func (c *checker) sent(s *session, l Logged) *request {
	if l.M.Type == "join" && l.M.Resume == "" {
		s.acked, s.joined, s.cell = 0, false, regionOf(s.Conns[l.Conn].Relay)
		s.began, s.standIns = l.At, c.standInsFor(s.Conns[l.Conn].Relay, l.At)
	}
	s.leaving = s.leaving || l.M.Type == "leave"
	if l.M.View != nil {
		s.views[l.M.View.Version] = asJSON(l.M.View)
	}
	return &request{Logged: l, acked: s.acked, joined: s.joined}
}

func (c *checker) judgeLoss(s *session, l Logged) {
	c.counts[l.M.Type+" "+l.M.Reason]++
	if l.M.Reason == "ended" && s.joined && !s.leaving && !c.shutOut(s.Person, l.At) || l.M.Reason == "bad_token" || l.M.Reason == "superseded" && l.M.ID <= 1 {
		c.violate("acks_survive", l.At, "%s: its acknowledged session is %s as %s on %s", s.Person, l.M.Type, l.M.Reason, relayName(s.Conns[l.Conn].Relay))
	}
}

func (c *checker) judgeNoQuorum(s *session, r *request, l Logged) {
	c.Checked["acks_survive"]++
	oneDown := slices.ContainsFunc(c.throughout(r.At-limit, l.At), func(n *network) bool { return n.down[0] || n.down[1] })
	if c.Regions*perRegion == 2 && oneDown && r.M.View != nil && r.M.View.Version > r.acked {
		return // half of a pair saves no change, and this join has one
	}
	relay := s.Conns[l.Conn].Relay
	if !slices.ContainsFunc(c.cells(s, l.At), func(region int) bool { return c.cellOut(region, relay, r.At-limit, l.At) }) {
		c.violate("acks_survive", l.At, "%s: a needless no_quorum on %s for a %s of %s, whose cell in %s was in reach", s.Person, relayName(relay), r.M.Type, stamp(r.At), regionName(s.cell))
	}
}

// cells are the regions where a session may be saved: where it began, or where it was when most of such a cell came back without their disks.
// One that began on a stand-in follows its client once a fault has ended.
func (c *checker) cells(s *session, at T) []int {
	regions := []int{s.cell}
	if s.standIns != nil {
		regions = slices.Clone(s.standIns)
	}
	for _, f := range c.Faults {
		lost := 0
		for i, disk := range f.Disks {
			lost += int(bit(disk != "kept" && slices.Contains(regions, regionOf(f.Relays[i])), 0))
		}
		for _, k := range s.Conns {
			follows := s.standIns != nil && f.To > s.began-limit && k.overlaps(f.To, at)
			if f.To < at && (follows || lost >= 2 && k.overlaps(f.To, f.To+rulingSpreads)) {
				regions = append(regions, regionOf(k.Relay))
			}
		}
	}
	return regions
}

// standInsFor lists the regions that may save a relay's new session in place of its own.
func (c *checker) standInsFor(relay int, at T) (regions []int) {
	outAt := func(region int, at T) bool { return c.cellOut(region, relay, at, at) }
	for region := range c.Regions {
		if c.cellOut(regionOf(relay), relay, at-limit, at) && (!outAt(region, at) || !outAt(region, at-limit)) {
			regions = append(regions, region)
		}
	}
	return regions
}

func (c *checker) judgeAck(s *session, r *request, l Logged) {
	if !s.Sender && r.reads() {
		c.Checked["acks_survive"]++
		if r.M.Type == "join" && r.M.View == nil {
			c.counts["resumes with the token alone"]++
		}
		if held := l.M.View; held == nil || held.Version < r.acked || asJSON(held) != s.views[held.Version] {
			c.wrong("acks_survive", l.At, "%s: %s found %s, but view %d was acknowledged", s.Person, r.M.Type, asJSON(held), r.acked)
		}
	}
	s.joined = s.joined || r.M.Type == "join"
	if r.M.View != nil {
		s.acked = max(s.acked, r.M.View.Version)
	}
}

func (c *checker) judgeWait(p *Person, r Logged, until T) {
	c.Checked["explicit_refusal"]++
	if relay := p.Conns[r.Conn].Relay; until-r.At > limit && !c.pausedUnder(p, r.At, until) {
		c.violate("explicit_refusal", r.At, "%s: %s %d on %s had no reply for %v", p, r.M.Type, r.M.ID, relayName(relay), (until - r.At).Round(ms))
	}
}

// pausedUnder reports whether a stubborn client sat on a stopped relay, which owes it nothing.
func (c *checker) pausedUnder(p *Person, from, to T) bool {
	return p.Stubborn && slices.ContainsFunc(c.Faults, func(f Fault) bool {
		return f.Kind == "pause" && f.hits(p.relayAt(f.From)) && f.overlaps(from, to)
	})
}
