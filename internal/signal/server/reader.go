package server

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"

	"github.com/coder/websocket"

	"trunkline/internal/signal/signalling"
	"trunkline/internal/sys/mono"
)

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// ServeHTTP takes over a WebSocket and returns, which frees the HTTP server's state for it.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var c *signalling.Conn
	control := func(context.Context, []byte) (answer bool) {
		s.turn(func(now mono.Time) { answer = c.ReceiveControl(now) })
		return answer
	}
	hijacked := &hijacker{ResponseWriter: w, tcp: &stream{bytes: newByteLimiter(s.config.Cluster().Limits)}}
	socket, err := websocket.Accept(hijacked, r, &websocket.AcceptOptions{
		InsecureSkipVerify: true, // any origin may connect: entry depends on a token in a message, never on a cookie
		OnPingReceived:     control,
		OnPongReceived:     func(ctx context.Context, payload []byte) { control(ctx, payload) },
	})
	if err != nil {
		return
	}
	socket.SetReadLimit(-1) // Decode applies the limit, and can say why
	s.turn(func(now mono.Time) {
		c = s.node.Open(now, &outbox{server: s, socket: socket, tcp: hijacked.tcp})
		if !s.closed {
			s.readers.Go(func() { s.serve(c, socket) })
		}
	})
}

// serve hands the client's messages over until the connection ends.
func (s *Server) serve(c *signalling.Conn, socket *websocket.Conn) {
	var err error
	for err == nil {
		err = s.read(c, socket)
	}
	s.turn(func(mono.Time) { c.Disconnected() })
	_ = socket.CloseNow()
}

func (s *Server) read(c *signalling.Conn, socket *websocket.Conn) error {
	_, reader, err := socket.Reader(context.Background())
	if err != nil {
		return err
	}
	buffer := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(buffer)
	buffer.Reset()
	limit := s.config.Cluster().Limits.MaxMessageBytes
	if _, err = buffer.ReadFrom(io.LimitReader(reader, int64(limit)+1)); err != nil {
		return err
	}
	input := signalling.Decode(buffer.Bytes(), limit)
	s.turn(func(now mono.Time) { c.Receive(now, input) })
	if buffer.Len() > limit {
		_, err = io.Copy(io.Discard, reader)
	}
	return err
}
