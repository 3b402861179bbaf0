package ingest

import (
	"context"
	"crypto/subtle"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// yieldAfter is the silence after which an encoder gives way to another, which is mostly itself on a new connection.
	yieldAfter = 1500 * time.Millisecond
	// idleTimeout ends a connection that sends nothing.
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
	feeds chan Feed
	// refusals keeps an encoder that calls again at once from filling the log.
	refusals rate.Sometimes

	mu    sync.Mutex
	onAir *encoder
}

// encoder is an admitted connection. Writes go to ffmpeg.
type encoder struct {
	gate   *Gate
	pipe   *io.PipeWriter
	hangUp context.CancelFunc
	// silentSince is zero during a write, which waits for ffmpeg and not for the encoder. The gate's lock guards it.
	silentSince time.Time
	// Writes have waited for so long since some time.
	waited      time.Duration
	waitedSince time.Time
}

// NewGate returns a gate with no listeners.
func NewGate(key string, log *slog.Logger) *Gate {
	return &Gate{key: key, log: log, feeds: make(chan Feed), refusals: rate.Sometimes{Interval: time.Second}}
}

func (g *Gate) opens(key string) bool {
	return subtle.ConstantTimeCompare([]byte(key), []byte(g.key)) == 1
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
	case old.silentSince.IsZero() || time.Since(old.silentSince) < yieldAfter:
		err = errBusy
	default:
		old.hangUp()
	}
	if err != nil {
		g.refusals.Do(func() { g.log.Warn("refused an encoder", "from", from, "error", err) })
		return nil, nil, err
	}
	g.log.Info("on air", "from", from)
	ctx, hangUp := context.WithCancel(ctx)
	g.onAir = &encoder{gate: g, hangUp: hangUp, silentSince: time.Now()}
	return ctx, g.onAir, nil
}

// carry publishes what receive writes, and then frees the air.
func (e *encoder) carry(ctx context.Context, options []string, receive func(io.Writer) error) {
	defer e.leave()
	stream, pipe := io.Pipe()
	e.pipe = pipe
	context.AfterFunc(ctx, func() { _ = pipe.Close() })
	select {
	case e.gate.feeds <- Feed{options: append(options, "-i", "pipe:0"), stream: stream}:
		if err := receive(e); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrClosedPipe) && ctx.Err() == nil {
			e.gate.log.Warn("lost the encoder", "error", err)
		}
	case <-ctx.Done():
	}
}

func (e *encoder) leave() {
	e.hangUp()
	e.gate.mu.Lock()
	defer e.gate.mu.Unlock()
	if e.gate.onAir == e {
		e.gate.onAir = nil
	}
}

func (e *encoder) Write(data []byte) (int, error) {
	began := time.Now()
	e.setSilentSince(time.Time{})
	n, err := e.pipe.Write(data)
	e.setSilentSince(time.Now())
	e.waited += time.Since(began)
	if span := time.Since(e.waitedSince); span > idleTimeout {
		if e.waited > span-span/10 {
			e.gate.log.Warn("ffmpeg cannot keep up, so the feed falls behind: give it more cores, or lower --height or --fps")
		}
		e.waited, e.waitedSince = 0, time.Now()
	}
	return n, err
}

func (e *encoder) setSilentSince(when time.Time) {
	e.gate.mu.Lock()
	defer e.gate.mu.Unlock()
	e.silentSince = when
}
