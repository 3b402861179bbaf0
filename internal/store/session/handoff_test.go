package session

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

func (r *virtualRig) staying() []*virtualRelay {
	return slices.DeleteFunc(slices.Clone(r.relays), func(relay *virtualRelay) bool { return relay.removed })
}

func (r *virtualRig) amend(change func(*cluster.Layout)) {
	r.layout = r.layout.Only(func(cluster.Relay) bool { return true })
	change(r.layout)
	for _, relay := range r.staying() {
		if relay.store != nil {
			relay.store.Reload(r.layout, []cluster.Key{{1}})
		}
	}
}

// leave has some relays hand their records off, and go.
func (r *virtualRig) leave(leavers ...*virtualRelay) { r.leaveWithin(4*time.Second, leavers) }

func (r *virtualRig) leaveWithin(limit time.Duration, leavers []*virtualRelay) {
	departed := map[cluster.RelayID]uint32{}
	maps.Copy(departed, r.layout.Departed)
	r.amend(func(layout *cluster.Layout) {
		for _, region := range layout.Regions {
			for i, relay := range region.Relays {
				if slices.Contains(leavers, r.relays[relay.ID-1]) {
					region.Relays[i].Stage = cluster.Leaving
				}
			}
		}
	})
	for _, relay := range leavers {
		relay.store.Drain()
	}
	unfinished := func(relay *virtualRelay) bool { return departed[relay.ID] == 0 }
	for step := 0; step < 80 || slices.ContainsFunc(leavers, unfinished); step++ {
		if r.run(50 * time.Millisecond); step == int(limit/(50*time.Millisecond)) {
			r.t.Fatal("a hand-off takes over", limit)
		}
		for _, relay := range leavers {
			departed[relay.ID] = relay.store.HandOff()
		}
	}
	r.remove(leavers...)
	r.amend(func(layout *cluster.Layout) { layout.Departed = departed })
}

func TestSessionsThatAreAwayOutlastWavesOfLeavesAndABadDisk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		r, random := startVirtual(t, 9, 3), rand.New(rand.NewPCG(seed, 0))
		var tokens []string
		var backups [][][]byte
		for _, home := range r.relays[:9] {
			s := home.store.Create(meeting, Events{})
			must(t, r.write(s, 1))
			backups = append(backups, home.disk)
			lagging := r.relays[random.IntN(9)]
			lagging.cut = lagging != home
			must(t, r.write(s, 2))
			tokens, lagging.cut = append(tokens, r.drop(s)), false
		}
		left := r.left()
		for range 2 {
			running := r.staying()
			running = running[:len(running)-3]
			random.Shuffle(len(running), func(i, j int) { running[i], running[j] = running[j], running[i] })
			r.leave(running[:min(len(running), 1+random.IntN(6))]...)
		}
		victim := r.staying()[0]
		victim.disk = [][][]byte{victim.disk, nil, backups[(victim.ID-1)%9]}[seed%3]
		if victim.ID <= 9 {
			r.start(victim)
		}
		r.run(3 * time.Second)
		for i, token := range tokens {
			s, version, err := r.resume(r.relays[9+i%3], token, Events{})
			if err != nil || version != 2 {
				t.Fatalf("seed %d: session %d resumes with view %d: %v", seed, i, version, err)
			}
			must(t, r.write(s, 3))
			if _, version, err := r.resume(r.relays[9+(i+1)%3], token, Events{}); err == nil && version != 3 {
				t.Fatalf("seed %d: the earlier token of session %d gets view %d", seed, i, version)
			}
		}
		if _, _, err := r.resume(r.relays[9], left, Events{}); !errors.Is(err, ErrEnded) {
			t.Fatalf("seed %d: a session that has left resumes: %v", seed, err)
		}
	}
}

// The log is that of the only relay that is left. The session's cell was the three before it.
func TestALogWithLastCopiesOpens(t *testing.T) {
	commit, err := os.ReadFile("testdata/last-copies.commit")
	must(t, err)
	token, err := os.ReadFile("testdata/last-copies.token")
	must(t, err)
	r := startVirtual(t, 3, 1)
	r.remove(r.relays[:3]...)
	r.amend(func(layout *cluster.Layout) {
		layout.Departed = map[cluster.RelayID]uint32{1: 0x144cae15, 2: 0x53c8f707, 3: 0x9dbe6001}
	})
	r.relays[3].disk = [][]byte{commit}
	r.start(r.relays[3])
	r.run(time.Second)
	if _, version, err := r.resume(r.relays[3], strings.TrimSpace(string(token)), Events{}); err != nil || version != 5 {
		t.Errorf("view %d: %v", version, err)
	}
}

// comeBack starts relays that have left, with their disks or without.
func (r *virtualRig) comeBack(empty bool, relays ...*virtualRelay) {
	departed := r.layout.Departed
	for _, relay := range relays {
		if relay.removed = false; empty {
			relay.disk = nil
		}
	}
	r.reload()
	r.start(relays...)
	r.amend(func(layout *cluster.Layout) { layout.Departed = departed })
	r.run(time.Second)
}

// away returns the token of a session that has saved view 1 on the first relay.
func (r *virtualRig) away() string {
	s := r.relays[0].store.Create(meeting, Events{})
	must(r.t, r.write(s, 1))
	return r.drop(s)
}

