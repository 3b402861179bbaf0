package clientcore

import (
	"testing"
	"time"
)

func TestADriverThatComesAnywayIsSeldomCalledBack(t *testing.T) {
	const sweep = 60 * time.Millisecond
	withHeartbeats(t, func(w *world) {
		calls := 0
		for range 10 { // less than a heartbeat's span
			next := w.now.Add(sweep)
			if w.client.AdvanceBefore(w.now, next); w.client.due < next {
				calls++
			}
			w.run(sweep)
		}
		if calls > 1 { // its periodic check may fall here
			t.Errorf("it was due between %d of 10 sweeps", calls)
		}
	})
}
