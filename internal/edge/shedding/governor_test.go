package shedding

import (
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
)

const ms = time.Millisecond

// relay is one loop with a queue of work, under a quota that is dealt out in each period.
type relay struct {
	Governor
	now         mono.Time
	need, quota float64 // in cores
	stopped     func(sinceStart time.Duration) bool
	queues      bool // its stops are spent on a run queue
	grouped     bool
	tick        time.Duration // how long it sleeps when it is done
	wakeAt      mono.Time
	backlog     time.Duration
	used, left  time.Duration

	since                     mono.Time
	slept, idle, late, queued time.Duration

	// Of the last run: how late it was at worst, how long layers were given up, its least share, and how long its quota stopped it.
	worst, longest, denied time.Duration
	least                  Share
}

func newRelay(need float64) *relay {
	r := &relay{now: mono.Time(time.Hour), need: need, quota: 1}
	r.run(10 * time.Second)
	return r
}

func (r *relay) run(d time.Duration) {
	r.worst, r.longest, r.denied, r.least = 0, 0, 0, All
	for start := r.now; r.now < start.Add(d); r.now = r.now.Add(ms) {
		rate := r.need * float64(r.Share())
		r.backlog = min(r.backlog+time.Duration(rate*float64(ms)), time.Duration(rate*float64(time.Second))) // older frames are dropped
		if time.Duration(r.now)%period == 0 {
			r.left = time.Duration(r.quota * float64(period))
		}
		if r.least = min(r.least, r.Share()); r.Share().Step() > Delay {
			r.longest += ms
		}
		switch {
		case r.left <= 0 || r.stopped != nil && r.stopped(r.now.Sub(start)):
			r.denied += ms
			if r.queues {
				r.queued += ms
			}
		case r.now < r.wakeAt:
			r.slept, r.idle = r.slept+ms, r.idle+ms
		default:
			r.turn(rate)
		}
	}
}

func (r *relay) turn(rate float64) {
	r.late = max(r.late, time.Duration(float64(r.backlog)/rate))
	r.worst = max(r.worst, r.late)
	if r.Turn(r.now, r.used, r.slept) {
		r.Measure(Sample{Working: 1, Awake: 1 - r.idle.Seconds()/r.now.Sub(r.since).Seconds(), Late: r.late, Queued: r.queued, Grouped: r.grouped})
		r.since, r.idle, r.late, r.queued = r.now, 0, 0, 0
	}
	worked := min(r.backlog, ms, r.left)
	r.backlog -= worked
	if r.Spins(r.now, r.used) {
		worked = min(ms, r.left)
	}
	if r.used, r.left = r.used+worked, r.left-worked; r.left > 0 {
		r.slept, r.idle = r.slept+ms-worked, r.idle+ms-worked
	}
	if r.backlog == 0 && !r.Spins(r.now, r.used) {
		r.wakeAt = min(r.now.Add(r.tick), r.WakeBy())
	}
}

func TestWithCPUToSpareNothingIsGivenUp(t *testing.T) {
	for _, need := range []float64{0.02, 0.2, 0.7} {
		r := newRelay(need)
		r.quota = min(1, 1.3*need)
		if r.run(10 * time.Second); r.least != All {
			t.Errorf("at %.2f cores its share fell to %.2f", need, r.least)
		}
	}
}

func TestAQuotaIsMetAndLeftBehind(t *testing.T) {
	for _, test := range []struct {
		share       float64
		least, most Step
	}{{0.8, HighLayer, MediumLayer}, {0.65, MediumLayer, SomeTiles}, {0.5, SomeTiles, AllTiles}, {0.35, SomeViewers, MostViewers}, {0.3, MostViewers, MostViewers}, {0.23, MostViewers, MostViewers}} {
		for _, need := range []float64{0.1, 0.25, 0.6} {
			r := newRelay(need)
			r.quota = test.share * need
			r.run(12 * time.Second)
			r.run(10 * time.Second)
			if step := r.least.Step(); step < test.least || step > test.most || r.worst > 2*period {
				t.Errorf("with %.2f of %.2f cores it gives up %v, and runs up to %v late", test.share, need, step, r.worst)
			}
			if r.denied > 1500*ms {
				t.Errorf("with %.2f of %.2f cores its quota stops it for %v of 10 s", test.share, need, r.denied)
			}
			r.quota = 1
			if r.run(1600 * ms); r.Share() != All {
				t.Errorf("1.6 s after a quota of %.2f of %.2f cores it still gives up %v", test.share, need, r.Share().Step())
			}
		}
	}
}

