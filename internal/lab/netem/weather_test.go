package netem

import (
	"math"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

func TestAnOutageLastsItsTimeAtAnyPacketRate(t *testing.T) {
	for _, gap := range []time.Duration{ms, 5 * ms} {
		var lost, runs float64
		fates := sendEvery(NewLink(Shape{Loss: 0.05, Outage: 100 * ms}, 1, 1), gap, int(2000*time.Second/gap))
		for i, fate := range fates {
			if fate.Outcome == Lost {
				if lost++; i == 0 || fates[i-1].Outcome != Lost {
					runs++
				}
			}
		}
		if share, length := lost/float64(len(fates)), lost/runs*gap.Seconds(); math.Abs(share/0.05-1) > 0.15 || math.Abs(length/0.1-1) > 0.15 {
			t.Errorf("a packet every %v: lost %.3f in outages of %.3f s", gap, share, length)
		}
	}
}

func TestAStallHoldsPacketsAndLosesNone(t *testing.T) {
	var held float64
	fates := sendEvery(NewLink(Shape{Stall: 200 * ms, StallEvery: time.Second}, 1, 1), ms, 500_000)
	for i, fate := range fates {
		took := fate.At.Sub(mono.Time(i) * mono.Time(ms))
		if fate.Outcome != Delivered || took > 201*ms || i > 0 && fate.At < fates[i-1].At {
			t.Fatalf("packet %d: %+v", i, fate)
		}
		if took > 0 {
			held++
		}
	}
	if share := held / float64(len(fates)); math.Abs(share*11-1) > 0.15 {
		t.Errorf("%.3f were held", share)
	}
}

func TestADownloadKeepsTheQueueNearlyFull(t *testing.T) {
	link := NewLink(Shape{Capacity: 4 * units.Mbps, Queue: 500 * ms, Delay: 15 * ms, Download: true}, 1, 1)
	least, most := time.Hour, time.Duration(0)
	for _, fate := range sendEvery(link, 50*ms, 1200)[200:] {
		least, most = min(least, fate.Queued), max(most, fate.Queued)
	}
	if least < 100*ms || least > 400*ms || most < 480*ms {
		t.Errorf("packets waited from %v to %v", least, most)
	}
}
