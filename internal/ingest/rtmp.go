package ingest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"path"
	"strings"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"
	"golang.org/x/net/netutil"

	"trunkline/internal/base/rtmp"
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
		_ = conn.Write(status("onStatus", "error", "NetStream.Publish.BadName", err.Error())) // which encoders show to their user
		return
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	limited.N = math.MaxInt64
	admitted.carry(ctx, func(to *splitter) error {
		if err := errors.Join(socket.SetDeadline(time.Time{}), conn.Write(status("onStatus", "status", publishStart, "publishing"))); err != nil {
			return err
		}
		return conn.readMedia(to)
	})
}

// rtmpConn is the server's end. The library's own answers too few commands, and knows few codecs.
type rtmpConn struct{ *rtmp.Conn }

func newRTMPConn(from io.Reader, to io.Writer) rtmpConn { return rtmpConn{rtmp.NewConn(from, to)} }

// open answers all that comes before publish, and returns the last part of the path that it names.
func (c rtmpConn) open() (key string, err error) {
	encrypted, _, err := handshake.DoServer(c.Wire, false)
	if encrypted != nil {
		return "", errors.New("RTMPE is not supported")
	}
	var address string
	for err == nil {
		var name string
		var id float64
		var arguments amf0.Data
		name, id, arguments, err = c.NextCommand()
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
				err = c.Write(reply)
			}
		}
	}
	return "", err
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

// readMedia passes on sound and pictures, until the connection fails.
func (c rtmpConn) readMedia(to *splitter) error {
	const aggregate = 22
	for {
		m, err := c.Next()
		parts := []rtmp.Message{m}
		if err == nil && m.Kind == aggregate {
			parts, err = m.Parts()
		}
		if err != nil {
			return err
		}
		for _, part := range parts {
			for k := range kinds {
				if byte(part.Kind) == flvTracks[k].tag {
					to.writeFLV(k, time.Duration(part.Timestamp)*time.Millisecond, part.Body)
				}
			}
		}
	}
}
