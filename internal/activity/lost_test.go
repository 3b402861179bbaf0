package activity

import (
	"testing"
	"time"

	"trunkline/protocol"
)

func (h *host) postAfterALostOne(text string) {
	h.open("ann", protocol.Audience).expect("", chatAfter(text, protocol.Place{ID: 1, At: h.node.date() - 1000}))
}

func TestAnExportHasAPostThatFollowsALostOne(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	w.hosts[5].node = nil
	w.hosts[0].postAfterALostOne("after the restore")
	if got := w.hosts[1].exported(); got != 1 {
		t.Errorf("the export has %d items", got)
	}
}

func TestAPostThatFollowsALostOneIsSoonShownAndStaysSo(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	reader := w.hosts[4].open("cy", protocol.Audience)
	w.hosts[0].postAfterALostOne("after the restore")
	w.run(3 * time.Second)
	reader.expectOrder("after the restore")
	w.restartAll()
	w.hosts[4].node, w.hosts[5].node = nil, nil
	w.run(5 * time.Second)
	w.hosts[1].open("di", protocol.Audience).expectOrder("after the restore")
}

func TestNoPostIsTakenForLostWhileARelayIsSilent(t *testing.T) {
	w := newWorld(t, 1, 2, 2, 2)
	reader := w.hosts[1].open("cy", protocol.Audience)
	far := w.hosts[5].open("bo", protocol.Audience)
	w.run(settle)
	w.deafen(30 * time.Second)
	w.hosts[0].open("bo", protocol.Audience).expect("", chatAfter("second", far.expect("", chat("first"))))
	w.run(35 * time.Second)
	reader.expectOrder("first", "second")
}

func TestNoPostWaitsForOneOfTheMeetingBefore(t *testing.T) {
	w := newWorld(t, 1, 2, 2)
	next := Meeting{allHands.Name, w.hosts[0].node.date() - 1000}
	first := w.hosts[3].open("bo", protocol.Audience).expect("", chat("first"))
	bo := w.hosts[0].openIn(next, "bo", protocol.Audience)
	bo.expect("", chatAfter("second", first))
	w.run(30 * time.Second)
	bo.expectOrder("second")
}
