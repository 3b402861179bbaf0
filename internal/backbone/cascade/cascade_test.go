package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/backbone/cascade"
	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// expectPlaying runs for d, and fails if a live relay of the regions goes without the high layer for longer than limit.
func (w *world) expectPlaying(regions string, d, limit time.Duration) {
	w.t.Helper()
	since := w.now
	w.run(d)
	for name, r := range w.relays {
		for _, region := range regions {
			if gap := r.longestGap(protocol.High, since); rune(name[0]) == region && !r.down && gap > limit {
				w.t.Errorf("%s had no picture for %v", name, gap)
			}
		}
	}
}

func (w *world) watchEverywhere() {
	for _, member := range w.layout.Relays() {
		if r := w.relays[member.Name]; !r.down {
			r.watch(protocol.High)
		}
	}
	w.run(time.Second)
}

func TestOneSourceReachesEveryRelayOverLossyTrunks(t *testing.T) {
	w := newWorld(t, []int{3, 1, 3}, "ab", "bc")
	w.relays["a0"].publish(1, 1)
	w.watchEverywhere()
	w.expectPlaying("abc", 10*time.Second, 200*time.Millisecond)
	if got := w.relays["c2"].count; got != 7 {
		t.Errorf("the head count is %d", got)
	}
	if len(w.relays["c2"].frames[protocol.Medium]) > 0 {
		t.Error("a layer that nobody wants was sent")
	}
}

func TestAnotherPairTakesATrunkOver(t *testing.T) {
	for _, way := range [][2]int{{0, 1}, {1, 0}} {
		w := newWorld(t, []int{4, 4, 2}, "ab", "bc")
		w.relays["c0"].publish(2, 1)
		w.relays["a0"].send(feed.Watch{Meeting: meeting, Clients: 1}, feed.Want{Meeting: meeting, Source: 2, Layers: 1})
		home := w.relays["a3"]
		home.publish(1, 1)
		w.watchEverywhere()
		victim := w.sender[way]
		if victim == home {
			t.Fatal("the home is the gateway")
		}
		victim.down = true
		w.expectPlaying("abc", 4*time.Second, 750*time.Millisecond)
		successor := w.sender[[2]int{0, 1}]
		w.start(victim.Relay)
		w.relays[victim.Name].watch(protocol.High)
		w.run(time.Second)
		w.expectPlaying("abc", 3*time.Second, 200*time.Millisecond)
		if w.sender[[2]int{0, 1}] != successor {
			t.Error("the trunk changed hands when a relay came back")
		}
	}
}

// The tickets that went into the partition are lost, so that takes one keyframe for each layer. The way back takes none.
func TestTreesGoRoundACutWithOneKeyframeAndComeBackWithNone(t *testing.T) {
	w := newWorld(t, []int{2, 2, 2, 2, 2}, "ab", "bc", "cd", "de", "ea")
	home := w.relays["a0"]
	home.publish(1, 1)
	w.watchEverywhere()
	w.run(3 * time.Second)
	whole := home.asked
	w.shape("ab", 0, 1)
	w.expectPlaying("abcde", 5*time.Second, 850*time.Millisecond)
	before := home.asked
	for layer := range before {
		if got := before[layer] - whole[layer]; got > 1 {
			t.Errorf("the cut took %d keyframes of layer %d", got, layer)
		}
	}
	w.shape("ab", 0, 0.01)
	w.expectPlaying("abcde", 5*time.Second, 250*time.Millisecond)
	if w.sender[[2]int{0, 1}] == nil || home.asked != before {
		t.Errorf("keyframes asked for: %v, then %v", before, home.asked)
	}
}

func TestTheFloorBringsAKeyframeWithNoRoundTrip(t *testing.T) {
	w := newWorld(t, []int{2, 2, 2}, "ab", "bc")
	w.shape("ab", 0, 0) // a repair would take a round trip
	w.shape("bc", 0, 0)
	home, far := w.relays["a0"], w.relays["c1"]
	home.publish(1, 1)
	far.send(feed.Watch{Meeting: meeting, Clients: 1, SpeakerLayers: media.Only(protocol.High)})
	w.run(3 * time.Second)
	if len(w.crossed) > 0 {
		t.Fatal("media crossed before anybody had the floor")
	}
	home.send(feed.TakeFloor{Source: media.KeyOf(meeting, 1)})
	w.run(100 * time.Millisecond)
	if far.activeSpeaker != 1 || len(far.frames[protocol.High]) == 0 {
		t.Fatalf("after a frame's time and the way there: floor %d, %d frames", far.activeSpeaker, len(far.frames[protocol.High]))
	}
}

