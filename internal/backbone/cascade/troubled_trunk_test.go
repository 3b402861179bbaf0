package cascade_test

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func TestRoutesLeaveATrunkWhoseDelayClimbs(t *testing.T) {
	w := newWorld(t, []int{1, 1, 1}, "ab", "bc", "ac")
	w.run(3 * time.Second)
	for delay := 230 * time.Millisecond; delay < time.Second; delay += 200 * time.Millisecond {
		for _, way := range [][2]int{{0, 1}, {1, 0}} {
			w.trunks[way].SetShape(netem.Shape{Delay: delay})
		}
		w.run(400 * time.Millisecond)
	}
	m := w.relays["b0"].Mesh
	if next := m.NextHop(m.Relay(cluster.IDOf("a0"))); next == nil || next.Name != "c0" {
		t.Error("b0 does not go to a0 by way of c0")
	}
}

func TestATapIsToldTheRoundTripOfALaggingTrunk(t *testing.T) {
	w := newWorld(t, []int{1, 1}, "ab")
	w.run(3 * time.Second)
	for delay := 200 * time.Millisecond; delay <= 2*time.Second; delay += 200 * time.Millisecond {
		for _, way := range [][2]int{{0, 1}, {1, 0}} {
			w.trunks[way].SetShape(netem.Shape{Delay: delay})
		}
		w.run(400 * time.Millisecond)
	}
	w.run(8 * time.Second)
	viewer := w.relays["b0"]
	viewer.watch(protocol.Low)
	if w.run(time.Millisecond); viewer.farthest < 3*time.Second || viewer.farthest > 5*time.Second {
		t.Errorf("it was told %v, of 4 s", viewer.farthest)
	}
}

// The far gateway sends until it hears of the close. The tickets of those packets are spent, so nobody can send them again.
func TestMediaThatIsOnItsWayWhenALinkClosesIsTaken(t *testing.T) {
	for try := range 4 {
		w := newWorld(t, []int{1, 1}, "ab")
		w.shape("ab", 0, 0)
		home, viewer := w.relays["a0"], w.relays["b0"]
		home.publish(1, 1)
		viewer.watch(protocol.High)
		w.run(3*time.Second + time.Duration(try)*9*time.Millisecond)
		since := w.now
		home.gated = true
		viewer.Mesh.Close(w.now)
		if w.run(2 * time.Second); viewer.longestGap(protocol.High, since) > 800*time.Millisecond {
			t.Errorf("with no keyframe, the picture stood for %v", viewer.longestGap(protocol.High, since))
		}
	}
}

// The trunk loses so much that its links fall silent again and again.
func TestControlLeavesAThinTrunkToItsMedia(t *testing.T) {
	const capacity = 400 * units.Kbps
	w := newWorld(t, []int{3, 3}, "ab")
	w.relays["a0"].publish(1, 1)
	w.relays["b0"].watch(protocol.High)
	w.shape("ab", capacity, 0)
	w.run(5 * time.Second)
	w.trunks[[2]int{1, 0}].SetShape(netem.Shape{Delay: 30 * time.Millisecond, Loss: 0.4, Burst: 3})
	for range 10 {
		w.overhead = map[int]int{}
		w.run(time.Second)
		if rate := units.RateOf(w.overhead[0], time.Second); rate > capacity/4 {
			t.Errorf("control and hellos took %v", rate)
		}
	}
}

// Each region is whole only by way of its last relay. The pairs that are left on the trunk hear less than half of them.
func TestATrunkIsTakenWhileBothEndsLackSomeOfTheirNeighbours(t *testing.T) {
	w := newWorld(t, []int{5, 5, 1}, "ab", "ac")
	near, far := w.gateway("a", "b"), w.gateway("b", "a")
	bridges := []*relay{w.inland(0)[0], w.inland(1)[0]}
	w.cut = map[[2]string]bool{}
	for _, from := range w.relays {
		for _, to := range w.relays {
			bridged := slices.Contains(bridges, from) || slices.Contains(bridges, to)
			across := from.Region+to.Region == 1
			w.cut[[2]string{from.Name, to.Name}] = from.Region == to.Region && !bridged ||
				across && (bridged || from == near || to == near || from == far || to == far)
		}
	}
	w.run(4 * time.Second)
	if !slices.ContainsFunc(w.layout.Regions[1].Relays, func(r cluster.Relay) bool { return len(w.relays[r.Name].Ways(w.now)) > 0 }) {
		t.Error("no relay runs the trunk")
	}
}

// Both ways from a to d have fallen 1.4 s behind. The one in use then becomes costly.
func TestATreeKeepsItsOldWayUntilALongNewOneBringsTheStream(t *testing.T) {
	w := newWorld(t, []int{1, 1, 1, 1}, "ab", "ac", "bd", "cd")
	w.shape("bd", 0, 0)
	w.shape("cd", 0, 0)
	for delay := 200 * time.Millisecond; delay <= 1400*time.Millisecond; delay += 200 * time.Millisecond {
		for _, way := range [][2]int{{0, 1}, {1, 0}, {0, 2}, {2, 0}} {
			w.trunks[way].SetShape(netem.Shape{Delay: delay})
		}
		w.run(400 * time.Millisecond)
	}
	w.run(10 * time.Second)
	home, viewer := w.relays["a0"], w.relays["d0"]
	home.publish(1, 1)
	viewer.watch(protocol.Low)
	w.run(15 * time.Second)
	before, since := viewer.Mesh.NextHop(viewer.Mesh.Relay(home.ID)), w.now
	costly := file("a0 b0 c0 d0", "ab", "ac", "bd", "cd")
	costly.Trunks[before.Region+1].Cost = 2 * time.Second
	for _, member := range w.layout.Relays() {
		w.must(w.relays[member.Name].Mesh.Reload(w.now, costly, []cluster.Key{{1}}))
	}
	if w.run(10 * time.Second); viewer.Mesh.NextHop(viewer.Mesh.Relay(home.ID)) == before {
		t.Fatal("the tree has not moved")
	}
	if gap := viewer.longestGap(protocol.Low, since); gap > 300*time.Millisecond {
		t.Errorf("the picture stood for %v", gap)
	}
}
