package clientcore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// A relay that has not said Hello within stagger and helloTrips round trips gets a rival. A paused
	// relay's kernel accepts the connection, so only the time tells.
	stagger    = 60 * time.Millisecond
	helloTrips = 2 // TCP and the WebSocket upgrade
	// Beyond freeRivals at a time, the relays are more likely all slow than all paused, and the stagger doubles with each.
	freeRivals, mostDoublings = 4, 2
	// roundGrace is how long the last attempts of a round get before the round counts as failed.
	roundGrace = 600 * time.Millisecond
	// helloTimeout ends an attempt. It covers TLS from the far side of the world, with a loss.
	helloTimeout = 3 * time.Second
	// After a failed round the client waits one to two roundPauses, and then leaves retrySpacing
	// between dials, so that a cluster that is starting again is not flooded.
	roundPause   = 200 * time.Millisecond
	retrySpacing = 30 * time.Millisecond
	// A round that goes on to far relays is slow, so a client with no home tries a near one again this often.
	knockEvery = 150 * time.Millisecond
	// choosySpan is how long a client with a stranded home passes over relays that are cut off too.
	choosySpan = 300 * time.Millisecond
	// A relay holds a join for over 2 s while it fetches a key, so this many more tries outlast its slowest fetch.
	fetchRetries = 2
)

var (
	errNoHello  = errors.New("the relay did not say hello")
	errNoBetter = errors.New("the relay does not reach the cluster either")
	errLostRace = errors.New("another relay answered first")
)

// searchMode is what a search is doing.
type searchMode uint8

const (
	idle     searchMode = iota // or it stands still, while a Join is under way
	inRounds                   // each of which tries every relay once
	onAdvice                   // it makes one attempt, and the home will keep the client too
)

// search looks for a relay. It goes on if a Join fails, and is cleared when one succeeds.
type search struct {
	mode searchMode
	round
	attempts    []attempt
	nextDial    mono.Time
	choosyUntil mono.Time
	second      protocol.Relay // the best that has been put off until then
	failure     error          // the last of any kind
	placement   placement
}

// round is what a search forgets once every relay has had its turn.
type round struct {
	retrying bool // an earlier one has failed
	// lastResort marks a round that accepts a stranded or overloaded relay. It follows one in which all refused.
	lastResort bool
	// knockAt is zero until the nearest region has failed, or left its dials unanswered. From then on the others come first.
	knockAt mono.Time

	left      string   // the URL of the last home
	tried     []string // URLs
	putOff    []string // those of them that wait for choosyUntil
	refetched int      // tries that awaitFetch has added

	metStranded, metStrandedNear, metOverloaded bool

	refusal  error // the last, but for stranded relays
	badToken error // by which a relay has refused the token
}

// allowAgain counts a relay as untried.
func (r *round) allowAgain(urls ...string) {
	r.tried = slices.DeleteFunc(r.tried, func(url string) bool { return slices.Contains(urls, url) })
}

// purpose is why a relay is dialled.
type purpose uint8

const (
	inTurn    purpose = iota
	asAdvised         // another relay prefers it, whose news may be old
	asKnock           // it is near, and may be back
	asRival           // to show whether its region is nearer
)

func (p purpose) takesTurn() bool { return p == inTurn || p == asAdvised }

// attempt is a WebSocket that has not said Hello yet.
type attempt struct {
	id      ConnID
	relay   protocol.Relay
	purpose purpose
	dialed  mono.Time
	// leftOver marks one from before a last resort's round, in which a stranded relay of the nearest region will come first.
	leftOver bool
	// A spare has said Hello already, which took so long.
	hello *protocol.Message
	took  time.Duration
}

func (s *search) deadline() mono.Time {
	if s.mode == idle {
		return mono.Never
	}
	deadline := min(s.nextDial, cmp.Or(s.knockAt, mono.Never), s.placement.deadline())
	if s.second.URL != "" {
		deadline = min(deadline, s.choosyUntil)
	}
	if len(s.attempts) > 0 {
		return min(deadline, s.attempts[0].dialed.Add(helloTimeout))
	}
	return deadline
}

// startSearch looks for another relay than the home, which may still be serving.
func (c *Client) startSearch(from protocol.Relay, now mono.Time) {
	c.beginRounds(from, now)
	c.useSpare(now)
}

func (c *Client) beginRounds(from protocol.Relay, now mono.Time) {
	c.search = search{mode: inRounds, round: round{left: from.URL}, nextDial: now, choosyUntil: now.Add(choosySpan), attempts: c.search.attempts}
	c.markBusyRelays()
}

