// Package audit holds what all of the lab's checks share: a clock common to its processes, the
// timeline of events, tallies of promises, and distributions. Its records survive JSON and gob,
// and records made apart can be merged.
package audit

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"trunkline/internal/sys/mono"
)

// clockOffset turns this process's clock into the machine's.
var clockOffset = measureOffset(mono.Now, func() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // fails only for an unknown clock
	return now.Nano()
})

// hostOffset turns the machine's clock into that of the run's first host.
var hostOffset atomic.Int64

// HostOffset is how far the first host's clock is ahead of this machine's.
func HostOffset() time.Duration { return time.Duration(hostOffset.Load()) }

// SetHostOffset moves the clock of Now. Once a run has begun, it must be by microseconds.
func SetHostOffset(offset time.Duration) { hostOffset.Store(int64(offset)) }

// Now reads a clock that is the same in every process of a run: the first host's monotonic one.
func Now() mono.Time { return FromMono(mono.Now()) }

// FromMono converts an instant of this process's mono.Now to the clock of Now.
func FromMono(t mono.Time) mono.Time { return t.Add(clockOffset + HostOffset()) }

// ToMono is the reverse of FromMono.
func ToMono(t mono.Time) mono.Time { return t.Add(-clockOffset - HostOffset()) }

// WallOffset is what to add to Unix nanoseconds, such as a kernel's receive timestamp, to get the
// clock of Now. The wall clock may be stepped, so read it again now and then.
func WallOffset() time.Duration {
	return -measureOffset(Now, func() int64 { return time.Now().UnixNano() })
}

// measureOffset returns other minus base, from the least disturbed of a few readings.
func measureOffset(base func() mono.Time, other func() int64) time.Duration {
	var offset time.Duration
	narrowest := time.Duration(mono.Never)
	for range 3 {
		before, reading, after := base(), other(), base()
		if width := after.Sub(before); width < narrowest {
			narrowest, offset = width, mono.Time(reading).Sub(before.Add(width/2))
		}
	}
	return offset
}

// Millis is d in the unit of reports.
func Millis(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
