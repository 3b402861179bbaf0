package ledger

import (
	"slices"
	"testing"
	"time"
)

// Two replicas of five miss a removal. One of them restarts, and catches up from the other, while a third comes back emptied.
func TestAnEmptyDiskIsNotRefilledOnTheWordOfAStaleReplicaThatRestarts(t *testing.T) {
	w, q := newWorld(t, 1, 1, 5), removal("ada")
	w.within(5*time.Second, "the first start", w.allCurrent)
	w.wait(time.Second)
	late, emptied, rest := w.relays[:2], w.relays[2], w.relays[3:]
	setCut(late, true)
	if err := w.rule(rest[0], q, true); err != nil {
		t.Fatal(err)
	}
	setCut(rest, true)
	setCut(late, false)
	emptied.disk = nil
	w.start(emptied)
	w.start(late[0])
	w.after(5*time.Second, func() { setCut(rest, false) })
	watchAdmissions(w, q, []*relay{emptied})
}

// The one that missed the removal is all that the restarted replica reaches.
func TestAReplicaThatIsRolledBackAdmitsNobodyOnTheWordOfAStaleOne(t *testing.T) {
	for _, regions := range []int{1, 2} {
		restartRolledBack(t, regions, false)
	}
}

func TestAReplicaThatIsRolledBackAdmitsNobodyWhenItStartsWithAStaleOne(t *testing.T) {
	for _, regions := range []int{1, 2} {
		restartRolledBack(t, regions, true)
	}
}

func restartRolledBack(t *testing.T, regions int, bothRestart bool) {
	w, q := newWorld(t, 1, regions, 3), removal("ada")
	w.within(5*time.Second, "the first start", w.allCurrent)
	w.wait(time.Second)
	late, rolledBack, rest := w.relays[0], w.relays[1], w.relays[2:]
	snapshot := rolledBack.disk
	late.cut = true
	if err := w.rule(rest[0], q, true); err != nil {
		t.Fatal(err)
	}
	setCut(rest, true)
	late.cut, rolledBack.disk = false, snapshot
	w.start(rolledBack)
	if bothRestart {
		w.start(late)
	}
	w.after(5*time.Second, func() { setCut(rest, false) })
	watched := []*relay{rolledBack}
	if bothRestart {
		watched = append(watched, late)
	}
	watchAdmissions(w, q, watched)
}

func TestFourReplicasOfFiveThatStartTogetherAllCatchUp(t *testing.T) {
	for seed := range uint64(100) {
		w := newWorld(t, seed, 1, 5)
		w.within(5*time.Second, "the first start", w.allCurrent)
		w.wait(time.Second)
		w.stopAll()
		w.loss = 0.3
		for _, r := range w.relays[:4] {
			w.wait(time.Duration(seed) * 10 * time.Millisecond)
			w.start(r)
		}
		if w.wait(6 * time.Second); !w.allCurrent() {
			t.Errorf("seed %d: one still waits for the fifth", seed)
		}
	}
}

// The restarted replica cannot catch up, but its disk is the second that the third relay's rulings need.
func TestAReplicaThatHasNotCaughtUpSavesRulings(t *testing.T) {
	w, q := newWorld(t, 1, 1, 3), removal("ada")
	w.within(5*time.Second, "the first start", w.allCurrent)
	w.wait(10 * time.Second)
	issuer, restarted, down := w.relays[0], w.relays[1], w.relays[2]
	down.node = nil
	w.start(restarted)
	w.wait(time.Second)
	if err := w.rule(issuer, q, true); err != nil {
		t.Fatal(err)
	}
	if restarted.node.Current() {
		t.Error("it admits people on the word of one replica")
	}
	w.stopAll()
	w.start(restarted)
	w.start(down)
	issuer.disk = nil // so only the restarted one has it
	w.start(issuer)
	watchAdmissions(w, q, []*relay{restarted, down})
}

func TestTwoReplicasOfThreeCatchUpOnceTheThirdHasLeftTheFile(t *testing.T) {
	w := newWorld(t, 1, 1, 3)
	w.within(5*time.Second, "the first start", w.allCurrent)
	w.wait(time.Second)
	w.stopAll()
	shrunk := *w.layout
	shrunk.Regions = slices.Clone(shrunk.Regions)
	shrunk.Regions[0].Relays = shrunk.Regions[0].Relays[:2]
	w.start(w.relays[0])
	w.start(w.relays[1])
	w.wait(3 * time.Second)
	for _, r := range w.relays[:2] {
		r.node.Reload(&shrunk)
	}
	w.within(time.Second, "catching up", w.allCurrent)
}
