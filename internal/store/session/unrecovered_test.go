package session

import (
	"errors"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

// shrinkAndRestart has two of a cell of five leave, and then restarts all other relays.
func (r *virtualRig) shrinkAndRestart() {
	r.leave(r.relays[3:5]...)
	r.start(r.staying()...)
	r.run(3 * time.Second)
}

func (r *virtualRig) wantFirstView(token string) {
	if _, version, err := r.resume(r.relays[6], token, Events{}); err != nil || version != 1 {
		r.t.Errorf("view %d: %v", version, err)
	}
}

func TestASessionThatItsLeaversNeverHadOutlastsAPowerCut(t *testing.T) {
	r := startVirtual(t, 5, 3)
	token := r.writeWithout(r.relays[0].store.Create(meeting, Events{}), 1, r.relays[3:5]...)
	r.shrinkAndRestart()
	r.wantFirstView(token)
}

func TestASessionOutlastsAPowerCutBetweenTwoWavesOfLeaves(t *testing.T) {
	r := startVirtual(t, 5, 3)
	token := r.away()
	r.shrinkAndRestart()
	r.leave(r.relays[:2]...)
	r.wantFirstView(token)
}

func TestALeaverWaitsForAMajorityThatMayHaveSessionsItLacks(t *testing.T) {
	r := startVirtual(t, 5, 3)
	token := r.writeWithout(r.relays[0].store.Create(meeting, Events{}), 1, r.relays[3:5]...)
	for _, relay := range r.relays[:3] {
		relay.store = nil
	}
	backAt := r.now.Add(10 * time.Second)
	r.carry = func(_, _ *virtualRelay, deliver func()) {
		if r.now >= backAt && r.relays[0].store == nil {
			r.start(r.relays[:3]...)
		}
		deliver()
	}
	r.leaveWithin(15*time.Second, r.relays[3:5])
	r.start(r.staying()...)
	r.run(3 * time.Second)
	r.wantFirstView(token)
}

func TestARolledBackLeaversCopyDoesNotCount(t *testing.T) {
	r := startVirtual(t, 5, 3)
	s := r.relays[0].store.Create(meeting, Events{})
	must(t, r.write(s, 1))
	backup := r.relays[2].disk
	token := r.writeWithout(s, 2, r.relays[3:5]...)
	r.remove(r.relays[:2]...)
	r.relays[2].disk = backup
	r.start(r.relays[2])
	r.leave(r.relays[2:5]...)
	if _, version, err := r.resume(r.relays[6], token, Events{}); err == nil {
		t.Errorf("a resume gives view %d", version)
	}
}

func TestRelaysThatHaveJustLeftDoNotCountAsOutOfReach(t *testing.T) {
	r := startVirtual(t, 3, 3)
	token, before := r.away(), r.layout
	r.leave(r.relays[:3]...)
	home := r.relays[3].store
	home.Reload(before, []cluster.Key{{1}}) // as if it heard of the leaves late
	r.run(1010 * time.Millisecond)
	home.Reload(r.layout, []cluster.Key{{1}})
	outcome := errors.New("no answer")
	s, err := home.Resume(token, meeting, Events{}, func(_ State, err error) { outcome = err })
	must(t, err)
	s.InUse()
	r.run(200 * time.Millisecond)
	must(t, outcome)
}

func TestLeaversThatLostASessionDoNotVouchForAnOlderView(t *testing.T) {
	for _, rejoined := range []bool{false, true} {
		r := startVirtual(t, 5, 3)
		s := r.relays[0].store.Create(meeting, Events{})
		must(t, r.write(s, 1))
		token, cell := r.writeWithout(s, 2, r.relays[3:5]...), r.relays[:5]
		if rejoined {
			r.leave(cell[:3]...)
			r.leave(cell[3:]...)
			r.comeBack(true, cell...)
			for _, relay := range cell[:3] {
				r.layout.Departed[relay.ID] += 2 // so the last copies with view 2 are not found
			}
		} else {
			r.remove(cell[0])
			cell = cell[1:]
			cell[0].disk, cell[1].disk = nil, nil
			r.start(cell[:2]...)
		}
		r.leave(cell...)
		if _, version, err := r.resume(r.relays[6], token, Events{}); err == nil {
			t.Errorf("rejoined %v: a resume gives view %d", rejoined, version)
		}
	}
}
