// Package signalling is a relay's side of the client protocol, which docs/protocol.md describes. It
// admits clients, hands their media to the shards, and acknowledges their requests once the session
// store has saved them. It is a state machine: package server drives it, and so does the simulator.
//
// A request is acted on in the call that brings it. What the stores and shards answer comes back in a
// later turn, so a driver can take many answers and then write to each client once.
package signalling

import (
	"container/list"
	"encoding/json"
	"iter"
	"time"

	"golang.org/x/time/rate"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/ordered"
	"trunkline/internal/signal/placement"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// sweepInterval is the least time between two looks at all clients' deadlines.
const sweepInterval = 20 * time.Millisecond

// Node is one relay's signalling. After any call on it, its Conns or its Guests, Deadline may be earlier.
type Node struct {
	config Config
	hello  protocol.Message
	key    cluster.Key // that signed the clients' resume tokens
	board  *placement.Board
	// joins bounds new sessions, each of which is kept for minutes however soon it ends.
	joins    *rate.Limiter
	offers   offerDebts
	refusals map[protocol.Reason]int

	now, lastSweep, nextSweep mono.Time

	// These hold clients, oldest first. Strangers have not joined yet, and so have shown no token.
	clients, strangers list.List
	joined             map[holder][]client
	hosts              []*Conn                      // those who are told of their meeting's list
	holding            ordered.Map[*Conn, struct{}] // those that have held a request since the last Retry
	stages             map[string]*stage            // by meeting
	halfOpen           int
	// Clients that only send are counted apart, so that a full house does not shut out its speakers.
	watchers, senders int
	departing         int // the strangers and watchers that have been sent elsewhere
	reserved          int
	secondSpares      int // of those
	reservations      map[holder]int

	confirmations confirmations
	evacuation    evacuation
	deaths        []death // oldest first
	steeredAt     mono.Time
	halting       bool // it was short of CPU then

	rulingsCurrent, stranded, draining, closed bool
}

// client is a Conn or a Guest.
type client interface {
	counted() *place
	// review applies the rulings about its holder.
	review()
	// sweep does what is due, and returns its next deadline.
	sweep() mono.Time
	close(why *refusal)
	// describe is only for one that has joined.
	describe() Attendee
}

// New returns a Node that holds joins back until SetRulingsCurrent.
func New(config Config) *Node {
	perSecond := config.Cluster().Limits.MaxJoinsPerSecond
	n := &Node{
		board:        placement.New(placement.Config{Send: config.SendPlacement, Random: config.Random}),
		config:       config,
		key:          config.Cluster().Key,
		hello:        greeting(config.Cluster(), config.Name),
		joins:        rate.NewLimiter(rate.Limit(perSecond), joinBurst*perSecond),
		offers:       offerDebts{paidAt: map[holder]mono.Time{}},
		refusals:     map[protocol.Reason]int{},
		joined:       map[holder][]client{},
		reservations: map[holder]int{},
		stages:       map[string]*stage{},
		nextSweep:    mono.Never,
		evacuation:   evacuation{endsAt: mono.Never},
	}
	n.loadNeighbours()
	return n
}

// Deadline is when to call Poll.
func (n *Node) Deadline() mono.Time {
	return min(n.nextSweep, n.board.Deadline(), n.evacuation.endsAt, n.steerDeadline(), n.confirmations.deadline())
}

// Poll does what is due.
func (n *Node) Poll(now mono.Time) {
	n.now = now
	if now >= n.evacuation.endsAt {
		n.endEvacuation()
	}
	if now >= n.board.Deadline() {
		n.spread()
	}
	n.steer()
	n.askConfirmations()
	if now < n.nextSweep {
		return
	}
	n.lastSweep, n.nextSweep = now, mono.Never
	for c := range n.all() {
		n.sweepBy(c.sweep())
	}
}

func (n *Node) sweepBy(then mono.Time) {
	n.nextSweep = min(n.nextSweep, max(then, n.lastSweep.Add(sweepInterval)))
}

// all yields every open client. The loop's body may close the one that it is given.
func (n *Node) all() iter.Seq[client] {
	return func(yield func(client) bool) {
		for next := n.clients.Front(); next != nil; {
			c := next.Value.(client)
			next = next.Next()
			if !yield(c) {
				return
			}
		}
	}
}

// allow takes one event from a limiter, on the Node's clock.
func (n *Node) allow(limiter *rate.Limiter) bool {
	return limiter.AllowN(time.Unix(0, int64(n.now)), 1)
}

func (n *Node) date() time.Time { return n.config.Date(n.now) }

func (n *Node) answerer() rtc.Answerer { return n.config.Answerer() }

// SetRulingsCurrent says that the relay knows who is removed, so it may admit clients.
func (n *Node) SetRulingsCurrent(now mono.Time) {
	n.now, n.rulingsCurrent = now, true
	n.Retry(now)
}

// Retry says that something has been fetched for which requests may be waiting.
func (n *Node) Retry(now mono.Time) {
	holding := n.holding
	n.now, n.holding = now, ordered.Map[*Conn, struct{}]{}
	for c := range holding.All() {
		c.releaseHeld()
	}
}

// Close ends every connection, and takes no more. Sessions stay resumable.
func (n *Node) Close() {
	n.closed = true
	for c := range n.all() {
		c.close(refusedDraining)
	}
}

func (n *Node) move(why *refusal) *protocol.Message {
	return &protocol.Message{Type: protocol.Move, Reason: why.reason, Detail: why.detail, Company: n.config.Reach().Company}
}

func (n *Node) tellAll(message *protocol.Message) {
	text := Encode(message)
	for c := range n.all() {
		if conn, signalled := c.(*Conn); signalled && conn.session != nil {
			conn.socket.Send(message, text)
		}
	}
}

// Encode returns the text of a message.
func Encode(message *protocol.Message) []byte {
	text, _ := json.Marshal(message) // a Message holds nothing that can fail to encode
	return text
}
