package signalling

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/time/rate"

	"trunkline/internal/auth/token"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// joinTimeout is how long a connection may stay open without a join.
	joinTimeout = 10 * time.Second
	// replyTimeout bounds all that a request waits for: rulings, a resume and a write. Every request
	// must be answered within 3 s, round trip and TCP repairs included.
	replyTimeout = 2350 * time.Millisecond
)

// Conn is one WebSocket.
type Conn struct {
	place
	node    *Node
	socket  Socket
	session *clientSession // nil until a join is accepted
	closed  bool
	// greetedStranded says that its hello did. The relay tells of changes only after a join.
	greetedStranded bool

	departing bool      // it has been told of a relay with more room
	askedAt   mono.Time // when, if that was after its join

	address     netip.Addr
	triesOffice bool   // its media may come from an office relay
	office      Office // and does from this one, unless it is nil

	reservedBy  *token.Claims // nil unless it is held in reserve
	secondSpare bool          // and only for the loss of its client's region

	limiter, costly *rate.Limiter
	excess          int // messages over the rate, less those within it since
	// held is a request that waits for something to be fetched, and those behind it. heldFor says for what.
	held    []request
	heldFor *refusal
}

// Input is one message from a client.
type Input struct {
	Message *protocol.Message
	ReadAt  mono.Time // if it has waited since
	flaw    *refusal  // if set, Message has only its ID, if that could be read
}

// request is a message that is to be answered by due.
type request struct {
	*protocol.Message
	readAt, due mono.Time
}

// lenient accepts what encoding/json does. Its successor reads a view in under half the time, and a switch brings one from everybody.
var lenient = json.JoinOptions(json.MatchCaseInsensitiveNames(true), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))

// Decode reads a client's message. It needs no Node, and does not keep text.
func Decode(text []byte) Input {
	message := new(protocol.Message)
	if err := json.Unmarshal(text, message, lenient); err != nil {
		var numbered struct{ ID uint64 }
		_ = json.Unmarshal(text, &numbered, lenient)
		return Input{Message: &protocol.Message{ID: numbered.ID}, flaw: badRequest("%v", err)}
	}
	if message.ID == 0 && message.Type != protocol.Ping && !message.Type.IsAnswer() {
		return Input{Message: message, flaw: badRequest("a request needs an id above zero")}
	}
	return Input{Message: message}
}

// Open takes a new WebSocket, and greets it.
func (n *Node) Open(now mono.Time, socket Socket) *Conn {
	n.now = now
	perSecond := n.config.Cluster().Limits.MaxMessagesPerSecond
	c := &Conn{node: n, socket: socket, limiter: rate.NewLimiter(rate.Limit(perSecond), 2*perSecond), costly: newCostlyLimiter(perSecond)}
	hello, reach, turnedAway := n.hello, n.config.Reach(), n.enter(c)
	hello.Starting, hello.Apart, hello.Company = reach.Starting || !n.rulingsCurrent, reach.Apart, reach.Company
	warning := cmp.Or(turnedAway, n.obstacle(&n.watchers, false))
	if warning == nil && n.config.Shards.Load() >= fullLoad {
		warning = refusedOverloaded
	}
	if warning == nil && n.logFull() {
		warning = refusedLogFull
	}
	if warning != nil {
		hello.Reason, hello.Detail = warning.reason, warning.detail
		hello.Shut = warning == refusedOverloaded && n.board.Full(now)
	}
	if turnedAway == nil {
		n.placeNewcomer(c, &hello)
	}
	c.greetedStranded = warning == refusedStranded
	c.send(&hello)
	if turnedAway != nil {
		c.close(turnedAway)
	}
	n.sweepBy(now.Add(joinTimeout))
	return c
}

// Receive takes the client's next message, and keeps it.
func (c *Conn) Receive(now mono.Time, in Input) {
	n, m := c.node, in.Message
	n.now = now
	switch why := cmp.Or(c.meter(), in.flaw, c.meterCostly(m)); {
	case m.Type == protocol.Ping && c.reservedBy != nil && n.config.Shards.Load() >= fullLoad: // a pong would have it leave its home, to be refused here
	case m.Type == protocol.Ping: // also when closed, since a host may be waiting for a last reply
		if why == nil {
			c.pong(m.ID)
		}
	case c.closed:
	case m.Type == protocol.KeyframeTaken && c.session != nil: // also over the rate, or the relay would never ask again
		c.session.media.KeyframeTaken(m.MID, m.RID)
	case m.Type == protocol.NextSequence && c.session != nil: // likewise, or its source would stay withheld
		c.session.media.NextSequence(m.MID, m.Next)
	case why != nil && m.ID == 0:
		c.close(why)
	case why != nil:
		c.refuse(m.ID, why)
	default:
		c.serve(request{m, cmp.Or(in.ReadAt, now), now.Add(replyTimeout)})
	}
}

func (c *Conn) pong(id uint64) {
	pong := &protocol.Message{Type: protocol.Pong, ID: id}
	if c.session != nil {
		pong.Packets = c.session.media.Packets()
	}
	c.send(pong)
}

// ReceiveControl counts a WebSocket ping or pong as a message, and reports whether to answer it.
func (c *Conn) ReceiveControl(now mono.Time) bool {
	c.node.now = now
	return c.meter() == nil
}

