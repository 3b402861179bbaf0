package desk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/time/rate"

	"trunkline/protocol"
)

const (
	// joinTimeout is how long a connection may stay open without a join.
	joinTimeout = 10 * time.Second
	// heldSlack is a wait that the 3 s for a reply have room for.
	heldSlack = 100 * time.Millisecond
	// maxDetail keeps a refusal small when it quotes what the client sent.
	maxDetail = 240
)

var readBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// conn is one WebSocket.
type conn struct {
	heldFrom, heldUntil time.Time // nothing was read between these

	desk   *Desk
	outbox outbox

	// Only the reading goroutine uses these.
	limiter *rate.Limiter
	excess  int // messages over the rate, less those within it since

	// mu is taken by the reader and by the callbacks of the store. Nothing blocks under it.
	mu     sync.Mutex
	seat   *seat // nil until a join is accepted
	closed bool
}

func newConn(d *Desk, socket *websocket.Conn, tcp net.Conn) *conn {
	socket.SetReadLimit(-1) // read applies the limit, and can say why
	perSecond := d.Cluster().Limits.MaxMessagesPerSecond
	c := &conn{desk: d, limiter: rate.NewLimiter(rate.Limit(perSecond), 2*perSecond)}
	c.outbox.socket, c.outbox.tcp = socket, tcp
	return c
}

// held is how long a request that is read now may have lain unread, while the relay fetched its rulings.
func (c *conn) held() time.Duration {
	if held := c.heldUntil.Sub(c.heldFrom); held > heldSlack && time.Since(c.heldUntil) < heldSlack {
		return held
	}
	return 0
}

// serve handles the client's messages until the connection ends.
func (c *conn) serve() {
	timer := time.AfterFunc(joinTimeout, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.seat == nil {
			c.closeLocked(&refusal{protocol.TimedOut, "no join came"})
		}
	})
	defer timer.Stop()
	for {
		_, reader, err := c.outbox.socket.Reader(context.Background())
		if err != nil {
			c.close(nil)
			_ = c.outbox.socket.CloseNow()
			return
		}
		c.read(reader)
	}
}

// read takes one whole message. On a closing connection it only discards it.
func (c *conn) read(reader io.Reader) {
	buffer := readBuffers.Get().(*bytes.Buffer)
	defer readBuffers.Put(buffer)
	buffer.Reset()
	limit := c.desk.Cluster().Limits.MaxMessageBytes
	if _, err := buffer.ReadFrom(io.LimitReader(reader, int64(limit)+1)); err != nil {
		c.close(nil)
		return
	}
	if buffer.Len() > limit {
		c.close(&refusal{protocol.BadRequest, fmt.Sprintf("a message is longer than %d bytes", limit)})
		_, _ = io.Copy(io.Discard, reader)
		return
	}
	message, why := decode(buffer.Bytes())
	why = cmp.Or(c.meter(), why)

	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.closed && message.Type != protocol.Ping: // a host may be waiting for a last reply
	case c.excess > c.limiter.Burst():
		c.closeLocked(why)
	case message.Type == protocol.Ping:
		if why == nil {
			c.outbox.send(&protocol.Message{Type: protocol.Pong, ID: message.ID})
		}
	case why == nil:
		if why = c.handle(message); why != nil {
			c.refuse(message.ID, why)
		}
	case message.ID != 0:
		c.refuse(message.ID, why)
	default:
		c.closeLocked(why)
	}
}

// decode returns a request. With a refusal, the message has only its ID, if that could be read.
func decode(text []byte) (*protocol.Message, *refusal) {
	message := new(protocol.Message)
	if err := json.Unmarshal(text, message); err != nil {
		var request struct{ ID uint64 }
		_ = json.Unmarshal(text, &request)
		return &protocol.Message{ID: request.ID}, badRequest("%v", err)
	}
	if message.ID == 0 && message.Type != protocol.Ping {
		return message, badRequest("a request needs an id above zero")
	}
	return message, nil
}

// handle starts a request. Unless it returns a refusal, the request's answer is on its way.
func (c *conn) handle(m *protocol.Message) *refusal {
	switch {
	case m.Type == protocol.Join && c.seat == nil:
		return c.join(m)
	case m.Type == protocol.Join:
		return badRequest("this connection has already joined")
	case m.Type == protocol.GetICEServers:
		return c.tellICEServers(m)
	case c.seat == nil:
		return badRequest("the first request must be a join, not %q", m.Type)
	}
	return c.seat.handle(m)
}

func badRequest(format string, args ...any) *refusal {
	detail := fmt.Sprintf(format, args...)
	return &refusal{protocol.BadRequest, strings.ToValidUTF8(detail[:min(len(detail), maxDetail)], "")}
}

func (c *conn) refuse(id uint64, why *refusal) {
	c.desk.refusals.add(why.reason)
	c.outbox.send(&protocol.Message{Type: protocol.Refused, ID: id, Reason: why.reason, Detail: why.detail})
}

// close ends the connection and its media, and tells the client why, if there is a reason.
func (c *conn) close(why *refusal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closeLocked(why)
}

func (c *conn) closeLocked(why *refusal) {
	if c.closed {
		return
	}
	c.closed = true
	if c.seat != nil {
		c.seat.vacate(why)
	}
	c.desk.release(c)
	if c.seat == nil || c.seat.rulings == 0 {
		c.hangUp(why)
	}
}

func (c *conn) hangUp(why *refusal) {
	if why != nil {
		c.desk.Log.Debug("closing a client's connection", "reason", why.reason, "detail", why.detail)
		c.outbox.send(&protocol.Message{Type: protocol.Closed, Reason: why.reason, Detail: why.detail})
	}
	c.outbox.close()
}
