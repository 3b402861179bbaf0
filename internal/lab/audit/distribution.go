package audit

import (
	"math"
	"time"

	"trunkline/internal/sys/preload"
)

// A bucket is the exponent and the top 8 mantissa bits of a float64, so it is under 0.4% wide.
const (
	bucketShift = 52 - 8
	smallest    = 1e-6 // samples below this count as zero
)

// Distribution collects samples in bounded memory. The zero value is ready.
type Distribution struct {
	Count  int64 // samples, misses included
	Misses int64 // samples that rank above every value
	Zeros  int64
	Max    float64
	First  int // the bucket that Buckets[0] counts
	// Buckets count the other samples.
	Buckets []int64
}

// Add records a sample. A negative one counts as zero.
func (d *Distribution) Add(value float64) { d.AddN(value, 1) }

// AddDuration records a sample in milliseconds.
func (d *Distribution) AddDuration(value time.Duration) { d.AddN(Millis(value), 1) }

// AddN records n equal samples.
func (d *Distribution) AddN(value float64, n int64) {
	if n == 0 {
		return
	}
	d.Count += n
	if value < smallest || math.IsNaN(value) {
		d.Zeros += n
		return
	}
	d.Max = max(d.Max, value)
	*d.bucket(bucketOf(value)) += n
}

func bucketOf(value float64) int { return int(math.Float64bits(value) >> bucketShift) }

func (d *Distribution) preload(value float64) {
	if i := bucketOf(value) - d.First; uint(i) < uint(len(d.Buckets)) {
		preload.Of(&d.Buckets[i])
	}
}

// Miss records a sample that ranks above every value.
func (d *Distribution) Miss() {
	d.Count++
	d.Misses++
}

// Merge adds the samples of other to d.
func (d *Distribution) Merge(other *Distribution) {
	d.Count += other.Count
	d.Misses += other.Misses
	d.Zeros += other.Zeros
	d.Max = max(d.Max, other.Max)
	for i, count := range other.Buckets {
		*d.bucket(other.First + i) += count
	}
}

func (d *Distribution) bucket(index int) *int64 {
	switch {
	case len(d.Buckets) == 0:
		d.First, d.Buckets = index, make([]int64, 1)
	case index < d.First:
		d.First, d.Buckets = index, append(make([]int64, d.First-index), d.Buckets...)
	case index >= d.First+len(d.Buckets):
		d.Buckets = append(d.Buckets, make([]int64, index+1-d.First-len(d.Buckets))...)
	}
	return &d.Buckets[index-d.First]
}

// Quantile returns the least value that this share of the samples does not exceed, rounded up to
// its bucket's edge. It is nil when there are no samples, or when it falls on a miss.
func (d *Distribution) Quantile(share float64) *float64 {
	const rounding = 1e-9 // keeps 0.99 * 100 from being taken for more than 99
	rank := max(1, int64(math.Ceil(share*float64(d.Count)-rounding)))
	if rank > d.Count-d.Misses {
		return nil
	}
	value, below := 0.0, d.Zeros
	for i := 0; below < rank; i++ {
		below += d.Buckets[i]
		value = min(d.Max, math.Float64frombits(uint64(d.First+i+1)<<bucketShift))
	}
	return &value
}

// Summary is a distribution as a report shows it.
type Summary struct {
	P50   *float64 `json:"p50"`
	P99   *float64 `json:"p99"`
	P999  *float64 `json:"p999"`
	Max   *float64 `json:"max"`
	Count int64    `json:"count"`
}

// Summary returns the quantiles of a report.
func (d *Distribution) Summary() Summary {
	return Summary{P50: d.Quantile(0.5), P99: d.Quantile(0.99), P999: d.Quantile(0.999), Max: d.Quantile(1), Count: d.Count}
}