// markBusyRelays keeps a round from dialling the relays that the client is connected to already.
func (c *Client) markBusyRelays() {
	s := &c.search
	for _, pending := range s.attempts {
		s.tried = append(s.tried, pending.relay.URL)
	}
	if c.served() {
		s.tried = append(s.tried, c.home.relay.URL)
	}
}

// stopSearch hangs up on all attempts. Their relays count as untried.
func (c *Client) stopSearch(why error) {
	s := &c.search
	attempts := s.attempts
	s.mode, s.attempts = idle, nil
	for _, pending := range attempts {
		s.allowAgain(pending.relay.URL)
		c.transport.Hangup(pending.id, why)
	}
}

// endSearch is for a home that is kept after all.
func (c *Client) endSearch() {
	c.stopSearch(errStaying)
	c.search = search{}
}

func (c *Client) advanceSearch(now mono.Time) {
	s := &c.search
	for len(s.attempts) > 0 && now.Sub(s.attempts[0].dialed) >= helloTimeout {
		c.dropAttempt(0, errNoHello, now)
	}
	if s.mode == onAdvice && len(s.attempts) == 0 {
		*s = search{}
	}
	if relay := s.second; s.mode != idle && relay.URL != "" && now >= s.choosyUntil {
		c.stopSearch(errNoBetter)
		s.mode, s.second, s.nextDial = inRounds, protocol.Relay{}, now.Add(roundGrace)
		// Should that one fail, the others have their turn before any that come later in the list.
		s.allowAgain(s.putOff...)
		s.putOff = nil
		c.dial(relay, inTurn, now)
	}
	for s.mode != idle && now >= s.nextDial {
		relay, found := c.nextToDial()
		if !found {
			c.endRound(now)
			continue
		}
		c.dial(relay, inTurn, now)
		s.nextDial = now.Add(c.dialSpacing(now))
		switch far := !c.relays.isNear(relay); {
		case !c.established, far && relay == c.relays.fallback: // this is the relay wanted, and its round trip is unknown
			s.nextDial = now.Add(roundGrace)
		case s.knockAt == 0 && !c.served() && (far || c.isNearSilent()):
			s.knockAt = now.Add(knockEvery)
		}
	}
	c.dialRivals(now)
	if s.mode != idle && s.knockAt != 0 && now >= s.knockAt {
		c.knock(now)
	}
}

// dialSpacing is how long the dial that was just made has before the next.
func (c *Client) dialSpacing(now mono.Time) time.Duration {
	s := &c.search
	_, more := c.nextToDial()
	if more && c.findsAllDown(now) {
		return retrySpacing
	}
	wait := stagger<<min(max(0, len(s.attempts)-freeRivals), mostDoublings) + c.backoff.extra(now)/2
	if !more && !s.metStranded {
		wait = roundGrace
	}
	if !more || !c.suspectsOutage() {
		wait += helloTrips * c.roundTrip
	}
	return wait
}

// nextToDial is the best relay that this round has not tried, and that the client could take.
func (c *Client) nextToDial() (protocol.Relay, bool) {
	s := &c.search
	if c.keepsToRegion() {
		return c.relays.bestOf(inside(c.home.relay.Region), s.tried)
	}
	var favours favour
	if s.knockAt != 0 {
		favours = outside(c.relays.near())
	}
	return c.relays.best(s.tried, s.left, favours)
}

// hasUntried reports whether this round has any other relay left than the home that was just lost.
func (c *Client) hasUntried() bool {
	next, more := c.relays.best(c.search.tried, c.search.left, nil)
	return more && next.URL != c.search.left
}

// suspectsOutage reports whether a second relay has had its time and is as silent as the home. On a slow line
// there is no time to wait for each of the next few in turn, so their Hellos race.
func (c *Client) suspectsOutage() bool {
	pending := len(c.search.attempts)
	return c.established && !c.served() && 1 < pending && pending < freeRivals
}

// findsAllDown reports whether a whole round has failed, and nothing says that relays are only busy, or the line slow.
// Then no dial waits for the one before, since each far refusal takes a round trip.
func (c *Client) findsAllDown(now mono.Time) bool {
	s := &c.search
	slow := len(s.attempts) > 0 && now.Sub(s.attempts[0].dialed) >= roundGrace
	return s.retrying && !s.lastResort && !slow && s.refusal == nil && c.home == nil && c.backoff.extra(now) == 0
}

