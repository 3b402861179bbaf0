package session

import (
	"testing"
	"time"
)

// startRejoined has a region of five whose first relays have left and come back, and a region of three.
func startRejoined(t *testing.T, rejoined int, empty bool) *virtualRig {
	r := startVirtual(t, 5, 3)
	r.leave(r.relays[:rejoined]...)
	r.comeBack(empty, r.relays[:rejoined]...)
	return r
}

// writeWithout saves a view that some relays do not get, and returns the token of the session, which is then away.
func (r *virtualRig) writeWithout(s *Session, version uint64, lagging ...*virtualRelay) string {
	for _, relay := range lagging {
		relay.cut = true
	}
	must(r.t, r.write(s, version))
	token := r.drop(s)
	r.run(50 * time.Millisecond)
	for _, relay := range lagging {
		relay.cut = false
	}
	return token
}

func TestASessionOnRejoinedRelaysOutlastsLeavesAndAPowerCut(t *testing.T) {
	t.Parallel()
	for run := range 4 {
		empty, rolledBack := run%2 == 0, run >= 2
		r := startRejoined(t, 3, empty)
		s := r.relays[0].store.Create(meeting, Events{})
		must(t, r.write(s, 1))
		backup := r.relays[0].disk
		token := r.writeWithout(s, 2, r.relays[3:5]...)
		r.leave(r.relays[3:5]...)
		if rolledBack {
			r.relays[0].disk = backup
		}
		r.start(r.staying()...)
		r.run(3 * time.Second)
		if _, version, err := r.resume(r.relays[0], token, Events{}); err != nil || version != 2 {
			t.Errorf("empty %v, rolled back %v: view %d: %v", empty, rolledBack, version, err)
		}
	}
}

func TestRejoinedRelaysMakeAMajorityWithALastCopy(t *testing.T) {
	t.Parallel()
	r := startRejoined(t, 2, true)
	token := r.writeWithout(r.relays[0].store.Create(meeting, Events{}), 1, r.relays[3:5]...)
	r.leave(r.relays[2:5]...)
	if _, version, err := r.resume(r.relays[0], token, Events{}); err != nil || version != 1 {
		t.Errorf("view %d: %v", version, err)
	}
}

func TestRejoinedRelaysThatLostASessionDoNotVouchForAnOlderView(t *testing.T) {
	t.Parallel()
	for _, powerCut := range []bool{false, true} {
		r := startVirtual(t, 5, 3)
		s := r.relays[0].store.Create(meeting, Events{})
		must(t, r.write(s, 1))
		token := r.writeWithout(s, 2, r.relays[3:5]...)
		r.leave(r.relays[:5]...)
		r.comeBack(true, r.relays[:5]...)
		r.leave(r.relays[3:5]...)
		for _, relay := range r.relays[:3] {
			r.layout.Departed[relay.ID]++ // so the last copies with view 2 are not found
		}
		if powerCut {
			r.start(r.staying()...)
		}
		r.run(3 * time.Second)
		if _, version, err := r.resume(r.relays[0], token, Events{}); err == nil {
			t.Errorf("power cut %v: a resume gives view %d", powerCut, version)
		}
	}
}

// rejoinBetweenPowerCuts has one of a cell of three leave and come back. Another loses its disk meanwhile.
func rejoinBetweenPowerCuts(t *testing.T, empty bool) {
	r := startVirtual(t, 3, 4)
	token := r.away()
	r.leave(r.relays[0])
	r.relays[1].disk = nil
	r.start(r.staying()...)
	r.run(3 * time.Second)
	r.comeBack(empty, r.relays[0])
	r.run(3 * time.Second)
	r.start(r.staying()...)
	r.run(3 * time.Second)
	r.wantFirstView(token)
}

func TestASessionOutlastsALostDiskAndALeaverThatIsBack(t *testing.T) {
	rejoinBetweenPowerCuts(t, false)
}

func TestASessionOutlastsALostDiskAndALeaverThatIsBackEmpty(t *testing.T) {
	rejoinBetweenPowerCuts(t, true)
}

// It stays unsure of a session from before its leave, since too few of that cell are left to vouch.
func TestALeaverThatIsBackEmptyIsNoLostDiskForLaterSessions(t *testing.T) {
	r := startVirtual(t, 3, 4)
	r.away()
	r.leave(r.relays[1:3]...)
	r.comeBack(true, r.relays[1])
	token := r.writeWithout(r.relays[0].store.Create(meeting, Events{}), 1, r.relays[1])
	r.relays[0].disk = nil
	r.start(r.staying()...)
	r.run(3 * time.Second)
	r.start(r.staying()...)
	r.run(3 * time.Second)
	r.wantFirstView(token)
}
