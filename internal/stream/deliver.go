package stream

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"
)

const (
	redialAfter = time.Second
	// patience is how long a receiver may take to answer, or to take a frame.
	patience = 10 * time.Second
	// mostQueued is 10 to 20 s of frames and sound.
	mostQueued = 1024
)

var errTooSlow = errors.New("it takes less than the stream's bitrate: lower --kbps")

// Receiver is where a stream goes.
type Receiver struct {
	// name is for the log, from which the secrets are kept.
	name    string
	secrets []string
	dial    func(context.Context) (connection, error)
}

// connection is given a keyframe first, with times that start at zero.
type connection struct {
	write func(unit) error
	close func() error
}

// queue is what waits for one receiver, which therefore holds up no other.
type queue struct {
	units      chan unit
	overflowed atomic.Bool
}

func newQueue() *queue { return &queue{units: make(chan unit, mostQueued)} }

func (q *queue) add(u unit) {
	select {
	case q.units <- u:
	default:
		q.overflowed.Store(true)
	}
}

// deliver dials again and again, until the queue is closed.
func (q *queue) deliver(ctx context.Context, to Receiver, log *slog.Logger) {
	var told string
	for {
		conn, err := to.dial(ctx)
		if err == nil {
			err = q.send(conn, func() { told = ""; log.Info("streaming", "to", to.name) })
			err = errors.Join(err, conn.close())
		}
		if err == nil || ctx.Err() != nil {
			return
		}
		if cause := to.censor(err.Error()); lastWords(cause) != told {
			told = lastWords(cause)
			log.Warn("the receiver does not take the stream, and is dialled again each second", "to", to.name, "error", cause)
		}
		if !pause(ctx, redialAfter) || !q.discard() {
			return
		}
	}
}

// lastWords leaves out the addresses in an error, whose ports differ each time.
func lastWords(cause string) string { return cause[strings.LastIndex(cause, ": ")+1:] }

// censor covers a receiver that quotes the key in its refusal.
func (r Receiver) censor(text string) string {
	for _, secret := range r.secrets {
		if secret != "" {
			text = strings.ReplaceAll(text, secret, "KEY")
		}
	}
	return text
}

// discard drops what has gone stale, and reports whether more will come.
func (q *queue) discard() bool {
	for q.overflowed.Store(false); ; {
		select {
		case _, more := <-q.units:
			if !more {
				return false
			}
		default:
			return true
		}
	}
}

func (q *queue) send(conn connection, begun func()) error {
	start := time.Duration(-1)
	for u := range q.units {
		if q.overflowed.Load() {
			return errTooSlow
		}
		if start < 0 && u.key {
			start = u.at
			begun()
		}
		u.at -= start
		if start >= 0 && u.at >= 0 {
			if err := conn.write(u); err != nil {
				return err
			}
		}
	}
	return nil
}
