package shedding

import (
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

const ms = time.Millisecond

// relay is one loop with a queue of work, under a quota that is dealt out in each Span.
type relay struct {
	Governor
	now         mono.Time
	need, quota float64 // in cores
	backlog     time.Duration
	used, left  time.Duration

	since          mono.Time
	slept, late    time.Duration
	worst, longest time.Duration // the backlog in this run, and how long layers were given up
}

func newRelay(need float64) *relay {
	r := &relay{now: mono.Time(time.Hour), need: need, quota: 1}
	r.run(10 * time.Second)
	return r
}

func (r *relay) run(d time.Duration) {
	r.worst, r.longest = 0, 0
	for end := r.now.Add(d); r.now < end; r.now = r.now.Add(ms) {
		rate := r.need * cost[r.step]
		r.backlog += time.Duration(rate * float64(ms))
		if time.Duration(r.now)%Span == 0 {
			r.left = time.Duration(r.quota * float64(Span))
		}
		if r.step > Delay {
			r.longest += ms
		}
		if r.left <= 0 {
			continue
		}
		r.late = max(r.late, time.Duration(float64(r.backlog)/rate))
		r.worst = max(r.worst, r.late)
		if r.now >= r.Due() {
			r.Measure(r.now, Sample{Used: r.used, Working: 1, Awake: 1 - r.slept.Seconds()/r.now.Sub(r.since).Seconds(), Late: r.late})
			r.since, r.slept, r.late = r.now, 0, 0
		}
		worked := min(r.backlog, ms, r.left)
		r.backlog -= worked
		if r.Probing() && r.Behind(r.now, r.used) {
			worked = min(ms, r.left)
		}
		if r.used, r.left = r.used+worked, r.left-worked; r.left > 0 {
			r.slept += ms - worked
		}
	}
}

func TestWithCPUToSpareNothingIsGivenUp(t *testing.T) {
	for _, need := range []float64{0.02, 0.2, 0.7} {
		r := newRelay(need)
		r.quota = min(1, 1.3*need)
		if r.run(10 * time.Second); r.longest > 0 {
			t.Errorf("at %.2f cores it gave layers up for %v", need, r.longest)
		}
	}
}

func TestAQuotaIsMetAndLeftBehind(t *testing.T) {
	for _, test := range []struct {
		share       float64
		least, most Step
	}{{0.8, Delay, MediumLayer}, {0.65, HighLayer, HalfOfTiles}, {0.5, HalfOfTiles, AllTiles}, {0.3, HalfOfViewers, MostViewers}, {0.23, MostViewers, MostViewers}} {
		for _, need := range []float64{0.1, 0.25, 0.6} {
			r := newRelay(need)
			r.quota = test.share * need
			r.run(12 * time.Second)
			if r.run(10 * time.Second); r.step < test.least || r.step > test.most || r.worst > 2*Span {
				t.Errorf("with %.2f of %.2f cores it gives up %v, and runs up to %v late", test.share, need, r.step, r.worst)
			}
			r.quota = 1
			if r.run(1900 * ms); r.step != Nothing {
				t.Errorf("1.9 s after a quota of %.2f of %.2f cores it still gives up %v", test.share, need, r.step)
			}
		}
	}
}

func TestOnlyALongPauseCostsLayers(t *testing.T) {
	for pause, want := range map[time.Duration]Step{Span: Nothing, 10 * Span: MediumLayer} {
		r := newRelay(0.2)
		r.quota = 0
		r.run(pause)
		r.quota = 1
		if r.run(Span); r.step != want {
			t.Errorf("after a pause of %v it gives up %v", pause, r.step)
		}
		if r.run(2 * time.Second); r.step != Nothing {
			t.Errorf("2 s after a pause of %v it gives up %v", pause, r.step)
		}
	}
}

func TestMoreWorkThanACoreIsMet(t *testing.T) {
	r := newRelay(0.6)
	r.need = 1.5
	r.run(8 * time.Second)
	if r.run(10 * time.Second); r.step < HighLayer || r.step > HalfOfTiles || r.worst > 2*Span {
		t.Errorf("it gives up %v, and runs up to %v late", r.step, r.worst)
	}
}

func TestABurstOfWorkCostsNoLayer(t *testing.T) {
	r := newRelay(0.2)
	r.backlog = 400 * ms
	if r.run(3 * time.Second); r.longest > 0 || r.step != Nothing {
		t.Errorf("it gave layers up for %v, and now gives up %v", r.longest, r.step)
	}
}
