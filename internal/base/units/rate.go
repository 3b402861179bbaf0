// Package units gives quantities their own types, and reads them as people write them.
package units

import (
	"math"
	"time"
)

// Rate is in bits per second.
type Rate int64

// Common rates. Unlimited is above any real rate, and safe to multiply by a small factor.
const (
	Kbps      Rate = 1000
	Mbps           = 1000 * Kbps
	Gbps           = 1000 * Mbps
	Unlimited Rate = math.MaxInt64 >> 16
)

// RateOf is the rate that moves so many bytes in d, which must be positive.
func RateOf(bytes int, d time.Duration) Rate { return Rate(float64(bytes) * 8 / d.Seconds()) }

// Bytes is how much r moves in d.
func (r Rate) Bytes(d time.Duration) int { return int(float64(r) / 8 * d.Seconds()) }

// Time is how long r, which must be positive, takes to move so many bytes.
func (r Rate) Time(bytes int) time.Duration {
	return time.Duration(float64(bytes) * 8 / float64(r) * float64(time.Second))
}

// Times scales r.
func (r Rate) Times(factor float64) Rate { return Rate(float64(r) * factor) }
