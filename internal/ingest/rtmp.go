package ingest

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"path"
	"strings"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"
	"golang.org/x/net/netutil"
)

const (
	// maxConnections keeps those who have shown no key yet from using up the descriptors.
	maxConnections = 256
	// maxOpening bounds what they may send.
	maxOpening = 1 << 16

	commandChunks = 3
	publishStart  = "NetStream.Publish.Start"
)

// ServeRTMP takes encoders that publish to any path that ends with the key. It closes the listener when the context ends.
func (g *Gate) ServeRTMP(ctx context.Context, listener net.Listener) error {
	listener = netutil.LimitListener(listener, maxConnections)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		socket, err := listener.Accept()
		if err != nil {
			return err
		}
		go g.takeRTMP(ctx, socket)
	}
}

func (g *Gate) takeRTMP(ctx context.Context, socket net.Conn) {
	defer func() { _ = socket.Close() }()
	limited := &io.LimitedReader{R: socket, N: maxOpening}
	conn := newRTMPConn(limited, socket)
	_ = socket.SetDeadline(time.Now().Add(idleTimeout)) // or else it is closed
	key, err := conn.open()
	if err != nil {
		if limited.N < maxOpening { // a health check sends nothing
			g.refuse(socket.RemoteAddr(), fmt.Errorf("it did not publish by RTMP: %w", err))
		}
		return
	}
	ctx, admitted, err := g.admit(ctx, socket.RemoteAddr(), g.opens(key))
	if err != nil {
		_ = conn.replies.Write(status("onStatus", "error", "NetStream.Publish.BadName", err.Error())) // which encoders show to their user
		return
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	limited.N = math.MaxInt64
	admitted.carry(ctx, func(to *splitter) error {
		if err := errors.Join(socket.SetDeadline(time.Time{}), conn.replies.Write(status("onStatus", "status", publishStart, "publishing"))); err != nil {
			return err
		}
		return conn.readMedia(to)
	})
}

// rtmpConn is the server's end. The library's own answers too few commands, and knows few codecs.
type rtmpConn struct {
	counted       *bytecounter.ReadWriter
	chunks        *chunkReader
	replies       *message.Writer
	window, acked uint32
}

func newRTMPConn(from io.Reader, to io.Writer) *rtmpConn {
	counted := bytecounter.NewReadWriter(struct {
		io.Reader
		io.Writer
	}{from, to})
	return &rtmpConn{counted: counted, chunks: newChunkReader(counted), replies: message.NewWriter(counted, counted.Writer, false)}
}

// open answers all that comes before publish, and returns the last part of the path that it names.
func (c *rtmpConn) open() (key string, err error) {
	encrypted, _, err := handshake.DoServer(c.counted, false)
	if encrypted != nil {
		return "", errors.New("RTMPE is not supported")
	}
	var address string
	for err == nil {
		var name string
		var id float64
		var arguments amf0.Data
		name, id, arguments, err = c.nextCommand()
		if err != nil {
			break
		}
		result := &message.CommandAMF0{ChunkStreamID: commandChunks, Name: "_result", CommandID: int(id), Arguments: []any{nil, nil}}
		replies := []message.Message{result}
		switch name {
		case "connect":
			address = addressIn(arguments[0])
			result.Arguments = []any{
				amf0.Object{{Key: "fmsVer", Value: "FMS/3,0,1,123"}, {Key: "capabilities", Value: 31.0}},
				append(information("status", "NetConnection.Connect.Success", "connected"), amf0.ObjectEntry{Key: "objectEncoding", Value: 0.0}),
			}
			const window, dynamic = 2500000, 2
			replies = []message.Message{&message.SetWindowAckSize{Value: window}, &message.SetPeerBandwidth{Value: window, Type: dynamic}, &message.SetChunkSize{Value: 1 << 16}, result}
		case "FCPublish":
			replies = append(replies, status("onFCPublish", "status", publishStart, "go on"))
		case "createStream":
			result.Arguments[1] = 1.0
		case "play":
			return "", errors.New("it asks to play")
		case "publish":
			stream, _ := arguments[1].(string)
			address, _, _ = strings.Cut(address, "?")
			stream, _, _ = strings.Cut(stream, "?")
			return path.Base(address + "/" + stream), nil
		}
		for _, reply := range replies {
			if err == nil && (reply != result || id != 0 || name == "connect") { // zero asks for no result
				err = c.replies.Write(reply)
			}
		}
	}
	return "", err
}

// nextCommand gives at least two arguments.
func (c *rtmpConn) nextCommand() (name string, id float64, arguments amf0.Data, err error) {
	var m rtmpMessage
	for err == nil && m.kind != message.TypeCommandAMF0 && m.kind != message.TypeCommandAMF3 {
		m, err = c.next()
	}
	if err != nil {
		return "", 0, nil, err
	}
	if m.kind == message.TypeCommandAMF3 { // which is AMF0 after a zero
		m.body = bytes.TrimPrefix(m.body, []byte{0})
	}
	values, err := amf0.Unmarshal(m.body)
	values = append(values, nil, nil, nil, nil)
	name, _ = values[0].(string)
	id, _ = values[1].(float64)
	return name, id, values[2:], err
}

func addressIn(connect any) (address string) {
	properties, _ := connect.(amf0.Object)
	if array, is := connect.(amf0.ECMAArray); is {
		properties = amf0.Object(array)
	}
	for _, property := range properties {
		if strings.EqualFold(property.Key, "tcUrl") {
			address, _ = property.Value.(string)
		}
	}
	return strings.Trim(address, "'")
}

func information(level, code, description string) amf0.Object {
	return amf0.Object{{Key: "level", Value: level}, {Key: "code", Value: code}, {Key: "description", Value: description}}
}

func status(name, level, code, description string) message.Message {
	const statusChunks, firstStream = 5, 0x1000000
	command := &message.CommandAMF0{ChunkStreamID: commandChunks, Name: name, Arguments: []any{nil, information(level, code, description)}}
	if name == "onStatus" {
		command.ChunkStreamID, command.MessageStreamID = statusChunks, firstStream
	}
	return command
}

// next gives the next message, and follows those that control the chunk stream.
func (c *rtmpConn) next() (rtmpMessage, error) {
	m, err := c.chunks.next()
	if count := uint32(c.counted.Reader.Count()); err == nil && c.window > 0 && count-c.acked >= c.window {
		c.acked, err = count, c.replies.Write(&message.Acknowledge{Value: count})
	}
	if err != nil {
		return m, err
	}
	var fields [6]byte
	copy(fields[:], m.body)
	switch value := binary.BigEndian.Uint32(fields[:]); m.kind {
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
			err = c.replies.Write(&message.UserControlPingResponse{ServerTime: binary.BigEndian.Uint32(fields[2:])})
		}
	default:
	}
	return m, err
}

// readMedia passes on sound and pictures, until the connection fails.
func (c *rtmpConn) readMedia(to *splitter) error {
	const aggregate = 22
	for {
		m, err := c.next()
		parts := []rtmpMessage{m}
		if err == nil && m.kind == aggregate {
			parts, err = m.parts()
		}
		if err != nil {
			return err
		}
		for _, part := range parts {
			for k := range kinds {
				if byte(part.kind) == flvTracks[k].tag {
					to.writeFLV(k, time.Duration(part.timestamp)*time.Millisecond, part.body)
				}
			}
		}
	}
}
