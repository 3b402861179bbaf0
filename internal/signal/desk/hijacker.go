package desk

import (
	"bufio"
	"net"
	"net/http"

	"golang.org/x/time/rate"
)

// bufferSize holds a view or a notice. Longer messages, which are rare, pass the buffers by.
const bufferSize = 768

// hijacker hands the WebSocket library a connection with smaller buffers than the HTTP server's,
// and keeps the connection so that a stuck read or write can be failed.
type hijacker struct {
	http.ResponseWriter
	tcp   net.Conn
	bytes *rate.Limiter // for reading
}

func (h *hijacker) Hijack() (_ net.Conn, buffers *bufio.ReadWriter, err error) {
	h.tcp, buffers, err = http.NewResponseController(h.ResponseWriter).Hijack()
	h.tcp = throttled{h.tcp, h.bytes}
	if err == nil && buffers.Reader.Buffered()+buffers.Writer.Buffered() == 0 {
		buffers = bufio.NewReadWriter(bufio.NewReaderSize(h.tcp, bufferSize), bufio.NewWriterSize(h.tcp, bufferSize))
	}
	return h.tcp, buffers, err
}
