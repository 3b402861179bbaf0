// Package desk is the WebSocket side of a relay. It admits clients, hands their media to the
// shards, and acknowledges their requests once the session store has saved them.
// docs/protocol.md describes the exchange.
//
// A connection has one goroutine, which reads. Another runs only while there is something to write.
package desk

import (
	"container/list"
	"context"
	"log/slog"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/time/rate"

	"trunkline/internal/config"
	"trunkline/internal/edge/shard"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/session"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// Config describes a Desk.
type Config struct {
	// Cluster gives the present cluster file. Call Reload after it changes.
	Cluster func() *config.Cluster
	Name    string // of this relay
	// Candidates are the addresses at which clients reach the shards.
	Candidates, TCPCandidates []netip.AddrPort
	Identity                  *rtc.Identity
	Sessions                  *session.Store
	Shards                    *shard.Pool
	Moderation                *moderation.Store
	// Joined is closed once the relay has found its place in the cluster.
	Joined <-chan struct{}
	// Apart reports whether the relay is out of reach of the greater part of the cluster.
	Apart func() bool
	// Company is what the relay reaches.
	Company func() protocol.Company
	Log     *slog.Logger
}

// Desk serves protocol.Path. Any goroutine may call its methods.
type Desk struct {
	Config
	hello   atomic.Pointer[protocol.Message]
	readers sync.WaitGroup
	// joins bounds new sessions, each of which is kept for minutes however soon it ends.
	joins    *rate.Limiter
	refusals refusalCounts

	mu       sync.Mutex
	conns    map[visitor]*ticket
	hosts    map[*conn]string // those who are told of hands, and their meetings
	halfOpen int
	// strangers have not joined yet, oldest first.
	strangers list.List
	// Clients that only send are counted apart, so that a full house does not shut out its speakers.
	watchers, senders          int
	stranded, draining, closed bool
	empty                      chan struct{} // closed when a draining desk has no client left
	done                       chan struct{} // closed by Close
}

// refusal is why a request or a connection is not served.
type refusal struct {
	reason protocol.Reason
	detail string
}

var (
	refusedDraining = &refusal{protocol.Draining, "this relay is shutting down"}
	refusedStranded = &refusal{protocol.Stranded, "this relay is cut off from most of the cluster"}
	refusedFull     = &refusal{protocol.Full, "this relay has as many clients as it may"}
)

// New returns an open Desk.
func New(config Config) *Desk {
	perSecond := config.Cluster().Limits.MaxJoinsPerSecond
	d := &Desk{
		Config: config,
		joins:  rate.NewLimiter(rate.Limit(perSecond), joinBurst*perSecond),
		conns:  make(map[visitor]*ticket),
		hosts:  make(map[*conn]string),
		empty:  make(chan struct{}),
		done:   make(chan struct{}),
	}
	d.Reload()
	return d
}

// URL is the one by which clients reach this relay.
func (d *Desk) URL() string {
	self, _ := d.Cluster().Relay(d.Name)
	return self.HTTP.URL
}

func (d *Desk) answerer() rtc.Answerer {
	return rtc.Answerer{Identity: d.Identity, UDP: d.Candidates, TCP: d.TCPCandidates}
}

// ServeHTTP takes over a WebSocket and returns, which frees the HTTP server's state for it.
func (d *Desk) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// Any origin may connect: entry depends on a token in a message, never on a cookie.
	var c *conn
	hijacked := &hijacker{ResponseWriter: w, bytes: newByteLimiter(d.Cluster().Limits)}
	socket, err := websocket.Accept(hijacked, r, &websocket.AcceptOptions{
		InsecureSkipVerify: true,
		OnPingReceived:     func(context.Context, []byte) bool { return c.meterControl() },
		OnPongReceived:     func(context.Context, []byte) { c.meterControl() },
	})
	if err != nil {
		return
	}
	c = newConn(d, socket, hijacked.tcp)
	warning, counted := d.enter(c)
	hello := *d.hello.Load()
	if warning != nil {
		hello.Reason, hello.Detail = warning.reason, warning.detail
	}
	select {
	case <-d.Joined:
		hello.Apart, hello.Company = d.Apart(), d.Company()
	default:
		hello.Starting = true
	}
	c.outbox.send(&hello)
	if !counted {
		c.close(warning)
		return
	}
	go func() {
		defer d.readers.Done()
		c.heldFrom = time.Now()
		d.awaitRulings()
		c.heldUntil = time.Now()
		c.serve()
	}()
}

// awaitRulings holds clients back in a relay's first moments, while it may not know who is removed.
func (d *Desk) awaitRulings() {
	select {
	case <-d.Moderation.Current():
	case <-d.done:
	}
}

// SetStranded tells whether the relay is cut off, and again when its Company changes. While it is, clients are sent elsewhere. It does not block.
func (d *Desk) SetStranded(stranded bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.draining:
	case stranded:
		d.moveAll(refusedStranded)
	case d.stranded:
		d.tellAll(&protocol.Message{Type: protocol.Stay})
	}
	d.stranded = stranded
}

func (d *Desk) moveAll(why *refusal) {
	d.tellAll(&protocol.Message{Type: protocol.Move, Reason: why.reason, Detail: why.detail, Company: d.Company()})
}

func (d *Desk) tellAll(message *protocol.Message) {
	encoded := encode(message)
	for v, t := range d.conns {
		if c, signalled := v.(*conn); signalled && t.count != nil {
			c.outbox.push(encoded)
		}
	}
}

// Drain refuses joins from now on and asks every client to move. It returns when they have gone or ctx ends.
func (d *Desk) Drain(ctx context.Context) {
	d.mu.Lock()
	if !d.draining {
		d.draining = true
		d.moveAll(refusedDraining)
		d.noteIfEmpty()
	}
	d.mu.Unlock()
	select {
	case <-d.empty:
	case <-ctx.Done():
	}
}

// Close ends every connection, and waits for their goroutines. Sessions stay resumable.
func (d *Desk) Close() {
	d.mu.Lock()
	if !d.closed {
		d.closed = true
		close(d.done)
	}
	conns := make([]visitor, 0, len(d.conns))
	for c := range d.conns {
		conns = append(conns, c)
	}
	d.mu.Unlock()
	for _, c := range conns {
		c.close(refusedDraining)
	}
	d.readers.Wait()
}
