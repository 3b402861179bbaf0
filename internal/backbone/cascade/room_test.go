package cascade_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

// triangle has three regions. b1 watches the high layers of a0's sources, each 1.7 Mbps with its base.
func triangle(t *testing.T, sources int) (*world, *relay) {
	w := newWorld(t, []int{2, 2, 2}, "ab", "ac", "bc")
	viewer := w.relays["b1"]
	for id := range protocol.SourceID(sources) {
		w.relays["a0"].publish(id+1, 1)
		viewer.wantHigh(id + 1)
	}
	viewer.watch(protocol.High)
	w.run(2 * time.Second)
	return w, viewer
}

func (r *relay) wantHigh(id protocol.SourceID) {
	r.send(feed.Watch{Meeting: meeting, Clients: 1}, feed.Want{Meeting: meeting, Source: id, Layers: media.Only(protocol.High)})
}

// detours has, by source, why it does not reach r along the least delay.
func (r *relay) detours() map[protocol.SourceID]inspect.Avoided {
	detours := map[protocol.SourceID]inspect.Avoided{}
	for _, hop := range r.Hops(meeting) {
		if hop.Avoids != nil {
			detours[hop.Source] = *hop.Avoids
		}
	}
	return detours
}

// lacking counts the sources of which a trunk withholds a layer from r.
func (r *relay) lacking(layer protocol.Layer) (count int) {
	for _, source := range r.sources {
		if source.Withheld.Has(layer) {
			count++
		}
	}
	return count
}

// moves runs the world, and counts for each source how often it leaves or rejoins the shortest way to r.
func (r *relay) moves(span time.Duration, counts map[protocol.SourceID]int) (most int) {
	const look = 50 * time.Millisecond
	for range span / look {
		before := r.detours()
		r.world.run(look)
		after := r.detours()
		for id := range r.sources {
			if (before[id] == inspect.Avoided{}) != (after[id] == inspect.Avoided{}) {
				counts[id]++
			}
			most = max(most, counts[id])
		}
	}
	return most
}

func (w *world) restate(edit func(*cluster.Layout)) {
	layout := &cluster.Layout{Regions: slices.Clone(w.layout.Regions), Trunks: slices.Clone(w.layout.Trunks)}
	edit(layout)
	for _, member := range layout.Relays() {
		w.must(w.relays[member.Name].Mesh.Reload(w.now, layout, []cluster.Key{{1}}))
		w.relays[member.Name].advance()
	}
}

func TestTreesGoRoundTroubleAndComeBackWithNoGap(t *testing.T) {
	for cause, trouble := range map[inspect.Cause]func(*world){
		inspect.NoRoom: func(w *world) { w.shape("ab", 400*units.Kbps, 0) },
		inspect.Lossy:  func(w *world) { w.shape("ab", 0, 0.18) },
	} {
		w, viewer := triangle(t, 3)
		trouble(w)
		w.run(3 * time.Second)
		since, asked := w.now, w.relays["a0"].asked
		if detours := viewer.detours(); len(detours) != 3 || detours[1] != (inspect.Avoided{From: "a", To: "b", Cause: cause}) {
			t.Fatalf("%s: the detours are %v", cause, detours)
		}
		if most := viewer.moves(8*time.Second, map[protocol.SourceID]int{}); most > 0 {
			t.Errorf("%s: a tree moved %d times while the trouble lasted", cause, most)
		}
		w.shape("ab", 0, 0)
		w.run(15 * time.Second)
		if gap := viewer.longestGap(protocol.High, since); len(viewer.detours()) > 0 || gap > 200*time.Millisecond || w.relays["a0"].asked != asked {
			t.Errorf("%s: afterwards, detours %v, a gap of %v, and keyframes %v after %v", cause, viewer.detours(), gap, w.relays["a0"].asked, asked)
		}
	}
}

func TestANearlyFullDetourTakesItsShare(t *testing.T) {
	w, viewer := triangle(t, 6)
	w.shape("ab", 6*units.Mbps, 0)
	w.shape("ac", 6*units.Mbps, 0)
	w.run(10 * time.Second)
	if most := viewer.moves(20*time.Second, map[protocol.SourceID]int{}); most > 0 || viewer.lacking(protocol.High) > 2 || viewer.lacking(protocol.Low) > 0 {
		t.Errorf("a tree moved %d times; %d high and %d base layers are shed", most, viewer.lacking(protocol.High), viewer.lacking(protocol.Low))
	}
}

func TestASwingingTrunkMakesNoTreeFlap(t *testing.T) {
	w, viewer := triangle(t, 4)
	random, counts, most := rand.New(rand.NewPCG(1, 1)), map[protocol.SourceID]int{}, 0
	for swing := range 24 {
		w.shape("ab", []units.Rate{2 * units.Mbps, 400 * units.Mbps}[swing%2], 0)
		most = viewer.moves(time.Second+time.Duration(random.IntN(2000))*time.Millisecond, counts)
	}
	if most != 1 {
		t.Errorf("in 24 swings the trees moved %v times", counts)
	}
}

