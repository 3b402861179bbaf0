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

// spare is a WebSocket to the relay that the client would dial first if its home failed. It saves that dial's round trips.
type spare struct {
	attempt            // its id is zero while there is none
	reserved bool      // the relay has agreed to keep it
	called   bool      // and has just been heard
	due      mono.Time // to dial, or to give up; zero if that is not planned yet
	failures int
}

// nextRelay is where a spare should lead. There is none for a client that is between relays.
func (c *Client) nextRelay() (protocol.Relay, bool) {
	h := c.home
	if !c.config.Spare || c.state() != settled || c.search.mode != idle {
		return protocol.Relay{}, false
	}
	if c.isAbroad(h) && c.relays.hasNeighbour(h.relay) {
		return c.relays.bestOf(inside(h.relay.Region), []string{h.relay.URL})
	}
	return c.relays.best([]string{h.relay.URL}, c.relays.lastShunnedURL(), nil)
}

func (c *Client) spareDeadline() mono.Time {
	if c.spare.reserved {
		return mono.Never
	}
	if _, wanted := c.nextRelay(); c.spare.id == 0 && !wanted {
		return mono.Never
	}
	return max(c.spare.due, 1)
}

func (c *Client) advanceSpare(now mono.Time) {
	switch s := &c.spare; {
	case now < c.spareDeadline():
	case s.id != 0:
		c.failSpare(errNoHello)
	case s.due == 0:
		pause := sparePause << min(s.failures, mostSpareDoublings)
		s.due = now.Add(pause + time.Duration(c.random.Int64N(int64(pause))))
	default:
		relay, _ := c.nextRelay()
		c.lastConn++
		s.attempt, s.due = attempt{id: c.lastConn, relay: relay, dialed: now}, now.Add(replyLimit)
		c.transport.Dial(s.id, relay)
	}
}

func (c *Client) handleSpareMessage(message *protocol.Message, now mono.Time) {
	switch s := &c.spare; {
	case message.Type == protocol.Hello && (message.Reason == "" || message.Reason == protocol.Overloaded) && !unsettled(message):
		s.hello, s.took = new(*message), now.Sub(s.dialed)
		s.hello.Reason, s.hello.Detail, s.hello.Shut = "", "", false // it answers a ping only once it has room again
		c.transport.SendMessage(s.id, &protocol.Message{Type: protocol.Reserve, ID: 1, Token: c.config.Token, Resume: c.resume})
	case message.Type == protocol.Ack && s.hello != nil:
		s.reserved, s.failures = true, 0
	case message.Type == protocol.Move:
		c.takeCall(message, now)
	case message.Reason != "":
		c.failSpare(refusalOf(message))
	}
	c.schedule()
}

func (c *Client) failSpare(why error) {
	c.spare.failures++
	c.relays.demote(c.spare.relay)
	c.dropSpare(why)
}

func (c *Client) dropSpare(why error) {
	id := c.spare.id
	c.spare = spare{failures: c.spare.failures}
	if id != 0 {
		c.transport.Hangup(id, why)
	}
}

// reviewSpare drops a spare that no longer leads to the right relay.
func (c *Client) reviewSpare() {
	if next, _ := c.nextRelay(); c.spare.id != 0 && next.URL != c.spare.relay.URL {
		c.dropSpare(errNotSpare)
	}
}

// useSpare makes the spare a search's first attempt. After a home that has closed, it is joined at once. A home that is
// only silent may be behind a fault of the client's own line, so the spare must first answer a ping.
func (c *Client) useSpare(now mono.Time) {
	s, first, called := &c.search, c.spare.attempt, c.spare.called
	if !c.spare.reserved || c.served() && !c.home.sick() {
		c.dropSpare(errNotSpare)
		return
	}
	c.spare, first.dialed = spare{}, now
	s.attempts, s.tried, s.nextDial = append(s.attempts, first), append(s.tried, first.relay.URL), now.Add(stagger+first.took/helloTrips)
	if c.home != nil && !called {
		c.transport.SendMessage(first.id, &protocol.Message{Type: protocol.Ping})
		return
	}
	c.HandleMessage(first.id, first.hello, now)
}
