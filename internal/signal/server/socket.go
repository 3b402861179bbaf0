package server

import (
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/time/rate"

	"trunkline/internal/signal/signalling"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/polledws"
	"trunkline/protocol"
)

const (
	// maxBacklog is minutes of a busy meeting's notices, on top of what the kernel holds.
	maxBacklog = 512 << 10
	// closeGrace is how long a closing connection has to take its last messages.
	closeGrace = time.Second
	// lastGrace is the same once the whole Server is closing.
	lastGrace = 200 * time.Millisecond
	// bytesPerMessage turns the message rate into a byte rate. A full view is under this size.
	bytesPerMessage = 4 << 10
)

// socket is one client's WebSocket, as a signalling.Socket. The loop's goroutine owns it.
type socket struct {
	server *Server
	wire   *polledws.ServerConn
	conn   *signalling.Conn
	// bytes slows a client that sends too many. That bounds the work which no count of messages
	// sees: parsing huge ones, and frames that never end a message.
	bytes     *rate.Limiter
	ahead     []signalling.Input
	challenge challenge

	longest int // the longest message in the backlog: a large meeting's directory alone is none
	// These say that it is in the server's list of that name.
	urgent, waiting bool
	readAt          mono.Time // zero unless it is being read slowly
	closeAt         mono.Time // zero until it is closing
	gone            bool
}

// ServeHTTP hands a WebSocket to the loop. Its listener must come from polledws.Listen.
// Any origin may connect: entry depends on a token in a message, never on a cookie.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	limits := s.config.Cluster().Limits
	wire, err := polledws.Accept(w, r, limits.MaxMessageBytes)
	if err != nil {
		return
	}
	perSecond := rate.Limit(limits.MaxMessagesPerSecond) * bytesPerMessage
	k := &socket{server: s, wire: wire, bytes: rate.NewLimiter(perSecond, 2*limits.MaxMessageBytes+polledws.ReadSize)}
	if !s.offer(k.open) {
		_ = wire.Close()
	}
}

func (k *socket) open(now mono.Time) {
	s := k.server
	if s.closing {
		_ = k.wire.Close()
		return
	}
	s.sockets[k.wire.Descriptor()] = k
	k.conn = s.node.Open(now, k)
	k.watch(now)
}

// watch has the loop read the socket from now on.
func (k *socket) watch(now mono.Time) {
	k.readAt = 0
	if fd := k.wire.Descriptor(); k.server.poller.AddDescriptor(fd, fd) != nil {
		k.drop()
		return
	}
	k.read(now)
}

func (k *socket) read(now mono.Time) {
	s := k.server
	taken, err := k.readAhead(now)
	switch {
	case errors.Is(err, polledws.ErrTooLong):
		k.conn.ReceiveTooLong(now)
	case err != nil:
		_ = k.wire.Flush() // the answer to a closing frame
		k.drop()
		return
	}
	clock := time.Unix(0, int64(now))
	if delay := k.bytes.ReserveN(clock, min(taken, k.bytes.Burst())).DelayFrom(clock); delay > 0 {
		k.readAt = now.Add(delay)
		s.poller.RemoveDescriptor(k.wire.Descriptor())
		k.wait()
	}
}

func (k *socket) handle(now mono.Time, op ws.OpCode, payload []byte) error {
	switch op { //nolint:exhaustive // the rest are messages
	case ws.OpClose:
		k.queue(ws.OpClose, payload[:min(len(payload), 2)], true)
		return io.EOF
	case ws.OpPing, ws.OpPong:
		if op == ws.OpPong && k.challenge.answered(now, payload) {
			return nil
		}
		if k.conn.ReceiveControl(now) && op == ws.OpPing {
			k.queue(ws.OpPong, payload, true)
		}
	default:
		k.receive(now, signalling.Decode(payload))
	}
	return nil
}

// Send lets a message that is not urgent wait for another, so that it shares that one's write.
func (k *socket) Send(message *protocol.Message, text []byte) {
	if text == nil {
		text = signalling.Encode(message)
	}
	k.queue(ws.OpText, text, signalling.Urgent(message))
}

func (k *socket) Close() {
	if k.closeAt == 0 && !k.gone {
		k.queue(ws.OpClose, ws.NewCloseFrameBody(ws.StatusNormalClosure, ""), true)
		k.closeAt = max(k.closeAt, mono.Now().Add(closeGrace))
		k.wait()
	}
}

// queue cuts off a client that has fallen too far behind.
func (k *socket) queue(op ws.OpCode, payload []byte, urgent bool) {
	switch {
	case k.closeAt != 0 || k.gone:
		return
	case k.wire.Backlog() > maxBacklog+k.longest:
		k.closeAt, urgent = mono.Now(), false
	default:
		k.wire.Queue(op, payload)
		k.longest = max(k.longest, len(payload))
	}
	if !urgent {
		k.wait()
	} else if !k.urgent {
		k.urgent = true
		k.server.urgent.push(k)
	}
}

// wait has the socket visited within the loop's patience.
func (k *socket) wait() {
	if !k.waiting {
		k.waiting = true
		k.server.waiting.push(visit{k, mono.Now().Add(k.server.loop.Timing().Patience)})
	}
}

func (k *socket) flush() {
	switch {
	case k.gone:
	case k.wire.Flush() != nil:
		k.drop()
	case k.wire.Backlog() > 0:
		k.wait()
	default:
		k.longest = 0
	}
}

// visit does what has waited: notices, a backlog, a slowed reading, a challenge and the end of a closing connection.
func (k *socket) visit(now mono.Time) {
	k.waiting = false
	k.flush()
	switch {
	case k.gone:
	case k.closeAt != 0 && now >= k.closeAt:
		k.drop()
	case k.readAt != 0 && now >= k.readAt:
		k.watch(now)
	case k.challenge.failed(now):
		k.read(now) // which finds its pong, or gives it up
	}
	if !k.gone && (k.closeAt != 0 || k.readAt != 0 || k.challenge.asked > 0) {
		k.wait()
	}
}

// drop ends the connection at once. The Node must not be the caller.
func (k *socket) drop() {
	k.gone = true
	k.server.poller.RemoveDescriptor(k.wire.Descriptor())
	delete(k.server.sockets, k.wire.Descriptor())
	_ = k.wire.Close()
	k.conn.Disconnected()
}