func TestAQuotaThatShrinksIsMetAgain(t *testing.T) {
	r := newRelay(0.5)
	r.quota = 0.4
	r.run(5 * time.Second)
	r.quota = 0.16
	r.run(8 * time.Second)
	if r.run(5 * time.Second); r.Limit() < 0.13 || r.Limit() > 0.19 || r.worst > 2*period {
		t.Errorf("it takes 0.16 cores for %.2f, and runs up to %v late", r.Limit(), r.worst)
	}
}

func TestViewersComeBackWithoutAProbe(t *testing.T) {
	r := newRelay(0.1)
	r.quota = 0.02
	r.run(3 * time.Second)
	if r.Share() >= stages {
		t.Fatalf("with a fifth of its CPU its share is %.2f", r.Share())
	}
	r.quota, r.need = 0.05, 0.3 // it is stopped in every period
	r.run(2 * time.Second)
	if r.run(5 * time.Second); r.least.Step() > AllTiles {
		t.Errorf("with half of its usual CPU it gives up %v", r.least.Step())
	}
}

func TestOnlyAQuotaStopsPictures(t *testing.T) {
	for name, stopped := range map[string]func(time.Duration) bool{
		"queues for a core": func(at time.Duration) bool { return at%(12*ms) >= 3*ms },
		"is stolen from":    func(at time.Duration) bool { return at%(130*ms) >= 30*ms },
	} {
		r := newRelay(0.6)
		r.stopped = stopped
		if r.run(10 * time.Second); r.least.Step() != MediumLayer || r.Limit() != 0 {
			t.Errorf("one that %s gives up %v, and believes in a quota of %.2f", name, r.least.Step(), r.Limit())
		}
		r.stopped = nil
		if r.run(2 * time.Second); r.Share() != All {
			t.Errorf("2 s after one %s it still gives up %v", name, r.Share().Step())
		}
	}
}

func TestChanceOnABusyMachineIsNotTakenForAQuota(t *testing.T) {
	r, random := newRelay(0.3), rand.New(rand.NewPCG(1, 2))
	var runsAt, stopsAt time.Duration
	r.stopped = func(at time.Duration) bool {
		if at >= stopsAt { // for 0.6 s after each change of speaker
			runsAt = at + time.Duration(25+random.IntN(90))*ms
			stopsAt = runsAt + time.Duration(8+random.IntN(20))*ms
		}
		return at%(2*time.Second) < 600*ms && at < runsAt
	}
	if r.run(10 * time.Minute); r.least != All {
		t.Errorf("its share fell to %.2f", r.least)
	}
}

func TestOnlyRepeatedPausesCostLayers(t *testing.T) {
	for _, pause := range []time.Duration{period, 3 * period} {
		r := newRelay(0.2)
		r.stopped = func(at time.Duration) bool { return at < pause }
		if r.run(pause + 2*time.Second); r.least != All {
			t.Errorf("after one pause of %v it gives up %v", pause, r.least.Step())
		}
	}
	r := newRelay(0.02)
	r.stopped = func(at time.Duration) bool { return at < 2*time.Second && at%(400*ms) < 380*ms }
	if r.run(3500 * ms); r.least.Step() != MediumLayer || r.Share() != All {
		t.Errorf("in a stutter it gives up %v, and afterwards %v", r.least.Step(), r.Share().Step())
	}
}

func TestMoreWorkThanACoreIsMet(t *testing.T) {
	r := newRelay(0.6)
	r.need = 1.5
	r.run(8 * time.Second)
	if r.run(10 * time.Second); r.least.Step() < HighLayer || r.least.Step() > SomeTiles || r.worst > 2*period {
		t.Errorf("it gives up %v, and runs up to %v late", r.least.Step(), r.worst)
	}
}

func TestABurstOfWorkCostsNothing(t *testing.T) {
	r := newRelay(0.28)
	r.backlog = 200 * ms
	r.stopped = func(at time.Duration) bool { return at < 500*ms && at%(10*ms) >= 3*ms } // the whole machine is as busy
	if r.run(3 * time.Second); r.least != All {
		t.Errorf("its share fell to %.2f", r.least)
	}
}

func TestALongBurstOnAQuietMachineCostsNothing(t *testing.T) {
	r := newRelay(0.2)
	r.backlog = 400 * ms
	if r.run(3 * time.Second); r.least != All {
		t.Errorf("its share fell to %.2f", r.least)
	}
}