func TestALaterIncarnationWins(t *testing.T) {
	w := newWorld(t, []int{2, 2}, "ab")
	old := w.relays["a0"]
	old.publish(1, 1)
	w.watchEverywhere()
	w.relays["b0"].publish(1, 2)
	w.run(200 * time.Millisecond)
	old.send(feed.Unpublish{Source: media.KeyOf(meeting, 1), Incarnation: 1, Ended: true})
	for _, name := range []string{"a0", "a1", "b1"} {
		w.relays[name].send(feed.WantKeyframe{Source: media.KeyOf(meeting, 1), Incarnation: 2, Layer: protocol.High})
	}
	w.expectPlaying("ab", 2*time.Second, 200*time.Millisecond)
	if got := w.relays["a1"].sources[1].Incarnation; got != 2 {
		t.Errorf("incarnation %d", got)
	}
}

func TestASqueezeShedsTheHighLayerAndSaysSo(t *testing.T) {
	w := newWorld(t, []int{1, 2, 1}, "ab", "bc")
	far := w.relays["c0"]
	w.relays["a0"].publish(1, 1)
	w.watchEverywhere()
	far.send(feed.WantKeyframe{Source: media.KeyOf(meeting, 1), Incarnation: 1, Layer: protocol.Low})
	w.shape("ab", 800*units.Kbps, 0.01)
	w.run(1500 * time.Millisecond)
	since := w.now
	w.run(5 * time.Second)
	if got, gap := far.sources[1].Withheld, far.longestGap(protocol.Low, since); got != media.Only(protocol.High) || gap > 200*time.Millisecond {
		t.Errorf("withheld %03b, and the base layer froze for %v", got, gap)
	}
	w.shape("ab", 0, 0.01)
	w.run(5 * time.Second)
	w.expectPlaying("abc", time.Second, 200*time.Millisecond)
}

func TestAStarvedRelayPassesOnBaseLayersAndSaysSo(t *testing.T) {
	w := newWorld(t, []int{2, 1}, "ab")
	home := w.relays["a0"]
	home.publish(1, 1)
	w.watchEverywhere()
	home.send(feed.Afford{Layers: media.Only(protocol.Low)})
	w.run(1500 * time.Millisecond)
	since := w.now
	w.run(2 * time.Second)
	for _, name := range []string{"a1", "b0"} {
		r := w.relays[name]
		if got := r.sources[1].Withheld; got != media.Only(protocol.High) || r.longestGap(protocol.High, since) < 2*time.Second {
			t.Errorf("%s: withheld %03b, or the high layer still came", name, got)
		}
		if gap := r.longestGap(protocol.Low, since); gap > 200*time.Millisecond {
			t.Errorf("%s: the base layer froze for %v", name, gap)
		}
	}
	home.send(feed.Afford{Layers: media.AllLayers})
	w.run(2 * time.Second)
	w.expectPlaying("ab", time.Second, 200*time.Millisecond)
}

func TestNothingIsLeftAfterAMeeting(t *testing.T) {
	w := newWorld(t, []int{2, 2, 2}, "ab", "bc")
	w.relays["a0"].publish(1, 1)
	w.relays["c0"].watch(protocol.High)
	w.run(3 * time.Second)
	w.relays["a0"].send(feed.Unpublish{Source: media.KeyOf(meeting, 1), Incarnation: 1, Ended: true}, feed.Watch{Meeting: meeting})
	w.run(time.Second)
	if len(w.relays["c0"].sources) > 0 {
		t.Error("an ended source is still listed")
	}
	w.relays["c0"].send(feed.Watch{Meeting: meeting})
	w.run(30 * time.Second)
	for name, r := range w.relays {
		if got := r.Census(); got != (cascade.Census{Neighbours: got.Neighbours}) {
			t.Errorf("%s holds %+v", name, got)
		}
	}
}

func TestASourceThatEndsBeforeItSendsAtANewHomeIsGone(t *testing.T) {
	w := newWorld(t, []int{2, 2}, "ab")
	w.relays["a0"].publish(1, 1)
	w.watchEverywhere()
	w.relays["b0"].send(feed.Unpublish{Meeting: meeting, Source: media.KeyOf(meeting, 1), Incarnation: 2, Ended: true})
	w.run(300 * time.Millisecond)
	for _, name := range []string{"a1", "b1"} {
		if _, listed := w.relays[name].sources[1]; listed {
			t.Errorf("%s still lists it", name)
		}
	}
}
