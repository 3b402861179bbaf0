package clientcore

import (
	"cmp"
	"slices"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// putOff leaves a relay that is cut off too until the home has had its time to recover. Of those the client then takes
// the first in its list, as all the home's clients do, so that they stay together. No other region is tried before the home's.
func (c *Client) putOff(conn ConnID, relay protocol.Relay, now mono.Time) {
	s := &c.search
	s.putOff = append(s.putOff, relay.URL)
	if s.second.URL == "" || c.relays.index(relay) < c.relays.index(s.second) {
		s.second = relay
	}
	if relay.Region != c.home.relay.Region {
		c.failAttempt(conn, errNoBetter, now)
		return
	}
	c.stopSearch(errNoBetter)
	s.mode, s.second, s.nextDial = inRounds, relay, s.choosyUntil
	c.schedule()
}

// keepsToRegion reports whether a stranded home is to be left only for a neighbour. While it reaches other regions
// their senders stay where they are, so the client keeps to its region unless that has no room, or no other relay.
func (c *Client) keepsToRegion() bool {
	h := c.home
	return c.state() == stranded && h.company.Regions > 1 && c.search.refusal == nil && c.relays.hasNeighbour(h.relay)
}

// homeOutdoes reports whether a stranded home is still a better place than another relay.
func (c *Client) homeOutdoes(relay protocol.Relay, company protocol.Company) bool {
	h := c.home
	return company.Relays < h.company.Relays || relay.Region != h.relay.Region && c.keepsToRegion()
}

// isOnlyChoice reports whether this round has nothing else left than the home that was just lost.
func (c *Client) isOnlyChoice(conn ConnID) bool {
	s := &c.search
	return !c.hasUntried() &&
		!slices.ContainsFunc(s.attempts, func(other attempt) bool { return other.id != conn && other.relay.URL != s.left })
}

// weighLastResort takes a stranded relay's Hello. If nothing else is left, the last resort is that relay.
// It reports false if it is rather one that is as good, and nearer.
func (c *Client) weighLastResort(from attempt) bool {
	s, near := &c.search, c.relays.isNear(from.relay)
	s.metStrandedNear = s.metStrandedNear || near
	if from.leftOver && !near {
		s.allowAgain(from.relay.URL)
		return false
	}
	if s.lastResort || c.served() || !c.established || !c.isOnlyChoice(from.id) {
		return true
	}
	s.lastResort = true
	if s.metStrandedNear && !near {
		s.tried, s.knockAt = []string{from.relay.URL}, 0
		return false
	}
	return true
}

// waives reports whether the client joins a relay in spite of its Hello's reason.
func (c *Client) waives(hello *protocol.Message) bool {
	switch hello.Reason {
	case protocol.Stranded:
		return c.search.lastResort || c.state() == stranded && hello.Company.Relays > c.home.company.Relays
	case protocol.Overloaded: // it refuses only new attendees
		return !c.config.receives() || c.state().displaced() || c.promised && c.search.lastResort
	case protocol.Full: // those who only send are counted apart, and a resume takes the place of its session's last connection
		return !c.config.receives() || c.resume != "" && hello.Relay != nil && hello.Relay.Name == c.heldOn
	default:
		return false
	}
}

// passOver takes a Hello's refusal. A first join dials no more of a region that is shut.
func (c *Client) passOver(from attempt, hello *protocol.Message, now mono.Time) {
	if hello.Shut && !c.established {
		c.search.tried = append(c.search.tried, c.relays.urlsIn(from.relay.Region)...)
	}
	c.failAttempt(from.id, refusalOf(hello), now)
}

// unsettled reports whether a relay may lack some of the meeting for now.
func unsettled(hello *protocol.Message) bool { return hello.Starting || hello.Apart }

// weighStanding says why a relay that is at best a last resort is passed over, if that is plain already. One that has
// just woken from a stop is such a relay too: it may well be the home that went silent, and be about to again.
func (c *Client) weighStanding(from attempt, hello *protocol.Message, now mono.Time) error {
	stalled := c.established && hello.Company.Relays == 0 && hello.Company.Regions > 0
	switch {
	case c.avoids(from.relay, now):
		return errMediaCut
	case c.desiredState.backstage != 0 && !hello.HasBackstage:
		return &Refusal{Reason: protocol.Full, Detail: "the relay is of a release that has no backstage"}
	case c.config.HTTPS && !hello.HasHTTPS && hello.Relay != nil:
		return errNoHTTPS
	case hello.Reason != protocol.Stranded && !stalled:
	case !c.weighLastResort(from):
		return errNoBetter
	case stalled && !c.search.lastResort && (hello.Reason == "" || c.waives(hello)):
		return &Refusal{Reason: protocol.Stranded, Detail: "the relay has just stalled"}
	}
	return nil
}

// handleGreeting takes an attempt's first message, and reports whether its relay is now the home.
func (c *Client) handleGreeting(conn ConnID, hello *protocol.Message, now mono.Time) bool {
	c.followSilence(now)
	s := &c.search
	index := s.find(conn)
	if index < 0 || hello.Type == protocol.Move { // a call may cross the ping of a spare
		return false
	}
	winner := s.attempts[index]
	if winner.hello != nil && hello.Type == protocol.Pong {
		hello = winner.hello
	}
	if winner.purpose == asRival && !s.placement.outdoes(winner, hello, now) {
		c.failAttempt(conn, errNoBetter, now)
		return false
	}
	if winner.purpose == asRival {
		c.relays.region, c.relays.learned = hello.Relay.Region, true
	}
	if hello.Relay != nil {
		winner.relay = *hello.Relay
		s.tried = append(s.tried, winner.relay.URL)
		c.relays.learn(hello, s.attempts[index].relay.URL, c.random)
	}
	if why := c.weighStanding(winner, hello, now); why != nil {
		c.failAttempt(conn, why, now)
		return false
	}
	rescue, advised := c.state() == stranded, s.mode == onAdvice
	if c.redirect(winner, hello, now) {
		return false
	}
	switch {
	case hello.Reason != "" && !c.waives(hello):
		c.passOver(winner, hello, now)
		return false
	case (advised || winner.purpose == asAdvised) && unsettled(hello), c.isDetour(winner, now),
		rescue && (hello.Starting || c.homeOutdoes(winner.relay, hello.Company)):
		c.failAttempt(conn, errNoBetter, now)
		return false
	case rescue && hello.Apart && now < s.choosyUntil:
		c.putOff(conn, winner.relay, now)
		return false
	case c.served() && c.home.isEnding():
		c.failAttempt(conn, errStaying, now)
		return false
	case hello.Type != protocol.Hello:
		c.failAttempt(conn, errNoHello, now)
		return false
	}
	s.attempts, s.placement.rivals, s.second = slices.Delete(s.attempts, index, index+1), nil, protocol.Relay{}
	c.stopSearch(errLostRace)
	winner.took = cmp.Or(winner.took, now.Sub(winner.dialed))
	c.roundTrip = min(winner.took/helloTrips, maxRoundTrip)
	c.join(winner, hello, advised, now)
	c.schedule()
	return true
}
