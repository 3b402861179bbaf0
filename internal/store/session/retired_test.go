package session

import (
	"testing"
	"time"
)

// cutSecondRegion begins or heals a cut between two regions of three.
func (r *virtualRig) cutSecondRegion(cut bool) {
	for _, relay := range r.relays[3:] {
		relay.cut = cut
	}
}

// outliveACut saves view 2 on the cell's side of a cut, is away at the heal, and resumes with its token alone.
func (r *virtualRig) outliveACut(token string) {
	r.cutSecondRegion(true)
	home, _, err := r.resume(r.relays[1], token, Events{})
	must(r.t, err)
	must(r.t, r.write(home, 2))
	r.run(10 * time.Second)
	token = r.drop(home)
	r.cutSecondRegion(false)
	r.run(10 * time.Second)
	if _, version, err := r.resume(r.relays[2], token, Events{}); err != nil || version != 2 {
		r.t.Errorf("the latest token gives view %d: %v", version, err)
	}
}

func TestAConnectionThatWasLeftBeyondACutRetiresNoLaterView(t *testing.T) {
	r := startVirtual(t, 3, 3)
	far, _, err := r.resume(r.relays[3], r.away(), Events{})
	must(t, err)
	r.outliveACut(far.Token())
}

func TestAResumeThatWasGivenUpBeyondACutRetiresNoLaterView(t *testing.T) {
	r := startVirtual(t, 3, 3)
	token := r.away()
	_, err := r.relays[3].store.Resume(token, meeting, Events{}, nil)
	must(t, err)
	r.run(time.Second)
	r.outliveACut(token)
}

func TestTheLatestOfTwoRetirementsHolds(t *testing.T) {
	r := startVirtual(t, 3, 3)
	far, _, err := r.resume(r.relays[3], r.away(), Events{})
	must(t, err)
	r.cutSecondRegion(true)
	home, _, err := r.resume(r.relays[1], far.Token(), Events{})
	must(t, err)
	back, _, _ := r.resume(r.relays[4], r.drop(home), Events{})
	earlier := back.Token()
	back.Write(stateWith(2, 1), nil)
	r.run(10 * time.Second)
	must(t, r.write(back, 3))
	r.start(r.relays[3:]...) // so no tombstone follows
	r.cutSecondRegion(false)
	r.run(10 * time.Second)
	if _, version, err := r.resume(r.relays[2], earlier, Events{}); err == nil && version != 3 {
		t.Errorf("an earlier token gives view %d", version)
	}
}

func TestARetirementOutlastsTheDiskOfItsRelay(t *testing.T) {
	for _, relay := range []int{3, 4} { // the hub of its region, and another
		r := startVirtual(t, 3, 3)
		home, moved, saved := r.relays[relay], false, false
		far, _, err := r.resume(home, r.away(), Events{Moved: func() { moved = true }})
		must(t, err)
		earlier, backup := far.Token(), home.disk
		r.cutSecondRegion(true)
		r.runUntil(&moved, func() { home.store.Create(meeting, Events{}).End(nil) }) // so that news is being gathered
		far.Write(stateWith(2, 1), func(err error) { saved = err == nil })
		r.runUntil(&saved, func() {})
		home.disk = backup
		r.start(home)
		r.cutSecondRegion(false)
		r.run(8 * time.Second)
		if _, version, err := r.resume(r.relays[2], earlier, Events{}); err == nil && version != 2 {
			t.Errorf("relay %d: after the heal an earlier token gives view %d", home.ID, version)
		}
	}
}

func (r *virtualRig) runUntil(done *bool, meanwhile func()) {
	for limit := r.now.Add(10 * time.Second); !*done; r.run(5 * time.Millisecond) {
		if meanwhile(); r.now > limit {
			r.t.Fatal("it takes over 10 s")
		}
	}
}