func TestManySessionsOutlastASecondLeaveThroughLossAndACut(t *testing.T) {
	t.Parallel()
	r, random := startVirtual(t, 3, 3), rand.New(rand.NewPCG(1, 0))
	sessions := make([]*Session, 1000) // several pages to a lane
	for i := range sessions {
		sessions[i] = r.relays[0].store.Create(meeting, Events{})
		sessions[i].Write(stateWith(1, 1), func(err error) { must(t, err) })
	}
	r.run(3 * time.Second)
	for _, s := range sessions {
		s.Detach()
	}
	cell := r.relays[:3]
	r.leaveWithin(30*time.Second, cell)
	r.comeBack(true, cell...)
	for _, relay := range cell {
		relay.cut = true
	}
	cell[0].store.Drain()
	for range 200 {
		if r.run(50 * time.Millisecond); cell[0].store.HandOff() != 0 {
			t.Fatal("a relay leaves while its earlier copies are beyond a cut")
		}
	}
	for _, relay := range cell {
		relay.cut = false
	}
	lossless := r.carry
	r.carry = func(_, _ *virtualRelay, deliver func()) {
		if random.IntN(20) > 0 {
			deliver()
		}
	}
	r.leaveWithin(30*time.Second, cell)
	r.carry = lossless
	found := 0
	for _, s := range sessions {
		resumed, err := r.relays[3].store.Resume(s.Token(), meeting, Events{}, func(got State, err error) {
			if err == nil && got.View.Version == 1 {
				found++
			}
		})
		must(t, err)
		resumed.InUse()
	}
	if r.run(3 * time.Second); found != len(sessions) {
		t.Errorf("%d of %d sessions resume", found, len(sessions))
	}
}

func TestAnEarlierTokenGivesNoOlderViewRightAfterAHandOff(t *testing.T) {
	t.Parallel()
	for run := range 12 {
		r, second, restates := startVirtual(t, 3, 3, 3), 3+run/2, run%2 == 0
		token, acknowledged := r.away(), false
		r.leave(r.relays[:3]...)
		resumed := false
		s, err := r.relays[8].store.Resume(token, meeting, Events{}, func(State, error) { resumed = true })
		must(t, err)
		for s.InUse(); !restates && !resumed; {
			r.run(time.Millisecond)
		}
		s.Write(stateWith(2, 1), func(err error) { must(t, err); acknowledged = true })
		lostUntil := r.now.Add(300 * time.Millisecond)
		r.carry = func(_, to *virtualRelay, deliver func()) {
			if acknowledged || r.now >= lostUntil || to.ID != 4 && to.ID != 7 { // the hubs
				deliver()
			}
		}
		for !acknowledged {
			r.run(time.Millisecond)
		}
		if _, version, err := r.resume(r.relays[second], token, Events{}); err == nil && version != 2 {
			t.Errorf("run %d: the earlier token gets view %d", run, version)
		}
	}
}

func TestAClientThatMissesItsTokenAfterAHandOffIsLedOn(t *testing.T) {
	t.Parallel()
	r := startVirtual(t, 3, 3)
	token := r.away()
	r.leave(r.relays[:3]...)
	s, err := r.relays[3].store.Resume(token, meeting, Events{}, func(State, error) {})
	must(t, err)
	s.InUse()
	token = s.Token() // its answer's, which still names the former cell
	r.run(time.Second)
	must(t, r.write(s, 2))
	r.start(r.relays[3])
	if _, version, err := r.resume(r.relays[4], token, Events{}); err != nil || version != 2 {
		t.Errorf("view %d: %v", version, err)
	}
}

func TestLastCopiesGiveNoOlderViewOnceTheirCellHasSavedAgain(t *testing.T) {
	t.Parallel()
	r := startVirtual(t, 3, 3)
	token, cell := r.away(), r.relays[:3]
	r.leave(cell...)
	r.comeBack(false, cell...)
	s, _, err := r.resume(cell[0], token, Events{})
	must(t, errors.Join(err, r.write(s, 2)))
	token = r.drop(s)
	r.comeBack(true, cell...)
	if _, version, err := r.resume(r.relays[3], token, Events{}); err == nil && version != 2 {
		t.Errorf("a resume gives view %d", version)
	}
}

func TestAResumeWaitsForLastCopiesThoughItsWholeCellIsGone(t *testing.T) {
	t.Parallel()
	r := startVirtual(t, 3, 3, 1)
	token, far := r.away(), r.relays[6]
	r.leave(r.relays[:3]...)
	heardFrom := r.now.Add(300 * time.Millisecond)
	var lost []cluster.RelayID
	r.carry = func(from, to *virtualRelay, deliver func()) {
		if from == far && to.removed {
			lost = append(lost, to.ID)
		} else if r.now >= heardFrom {
			deliver()
		}
	}
	outcome := errors.New("no answer")
	s, err := far.store.Resume(token, meeting, Events{}, func(_ State, err error) { outcome = err })
	must(t, err)
	s.InUse()
	r.run(50 * time.Millisecond)
	for _, id := range lost {
		far.store.HandleUndeliverable(id)
	}
	r.run(2 * time.Second)
	must(t, outcome)
}
