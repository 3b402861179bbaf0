package polledws

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/sys/unix"
)

// keptBuffer is the most memory that an idle connection keeps for its next write.
const keptBuffer = 1 << 10

// Listen makes a listener's connections fit for Accept. TLS goes on top of it. They must be syscall.Conns.
func Listen(inner net.Listener) net.Listener { return listener{inner} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &serverStream{stream: stream{Conn: conn}, accepted: time.Now()}, nil
}

// serverStream never waits once it is detached, and makes no system call that it is not asked for.
type serverStream struct {
	stream
	accepted time.Time
	mayRead  bool
	taken    int    // by the last system call
	unsent   []byte // what the kernel had no room for
}

// Accepted is when the listener gave the connection out.
func (s *serverStream) Accepted() time.Time { return s.accepted }

// NetConn is for questions about the connection underneath, before it is detached.
func (s *serverStream) NetConn() net.Conn { return s.Conn }

func (s *serverStream) Read(into []byte) (int, error) {
	if s.socket == nil {
		return s.Conn.Read(into)
	}
	if !s.mayRead {
		return 0, errDrained
	}
	n, err := s.stream.Read(into)
	s.mayRead, s.taken = false, n
	return n, err
}

func (s *serverStream) Write(data []byte) (int, error) {
	if s.socket == nil {
		return s.Conn.Write(data)
	}
	var sent int
	var err error
	if len(s.unsent) == 0 {
		sent, err = s.offer(data)
	}
	s.unsent = append(s.unsent, data[sent:]...)
	return len(data), err
}

// offer returns how much the kernel has taken.
func (s *serverStream) offer(data []byte) (int, error) {
	if s.socket == nil {
		return 0, net.ErrClosed
	}
	n, err := s.socket.Send(data)
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
		err = nil
	}
	return max(n, 0), err
}

// ServerConn is a WebSocket that a client has opened. One goroutine at a time may use it, and it never blocks.
type ServerConn struct {
	stream *serverStream
	wire   net.Conn // the stream, or TLS over it
	frames frames
	out    bytes.Buffer // frames since the last Flush
}

// Accept answers a request that came through Listen. It reads messages of up to limit bytes.
// After an error the request has had its answer.
func Accept(w http.ResponseWriter, r *http.Request, limit int) (*ServerConn, error) {
	wire, buffered, _, err := ws.UpgradeHTTP(r, w)
	if err != nil {
		if wire != nil {
			_ = wire.Close()
		}
		return nil, fmt.Errorf("accept a WebSocket: %w", err)
	}
	under := wire
	if r.TLS != nil {
		under = wire.(interface{ NetConn() net.Conn }).NetConn()
	}
	c := &ServerConn{stream: under.(*serverStream), wire: wire, frames: frames{side: ws.StateServerSide, limit: limit}}
	if early, _ := buffered.Peek(buffered.Reader.Buffered()); len(early) > 0 {
		c.frames.rest = bytes.Clone(early)
	}
	if err := c.stream.detach(); err != nil {
		return nil, fmt.Errorf("accept a WebSocket: %w", err)
	}
	return c, nil
}

// Descriptor is readable when Read has something to do. Call Read once before waiting for that.
func (c *ServerConn) Descriptor() int { return c.stream.fd }

// Read makes one system call, and returns how many bytes that gave. It hands over each message and control
// frame that is whole, whose payload is valid during the call. After ErrTooLong it discards what comes.
// After any other error only Flush and Close are left.
func (c *ServerConn) Read(b *Buffers, handle func(ws.OpCode, []byte) error) (int, error) {
	c.stream.mayRead, c.stream.taken = true, 0
	for {
		n, failure := c.wire.Read(b.in[:]) // TLS may hold more than it returns
		switch err := c.frames.take(&b.source, b.in[:n], handle); {
		case err != nil:
			return c.stream.taken, err
		case failure == nil:
		case errors.Is(failure, errDrained):
			return c.stream.taken, nil
		default:
			return c.stream.taken, failure
		}
	}
}

// Queue adds a frame to the next Flush.
func (c *ServerConn) Queue(op ws.OpCode, payload []byte) {
	_ = ws.WriteFrame(&c.out, ws.NewFrame(op, true, payload)) // a Buffer takes everything
}

var scratch = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Write is Queue and Flush for a large frame, of which it keeps only what the kernel has no room for.
func (c *ServerConn) Write(op ws.OpCode, payload []byte) error {
	out := scratch.Get().(*bytes.Buffer)
	defer scratch.Put(out)
	out.Reset()
	_, _ = c.out.WriteTo(out)
	_ = ws.WriteFrame(out, ws.NewFrame(op, true, payload)) // a Buffer takes everything
	if err := c.Flush(); err != nil {
		return err
	}
	_, err := c.wire.Write(out.Bytes())
	return err
}

// Backlog is how many bytes the kernel has not taken yet, queued ones included.
func (c *ServerConn) Backlog() int { return len(c.stream.unsent) + c.out.Len() }

// Flush writes as much as the kernel has room for. While there is a Backlog, call it again from time to time.
func (c *ServerConn) Flush() error {
	if s := c.stream; len(s.unsent) > 0 {
		sent, err := s.offer(s.unsent)
		s.unsent = s.unsent[sent:]
		if err != nil || len(s.unsent) > 0 {
			return err
		}
		s.unsent = nil
	}
	_, err := c.out.WriteTo(c.wire)
	if c.out.Cap() > keptBuffer {
		c.out = bytes.Buffer{}
	}
	return err
}

// Close hangs up without a word.
func (c *ServerConn) Close() error { return c.stream.Close() }