// ReceiveTooLong says that the client has begun a message that is over the limit.
func (c *Conn) ReceiveTooLong(now mono.Time) {
	c.node.now = now
	c.close(badRequest("a message is longer than %d bytes", c.node.config.Cluster().Limits.MaxMessageBytes))
}

var refusedStale = &refusal{protocol.TimedOut, "this relay was stopped, so the request may be old: resume, and repeat it"}

// ReceiveStale stands for a request that may have waited until its client decided otherwise.
func (c *Conn) ReceiveStale(now mono.Time) {
	c.node.now = now
	c.close(refusedStale)
}

// ReceiveUnconfirmed stands for a request whose client has not shown that it still waits.
func (c *Conn) ReceiveUnconfirmed(now mono.Time) {
	c.node.now = now
	c.close(&refusal{protocol.TimedOut, "no pong followed the request, so it may be old: resume, and repeat it"})
}

// Disconnected says that the WebSocket has ended.
func (c *Conn) Disconnected() { c.close(nil) }

var refusedSpent = &refusal{protocol.RateLimited, "more messages a second than max_messages_per_second allows"}

// meter counts one message, and refuses it if it is over the rate. It closes a connection that goes on so.
func (c *Conn) meter() *refusal {
	if c.node.allow(c.limiter) {
		c.excess = max(0, c.excess-1)
		return nil
	}
	c.excess++
	if c.excess > c.limiter.Burst() {
		c.close(refusedSpent)
	}
	return refusedSpent
}

func (c *Conn) releaseHeld() {
	held := c.held
	c.held = nil
	for _, r := range held {
		if !c.closed {
			c.serve(r)
		}
	}
}

func (c *Conn) serve(r request) {
	if len(c.held) > 0 {
		c.held = append(c.held, r)
		return
	}
	switch why := c.handle(r); {
	case why == nil:
	case Awaits(why):
		c.held, c.heldFor = []request{r}, why
		c.node.holding.Set(c, struct{}{})
		c.node.sweepBy(r.due)
	default:
		c.refuse(r.ID, why)
	}
}

// handle starts a request. Unless it returns a refusal, the request's answer is on its way.
func (c *Conn) handle(r request) *refusal {
	switch {
	case !c.node.rulingsCurrent:
		return refusedUnruled
	case r.Type == protocol.Join && c.session == nil:
		c.setDeparting(false)
		if why := c.leaveReserve(); why != nil {
			return why
		}
		return c.join(r)
	case r.Type == protocol.Reserve && c.session == nil:
		return c.reserve(r.Message)
	case r.Type == protocol.Join:
		return badRequest("this connection has already joined")
	case r.Type == protocol.GetICEServers:
		return c.tellICEServers(r.Message)
	case c.session == nil:
		return badRequest("the first request must be a join, not %q", r.Type)
	}
	return c.session.handle(r)
}

func (c *Conn) sweep() mono.Time {
	now, joinBy, next := c.node.now, c.opened.Add(joinTimeout), mono.Never
	for len(c.held) > 0 && now >= c.held[0].due {
		c.refuse(c.held[0].ID, c.heldFor)
		c.held = c.held[1:]
		c.releaseHeld()
	}
	if len(c.held) > 0 {
		next = c.held[0].due
	}
	switch {
	case c.session != nil:
		return min(next, c.endMove(), c.session.sendAway(), c.session.sweep())
	case c.reservedBy != nil:
		return min(next, c.keepReserved())
	case now < joinBy:
		return min(next, joinBy)
	}
	c.close(&refusal{protocol.TimedOut, "no join came"})
	return mono.Never
}

func (c *Conn) send(message *protocol.Message) { c.socket.Send(message, nil) }

func (c *Conn) ack(id uint64) { c.send(&protocol.Message{Type: protocol.Ack, ID: id}) }

func (c *Conn) refuse(id uint64, why *refusal) {
	c.node.refusals[why.reason]++
	c.send(&protocol.Message{Type: protocol.Refused, ID: id, Reason: why.reason, Detail: why.detail, Fetching: why == refusedKeyless, Spent: why == refusedSpent})
}

// reply sends ack, or a refusal in its place if the store gave an error.
func (c *Conn) reply(ack *protocol.Message, err error) {
	if err != nil {
		c.refuse(ack.ID, storeRefusal(err))
		return
	}
	c.send(ack)
}

// close ends the connection and its media, and tells the client why, if there is a reason.
func (c *Conn) close(why *refusal) {
	if c.closed {
		return
	}
	c.closed = true
	c.node.holding.Delete(c)
	c.endReservation()
	c.setDeparting(false)
	if c.session != nil {
		c.session.vacate(why)
	}
	c.node.release(c)
	if c.session == nil || c.session.rulings == 0 {
		c.hangUp(why)
	}
}

func (c *Conn) hangUp(why *refusal) {
	if c.session != nil {
		for _, ack := range c.session.cutShort {
			c.refuse(ack.ID, why)
		}
	}
	if why != nil {
		c.node.config.Log.Debug("closing a client's connection", "reason", why.reason, "detail", why.detail)
		c.send(&protocol.Message{Type: protocol.Closed, Reason: why.reason, Detail: why.detail})
	}
	c.socket.Close()
}
