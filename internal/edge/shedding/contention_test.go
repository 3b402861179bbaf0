package shedding

import (
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

// contend has the relay wait for a core at random, for so much of the time, whenever the machine is busy.
func (r *relay) contend(share float64, busy func(time.Duration) bool) {
	random := rand.New(rand.NewPCG(1, 2))
	var runsAt, stopsAt, last time.Duration
	r.queues, r.stopped = true, func(at time.Duration) bool {
		if at >= stopsAt || at < last {
			turn := time.Duration(10+random.IntN(30)) * ms
			runsAt, stopsAt = at+time.Duration(share*float64(turn)), at+turn
		}
		last = at
		return at < runsAt && busy(at)
	}
}

func always(time.Duration) bool { return true }

func TestARelayThatWaitsForACoreSavesCPUAndThenShuts(t *testing.T) {
	for _, test := range []struct {
		waits           float64
		contended, shut bool
	}{{0.1, false, false}, {0.45, true, false}, {0.8, true, true}} {
		r := newRelay(0.1)
		r.contend(test.waits, always)
		r.run(10 * time.Second)
		if r.Contended() != test.contended || r.Halts() != test.contended || r.HasCore() == test.contended || (r.Share() < All) != test.contended {
			t.Errorf("waiting for %.2f of the time, it is contended: %t, and has a share of %.2f", test.waits, r.Contended(), r.Share())
		}
		if r.Overloaded() != test.shut || r.least.Step() > Delay || r.Limit() != 0 {
			t.Errorf("waiting for %.2f of the time, it is overloaded: %t, and gives up %v", test.waits, r.Overloaded(), r.least.Step())
		}
		r.stopped = nil
		if r.run(6 * time.Second); r.Share() != All || r.Overloaded() || r.Contended() || !r.HasCore() {
			t.Errorf("6 s after waiting for %.2f of the time, it has not recovered", test.waits)
		}
	}
}

func TestLatenessAtEachChangeOfSpeakerIsMetAndDoesNotFlap(t *testing.T) {
	r := newRelay(0.3)
	r.contend(0.9, func(at time.Duration) bool { return at%(2*time.Second) < time.Second })
	r.run(10 * time.Second)
	if r.run(20 * time.Second); r.longest < 20*time.Second || r.least.Step() != MediumLayer {
		t.Errorf("it gave layers up for %v of 20 s, and at most %v", r.longest, r.least.Step())
	}
	r.stopped = nil
	if r.run(13 * time.Second); r.Share() != All {
		t.Errorf("13 s after the machine has room it still gives up %v", r.Share().Step())
	}
}

func TestStopsAreNotTakenForContention(t *testing.T) {
	r := newRelay(0.1)
	r.contend(0.8, always)
	r.queues = false
	if r.run(10 * time.Second); r.Contended() {
		t.Error("it is contended, though it was never on a run queue")
	}
}

func TestAContendedRelayShutsWhileItHasSomethingLeftToGive(t *testing.T) {
	r := newRelay(0.3)
	r.contend(0.9, func(at time.Duration) bool { return at%(2*time.Second) < time.Second })
	for r.run(ms); r.Share().Step() < MediumLayer; {
		r.run(2 * time.Second)
	}
	r.stopped = nil
	for r.run(shutFor + time.Second); r.Contended(); r.run(period) {
		if open := r.Share().Step() <= Delay; !open && !r.Overloaded() || !r.NearItsLimit() {
			t.Fatalf("with a share of %.2f it is overloaded: %t, and near its limit: %t", r.Share(), r.Overloaded(), r.NearItsLimit())
		}
	}
	if r.run(time.Second); r.NearItsLimit() || r.Overloaded() {
		t.Error("it is still shut, or near its limit")
	}
}

func TestAMachineThatFillsAtOnceIsNotTakenForAQuota(t *testing.T) {
	for seed := range uint64(200) {
		r, random := newRelay(0.15), rand.New(rand.NewPCG(seed, 0))
		var runsAt, stopsAt time.Duration
		r.queues, r.stopped = true, func(at time.Duration) bool {
			if at >= stopsAt {
				runsAt = at + time.Duration(40+random.IntN(100))*ms
				stopsAt = runsAt + time.Duration(3+random.IntN(6))*ms
			}
			return at < runsAt
		}
		if r.run(2 * time.Second); r.least.Step() >= SomeTiles {
			t.Errorf("seed %d: it gave up %v", seed, r.least.Step())
		}
	}
}

func TestAQuotaWhoseStopsCountAsWaitsIsFound(t *testing.T) {
	for grouped, within := range map[bool]time.Duration{true: 4 * period, false: 8 * period} {
		r := newRelay(0.25)
		r.queues, r.grouped, r.quota = true, grouped, 0.1
		if r.run(within); r.Limit() == 0 {
			t.Errorf("with a control group in sight %t, it is not found in %v", grouped, within)
		}
	}
}

func TestAContendedRelayThatKeepsUpTakesItsLayersBack(t *testing.T) {
	r := newRelay(0.3)
	r.contend(0.9, func(at time.Duration) bool { return at%(2*time.Second) < time.Second })
	if r.run(10 * time.Second); r.Share().Step() <= Delay {
		t.Fatal("it has given no layer up")
	}
	r.contend(0.35, always)
	r.run(20 * time.Second)
	if r.run(20 * time.Second); r.least.Step() > Delay || r.Overloaded() || r.worst > lateLimit {
		t.Errorf("it is up to %v late, and gives up %v", r.worst, r.least.Step())
	}
}

func TestABurstThatIsWorkedOffCostsNoLayer(t *testing.T) {
	r := newRelay(0.3)
	r.contend(0.9, func(at time.Duration) bool { return at%(2*time.Second) < 350*ms })
	burst := r.stopped
	r.contend(0.3, always)
	steady := r.stopped
	r.stopped = func(at time.Duration) bool { return burst(at) || steady(at) }
	if r.run(30 * time.Second); !r.Contended() || r.worst < 300*ms || r.least.Step() > Delay {
		t.Errorf("it is contended: %t, up to %v late, and gives up %v", r.Contended(), r.worst, r.least.Step())
	}
}

func TestALongBurstCostsLayersOnlyIfItIsVeryLate(t *testing.T) {
	for late, cuts := range map[time.Duration]bool{150 * ms: false, 300 * ms: true} {
		var g Governor
		for at := period; at < 20*time.Second; at += period {
			sample := Sample{Awake: 1, Working: 0.3, Queued: period / 2}
			if at%(2*time.Second) < 900*ms {
				sample.Late = late
			}
			if g.Turn(mono.Time(at), at*3/10, at*7/10) {
				g.Measure(sample)
			}
		}
		if !g.Contended() || g.NearItsLimit() != cuts {
			t.Errorf("%v late, it is contended: %t, and has given layers up: %t", late, g.Contended(), g.NearItsLimit())
		}
	}
}

func TestOneBadBurstCostsAContendedRelayNoLayer(t *testing.T) {
	r := newRelay(0.3)
	r.contend(0.9, func(at time.Duration) bool { return (at+2000*ms)%(10*time.Second) < 800*ms })
	burst := r.stopped
	r.contend(0.4, always)
	steady := r.stopped
	r.stopped = func(at time.Duration) bool { return burst(at) || steady(at) }
	if r.run(30 * time.Second); !r.Contended() || r.worst < stallLength || r.least.Step() > Delay {
		t.Errorf("it is contended: %t, up to %v late, and gives up %v", r.Contended(), r.worst, r.least.Step())
	}
}

func TestARelayQueuesBeforeItIsContendedAndForgetsThatSlowly(t *testing.T) {
	r := newRelay(0.1)
	alone := r.Queues()
	r.contend(0.14, always)
	if r.run(10 * time.Second); alone || !r.Queues() || r.Crowded() {
		t.Errorf("it queued alone: %t; with others: %t, and is crowded: %t", alone, r.Queues(), r.Crowded())
	}
	r.contend(0.26, always)
	if r.run(10 * time.Second); !r.Crowded() || r.Contended() {
		t.Errorf("with more others it is crowded: %t, and contended: %t", r.Crowded(), r.Contended())
	}
	r.stopped = nil
	r.run(5 * time.Second)
	soon := r.Queues()
	if r.run(10 * time.Second); !soon || r.Queues() {
		t.Errorf("5 s after the others have gone it queues: %t, and after 15 s: %t", soon, r.Queues())
	}
}
