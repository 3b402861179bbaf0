package shard

import (
	"testing"

	"trunkline/internal/edge/shedding"
)

func TestARelayThatQueuesForCoresAsksForAShareByItsLoad(t *testing.T) {
	queues := economy{queues: true}
	for name, test := range map[string]struct {
		economy economy
		clients []int32
		pressed bool
		want    int
	}{
		"with cores to spare":      {economy{}, []int32{450}, false, 0},
		"small":                    {queues, []int32{100}, false, 0},
		"small, in a burst":        {queues, []int32{100}, true, pressedSteps},
		"on two threads":           {queues, []int32{225, 225}, false, 3},
		"as many on one":           {economy{queues: true, contended: true, need: fullLoad}, []int32{225, 225}, false, 6},
		"very large, in the burst": {queues, []int32{5000}, true, 10}, // as much as the systemd unit allows
	} {
		var got int
		p := &Pool{economy: test.economy, prefer: func(steps int) { got = steps }}
		for _, clients := range test.clients {
			l := &loop{pressed: test.pressed}
			l.clients.Store(clients)
			p.loops = append(p.loops, l)
		}
		if p.weigh(); got != test.want {
			t.Errorf("%s: %d steps, want %d", name, got, test.want)
		}
		p.economy, p.loops = economy{}, []*loop{{}}
		if p.weigh(); got != 0 {
			t.Errorf("%s: it keeps %d steps", name, got)
		}
	}
}

func TestAContendedRelayHearsWakeUpsUntilItFallsShort(t *testing.T) {
	e := economy{contended: true, busy: true, need: fullLoad, share: shedding.All}
	if timing := e.timing(); timing.Scarce {
		t.Errorf("while it keeps up it has %+v", timing)
	}
	if e.overloaded = true; !e.timing().Scarce {
		t.Errorf("overloaded, it has %+v", e.timing())
	}
}
