package cascade_test

import (
	"fmt"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

func TestADrainingRelayHandsItsTransitOver(t *testing.T) {
	w := newWorld(t, []int{1, 3, 1}, "ab", "bc")
	w.relays["a0"].publish(1, 1)
	w.relays["c0"].watch(protocol.High)
	w.run(3 * time.Second)
	gateway := w.sender[[2]int{1, 2}]
	gateway.Mesh.Drain()
	gateway.advance()
	w.expectPlaying("c", 2*time.Second, 500*time.Millisecond)
	if !gateway.Mesh.Drained() || w.sender[[2]int{1, 2}] == gateway {
		t.Fatal("it still has a trunk")
	}
	gateway.down = true
	w.expectPlaying("c", 2*time.Second, 200*time.Millisecond)
}

func TestAMeetingWithTheSameKeyDrawsNoMedia(t *testing.T) {
	twin := ""
	for n := 0; media.KeyOf(twin, 1) != media.KeyOf(meeting, 1); n++ {
		twin = fmt.Sprint("twin-", n)
	}
	w := newWorld(t, []int{2})
	far := w.relays["a1"]
	far.send(feed.Watch{Meeting: twin, Clients: 1}, feed.Want{Meeting: twin, Source: 1, Layers: media.AllLayers})
	w.relays["a0"].publish(1, 1)
	w.run(time.Second)
	if got := far.Census(); got.Packets > 0 || len(far.sources) > 0 {
		t.Errorf("the other meeting's relay holds %+v", got)
	}
}
