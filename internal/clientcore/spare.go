package clientcore

import (
	"errors"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A spare is dialled one to two sparePauses after a join, so that it adds nothing to a rush. Each failure doubles that.
const sparePause, mostSpareDoublings = 2 * time.Second, 4

var errNotSpare = errors.New("the connection is no longer wanted in reserve")

// spare is a WebSocket to a relay that the client would dial if its home failed. It saves that dial's round trips.
type spare struct {
	attempt            // its id is zero while there is none
	reserved bool      // the relay has agreed to keep it
	due      mono.Time // to dial, or to give up; zero if that is not planned yet
	failures int
}

// spares returns the one to the relay that comes first, and one abroad, over which the client is called if its whole region falls silent.
func (c *Client) spares() [2]*spare { return [...]*spare{&c.spare, &c.abroad} }

func (c *Client) spareOn(conn ConnID) *spare {
	for _, s := range c.spares() {
		if s.id == conn {
			return s
		}
	}
	return nil
}

// nextRelay is where a spare should lead. There is none for a client that is between relays.
func (c *Client) nextRelay(s *spare) (protocol.Relay, bool) {
	h := c.home
	switch {
	case !c.config.Spare || c.state() != settled || c.search.mode != idle:
		return protocol.Relay{}, false
	case s == &c.abroad:
		if c.isAbroad(h) || !c.relays.hasNeighbour(h.relay) {
			return protocol.Relay{}, false
		}
		return c.relays.bestOf(func(r protocol.Relay) bool { return r.Region != "" && r.Region != h.relay.Region }, []string{c.relays.fallback.URL})
	case c.isAbroad(h) && c.relays.hasNeighbour(h.relay):
		return c.relays.bestOf(inside(h.relay.Region), []string{h.relay.URL})
	}
	return c.relays.best([]string{h.relay.URL}, c.relays.lastShunnedURL(), nil)
}

func (c *Client) spareDeadline(s *spare) mono.Time {
	if s.reserved {
		return mono.Never
	}
	if _, wanted := c.nextRelay(s); s.id == 0 && !wanted {
		return mono.Never
	}
	return max(s.due, 1)
}

func (c *Client) advanceSpare(s *spare, now mono.Time) {
	switch {
	case now < c.spareDeadline(s):
	case s.id != 0:
		c.failSpare(s, errNoHello)
	case s.due == 0:
		pause := sparePause << min(s.failures, mostSpareDoublings)
		spread := pause * time.Duration(c.relays.lot) / protocol.AllShares // which is as even as a draw
		if s == &c.spare {
			spread = time.Duration(c.random.Int64N(int64(pause)))
		}
		s.due = now.Add(pause + spread)
	default:
		relay, _ := c.nextRelay(s)
		c.lastConn++
		s.attempt, s.due = attempt{id: c.lastConn, relay: relay, dialed: now}, now.Add(replyLimit)
		c.transport.Dial(s.id, relay)
	}
}

func (c *Client) handleSpareMessage(s *spare, message *protocol.Message, now mono.Time) {
	switch {
	case message.Type == protocol.Hello && (message.Reason == "" || message.Reason == protocol.Overloaded) && !unsettled(message):
		s.hello, s.took = new(*message), now.Sub(s.dialed)
		s.hello.Reason, s.hello.Detail, s.hello.Shut = "", "", false // it answers a ping only once it has room again
		reserve := &protocol.Message{Type: protocol.Reserve, ID: 1, Token: c.config.Token, Resume: c.resume}
		if s == &c.abroad {
			reserve.Relay = &protocol.Relay{Region: c.relays.region}
		}
		c.transport.SendMessage(s.id, reserve)
	case message.Type == protocol.Ack && s.hello != nil:
		s.reserved, s.failures = true, 0
	case message.Type == protocol.Move:
		c.takeCall(s, message, now)
	case message.Reason != "":
		c.failSpare(s, refusalOf(message))
	}
	c.schedule()
}

func (c *Client) failSpare(s *spare, why error) {
	s.failures++
	c.relays.demote(s.relay.URL)
	c.dropSpare(s, why)
}

func (c *Client) dropSpare(s *spare, why error) {
	id := s.id
	*s = spare{failures: s.failures}
	if id != 0 {
		c.transport.Hangup(id, why)
	}
}

func (c *Client) dropSpares(why error) {
	for _, s := range c.spares() {
		c.dropSpare(s, why)
	}
}

// reviewSpare drops the first spare if it no longer leads to the right relay.
func (c *Client) reviewSpare() {
	if next, _ := c.nextRelay(&c.spare); c.spare.id != 0 && next.URL != c.spare.relay.URL {
		c.dropSpare(&c.spare, errNotSpare)
	}
}

// useSpare makes the first spare a search's first attempt. After a home that has closed, it is joined at once. A home that is
// only silent may be behind a fault of the client's own line, so the spare must first answer a ping.
func (c *Client) useSpare(now mono.Time) {
	switch s := &c.spare; {
	case !s.reserved || c.served() && !c.home.sick():
		c.dropSpare(s, errNotSpare)
	case c.home != nil:
		c.transport.SendMessage(c.enterSpare(s, now).id, &protocol.Message{Type: protocol.Ping})
	default:
		c.joinSpare(s, now)
	}
}

// enterSpare turns a spare into an attempt of the search.
func (c *Client) enterSpare(from *spare, now mono.Time) attempt {
	s, a := &c.search, from.attempt
	*from, a.dialed = spare{}, now
	s.attempts, s.tried, s.nextDial = append(s.attempts, a), append(s.tried, a.relay.URL), now.Add(stagger+a.took/helloTrips)
	return a
}

func (c *Client) joinSpare(s *spare, now mono.Time) {
	a := c.enterSpare(s, now)
	c.HandleMessage(a.id, a.hello, now)
}
