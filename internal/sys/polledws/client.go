// Package polledws has both ends of a WebSocket with no goroutine of its own. A loop that has thousands
// watches their descriptors, and reads each when it is ready. A client's messages come with the instant at
// which the kernel got them, so a loop that reads late knows how late it is.
package polledws

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"

	"github.com/gobwas/ws"

	"trunkline/internal/sys/mono"
)

const (
	// MessageLimit is the longest message that a client reads.
	MessageLimit = 4 << 20
	// ReadSize is the most that one system call reads.
	ReadSize = 16 << 10
)

// Conn is an open WebSocket. One goroutine at a time may use it.
type Conn struct {
	stream stream
	secure io.ReadWriter // TLS over the stream, or nil
	frames frames
}

// Dial opens a ws or wss URL, never through a proxy, and from any address if from is zero. A nil config trusts the system's authorities.
// Call Read once before waiting for the descriptor: messages may have come with the handshake.
func Dial(ctx context.Context, from netip.Addr, url string, config *tls.Config) (*Conn, error) {
	c := &Conn{frames: frames{side: ws.StateClientSide, limit: MessageLimit}}
	dialer := ws.Dialer{TLSConfig: config, NetDial: func(ctx context.Context, network, address string) (net.Conn, error) {
		return c.stream.dial(ctx, from, network, address)
	}}
	conn, buffered, _, err := dialer.Dial(ctx, url)
	if err != nil {
		return nil, fmt.Errorf("open the WebSocket %s: %w", url, err)
	}
	if buffered != nil {
		early, _ := buffered.Peek(buffered.Buffered())
		c.frames.rest = bytes.Clone(early)
		ws.PutReader(buffered)
	}
	if conn != net.Conn(&c.stream) {
		c.secure = conn
	}
	if err := c.stream.detach(); err != nil {
		return nil, fmt.Errorf("open the WebSocket %s: %w", url, err)
	}
	if err := stampArrivals(c.stream.fd); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Descriptor is readable when Read has something to do.
func (c *Conn) Descriptor() int { return c.stream.fd }

// Close hangs up without a word.
func (c *Conn) Close() error { return c.stream.Close() }

func (c *Conn) wire() io.ReadWriter {
	if c.secure != nil {
		return c.secure
	}
	return &c.stream
}

// Buffers are the memory for reading and writing, which one goroutine's Conns share.
type Buffers struct {
	in     [ReadSize]byte
	source bytes.Reader
	out    bytes.Buffer
}

// Read delivers the messages that have come, without blocking. Each is valid during the call, and has
// the arrival of the last bytes that were read with it. Pings go to pinged in the same way, and each needs a Pong.
// After an error, only Close is left.
func (c *Conn) Read(b *Buffers, deliver, pinged func(payload []byte, at mono.Time)) error {
	for {
		n, failure := c.wire().Read(b.in[:])
		err := c.frames.take(&b.source, b.in[:n], func(op ws.OpCode, payload []byte) error {
			switch op { //nolint:exhaustive // the others need nothing
			case ws.OpText, ws.OpBinary:
				deliver(payload, c.stream.arrived)
			case ws.OpPing:
				pinged(payload, c.stream.arrived)
			case ws.OpClose:
				_ = c.write(b, ws.OpClose, payload[:min(len(payload), 2)]) // it is over either way
				code, reason := ws.ParseCloseFrameData(payload)
				return fmt.Errorf("the WebSocket was closed with status %d %q", code, reason)
			}
			return nil
		})
		switch {
		case err != nil:
			return err
		case errors.Is(failure, errDrained):
			return nil
		case failure != nil:
			return failure
		case n < len(b.in) && c.secure == nil: // TLS may hold more than it has returned
			return nil
		}
	}
}

// Write sends a text message. It blocks only while the kernel's buffer is full, and then briefly.
func (c *Conn) Write(b *Buffers, message []byte) error { return c.write(b, ws.OpText, message) }

// WriteBinary is Write for a binary message.
func (c *Conn) WriteBinary(b *Buffers, message []byte) error { return c.write(b, ws.OpBinary, message) }

// Pong answers a ping, and blocks as Write does.
func (c *Conn) Pong(b *Buffers, ping []byte) error { return c.write(b, ws.OpPong, ping) }

func (c *Conn) write(b *Buffers, op ws.OpCode, payload []byte) error {
	header := ws.Header{Fin: true, OpCode: op, Length: int64(len(payload)), Masked: true, Mask: ws.NewMask()}
	b.out.Reset()
	if err := ws.WriteFrame(&b.out, ws.Frame{Header: header, Payload: payload}); err != nil {
		return err
	}
	frame := b.out.Bytes()
	ws.Cipher(frame[len(frame)-len(payload):], header.Mask, 0)
	_, err := c.wire().Write(frame)
	return err
}
