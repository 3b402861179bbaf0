package session

import (
	"testing"
	"time"

	"trunkline/internal/lab/agenda"
)

func TestADrainEndsOverASlowTrunkWhileSessionsKeepEnding(t *testing.T) {
	r := startVirtual(t, 4, 3)
	var trunk agenda.Agenda[func()]
	r.carry = func(from, to *virtualRelay, deliver func()) {
		if from.Region == to.Region {
			deliver()
		} else {
			trunk.Add(r.now.Add(400*time.Millisecond), deliver)
		}
	}
	var drained <-chan struct{}
	for step := range 200 {
		s := r.relays[1].store.Create(meeting, Events{})
		must(t, r.write(s, 1))
		s.End(func(error) {})
		for r.run(100 * time.Millisecond); trunk.Next() <= r.now; {
			trunk.Take()()
		}
		if step == 20 {
			drained = r.relays[0].store.Drain()
		}
		select {
		case <-drained:
			return
		default:
		}
	}
	t.Error("it has not drained in 18 s")
}
