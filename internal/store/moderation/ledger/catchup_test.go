package ledger

import (
	"slices"
	"testing"
	"time"
)

func (w *world) allCurrent() bool {
	return !slices.ContainsFunc(w.relays, func(r *relay) bool { return r.node != nil && !r.node.Current() })
}

func (w *world) stopAll() {
	for _, r := range w.relays {
		r.node = nil
	}
	w.wait(time.Second)
}

// Each letter is a relay of one region that starts with its disk kept, empty or old, or stays down.
func TestWhoIsCurrentAfterAColdStart(t *testing.T) {
	for disks, want := range map[string]bool{
		"k": true, "e": true, "o": true,
		"kk": true, "k-": false, "e-": false, "o-": false, "eo": true,
		"k--": false, "e--": false, "o--": false,
		"kkk": true, "kk-": false, "ke-": false, "ko-": false, "oo-": false, "oe-": false, "kee": true, "ooo": true,
		"kkkk-": true, "kkk--": false, "kkee-": false, "ee---": false, "ee-": false, "eee--": false, "eeee-": false, "eee": true,
	} {
		w := newWorld(t, 1, 1, len(disks))
		w.within(time.Second, "the first start", w.allCurrent)
		w.wait(100 * time.Millisecond)
		w.stopAll()
		for restart := range 2 { // a relay that has not caught up must know that after another restart too
			for i, r := range w.relays {
				if restart == 0 && disks[i] == 'e' {
					r.disk = nil
				}
				r.copied = r.copied || restart == 0 && disks[i] == 'o'
				if disks[i] != '-' {
					w.start(r)
				}
			}
			w.wait(3 * time.Second)
			if slices.ContainsFunc(w.relays, func(r *relay) bool { return r.node != nil && r.node.Current() != want }) {
				t.Errorf("%s, start %d: current is not %v", disks, restart, want)
			}
		}
	}
}

func TestNoSilenceMakesARelayCurrent(t *testing.T) {
	for _, disk := range []string{"kept", "empty", "old"} {
		w := newWorld(t, 1, 3, 3)
		w.within(time.Second, "the first start", w.allCurrent)
		w.wait(100 * time.Millisecond)
		late := w.relays[4]
		late.node, late.cut, late.copied = nil, true, disk == "old"
		if err := w.rule(w.relays[0], removal("ada"), true); err != nil {
			t.Fatal(err)
		}
		if disk == "empty" {
			late.disk = nil
		}
		w.start(late)
		if w.until(2*time.Minute, late.node.Current) >= 0 {
			t.Errorf("with its disk %s, a relay that heard nobody is current", disk)
		}
		if got := w.relays[0].node.Unreached(removal("ada")); !slices.Equal(got, []string{late.Name}) {
			t.Errorf("after two minutes the removal has not reached %v", got)
		}
		w.relays[3].cut, w.relays[5].cut, late.cut = true, true, false
		w.within(time.Second, "catching up from another region", late.node.Current)
		if !late.node.Lookup(removal("ada")).Yes {
			t.Errorf("with its disk %s, a relay is current without the removal", disk)
		}
	}
}

func TestALargeClusterStartsAndRestartsQuickly(t *testing.T) {
	w := newWorld(t, 1, 4, 12)
	w.within(time.Second, "the first start", w.allCurrent)
	w.wait(100 * time.Millisecond)
	w.stopAll()
	for _, r := range w.relays {
		w.start(r)
	}
	w.within(150*time.Millisecond, "a restart", w.allCurrent)
}

// Relays restart with any disks while others are down. None may be current without a ruling that had reached all.
func TestACurrentRelayHasEveryRulingThatWasEverywhere(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed, 1+int(seed%3), 3+int(seed%2))
		w.loss = 0.1
		w.within(5*time.Second, "the first start", w.allCurrent)
		w.wait(100 * time.Millisecond)
		var backups [][][]byte
		for _, r := range w.relays {
			backups = append(backups, r.disk)
		}
		_ = w.rule(w.relays[0], removal("ada"), true) // it goes on spreading
		w.within(10*time.Second, "reaching all", func() bool { return w.relays[0].node.Unreached(removal("ada")) == nil })
		w.stopAll()
		for range 30 {
			i := w.random.IntN(len(w.relays))
			r := w.relays[i]
			switch dice := w.random.IntN(4); {
			case dice == 0 && i > 0:
				r.disk, r.copied = backups[i], true
			case dice == 1 && i > 0:
				r.disk, r.copied = nil, false
			}
			r.cut = w.random.IntN(3) == 0
			w.start(r)
			if w.until(300*time.Millisecond, func() bool {
				return slices.ContainsFunc(w.relays, func(r *relay) bool {
					return r.node != nil && r.node.Current() && !r.node.Lookup(removal("ada")).Yes
				})
			}) >= 0 {
				t.Fatalf("seed %d: a relay is current without the removal", seed)
			}
		}
	}
}

func TestWaitingForTheRestOfAClusterLoadsTrunksLittle(t *testing.T) {
	w := newWorld(t, 1, 8, 25)
	w.stopAll()
	for _, r := range w.relays[:25] {
		r.disk = nil
		w.start(r)
	}
	w.wait(5 * time.Second)
	w.across = 0
	if w.wait(5 * time.Second); w.across/5 > 600 {
		t.Errorf("one region sends %d datagrams a second", w.across/5)
	}
	t.Logf("%d datagrams a second", w.across/5)
	for _, r := range w.relays[25:] {
		r.disk = nil
		w.start(r)
	}
	w.within(3*time.Second, "the first start", w.allCurrent)
}
