// Package mono is the time that state machines are given. Only drivers call Now and Sleep.
package mono

import (
	"context"
	"math"
	"time"
)

// Time is an instant on a clock that never jumps. Zero means "not set".
type Time int64

// Never is later than every instant. It is the deadline of a machine with nothing to do.
const Never Time = math.MaxInt64

// The clock starts an hour in, so that every real instant is long after the zero Time.
var origin = time.Now().Add(-time.Hour)

// Now reads this process's monotonic clock.
func Now() Time { return Time(time.Since(origin)) }

// Sleep waits for d, or until ctx ends, and reports whether ctx still runs.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// Add returns the instant d after t.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns how long after u the instant t is.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Ceil returns the first multiple of d that is not before t.
func (t Time) Ceil(d time.Duration) Time { return t + (Time(d)-t%Time(d))%Time(d) }

// Of converts a reading of time.Now, for a driver that needs both clocks at one instant.
func Of(t time.Time) Time { return Time(t.Sub(origin)) }
