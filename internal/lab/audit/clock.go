// Package audit holds what all of the lab's checks share: a clock common to its processes, the
// timeline of events, tallies of promises, and distributions. Its records survive JSON and gob,
// and records made apart can be merged.
package audit

import (
	"time"

	"golang.org/x/sys/unix"

	"trunkline/internal/mono"
)

// clockOffset turns this process's clock into the machine's.
var clockOffset = measureOffset(mono.Now, func() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // fails only for an unknown clock
	return now.Nano()
})

// Now reads a monotonic clock that is the same in every process of this machine. It differs from
// mono.Now by a constant: see FromMono.
func Now() mono.Time { return FromMono(mono.Now()) }

// FromMono converts an instant of this process's mono.Now to the clock of Now.
func FromMono(t mono.Time) mono.Time { return t.Add(clockOffset) }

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