// isNearSilent reports whether freeRivals of the nearest region are silent, counting the home that was lost.
func (c *Client) isNearSilent() bool {
	silent := 1
	for _, pending := range c.search.attempts {
		if c.relays.isNear(pending.relay) {
			silent++
		}
	}
	return silent >= freeRivals
}

func (c *Client) dial(relay protocol.Relay, why purpose, now mono.Time) {
	s := &c.search
	if why.takesTurn() {
		s.tried = append(s.tried, relay.URL)
	}
	c.lastConn++
	s.attempts = append(s.attempts, attempt{id: c.lastConn, relay: relay, purpose: why, dialed: now})
	c.transport.Dial(c.lastConn, relay)
}

// knock dials a near relay that has failed already, in case it is back before the others answer.
func (c *Client) knock(now mono.Time) {
	s := &c.search
	s.knockAt = now.Add(knockEvery + c.backoff.extra(now))
	relay := c.relays.anyIn(c.relays.near(), c.random)
	if len(s.attempts) > 0 && !slices.ContainsFunc(s.attempts, func(a attempt) bool { return a.relay.URL == relay.URL }) {
		c.dial(relay, asKnock, now)
	}
}

func (c *Client) endRound(now mono.Time) {
	s := &c.search
	lastResort := !s.lastResort && (s.metStranded && !c.served() || s.metOverloaded && (c.established || c.promised) && c.home == nil)
	waits := c.config.Patient && (s.refusal == nil || c.promised)
	if s.badToken != nil || !c.established && !lastResort && !waits {
		switch {
		case len(s.attempts) > 0:
			s.nextDial = now.Add(roundGrace)
		case s.badToken != nil:
			c.end(s.badToken)
		case s.refusal != nil:
			c.end(s.refusal)
		default:
			c.end(s.failure)
		}
		return
	}
	if !s.metStranded && s.refusal == nil && !c.served() {
		c.relays.drawExtras()
	}
	pause := roundPause
	if s.metOverloaded && !lastResort { // each dial adds to the load
		c.backoff.strike(now)
		pause += c.backoff.extra(now)
	}
	for i := range s.attempts {
		s.attempts[i].leftOver = lastResort && s.metStrandedNear
	}
	s.round, s.nextDial = round{retrying: true, lastResort: lastResort}, now
	if !lastResort {
		s.nextDial = now.Add(pause + time.Duration(c.random.Int64N(int64(pause))))
	}
	c.markBusyRelays()
}

// noteFailure records why a relay is no use, and brings the next dial forward.
func (s *search) noteFailure(relay protocol.Relay, why error, now mono.Time) {
	name := relay.Name
	if name == "" {
		name = relay.URL
	}
	s.failure = fmt.Errorf("relay %s: %w", name, why)
	if refusal, ok := errors.AsType[*Refusal](why); ok && refusal.Reason == protocol.Stranded {
		s.metStranded = true
	} else if ok {
		s.refusal, s.metOverloaded = s.failure, s.metOverloaded || refusal.Reason == protocol.Overloaded
	}
	if s.retrying {
		now = now.Add(retrySpacing)
	}
	s.nextDial = min(s.nextDial, now)
}

// awaitFetch gives a relay another turn, since any other would only begin its own fetch.
func (s *search) awaitFetch(relay protocol.Relay) {
	if s.refetched < fetchRetries {
		s.refetched++
		s.allowAgain(relay.URL)
	}
}

func (s *search) find(conn ConnID) int {
	return slices.IndexFunc(s.attempts, func(a attempt) bool { return a.id == conn })
}

func (c *Client) dropAttempt(index int, why error, now mono.Time) {
	s := &c.search
	failed, planned := s.attempts[index], s.nextDial
	s.attempts = slices.Delete(s.attempts, index, index+1)
	s.noteFailure(failed.relay, why, now)
	if !failed.purpose.takesTurn() {
		s.nextDial = planned
	} else if _, more := c.nextToDial(); !more && len(s.attempts) > 0 && !s.metStranded {
		s.nextDial = max(planned, s.attempts[len(s.attempts)-1].dialed.Add(roundGrace)) // the others keep their time
	}
	c.transport.Hangup(failed.id, why)
}

func (c *Client) failAttempt(conn ConnID, why error, now mono.Time) {
	if index := c.search.find(conn); index >= 0 {
		c.dropAttempt(index, why, now)
		c.advanceSearch(now)
		c.schedule()
	}
}
