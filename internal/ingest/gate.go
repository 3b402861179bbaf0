package ingest

import (
	"context"
	"crypto/subtle"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// yieldAfter is the silence after which an encoder gives way to another, which is mostly itself on a new connection.
	yieldAfter = 1500 * time.Millisecond
	// idleTimeout ends a connection that sends no media.
	idleTimeout = 10 * time.Second
)

var (
	errWrongKey = errors.New("wrong stream key")
	errBusy     = errors.New("another encoder is on air")
)

// Gate admits one encoder at a time that has the stream key.
type Gate struct {
	key   string
	log   *slog.Logger
	feeds chan *live
	// refusals keeps an encoder that calls again at once from filling the log.
	refusals rate.Sometimes

	mu    sync.Mutex
	onAir *encoder
}

// encoder is an admitted connection.
type encoder struct {
	gate   *Gate
	hangUp context.CancelFunc
	// silentSince is zero during a write, which waits for ffmpeg and not for the encoder. The gate's lock guards it.
	silentSince time.Time
	// Writes have waited for so long since some time.
	waited      time.Duration
	waitedSince time.Time
}

// NewGate returns a gate with no listeners.
func NewGate(key string, log *slog.Logger) *Gate {
	return &Gate{key: key, log: log, feeds: make(chan *live), refusals: rate.Sometimes{Interval: time.Second}}
}

func (g *Gate) opens(key string) bool {
	return subtle.ConstantTimeCompare([]byte(key), []byte(g.key)) == 1
}

func (g *Gate) refuse(from net.Addr, why error) {
	g.refusals.Do(func() { g.log.Warn("refused an encoder", "from", from, "error", why) })
}

// admit gives a newcomer the air if that is free. The context ends when it must hang up.
func (g *Gate) admit(ctx context.Context, from net.Addr, hasKey bool) (context.Context, *encoder, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	var err error
	switch old := g.onAir; {
	case !hasKey:
		err = errWrongKey
	case old == nil:
	case old.silence() < yieldAfter:
		err = errBusy
	default:
		old.hangUp()
	}
	if err != nil {
		g.refuse(from, err)
		return nil, nil, err
	}
	g.log.Info("an encoder has connected", "from", from)
	ctx, hangUp := context.WithCancel(ctx)
	g.onAir = &encoder{gate: g, hangUp: hangUp, silentSince: time.Now()}
	return ctx, g.onAir, nil
}

// carry publishes what receive gives to a splitter, and then frees the air. receive must return when the context ends.
func (e *encoder) carry(ctx context.Context, receive func(*splitter) error) {
	defer e.leave()
	feed := &live{[kinds]chan part{make(chan part), make(chan part)}, e.hangUp}
	select {
	case e.gate.feeds <- feed:
	case <-ctx.Done():
		return
	}
	go e.watch(ctx)
	tracks := splitter{begin: func(k kind, options []string) io.WriteCloser {
		stream, pipe := io.Pipe()
		// Each thread of a decoder holds a frame back.
		next := part{slices.Concat(options, strings.Fields("-copyts -threads 4 -i pipe:0")), stream}
		e.wait(func() {
			select {
			case feed.parts[k] <- next:
			case <-ctx.Done():
				_ = stream.Close()
			}
		})
		return partWriter{pipe, e}
	}}
	if err := receive(&tracks); !errors.Is(err, io.EOF) && ctx.Err() == nil {
		e.gate.log.Warn("lost the encoder", "error", err)
	}
	for k := range kinds {
		tracks.end(k)
		close(feed.parts[k])
	}
}

// watch hangs up on an encoder that sends no media, whatever else keeps its connection alive.
func (e *encoder) watch(ctx context.Context) {
	for silence := time.Duration(0); silence < idleTimeout; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(idleTimeout - silence):
		}
		e.gate.mu.Lock()
		silence = e.silence()
		e.gate.mu.Unlock()
	}
	e.gate.log.Warn("the encoder sends no picture and no sound, so it is cut off")
	e.hangUp()
}

func (e *encoder) silence() time.Duration {
	if e.silentSince.IsZero() {
		return 0
	}
	return time.Since(e.silentSince)
}

func (e *encoder) leave() {
	e.hangUp()
	e.gate.mu.Lock()
	defer e.gate.mu.Unlock()
	if e.gate.onAir == e {
		e.gate.onAir = nil
	}
}

type partWriter struct {
	*io.PipeWriter
	from *encoder
}

func (w partWriter) Write(data []byte) (n int, err error) {
	w.from.wait(func() { n, err = w.PipeWriter.Write(data) })
	return n, err
}

// wait does what may have to wait for ffmpeg.
func (e *encoder) wait(step func()) {
	began := time.Now()
	e.setSilentSince(time.Time{})
	step()
	e.setSilentSince(time.Now())
	e.waited += time.Since(began)
	if span := time.Since(e.waitedSince); span > idleTimeout {
		if e.waited > span-span/10 {
			e.gate.log.Warn("ffmpeg cannot keep up, so the feed falls behind: give it more cores, or lower --height or --fps")
		}
		e.waited, e.waitedSince = 0, time.Now()
	}
}

func (e *encoder) setSilentSince(when time.Time) {
	e.gate.mu.Lock()
	defer e.gate.mu.Unlock()
	e.silentSince = when
}
