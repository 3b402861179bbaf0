package activity

import (
	"testing"

	"trunkline/protocol"
)

func (w *world) expectOnNoDisk(texts ...string) {
	w.Helper()
	w.run(2*expireEvery + settle)
	for _, text := range texts {
		if count := w.disksWith(text); count > 0 {
			w.Errorf("%d disks have %q", count, text)
		}
	}
}

func TestADeletedItemLeavesTheDisks(t *testing.T) {
	w := newWorld(t, 1, 5, 3)
	chair := w.hosts[4].open("ann", protocol.Host)
	for _, m := range []protocol.Message{chat("a password"), poll("sack", "keep"), post(protocol.Item{Kind: protocol.Question, Text: "a slur", Anonymous: true})} {
		chair.expect("", setState(chair.expect("", m).ID, protocol.ItemDeleted))
		chair.expect("", m)
	}
	w.hosts[6].open("bo", protocol.Audience).expect("", chat("hello"))
	w.run(settle)
	old := w.hosts[0].disk
	w.expectOnNoDisk("a password", "sack", "a slur", "Dr ann")

	w.hosts[0].disk = old
	for _, h := range w.hosts {
		h.start()
	}
	w.hosts[3].open("ann", protocol.Host).expect("", chat("a password"))
	w.expectOnNoDisk("a password")
	for _, h := range w.hosts {
		h.open("cy", protocol.Host).expectOrder("hello")
	}
}

func TestADeletedItemLeavesTheDiskOfARelayThatOnceServedIt(t *testing.T) {
	w := newWorld(t, 1, 5)
	operator := Who{Meeting: allHands, Role: protocol.Host}
	id := (&tab{Who: operator, host: w.hosts[4]}).expect("", chat("a password")).ID
	w.run(3 * idleFor)
	(&tab{Who: operator, host: w.hosts[0]}).expect("", setState(id, protocol.ItemDeleted))
	w.expectOnNoDisk("a password")
}

func TestAnItemThatWasCarriedLeavesBothGenerations(t *testing.T) {
	w := newWorld(t, 1, 3)
	next := Meeting{allHands.Name, w.hosts[0].node.date()}
	operator := &tab{Who: Who{Meeting: allHands, Role: protocol.Host}, host: w.hosts[0]}
	id := operator.expect("", chat("a password")).ID
	operator.host.carry(id, next)
	operator.Meeting = next
	operator.expect("", setState(id, protocol.ItemDeleted))
	w.expectOnNoDisk("a password")
}

func TestADeletedCaptionTakesItsTranslationsAlong(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	retracted := map[protocol.ItemID]bool{}
	for _, h := range w.hosts {
		h.node.config.CaptionDeleted = func(_ string, id protocol.ItemID) { retracted[id] = true }
	}
	ann, robot, viewer := w.hosts[0].open("ann", protocol.Host), w.hosts[4].open("robot", protocol.Captioner), w.hosts[2].open("cy", protocol.Audience)
	translate := func(of protocol.ItemID, text string) protocol.ItemID {
		return robot.expect("", post(protocol.Item{Kind: protocol.Caption, Language: "es", Text: text, Of: of})).ID
	}
	secret := ann.expect("", caption("a password")).ID
	translate(ann.expect("", caption("hello")).ID, "hola")
	early := translate(secret, "una clave")
	second := translate(early, "uma senha")
	ann.expect("", setState(secret, protocol.ItemDeleted))
	late := translate(secret, "un secreto")
	w.expectOnNoDisk("una clave", "uma senha", "un secreto")
	if len(viewer.items) != 2 || len(retracted) != 4 || !retracted[early] || !retracted[second] || !retracted[late] {
		t.Errorf("a viewer has %v, and recordings lose %v", viewer.items, retracted)
	}
	w.hosts[5].open("di", protocol.Audience).expectOrder("hello", "hola")
}
