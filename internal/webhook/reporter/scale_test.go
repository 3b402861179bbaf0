package reporter

import (
	"fmt"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

// trickle begins a meeting every second in a cluster that has settled. It gives the Mbps to and from the reporter,
// and how long the last meeting's events took.
func trickle(t testing.TB, regions, size int) (mbps float64, took time.Duration) {
	var layout cluster.Layout
	for i := range regions {
		layout.Regions = append(layout.Regions, regionOf(fmt.Sprint("r", i), i, size))
	}
	w := newWorld(1, layout)
	w.whole = layout.Relays()
	w.after(time.Second, w.meet("first", "r0-1", 1))
	w.run(20 * time.Second)
	const meetings = 8
	w.sent = 0
	for i := range meetings {
		w.after(time.Second, w.meet(fmt.Sprint(i), fmt.Sprintf("r%d-2", i%regions), 1))
	}
	mbps = float64(w.sent) * 8 / 1e6 / meetings
	for ; len(w.story) < 2*(1+meetings); took += tick {
		if w.run(tick); took > unreachedFor {
			t.Fatalf("the receiver has only %q", w.story)
		}
	}
	return mbps, took
}

func BenchmarkEventsOf1000Relays(b *testing.B) {
	for b.Loop() {
		mbps, took := trickle(b, 24, 42)
		b.ReportMetric(mbps, "Mbps")
		b.ReportMetric(took.Seconds(), "s/event")
	}
}
