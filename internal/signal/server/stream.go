package server

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"trunkline/internal/config"
)

const (
	// bufferSize holds a view or a notice. Longer messages, which are rare, pass the buffers by.
	bufferSize = 768
	// bytesPerMessage turns the message rate into a byte rate. A full view is under this size.
	bytesPerMessage = 4 << 10
)

// hijacker hands the WebSocket library a stream, with smaller buffers than the HTTP server's.
type hijacker struct {
	http.ResponseWriter
	tcp *stream
}

func (h *hijacker) Hijack() (_ net.Conn, buffered *bufio.ReadWriter, err error) {
	h.tcp.Conn, buffered, err = http.NewResponseController(h.ResponseWriter).Hijack()
	if err == nil && buffered.Reader.Buffered()+buffered.Writer.Buffered() == 0 {
		buffered = bufio.NewReadWriter(bufio.NewReaderSize(h.tcp, bufferSize), bufio.NewWriterSize(h.tcp, bufferSize))
	}
	return h.tcp, buffered, err
}

// stream is the connection under a WebSocket.
type stream struct {
	net.Conn
	bytes *rate.Limiter // for reading

	mu       sync.Mutex    // held for each write
	gathered *bytes.Buffer // nil but during gather
}

func newByteLimiter(limits config.Limits) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(limits.MaxMessagesPerSecond)*bytesPerMessage, 2*limits.MaxMessageBytes+bytesPerMessage)
}

// Read slows a client that sends too many bytes. That bounds the work which no count of messages
// sees: parsing huge ones, and frames that never end a message.
func (s *stream) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p[:min(len(p), bytesPerMessage)])
	time.Sleep(s.bytes.ReserveN(time.Now(), n).Delay())
	return n, err
}

func (s *stream) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gathered != nil {
		return s.gathered.Write(p)
	}
	return s.Conn.Write(p)
}

// gather makes one write of all that is written during a call. Calls must not overlap.
func (s *stream) gather(during func()) error {
	buffer := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(buffer)
	buffer.Reset()
	s.mu.Lock()
	s.gathered = buffer
	s.mu.Unlock()
	during()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gathered = nil
	_, err := buffer.WriteTo(s.Conn)
	return err
}
