package activity

import (
	"strconv"
	"testing"

	"trunkline/internal/lab/known"
	"trunkline/protocol"
)

// name gives a region's relays names.
func (w *world) name(region int) (names []string) {
	for i, relay := range w.layout.Regions[region].Relays {
		names = append(names, strconv.Itoa(int(relay.ID)))
		w.layout.Regions[region].Relays[i].Name = names[i]
	}
	return names
}

func (w *world) restartAll() {
	for _, h := range w.hosts {
		h.start()
	}
	w.run(settle)
}

func TestAShareCountsOnlyRelaysThatAreKnownToHaveRun(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.listUnstarted()
	w.restartAll()
	if share := w.hosts[0].node.ShareWithout(w.name(1)); share != GreaterShare {
		t.Errorf("beside relays that never ran, it is %d", share)
	}
	w = newWorld(t, 1, 3, 4)
	w.apart = betweenRegions
	w.hosts[0].start()
	w.run(settle)
	if share := w.hosts[0].node.ShareWithout(w.name(1)); share != UnderHalf {
		t.Errorf("after a restart in a cut, it is %d", share)
	}
}

func TestRelaysThatHaveYetToStartOutnumberNoClusterThatRestarts(t *testing.T) {
	known.Bug(t, "bug-a-restart-counts-relays-that-never-ran", `vote gets "no_quorum"`, func(t *testing.T) {
		w := newWorld(t, 1, 3)
		id := w.hosts[0].open("ann", protocol.Host).expect("", poll("yes", "no")).ID
		w.listUnstarted()
		w.restartAll()
		w.hosts[0].open("bo", protocol.Audience).expect("", vote(id, 1, 0))
	})
}
