// Package rtmp is either end of an RTMP connection. It reads what real encoders and servers send, some of which the library refuses.
package rtmp

import (
	"bytes"
	"encoding/binary"
	"io"
	"sync"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"
)

// Conn has one reader. Any goroutine may write.
type Conn struct {
	// Wire is for the handshake.
	Wire          *bytecounter.ReadWriter
	chunks        *chunkReader
	window, acked uint32

	mu     sync.Mutex
	writer *message.Writer
}

// NewConn takes a connection before its handshake.
func NewConn(from io.Reader, to io.Writer) *Conn {
	wire := bytecounter.NewReadWriter(struct {
		io.Reader
		io.Writer
	}{from, to})
	return &Conn{Wire: wire, chunks: newChunkReader(wire), writer: message.NewWriter(wire, wire.Writer, false)}
}

func (c *Conn) Write(m message.Message) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.writer.Write(m)
}

// NextCommand gives at least two arguments.
func (c *Conn) NextCommand() (name string, id float64, arguments amf0.Data, err error) {
	var m Message
	for err == nil && m.Kind != message.TypeCommandAMF0 && m.Kind != message.TypeCommandAMF3 {
		m, err = c.Next()
	}
	if err != nil {
		return "", 0, nil, err
	}
	if m.Kind == message.TypeCommandAMF3 { // which is AMF0 after a zero
		m.Body = bytes.TrimPrefix(m.Body, []byte{0})
	}
	values, err := amf0.Unmarshal(m.Body)
	values = append(values, nil, nil, nil, nil)
	name, _ = values[0].(string)
	id, _ = values[1].(float64)
	return name, id, values[2:], err
}

// Next gives the next message, and follows those that control the chunk stream.
func (c *Conn) Next() (Message, error) {
	m, err := c.chunks.next()
	if count := uint32(c.Wire.Reader.Count()); err == nil && c.window > 0 && count-c.acked >= c.window {
		c.acked, err = count, c.Write(&message.Acknowledge{Value: count})
	}
	if err != nil {
		return m, err
	}
	var fields [6]byte
	copy(fields[:], m.Body)
	switch value := binary.BigEndian.Uint32(fields[:]); m.Kind {
	case message.TypeSetChunkSize:
		c.chunks.size = max(1, value)
	case message.TypeAbortMessage:
		if s := c.chunks.streams[value]; s != nil {
			c.chunks.take(s)
		}
	case message.TypeSetWindowAckSize:
		c.window = value
	case message.TypeUserControl:
		if message.UserControlType(value>>16) == message.UserControlTypePingRequest {
			err = c.Write(&message.UserControlPingResponse{ServerTime: binary.BigEndian.Uint32(fields[2:])})
		}
	default:
	}
	return m, err
}
