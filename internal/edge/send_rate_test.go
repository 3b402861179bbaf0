package edge

import (
	"testing"
	"time"

	"trunkline/internal/base/inspect"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func TestAViewersRateIsKnownWhileItsReportsRest(t *testing.T) {
	w := newWorld(t)
	w.shard.SetBusy(true)
	w.addCameras(1)
	w.addViewer(viewerSession(1), netem.Shape{}).watch(1)
	w.run(10 * time.Second)
	for range 20 {
		w.run(100 * ms)
		tally := inspect.Tally{Degraded: map[protocol.Reason]int{}}
		if w.shard.Tally(w.now, &tally); tally.Rate < 1.2e6 || tally.Rate > 2e6 {
			t.Fatalf("a stage of 1.5 Mbps counts as %d bit/s", tally.Rate)
		}
	}
}
