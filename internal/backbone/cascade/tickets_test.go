package cascade_test

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// The world fails each of these tests on a copy, and on a packet that a relay is sent twice.

// The far side has not read the last packets, so it asks for them again. The heir gets them only after the takeover.
func TestAnHeirThatIsFedLateSendsNothingThatHasCrossed(t *testing.T) {
	for _, hangsUp := range []bool{false, true} {
		for _, lag := range []time.Duration{0, 400 * time.Millisecond, 800 * time.Millisecond} {
			for pick := range 2 {
				w := newWorld(t, []int{3, 2}, "ab")
				w.shape("ab", 0, 0)
				gateway := w.gateway("a", "b")
				others := slices.DeleteFunc([]string{"a0", "a1", "a2"}, func(name string) bool { return name == gateway.Name })
				w.relays[others[pick]].publish(1, 1)
				w.watchEverywhere()
				w.late[[2]string{others[pick], others[1-pick]}] = lag
				w.run(time.Second)
				w.relays["b0"].down, w.relays["b1"].down = true, true
				w.run(250 * time.Millisecond)
				w.relays["b0"].down, w.relays["b1"].down = false, false
				if gateway.down = true; hangsUp {
					gateway.Mesh.Close(w.now)
				}
				w.run(3 * time.Second)
				w.expectPlaying("b", time.Second, 200*time.Millisecond)
			}
		}
	}
}

func (w *world) sever(pairs ...string) {
	w.cut = map[[2]string]bool{}
	for _, pair := range pairs {
		w.cut[[2]string{pair[:2], pair[2:]}], w.cut[[2]string{pair[2:], pair[:2]}] = true, true
	}
}

// Only a chain of links is left, and then all come back while the detour is slow.
func TestADetourInsideARegionBringsEachPacketOnce(t *testing.T) {
	w := newWorld(t, []int{6})
	home := w.relays["a0"]
	home.publish(1, 1)
	w.watchEverywhere()
	w.sever("a0a2", "a0a3", "a0a4", "a0a5", "a1a3", "a1a4", "a1a5", "a2a4", "a2a5", "a3a5")
	w.run(2 * time.Second)
	w.expectPlaying("a", time.Second, 100*time.Millisecond)
	w.late[[2]string{"a1", "a2"}] = 100 * time.Millisecond
	w.run(time.Second)
	asked := home.asked
	w.sever()
	if w.expectPlaying("a", 3*time.Second, 150*time.Millisecond); home.asked != asked {
		t.Errorf("keyframes asked for: %v, then %v", asked, home.asked)
	}
}

func TestARegionThatTheHomeHasNotHeardOfGetsItsTickets(t *testing.T) {
	w := newWorld(t, []int{2, 1, 1, 1}, "ab", "bc", "cd")
	w.restart(file("a0 a1 b0 c0", "ab", "bc"), "a0 a1 b0")
	w.start(w.relays["c0"].Relay)
	w.start(w.relays["d0"].Relay)
	w.must(w.relays["b0"].Mesh.Reload(w.now, &w.layout, []cluster.Key{{1}}))
	w.run(3 * time.Second)
	w.relays["a0"].publish(1, 1)
	w.watchEverywhere()
	w.expectPlaying("abcd", 2*time.Second, 250*time.Millisecond)
}

// The newcomer's keyframe came into its region by the old link, so only the old gateway has its ticket.
func TestANewcomerJustAfterAHandoverGetsTheCachedKeyframe(t *testing.T) {
	w := newChain(t)
	home, leaver := w.inland(0)[0], w.gateway("b", "a")
	viewer, newcomer := w.inland(1)[0], w.inland(1)[1]
	home.publish(1, 1)
	viewer.watch(protocol.High)
	newcomer.send(feed.Watch{Meeting: meeting, Clients: 1})
	w.run(4 * time.Second)
	home.key[protocol.High] = true
	leaver.Mesh.Drain()
	for leaver.advance(); len(leaver.Ways(w.now)) > 0; {
		w.run(time.Millisecond)
	}
	w.run(100 * time.Millisecond)
	key := viewer.frames[protocol.High][slices.IndexFunc(viewer.frames[protocol.High][1:], (*media.Frame).Key)+1]
	newcomer.watch(protocol.High)
	if w.run(20 * time.Millisecond); len(newcomer.frames[protocol.High]) == 0 || newcomer.frames[protocol.High][0].FirstSeq() != key.FirstSeq() {
		t.Error("it has to wait for a new keyframe")
	}
}
