package activity

import (
	"strconv"
	"testing"

	"trunkline/internal/base/cluster"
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

func (w *world) listUnstarted() {
	w.layout.Regions = append(w.layout.Regions, cluster.Region{Relays: []cluster.Relay{{ID: 4, Region: 1}, {ID: 5, Region: 1}, {ID: 6, Region: 1}, {ID: 7, Region: 1}}})
}

func TestOnlyTheSideWithMostVotersTakesPostsAfterARestartOfAll(t *testing.T) {
	w := newWorld(t, 1, 3, 4)
	w.apart = betweenRegions
	w.restartAll()
	w.hosts[0].open("ann", protocol.Audience).expect("", chat("few, with most voters"))
	w.hosts[3].open("bo", protocol.Audience).expectPutOff(chat("many"))
}

func TestRelaysThatAreAddedAndHaveYetToStartOutnumberNobody(t *testing.T) {
	w := newWorld(t, 1, 3)
	chair := w.hosts[0].open("ann", protocol.Host)
	id := chair.expect("", poll("yes", "no")).ID
	w.listUnstarted()
	w.run(settle)
	chair.expect("", vote(id, 1, 0))
	chair.expect("", setState(id, protocol.ItemClosed))
}

func TestRelaysThatHaveYetToStartOutnumberNoneThatRestarts(t *testing.T) {
	w := newWorld(t, 1, 3)
	id := w.hosts[0].open("ann", protocol.Host).expect("", poll("yes", "no")).ID
	w.listUnstarted()
	w.hosts[1].disk = nil
	for i, h := range w.hosts {
		w.run(settle)
		h.start()
		w.run(settle)
		h.open(strconv.Itoa(i), protocol.Audience).expect("", vote(id, 1, 0))
	}
	w.hosts[0].open("ann", protocol.Host).expect("", setState(id, protocol.ItemClosed))
}

func TestRelaysThatHaveYetToStartOutnumberNoClusterThatRestarts(t *testing.T) {
	w := newWorld(t, 1, 3)
	id := w.hosts[0].open("ann", protocol.Host).expect("", poll("yes", "no")).ID
	w.listUnstarted()
	w.restartAll()
	w.hosts[0].open("bo", protocol.Audience).expect("", vote(id, 1, 0))
}
