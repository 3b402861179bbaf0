package ingest

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"path"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"
	"golang.org/x/net/netutil"
)

const (
	// maxConnections keeps those who have shown no key yet from using up the descriptors.
	maxConnections = 256
	// maxOpening bounds what they may send. Its first handshakeSize bytes are C0, C1 and C2.
	maxOpening    = 1 << 20
	handshakeSize = 1 + 2*1536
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
	var opening bytes.Buffer
	conn := &gortmplib.ServerConn{RW: struct {
		io.Reader
		io.Writer
	}{io.TeeReader(io.LimitReader(socket, maxOpening), &opening), socket}}
	if socket.SetDeadline(time.Now().Add(idleTimeout)) != nil || conn.Initialize() != nil || conn.AcceptConn() != nil {
		return
	}
	ctx, admitted, err := g.admit(ctx, socket.RemoteAddr(), conn.Publish && g.opens(path.Base(conn.URL.Path)))
	if err != nil {
		_ = conn.Write(refusal(err))
		return
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	admitted.carry(ctx, func(to *splitter) error {
		if err := errors.Join(socket.SetDeadline(time.Time{}), conn.AcceptAction()); err != nil {
			return err
		}
		// The library's connection parses each message, and knows few codecs. A plain reader needs all chunks from the first.
		opening.Next(handshakeSize)
		return readMessages(io.MultiReader(&opening, socket), conn.Write, to)
	})
}

// refusal is the status that encoders show to their user.
func refusal(why error) message.Message {
	const statusChunkStream, firstStream = 5, 0x1000000
	status := amf0.Object{{Key: "level", Value: "error"}, {Key: "code", Value: "NetStream.Publish.BadName"}, {Key: "description", Value: why.Error()}}
	return &message.CommandAMF0{ChunkStreamID: statusChunkStream, MessageStreamID: firstStream, Name: "onStatus", Arguments: []any{nil, status}}
}

// readMessages passes on sound and pictures, and follows the messages that control the chunk stream.
func readMessages(chunks io.Reader, reply func(message.Message) error, to *splitter) error {
	counted := bytecounter.NewReader(chunks)
	reader := rawmessage.NewReader(counted, counted, func(count uint32) error { return reply(&message.Acknowledge{Value: handshakeSize + count}) })
	for {
		m, err := reader.Read()
		if err != nil {
			return err
		}
		var fields [6]byte
		copy(fields[:], m.Body)
		switch value := binary.BigEndian.Uint32(fields[:]); message.Type(m.Type) {
		case message.TypeVideo:
			to.writeFLV(picture, m.Timestamp, m.Body)
		case message.TypeAudio:
			to.writeFLV(sound, m.Timestamp, m.Body)
		case message.TypeSetChunkSize:
			err = reader.SetChunkSize(max(1, value))
		case message.TypeAbortMessage:
			reader.AbortChunkStream(value)
		case message.TypeSetWindowAckSize:
			reader.SetWindowAckSize(value)
		case message.TypeUserControl:
			if message.UserControlType(value>>16) == message.UserControlTypePingRequest {
				err = reply(&message.UserControlPingResponse{ServerTime: binary.BigEndian.Uint32(fields[2:])})
			}
		default:
		}
		if err != nil {
			return err
		}
	}
}
