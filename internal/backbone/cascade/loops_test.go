package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

// Routes alone seldom ask for a loop, so these tests plant the stale demand.

var firstSource = media.KeyOf(meeting, 1)

// detoured has one relay in each region and no loss. a0 is the home, and no route takes the slow trunk.
func detoured(t *testing.T, regions int, slow string, trunks ...string) *world {
	w := newWorld(t, []int{1, 1, 1, 1}[:regions], append(trunks, slow)...)
	for _, trunk := range trunks {
		w.shape(trunk, 0, 0)
	}
	for _, way := range [][2]int{wayOf(slow), wayOf(slow[1:] + slow[:1])} {
		w.trunks[way].SetShape(netem.Shape{Delay: 120 * time.Millisecond})
	}
	for _, member := range w.layout.Relays() { // a running link would take the new delay for a queue
		w.relays[member.Name].down = true
		w.start(member)
	}
	w.run(5 * time.Second)
	for _, member := range w.layout.Relays() {
		w.relays[member.Name].send(feed.Watch{Meeting: meeting, Clients: 1})
	}
	w.relays["a0"].publish(1, 1)
	w.run(time.Second)
	return w
}

// wayOf takes a direction such as "ab".
func wayOf(name string) [2]int { return [2]int{int(name[0] - 'a'), int(name[1] - 'a')} }

func (w *world) plantDemand(at, from string) {
	w.relays[at].StaleDemand(firstSource, w.relays[from].ID)
	w.relays[at].advance()
}

// expectMedia fails unless media has gone on each of some ways, and never on another.
func (w *world) expectMedia(never string, on ...string) {
	w.t.Helper()
	for _, way := range on {
		if w.sender[wayOf(way)] == nil {
			w.t.Fatalf("no media went from %c to %c", way[0], way[1])
		}
	}
	if w.sender[wayOf(never)] != nil {
		w.t.Errorf("a packet went back, from %c to %c", never[0], never[1])
	}
}

func TestAPacketNeverGoesBackToARegionThatItHasComeThrough(t *testing.T) {
	w := detoured(t, 3, "ac", "ab", "bc")
	w.relays["c0"].watch(protocol.Low)
	w.plantDemand("c0", "a0")
	w.run(time.Second)
	w.expectMedia("ca", "ab", "bc")
}

func TestAPacketNeverGoesBackUpTheTree(t *testing.T) {
	w := detoured(t, 4, "cd", "ab", "ac", "bd")
	w.plantDemand("c0", "d0")
	w.plantDemand("d0", "b0")
	w.run(time.Second)
	w.expectMedia("db", "ac", "cd")
}

func TestAPacketNeverGoesBackToWhoSentItsCopy(t *testing.T) {
	w := detoured(t, 4, "cd", "ab", "ac", "bd")
	w.relays["d0"].watch(protocol.Low)
	w.plantDemand("c0", "d0")
	w.run(time.Second)
	w.relays["a0"].down = true
	w.run(250 * time.Millisecond) // the last packet has come both ways
	far := w.relays["d0"]
	far.ReplayNewest(w.now, firstSource, w.relays["c0"].ID)
	far.advance()
	w.run(100 * time.Millisecond)
	w.expectMedia("dc", "bd", "cd")
}
