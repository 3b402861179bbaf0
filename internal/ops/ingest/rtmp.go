package ingest

import (
	"bytes"
	"context"
	"encoding/binary"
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
	// flvHeader announces sound and pictures, and ends with the size of no previous tag.
	flvHeader = "FLV\x01\x05\x00\x00\x00\x09\x00\x00\x00\x00"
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
	conn := &gortmplib.ServerConn{RW: socket}
	if socket.SetDeadline(time.Now().Add(idleTimeout)) != nil || conn.Initialize() != nil || conn.AcceptConn() != nil {
		return
	}
	ctx, admitted, err := g.admit(ctx, socket.RemoteAddr(), conn.Publish && g.opens(path.Base(conn.URL.Path)))
	if err != nil {
		_ = conn.Write(refusal(err))
		return
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	// FLV does not list its tracks, so ffmpeg waits this many microseconds to learn that there is no sound.
	admitted.carry(ctx, []string{"-f", "flv", "-analyzeduration", "2000000", "-fpsprobesize", "5"}, func(to io.Writer) error {
		if err := conn.AcceptAction(); err != nil {
			return err
		}
		return writeFLV(to, func() (message.Message, error) {
			_ = socket.SetDeadline(time.Now().Add(idleTimeout)) // the read fails too
			return conn.Read()
		})
	})
}

// refusal is the status that encoders show to their user.
func refusal(why error) message.Message {
	const statusChunkStream, firstStream = 5, 0x1000000
	status := amf0.Object{{Key: "level", Value: "error"}, {Key: "code", Value: "NetStream.Publish.BadName"}, {Key: "description", Value: why.Error()}}
	return &message.CommandAMF0{ChunkStreamID: statusChunkStream, MessageStreamID: firstStream, Name: "onStatus", Arguments: []any{nil, status}}
}

// writeFLV makes a tag of each message of sound or pictures, so any codec passes that ffmpeg knows.
func writeFLV(to io.Writer, next func() (message.Message, error)) error {
	// The library gives the bytes of a message only by writing it.
	var chunks bytes.Buffer
	counted := bytecounter.NewReadWriter(&chunks)
	writer := message.NewWriter(counted, counted.Writer, false)
	reader := rawmessage.NewReader(counted, counted.Reader, func(uint32) error { return nil })
	tag := []byte(flvHeader)
	for {
		parsed, err := next()
		if err != nil {
			return err
		}
		switch parsed.(type) {
		case *message.Audio, *message.AudioExSequenceStart, *message.AudioExMultichannelConfig, *message.AudioExCodedFrames,
			*message.Video, *message.VideoExSequenceStart, *message.VideoExCodedFrames, *message.VideoExFramesX:
		default:
			continue
		}
		if err := writer.Write(parsed); err != nil {
			return err
		}
		raw, err := reader.Read()
		if err != nil {
			return err
		}
		if _, err := to.Write(appendTag(tag, raw)); err != nil {
			return err
		}
		tag = nil
	}
}

func appendTag(dst []byte, m *rawmessage.Message) []byte {
	start, ms := len(dst), uint32(m.Timestamp.Milliseconds())
	dst = binary.BigEndian.AppendUint32(dst, uint32(m.Type)<<24|uint32(len(m.Body)))
	dst = binary.BigEndian.AppendUint32(dst, ms<<8|ms>>24) // the highest byte comes last
	dst = append(append(dst, 0, 0, 0), m.Body...)
	return binary.BigEndian.AppendUint32(dst, uint32(len(dst)-start))
}
