package shard

import (
	"testing"
	"time"

	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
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
			l := new(loop)
			if test.pressed {
				l.steps = test.economy.burstSteps(0, true)
			}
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

func TestARelayThatIsLateInABurstGoesBeforeOneThatHasFinished(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		queues  bool
		age     time.Duration
		pressed []bool
		want    int
	}{
		"at the start":         {true, 50 * ms, []bool{true, true}, 7},
		"late":                 {true, 70 * ms, []bool{true, true}, 9},
		"very late":            {true, 240 * ms, []bool{true, true}, 10},
		"with one shard late":  {true, 70 * ms, []bool{false, true}, 9},
		"finished":             {true, 70 * ms, []bool{false, false}, 0},
		"when all should have": {true, yieldFor, []bool{false, false}, 3},
		"with cores to spare":  {false, 240 * ms, []bool{true, true}, 0},
	} {
		var got int
		p := &Pool{economy: economy{queues: test.queues}, prefer: func(steps int) { got = steps }}
		for _, pressed := range test.pressed {
			l := &loop{steps: p.economy.burstSteps(test.age, pressed)}
			l.clients.Store(225)
			p.loops = append(p.loops, l)
		}
		if p.weigh(); got != test.want {
			t.Errorf("%s: %d steps, want %d", name, got, test.want)
		}
	}
}

func TestOnlyABusyRelayThatQueuesWakesLessBetweenBursts(t *testing.T) {
	full := economy{busy: true, queues: true}
	for name, test := range map[string]struct {
		economy economy
		control bool
		age     time.Duration
		want    time.Duration
	}{
		"between bursts":      {full, false, time.Second, shortTick},
		"in a burst":          {full, false, savesWait, busyTick},
		"a control loop":      {full, true, time.Second, controlTick},
		"with cores to spare": {economy{busy: true}, false, time.Second, busyTick},
		"with little to do":   {economy{queues: true}, false, time.Second, Timing(0, false).Tick},
		"under a small quota": {economy{busy: true, queues: true, limit: 0.01}, false, time.Second, longestTick},
	} {
		l := &loop{economy: test.economy, control: test.control, burstAt: 1, now: mono.Time(1).Add(test.age)}
		if got := l.timing().Tick; got != test.want {
			t.Errorf("%s: a tick of %v, want %v", name, got, test.want)
		}
	}
}
