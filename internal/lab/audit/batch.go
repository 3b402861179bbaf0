package audit

import "time"

// Batch holds samples on their way to their distributions, for a loop that streams through much
// memory. It finds a bucket seldom in the cache, and counting many in a row waits for them together.
// The zero value is ready.
type Batch struct {
	held    int
	samples [256]struct {
		into  *Distribution
		value time.Duration
	}
}

// AddDuration is into.AddDuration, by the next Flush at the latest.
func (b *Batch) AddDuration(into *Distribution, value time.Duration) {
	b.samples[b.held].into, b.samples[b.held].value = into, value
	b.held++
	if b.held == len(b.samples) {
		b.Flush()
	}
}

// Flush counts all that is held.
func (b *Batch) Flush() {
	var millis [len(b.samples)]float64
	for i, sample := range b.samples[:b.held] {
		millis[i] = Millis(sample.value)
		sample.into.preload(millis[i])
	}
	for i, sample := range b.samples[:b.held] {
		sample.into.Add(millis[i])
	}
	b.held = 0
}
