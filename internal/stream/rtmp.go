package stream

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/bits"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/codecs"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"

	"trunkline/internal/base/rtmp"
)

// RTMP publishes to a server's address under a key. With none, that is the last part of the address.
func RTMP(address, key string) (Receiver, error) {
	server, err := url.Parse(address)
	if err != nil || server.Scheme != "rtmp" && server.Scheme != "rtmps" || server.Hostname() == "" || server.User != nil {
		return Receiver{}, errors.New("give an address such as rtmp://HOST/live, or with rtmps, and with no user or password")
	}
	path := server.Path
	if last := strings.LastIndexByte(path, '/'); key == "" && last > 0 {
		key, server.Path, server.RawQuery = strings.TrimSuffix(path[last+1:]+"?"+server.RawQuery, "?"), path[:last], ""
	}
	if key == "" {
		return Receiver{}, errors.New("give the stream key with --key, or as in rtmp://HOST/live/KEY")
	}
	server.Path = strings.TrimSuffix(strings.TrimSuffix(server.Path, "/"+key), "/")
	bare, query, _ := strings.Cut(key, "?")
	return Receiver{
		name: server.Scheme + "://" + server.Host, secrets: []string{bare, query, server.RawQuery},
		dial: func(ctx context.Context) (connection, error) { return dialRTMP(ctx, server, key) },
	}, nil
}

// publisher is the client's end. The library's own gives up on ffmpeg's server, and on any whose first stream is not number 1.
type publisher struct {
	*rtmp.Conn
	stream uint32 // in the library's order of bytes
}

func dialRTMP(ctx context.Context, server *url.URL, key string) (connection, error) {
	plain := &net.Dialer{Timeout: patience}
	dial, port := plain.DialContext, "1935"
	if server.Scheme == "rtmps" {
		dial, port = (&tls.Dialer{NetDialer: plain}).DialContext, "443"
	}
	socket, err := dial(ctx, "tcp", net.JoinHostPort(server.Hostname(), cmp.Or(server.Port(), port)))
	if err != nil {
		return connection{}, err
	}
	release := context.AfterFunc(ctx, func() { _ = socket.Close() })
	hangUp := func() error { release(); _ = socket.Close(); return nil }
	p := &publisher{Conn: rtmp.NewConn(socket, socket)}
	if err := errors.Join(socket.SetDeadline(time.Now().Add(patience)), p.open(server, key), socket.SetDeadline(time.Time{})); err != nil {
		return connection{}, errors.Join(err, hangUp())
	}
	ended := make(chan error, 1)
	go func() { _, err := p.await(func(string, float64, string) bool { return false }); ended <- err }()
	picture, sound := new(gortmplib.Track), &gortmplib.Track{Codec: &codecs.MPEG4Audio{Config: &soundFormat}}
	writer := &gortmplib.Writer{Conn: p, Tracks: []*gortmplib.Track{picture, sound}}
	return connection{close: hangUp, write: func(u unit) error {
		err := socket.SetWriteDeadline(time.Now().Add(patience))
		if picture.Codec == nil && err == nil {
			picture.Codec = &codecs.H264{SPS: u.picture[0], PPS: u.picture[1]}
			err = writer.Initialize()
		}
		switch {
		case len(ended) > 0:
			return <-ended
		case err != nil:
			return err
		case u.sound != nil:
			return writer.WriteMPEG4Audio(sound, u.at, u.sound)
		}
		return writer.WriteH264(picture, u.at, u.at, u.picture)
	}}, nil
}

// open sends the commands that encoders do, in their order.
func (p *publisher) open(server *url.URL, key string) error {
	const connect, create, publish = 1, 4, 5
	call := func(name string, id int, arguments ...any) error {
		const commandChunks = 3
		return p.Conn.Write(&message.CommandAMF0{ChunkStreamID: commandChunks, MessageStreamID: p.stream, Name: name, CommandID: id, Arguments: arguments})
	}
	result := func(of float64) func(string, float64, string) bool {
		return func(name string, id float64, _ string) bool { return name != "onStatus" && id == of }
	}
	if _, _, err := handshake.DoClient(p.Wire, false, false); err != nil {
		return fmt.Errorf("it does not speak RTMP: %w", err)
	}
	err := call("connect", connect, amf0.Object{
		{Key: "app", Value: strings.TrimPrefix(server.RequestURI(), "/")}, {Key: "type", Value: "nonprivate"},
		{Key: "flashVer", Value: "FMLE/3.0 (compatible; Trunkline)"}, {Key: "tcUrl", Value: server.String()},
	})
	if err == nil {
		_, err = p.await(result(connect))
	}
	if err != nil {
		return err
	}
	const chunkSize = 4096
	err = cmp.Or(p.Conn.Write(&message.SetChunkSize{Value: chunkSize}), call("releaseStream", 2, nil, key), call("FCPublish", 3, nil, key), call("createStream", create, nil))
	reply, failed := p.await(result(create))
	id, _ := reply.(float64)
	p.stream = bits.ReverseBytes32(uint32(id))
	if err := cmp.Or(failed, err, call("publish", publish, nil, key, "live")); err != nil {
		return err
	}
	_, err = p.await(func(name string, _ float64, code string) bool {
		return name == "onStatus" && code == "NetStream.Publish.Start"
	})
	return err
}

// await reads up to a command, and gives its value. That, or any status, may be a refusal.
func (p *publisher) await(wanted func(name string, id float64, code string) bool) (any, error) {
	for {
		name, id, arguments, err := p.NextCommand()
		if err != nil {
			return nil, fmt.Errorf("it has hung up, as many do at a wrong key: %w", err)
		}
		information, _ := arguments[1].(amf0.Object)
		if array, is := arguments[1].(amf0.ECMAArray); is {
			information = amf0.Object(array)
		}
		field := func(key string) string { value, _ := information.GetString(key); return value }
		switch found := wanted(name, id, field("code")); {
		case found && name == "_error", name == "onStatus" && field("level") == "error":
			return nil, fmt.Errorf("it refuses with %s: %s", field("code"), field("description"))
		case found:
			return arguments[1], nil
		}
	}
}

// The rest make it a gortmplib.Conn, of which a Writer only writes.

func (p *publisher) Write(m message.Message) error {
	switch m := m.(type) {
	case *message.Video:
		m.MessageStreamID = p.stream
	case *message.Audio:
		m.MessageStreamID = p.stream
	case *message.DataAMF0:
		m.MessageStreamID = p.stream
	}
	return p.Conn.Write(m)
}

func (p *publisher) Read() (message.Message, error) { return nil, errors.ErrUnsupported }
func (p *publisher) BytesReceived() uint64          { return p.Wire.Reader.Count() }
func (p *publisher) BytesSent() uint64              { return p.Wire.Writer.Count() }
