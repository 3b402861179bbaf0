package stream

import (
	"context"
	"fmt"
	"image"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"trunkline/client"
	"trunkline/internal/base/matroska"
	"trunkline/internal/base/media"
	"trunkline/internal/sys/ffmpeg"
	"trunkline/internal/webrtc/codec"
)

const (
	// mostWaiting is all the frames that a relay may send at once for a resting screen.
	mostWaiting = 8192
	// mostDecoded bounds the pictures that wait for an encoder which is slow or stuck.
	mostDecoded = 120
	// catchUp is how long a picture that begins with a cached keyframe takes to reach the present.
	catchUp = 500 * time.Millisecond
	// A decoder is told that its frames are step apart. It repeats a picture for any that it cannot decode, so the nth is the nth frame's.
	step = 40 * time.Millisecond
	// It must give each picture at once, since a slide may be the last for minutes.
	decoderOptions = "-nofind_stream_info -copyts -threads 1 -filter_threads 1 -flags low_delay -f matroska -i pipe:0 -max_error_rate 1 " +
		"-vf %sscale=%d:%d:flags=bilinear:out_color_matrix=bt709:out_range=tv -pix_fmt yuv420p -r 25 -fps_mode cfr -threads 1 -flush_packets 1 -f rawvideo pipe:1"
)

var formats = map[client.Codec]media.Codec{client.VP8: media.VP8, client.H264: media.H264}

// lane turns one source's frames into pictures.
type lane struct {
	height int // of the output
	frames chan coded

	// These are under the air's lock.
	clock     clock
	shape     shape // of its last keyframe, or zero until the next
	shown     picture
	wantedAt  time.Duration
	settlesAt time.Duration // until then its clock dates no voice

	mu      sync.Mutex
	decoded []picture
}

// shape is what a decoder cannot change.
type shape struct {
	matroska.Track
	turns    int
	labelled string // the filters that state its colour space
}

type coded struct {
	client.Frame
	shape
	at time.Duration
}

type picture struct {
	*image.YCbCr
	at time.Duration
}

func newLane(height int, now time.Duration) *lane {
	return &lane{height: height, frames: make(chan coded, mostWaiting), clock: clock{rate: pictureRate}, wantedAt: now}
}

func (l *lane) add(frame client.Frame, now time.Duration, turns int) {
	if frame.Key {
		l.shape = shape{}
		if p, known := codec.Describe(formats[frame.Codec], frame.Data); known && p.Width > 0 && p.Height > 0 {
			track := matroska.Track{Number: 1, Codec: matroska.Pictures[formats[frame.Codec]], Width: p.Width, Height: p.Height}
			l.shape = shape{track, turns, ffmpeg.Labelled(frame.Codec == client.VP8, frame.Colour)}
		}
	}
	expected, at := l.clock.at(frame.Timestamp), l.clock.due(frame.Timestamp, now)
	if frame.Key && (at-expected).Abs() > stray {
		l.settlesAt = now + catchUp
	}
	if l.shape == (shape{}) {
		return
	}
	select {
	case l.frames <- coded{frame, l.shape, at}:
	default:
		l.shape = shape{}
	}
}

// advance shows the last picture that is due.
func (l *lane) advance(to time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.decoded) > 0 && l.decoded[0].at <= to {
		l.shown = l.decoded[0]
		l.decoded = slices.Delete(l.decoded, 0, 1)
	}
}

// keep drops a picture that the next would replace within half of the shortest frame, as in a replay from a cache.
func (l *lane) keep(next picture) {
	const together = time.Second / 120
	l.mu.Lock()
	defer l.mu.Unlock()
	if last := len(l.decoded) - 1; last >= 0 && (next.at-l.decoded[last].at < together || len(l.decoded) >= mostDecoded) {
		l.decoded = l.decoded[:last]
	}
	l.decoded = append(l.decoded, next)
}

// decode runs an ffmpeg for each run of frames with one shape, until there are no more.
func (l *lane) decode(ctx context.Context, program ffmpeg.Program, log *slog.Logger) {
	for first, more := l.next(ctx); more; {
		if !first.Key { // its decoder has failed
			first, more = l.next(ctx)
			continue
		}
		input, pipe := io.Pipe()
		fed, done, of := make(chan coded, mostWaiting), make(chan struct{}), first.shape
		go func() {
			defer close(done)
			if err := l.run(ctx, program, of, input, fed); err != nil && ctx.Err() == nil {
				log.Warn("a picture cannot be decoded, and rests until its next keyframe", "error", err)
			}
		}()
		head, err := matroska.Head(of.Track), error(nil)
		for at := time.Duration(0); more && err == nil && first.shape == of; at += step {
			select {
			case fed <- coded{Frame: client.Frame{Passed: first.Passed}, at: first.at}:
				_, err = pipe.Write(append(head, matroska.Cluster(matroska.Block{Track: 1, At: at, Duration: step, Data: first.Data})...))
				head = nil
			default:
				err = io.ErrNoProgress
			}
			first, more = l.next(ctx)
		}
		_ = pipe.Close()
		<-done
	}
}

func (l *lane) next(ctx context.Context) (frame coded, more bool) {
	select {
	case frame, more = <-l.frames:
	case <-ctx.Done():
	}
	return frame, more
}

// run is one decoder. Pictures keep their size, unless the output is smaller.
func (l *lane) run(ctx context.Context, program ffmpeg.Program, of shape, input io.ReadCloser, fed <-chan coded) error {
	size := image.Pt(of.Width, of.Height)
	if of.turns%2 == 1 {
		size.X, size.Y = size.Y, size.X
	}
	size = fit(size, image.Rect(0, 0, min(size.X, l.height*16/9), min(size.Y, l.height))).Size()
	options := fmt.Sprintf(decoderOptions, of.labelled+ffmpeg.Turned(of.turns), size.X, size.Y)
	return program.Run(ctx, strings.Fields(options), input, func(output io.Reader) error {
		for {
			decoded, pixels := newPicture(size)
			if _, err := io.ReadFull(output, pixels); err != nil {
				return nil //nolint:nilerr // ffmpeg says why it has ended
			}
			select {
			case frame := <-fed:
				if !frame.Passed {
					l.keep(picture{decoded, frame.at})
				}
			default: // a repeat at its end
			}
		}
	})
}
