package sim_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

const besideAMeeting = `
duration: %v
regions: {east: 4, west: 4}
trunks: [{between: [east, west], %s}]
meetings:
  - name: main
    senders: {east: 3}
    attendees: {west: 3}
    join_over: 1s
    media: {layers: [150kbps, 250kbps, 500kbps], fps: [15, 15, 15]}
`

func TestAStreamCatchesUpBesideAMeeting(t *testing.T) {
	t.Parallel()
	for trunk, within := range map[string]time.Duration{
		"delay: 40ms": 2 * time.Second, "delay: 75ms, capacity: 50Mbps": 2 * time.Second, "delay: 40ms, capacity: 20Mbps, loss: 1%, jitter: 2ms": 2 * time.Second,
		"delay: 40ms, capacity: 4Mbps": 12 * time.Second, "delay: 40ms, capacity: 1200kbps": 60 * time.Second,
	} {
		t.Run(trunk, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse("backlog", fmt.Appendf(nil, besideAMeeting, 10*time.Second+min(within, 20*time.Second), trunk))
			if err != nil {
				t.Fatal(err)
			}
			backlog := &sim.Backlog{At: 10 * time.Second, Records: 10_000, Size: 100}
			alone, beside := runWith(s, sim.Options{Webhooks: true}), runWith(s, sim.Options{Webhooks: true, Backlog: backlog})
			was, is := alone.Clients.Views[0], beside.Clients.Views[0]
			t.Logf("it took %v; the stage's p99 is %.1f ms, and %.1f ms alone; the tiles' %.1f ms and %.1f ms", backlog.Took,
				*is.StageLiveDelay.P99, *was.StageLiveDelay.P99, *is.TileLiveDelay.P99, *was.TileLiveDelay.P99)
			// On a thin or lossy trunk, any change moves the tail.
			steady := !strings.Contains(trunk, "loss") && !strings.Contains(trunk, "kbps")
			if *is.AskedLayerShare < *was.AskedLayerShare-0.05 || steady && *is.StageLiveDelay.P99 > *was.StageLiveDelay.P99+10 {
				t.Errorf("media has suffered: the asked-layer share is %.2f, and %.2f alone", *is.AskedLayerShare, *was.AskedLayerShare)
			}
			if failure := beside.Failure(); failure != "" || backlog.Took == 0 || backlog.Took >= within {
				t.Error("that is too long, or", failure)
			}
		})
	}
}
