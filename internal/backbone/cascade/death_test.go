package cascade_test

import (
	"strings"
	"testing"
	"time"

	"trunkline/protocol"
)

// beforeADeath runs a stream from region a to b, up to a moment of its frames that differs with each try.
func beforeADeath(t *testing.T, ends [2]string, try int) (w *world, home, viewer, victim *relay) {
	w = newChain(t)
	home, viewer, victim = w.inland(0)[0], w.inland(1)[0], w.gateway(ends[0], ends[1])
	home.publish(1, 1)
	viewer.watch(protocol.High)
	w.run(3*time.Second + time.Duration(try)*13*time.Millisecond)
	return w, home, viewer, victim
}

// The world fails the test if a running relay is sent a packet twice, or one crosses a trunk twice.
func TestAGatewaysDeathIsNoticedAtOnce(t *testing.T) {
	for _, ends := range [][2]string{{"a", "b"}, {"b", "a"}} {
		const tries = 8
		keyframes := 0
		for try := range tries {
			w, home, viewer, victim := beforeADeath(t, ends, try)
			since, asked := w.now, home.asked[protocol.High]
			victim.down, victim.dead = true, true
			w.run(2 * time.Second)
			keyframes += home.asked[protocol.High] - asked
			if gap := viewer.longestGap(protocol.High, since); gap > 300*time.Millisecond || home.asked[protocol.High] == asked && gap > 140*time.Millisecond {
				t.Errorf("%s died, and the picture stood for %v", victim.Name, gap)
			}
		}
		// In b, what has crossed to the dead relay is lost, so each death takes one.
		if t.Logf("%d keyframes", keyframes); keyframes > map[string]int{"a": tries / 2, "b": tries}[ends[0]] {
			t.Errorf("%d deaths in region %s took %d keyframes", tries, ends[0], keyframes)
		}
	}
}

func TestASendingGatewaysDeathIsMostlyMendedWithoutAKeyframe(t *testing.T) {
	const tries = 8
	mended := 0
	for try := range tries {
		w, home, viewer, victim := beforeADeath(t, [2]string{"a", "b"}, try)
		since := w.now
		victim.down, victim.dead, home.gated = true, true, true
		if w.run(2 * time.Second); viewer.longestGap(protocol.High, since) < 400*time.Millisecond {
			mended++
		}
	}
	if mended < tries*3/4 {
		t.Errorf("of %d deaths, %d were mended", tries, mended)
	}
}

func TestALateNoticeOfADeathSparesTheNextProcess(t *testing.T) {
	w := newWorld(t, []int{3})
	w.sever("a0a1")
	w.relays["a2"].down = true
	w.relays["a2"].dead = true
	w.run(110 * time.Millisecond)
	w.start(w.relays["a2"].Relay)
	w.run(110 * time.Millisecond)
	w.sever()
	w.run(time.Second)
	for _, name := range []string{"a0", "a1"} {
		if lost := strings.Count(w.relays[name].log.String(), "link lost"); lost != 1 {
			t.Errorf("%s lost %d links", name, lost)
		}
	}
}

func TestAGatewaysDeathDoesNotMakeItsWholeRegionDial(t *testing.T) {
	crossing := func(size int) int {
		w := newWorld(t, []int{size, size}, "ab")
		w.run(3 * time.Second)
		victim := w.gateway("a", "b")
		victim.down, victim.dead, w.across = true, true, 0
		w.run(time.Second)
		return w.across
	}
	if small, large := crossing(4), crossing(24); small == 0 || large > 2*small {
		t.Errorf("%d packets crossed with small regions, and %d with large ones", small, large)
	}
}
