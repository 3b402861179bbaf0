package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

func TestAScreenKeepsItsDateOnARelayThatHasNotHeardOfIt(t *testing.T) {
	w := newWorld(t, []int{4})
	first, next, viewer := w.relays["a1"], w.relays["a2"], w.relays["a0"]
	share := func(home *relay, id protocol.SourceID, incarnation uint32, since uint64) {
		home.publishAs(feed.Source{Meeting: meeting, ID: id, Incarnation: incarnation, Kind: media.Screen, Since: since})
		w.run(time.Second)
	}
	share(first, 1, 1, 0)
	share(viewer, 2, 1, 0)
	older := viewer.sources[1].Since
	first.down, first.dead = true, true
	share(next, 1, 2, older)
	if moved := viewer.sources[1]; moved.Incarnation != 2 || moved.Since != older || older == 0 || older >= viewer.sources[2].Since {
		t.Errorf("a screen of %d is of %d after its move, and the newer one of %d", older, moved.Since, viewer.sources[2].Since)
	}
	share(w.relays["a3"], 3, 1, 1<<60)
	share(viewer, 4, 1, 0)
	if dated := viewer.sources[3].Since; dated == 1<<60 || dated >= viewer.sources[4].Since {
		t.Errorf("a sender dated its screen ahead, at %d", dated)
	}
}

func TestTheCameraOfSomebodyWhoRejoinsIsTheNewer(t *testing.T) {
	w := newWorld(t, []int{3})
	w.relays["a1"].publish(2, 1)
	w.run(time.Second)
	w.relays["a2"].publish(1, 1)
	w.relays["a0"].send(feed.Watch{Meeting: meeting, Clients: 1})
	w.run(time.Second)
	if listed := w.relays["a0"].sources; listed[1].Since <= listed[2].Since {
		t.Errorf("the newer is of %d, and the older of %d", listed[1].Since, listed[2].Since)
	}
}
