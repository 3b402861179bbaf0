package stream

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	ts "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
	srt "github.com/datarhei/gosrt"

	"trunkline/internal/sys/ffmpeg"
)

// Connections are made here and not by ffmpeg, whose command line would show the key, and which may lack SRT.
// No error quotes an address, since that may hold the key.

// Playlist is the file that an HLS player opens.
const Playlist = "live.m3u8"

// SRT calls a listener. The key is the passphrase, unless the address has its own.
func SRT(address, key string) (Receiver, error) {
	address = strings.ReplaceAll(address, "#", "%23") // a stream id may begin #!::
	config := srt.DefaultConfig()
	listener, err := url.Parse(address)
	if err != nil || listener.Scheme != "srt" || listener.Hostname() == "" || listener.Port() == "" || config.UnmarshalQuery(listener.RawQuery) != nil {
		return Receiver{}, errors.New("give an address such as srt://HOST:9000, or srt://HOST:9000?streamid=NAME&latency=200")
	}
	if mode := listener.Query().Get("mode"); mode != "" && mode != "caller" {
		return Receiver{}, errors.New("the stream can only be the caller")
	}
	if !listener.Query().Has("passphrase") {
		config.Passphrase = key
	}
	dial := func(context.Context) (connection, error) {
		conn, err := srt.Dial("srt", listener.Host, config)
		if err != nil {
			return connection{}, err
		}
		write, err := writeTS(conn)
		return connection{write, conn.Close}, err
	}
	return Receiver{name: "srt://" + listener.Host, secrets: []string{config.Passphrase, config.StreamId}, dial: dial}, config.Validate()
}

// HLS keeps the Playlist and its last segments in a folder. One that an earlier run has left there goes on.
func HLS(program ffmpeg.Program, folder string) (Receiver, error) {
	if err := os.MkdirAll(folder, 0o777); err != nil {
		return Receiver{}, err
	}
	probe, err := os.CreateTemp(folder, Playlist)
	if err != nil {
		return Receiver{}, err
	}
	options := strings.Fields(`-analyzeduration 500000 -f mpegts -i pipe:0 -c copy -f hls -hls_time 1.9 -hls_list_size 10 -hls_delete_threshold 10
		-hls_flags append_list+delete_segments+independent_segments+temp_file -hls_segment_filename live-%d.ts ` + Playlist)
	dial := func(ctx context.Context) (connection, error) {
		input, pipe := io.Pipe()
		ended := make(chan error, 1)
		go func() { // it ends with its input, and then closes the playlist
			ended <- program.In(folder).Run(context.WithoutCancel(ctx), options, input, func(output io.Reader) error { _, err := io.Copy(io.Discard, output); return err })
		}()
		write, err := writeTS(pipe)
		return connection{write, func() error { return errors.Join(pipe.Close(), <-ended) }}, err
	}
	return Receiver{name: filepath.Join(folder, Playlist), dial: dial}, errors.Join(probe.Close(), os.Remove(probe.Name()))
}

// writeTS gives what writes units as MPEG-TS, in pieces that fit a datagram.
func writeTS(to io.Writer) (func(unit) error, error) {
	const datagram = 7 * 188
	buffer := bufio.NewWriterSize(to, datagram)
	picture, sound := &mpegts.Track{Codec: &ts.H264{}}, &mpegts.Track{Codec: &ts.MPEG4Audio{Config: soundFormat}}
	writer := &mpegts.Writer{W: buffer, Tracks: []*mpegts.Track{picture, sound}}
	return func(u unit) (err error) {
		at := (u.at + time.Second).Milliseconds() * (pictureRate / 1000) // the clock reference is a little earlier
		if u.sound != nil {
			err = writer.WriteMPEG4Audio(sound, at, [][]byte{u.sound})
		} else {
			err = writer.WriteH264(picture, at, at, u.picture)
		}
		if err != nil {
			return err
		}
		return buffer.Flush()
	}, writer.Initialize()
}
