package shard

import (
	"testing"

	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/schedule"
)

func TestALoopThatIsShortOfCPUWakesLessAndSavesNoLater(t *testing.T) {
	for name, e := range map[string]economy{"under a quota": {limit: 0.1}, "contended and shedding": {contended: true, need: fullLoad, share: 0.8}} {
		timing, usual := e.timing(), schedule.Usual
		if timing.Tick < shortTick || timing.Slice <= usual.Slice || timing.Patience > usual.Patience || !e.oneThread() || e.quota() == 0 {
			t.Errorf("%s it has %+v, one thread: %t, and tells of %v cores", name, timing, e.oneThread(), e.quota())
		}
	}
	if large := (economy{contended: true, need: 3}); large.oneThread() || large.quota() != 3 {
		t.Error("a contended relay that needs three cores gives up its threads")
	}
}

func TestAContendedRelayTakesWhoComesUntilItIsOverloaded(t *testing.T) {
	l := new(loop)
	l.clients.Store(100)
	l.meter.clients.set(100)
	l.meter.working.set(0.95) // most of it waiting
	p := &Pool{cores: 1, loops: []*loop{l}, economy: economy{share: shedding.All, contended: true}}
	if load := p.Load(); load != TightLoad {
		t.Errorf("contended, its load is %v", load)
	}
	p.economy.overloaded = true
	if load := p.Load(); load < 1 {
		t.Errorf("overloaded, its load is %v", load)
	}
}

func TestAContendedRelayNearItsLimitTakesNoRush(t *testing.T) {
	l := new(loop)
	l.meter.clients.set(100)
	p := &Pool{cores: 1, loops: []*loop{l}}
	for _, test := range []struct {
		attached  int32
		nearLimit bool
		want      float64
	}{{130, false, TightLoad}, {105, true, TightLoad}, {110, true, growingLoad}} {
		l.clients.Store(test.attached)
		p.economy = economy{share: shedding.All, contended: true, nearLimit: test.nearLimit}
		if load := p.Load(); load != test.want {
			t.Errorf("%+v: its load is %v", test, load)
		}
	}
}
