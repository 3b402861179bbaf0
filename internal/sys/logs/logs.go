// Package logs keeps a relay's log from flooding, whatever its clients and peers do, and from holding the relay up.
package logs

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// Each message may be logged burst times at once, which covers losing a large region, and then once an interval.
	burst    = 64
	interval = time.Second
	// maxMessages bounds how many are told apart. Further ones share one allowance. Only a library
	// that puts details into its messages has so many.
	maxMessages = 256
)

// Visit is the message of a visit's record. It is never dropped: the limit on joins and Full bound it.
const Visit = "visit"

// New returns a log that never waits for out. It drops what is beyond each message's allowance, or beyond
// the backlog. The next line with that message says how many were "dropped".
// flush waits until every visit's record is written, and reports whether they are. It waits only briefly for
// other lines, and for a log that is broken.
func New(out io.Writer, format func(io.Writer) slog.Handler) (log *slog.Logger, flush func() (written bool)) {
	q := newQueue(out)
	return slog.New(limiter{format(q), &allowances{byMessage: map[string]*allowance{}}, q}), q.flush
}

// Full reports whether so much of a log is unwritten that no new visit should begin.
func Full(log *slog.Logger) bool {
	l, queued := log.Handler().(limiter)
	return queued && l.queue.backlog() > fullBacklog
}

type limiter struct {
	slog.Handler
	*allowances
	queue *queue
}

type allowances struct {
	mu        sync.Mutex
	byMessage map[string]*allowance
}

type allowance struct {
	*rate.Limiter
	dropped int
}

func (a *allowances) take(now time.Time, message string, room bool) (allowed bool, dropped int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.byMessage[message] == nil && len(a.byMessage) >= maxMessages {
		message = ""
	}
	own := a.byMessage[message]
	if own == nil {
		own = &allowance{Limiter: rate.NewLimiter(rate.Every(interval), burst)}
		a.byMessage[message] = own
	}
	if !room || !own.AllowN(now, 1) {
		own.dropped++
		return false, 0
	}
	dropped, own.dropped = own.dropped, 0
	return true, dropped
}

func (l limiter) Handle(ctx context.Context, record slog.Record) error {
	if record.Message == Visit {
		defer l.queue.keep()
		return l.Handler.Handle(ctx, record)
	}
	allowed, dropped := l.take(record.Time, record.Message, l.queue.backlog() < maxBacklog)
	if !allowed {
		return nil
	}
	if dropped > 0 {
		record = record.Clone()
		record.Add("dropped", dropped)
	}
	return l.Handler.Handle(ctx, record)
}

func (l limiter) WithAttrs(attrs []slog.Attr) slog.Handler {
	return limiter{l.Handler.WithAttrs(attrs), l.allowances, l.queue}
}

func (l limiter) WithGroup(name string) slog.Handler {
	return limiter{l.Handler.WithGroup(name), l.allowances, l.queue}
}

// Writer logs each write as a warning with one fixed message, for a library that takes a log.Logger.
type Writer struct {
	Log     *slog.Logger
	Message string
}

// maxDetail keeps what a stranger can put into a line short, and leaves room for a stack.
const maxDetail = 4 << 10

func (w Writer) Write(line []byte) (int, error) {
	w.Log.Warn(w.Message, "detail", string(line[:min(len(line), maxDetail)]))
	return len(line), nil
}