func TestViewersLoseLittleByLittle(t *testing.T) {
	const viewers, pictures = 200, 9
	worth := func(r Budget) (worth int) {
		if r.Pictures < pictures {
			return r.Pictures
		}
		if worth = pictures + 1; !r.ThinnedTiles {
			worth++
		}
		if worth += int(r.Layers); r.Layers == media.AllLayers && !r.ThinnedHigher {
			worth++
		}
		return worth
	}
	for share := All; share > nobody; share -= 0.01 {
		var losers int
		for viewer := range int32(viewers) {
			before, after := worth(share.Budget(viewer, pictures)), worth((share-0.01).Budget(viewer, pictures))
			if after > before {
				t.Fatalf("viewer %d gets more below %.2f", viewer, share)
			} else if after < before {
				losers++
			}
		}
		if losers > viewers*2/3 || losers == 0 && share < allLayers {
			t.Errorf("%d viewers lose something just below %.2f", losers, share)
		}
	}
	if stages.Budget(7, pictures).Pictures != 1 || nobody.Budget(0, pictures).Pictures != 0 {
		t.Error("the shares do not leave what they are named for")
	}
}

func TestOnlyALongPauseCostsLayers(t *testing.T) {
	for pause, want := range map[time.Duration]Step{period: Nothing, 10 * period: MediumLayer} {
		r := newRelay(0.2)
		r.quota = 0
		r.run(pause)
		r.quota = 1
		if r.run(period); r.Share().Step() != want {
			t.Errorf("after a pause of %v it gives up %v", pause, r.Share().Step())
		}
		if r.run(2 * time.Second); r.Share() != All {
			t.Errorf("2 s after a pause of %v it gives up %v", pause, r.Share().Step())
		}
	}
}

func TestEveryQuotaIsSettledOn(t *testing.T) {
	for share := 0.23; share < 0.6; share += 0.01 {
		r := newRelay(0.25)
		r.quota = share * r.need
		r.run(12 * time.Second)
		if r.run(10 * time.Second); r.worst > 2*period || share >= 0.48 && r.least.Step() > AllTiles {
			t.Errorf("with %.2f of its CPU it gives up %v, and runs up to %v late", share, r.least.Step(), r.worst)
		}
	}
}

func TestAQuotaThatWasChanceIsGivenUp(t *testing.T) {
	r := newRelay(0.3)
	r.stopped = func(at time.Duration) bool { return at%period >= 15*ms }
	if r.run(time.Second); r.Limit() == 0 {
		t.Fatal("ten stops on the beat were not taken for a quota")
	}
	r.stopped = func(at time.Duration) bool { return at%(73*ms) >= 15*ms }
	if r.run(time.Second); r.Limit() != 0 || r.Share().Step() > MediumLayer {
		t.Errorf("after a second of stops off the beat it believes in a quota of %.2f, and gives up %v", r.Limit(), r.Share().Step())
	}
}

func TestARushOfWorkUnderAMildQuotaIsMetAtOnce(t *testing.T) {
	for name, stopped := range map[string]func(time.Duration) bool{
		"on the beat":  func(at time.Duration) bool { return at%period >= 28*ms },
		"off the beat": func(at time.Duration) bool { return at%(130*ms) >= 36*ms },
	} {
		r := newRelay(0.2)
		r.stopped, r.need = stopped, 0.9
		if r.run(900 * ms); r.Share().Step() < HighLayer {
			t.Errorf("stopped %s, it runs %v late and gives up %v", name, r.worst, r.Share().Step())
		}
	}
}

func TestALongTickFailsNoProbe(t *testing.T) {
	for phase := range 12 {
		r := newRelay(0.05)
		r.quota, r.tick = 0.015, 60*ms
		r.run(5*time.Second + time.Duration(phase)*70*ms)
		r.quota = 1
		if r.run(1600 * ms); r.Share() != All {
			t.Errorf("1.6 s after a quota it still gives up %v", r.Share().Step())
		}
	}
}

func TestAQuotaThatIsReachedNowAndThenIsKnownForOne(t *testing.T) {
	r := newRelay(0.02)
	r.stopped = func(at time.Duration) bool { return at%(3*period) >= 3*period-30*ms }
	if r.run(6 * time.Second); !r.Capped() || r.least != All {
		t.Errorf("capped: %t, and its share fell to %.2f", r.Capped(), r.least)
	}
	r.stopped, r.quota, r.need = nil, 0.02, 0.1
	if r.run(5 * period); r.Limit() == 0 {
		t.Error("half a second into a rush it has not met the quota")
	}
	r.quota = 1
	if r.run(4 * time.Second); r.Capped() {
		t.Error("it is still capped")
	}
}

func TestAMildQuotaAfterADeepOneStopsNoStage(t *testing.T) {
	r := newRelay(0.1)
	r.quota = 0.02
	r.run(4 * time.Second)
	for r.quota = 1; r.Limit() > 0; {
		r.run(ms)
	}
	r.quota = 0.04
	if r.run(time.Second / 2); r.Limit() == 0 || r.least < stages-rounding {
		t.Errorf("before its stages have stalled, it has met a quota of %.2f with a share of %.2f", r.Limit(), r.least)
	}
}