func TestTheSpeakerAndBaseLayersGetTheLastRoom(t *testing.T) {
	w, viewer := triangle(t, 5)
	w.shape("ab", units.Mbps, 0)
	w.shape("ac", 3500*units.Kbps, 0)
	w.run(8 * time.Second)
	for id := range protocol.SourceID(5) {
		w.relays["a0"].send(feed.TakeFloor{Source: media.KeyOf(meeting, id+1)})
		w.run(time.Second)
		if withheld := viewer.sources[id+1].Withheld; withheld != 0 || viewer.lacking(protocol.Low) > 0 {
			t.Errorf("speaker %d lacks layers %b, and %d base layers are shed", id+1, withheld, viewer.lacking(protocol.Low))
		}
	}
}

func TestAReloadAppliesCostTransitAndCap(t *testing.T) {
	w, viewer := triangle(t, 4)
	since := w.now
	w.restate(func(l *cluster.Layout) { l.Trunks[0].Cost = 50 * time.Millisecond })
	w.run(2 * time.Second)
	if detours := viewer.detours(); len(detours) != 4 || detours[1].Cause != inspect.Costly {
		t.Errorf("with a cost, the detours are %v", detours)
	}
	w.restate(func(l *cluster.Layout) { l.Trunks[0].Cost, l.Regions[2].Terminal = 50*time.Millisecond, true })
	w.run(2 * time.Second)
	if gap := viewer.longestGap(protocol.High, since); len(viewer.detours()) > 0 || gap > 200*time.Millisecond {
		t.Errorf("without transit, the detours are %v, after a gap of %v", viewer.detours(), gap)
	}

	const limit = 5 * units.Mbps
	for _, terminal := range []bool{true, false} {
		w.restate(func(l *cluster.Layout) { l.Trunks[0].Cap, l.Regions[2].Terminal = limit, terminal })
		w.run(2 * time.Second)
		var sent units.Rate
		for _, name := range []string{"a0", "a1"} {
			for _, way := range w.relays[name].Ways(w.now) {
				if way.To == "b" {
					sent += units.Rate(way.Rate)
				}
			}
		}
		if lowered := viewer.lacking(protocol.High); sent < limit/2 || sent > limit || (lowered > 0) != terminal || (len(viewer.detours()) == 0) != terminal {
			t.Errorf("with a cap, and transit refused %t: %v sent, %d lowered, detours %v", terminal, sent, lowered, viewer.detours())
		}
	}
}

func TestARegionRefusesTransitEvenAsTheLastWay(t *testing.T) {
	w, viewer := triangle(t, 1)
	w.restate(func(l *cluster.Layout) { l.Regions[2].Terminal = true })
	w.relays["c0"].watch(protocol.High)
	w.shape("ab", 0, 1)
	w.run(time.Second)
	since := w.now
	w.run(5 * time.Second)
	if !viewer.sources[1].Unreachable || viewer.longestGap(protocol.High, since) < 5*time.Second || w.relays["c0"].longestGap(protocol.High, since) > 200*time.Millisecond {
		t.Errorf("b is told %+v, and the gaps are %v in b and %v in c", viewer.sources[1], viewer.longestGap(protocol.High, since), w.relays["c0"].longestGap(protocol.High, since))
	}
	for name, r := range w.relays {
		if r.Mesh.Stranded(w.now) {
			t.Errorf("%s sends its clients away", name)
		}
	}
}

func TestBurstsOfOrdinaryLossMoveNoTree(t *testing.T) {
	w, viewer := triangle(t, 1)
	for _, way := range [][2]int{{0, 1}, {1, 0}} {
		w.trunks[way].SetShape(netem.Shape{Delay: 30 * time.Millisecond, Loss: 0.03, Burst: 3})
	}
	if most := viewer.moves(2*time.Minute, map[protocol.SourceID]int{}); most > 0 {
		t.Errorf("the tree moved %d times", most)
	}
}

func TestTreesLeaveAFloodedTrunkSoon(t *testing.T) {
	const tries = 8
	var waited time.Duration
	for try := range tries {
		w, viewer := triangle(t, 6)
		w.run(time.Duration(try) * 13 * time.Millisecond)
		since := w.now
		for w.shape("ab", 2*units.Mbps, 0); len(viewer.detours()) < 6 && w.now.Sub(since) < time.Second; {
			w.run(10 * time.Millisecond)
		}
		waited += w.now.Sub(since) / tries
	}
	if t.Log(waited); waited > 500*time.Millisecond {
		t.Errorf("the trees left after %v on average", waited)
	}
}

func TestTreesLeaveAFloodedTrunkBeforeItsLimitIsKnown(t *testing.T) {
	w, viewer := triangle(t, 6)
	gateway, since := w.gateway("a", "b"), w.now
	for w.shape("ab", 2*units.Mbps, 0); len(w.logged("short of room")) == 0 && w.now.Sub(since) < time.Second; {
		w.run(time.Millisecond)
	}
	for _, way := range gateway.Ways(w.now) {
		if way.To == "b" && way.Capacity != 0 {
			t.Errorf("the trunk was left only after %v, when its capacity was known", w.now.Sub(since))
		}
	}
	if w.run(200 * time.Millisecond); len(viewer.detours()) != 6 {
		t.Errorf("the detours are %v", viewer.detours())
	}
}
