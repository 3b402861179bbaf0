package activity

import (
	"testing"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func (h *host) exported() int { return len(h.call((*Node).Export).Activity.Items) }

func TestAnAnonymousQuestionJustAfterAnErasureIsKept(t *testing.T) {
	w := newWorld(t, 1, 2, 2)
	asker := w.hosts[2].open("ann", protocol.Audience)
	w.run(1500 * time.Millisecond)
	w.partUnseen(betweenRegions)
	w.hosts[1].call((*Node).Erase)
	asker.expect("", post(protocol.Item{Kind: protocol.Question, Text: "why", Anonymous: true}))
	w.apart = never
	w.run(5 * time.Second)
	if w.hosts[0].exported() != 1 {
		t.Error("it is lost")
	}
}

func TestRulesFromBeyondACutKeepNoErasedTextOnDisks(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	far := w.hosts[3].open("ann", protocol.Host)
	w.run(time.Second)
	w.partUnseen(betweenRegions)
	far.send(setRules(protocol.Rules{SlowSeconds: 5}), func(*protocol.Message) {})
	far.expect("", chat("secret"))
	w.run(2 * time.Second)
	far.expectPutOff(setRules(protocol.Rules{SlowSeconds: 9}))
	w.hosts[0].call((*Node).Erase)
	w.apart = never
	w.run(10 * time.Second)
	for _, h := range w.hosts {
		h.start()
	}
	if disks, rules := w.disksWith("secret"), w.hosts[1].call((*Node).Export).Activity.Rules; disks > 0 || rules.SlowSeconds != 5 {
		t.Errorf("%d disks have the text, and the rules are %+v", disks, rules)
	}
}

func TestAnErasureHoldsForAGenerationThatWasBeyondACut(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	far := w.hosts[3].open("ann", protocol.Host)
	w.partUnseen(betweenRegions)
	far.expect("", chat("secret"))
	w.run(2 * time.Second)
	far.expect("", caption("secret too"))
	w.run(2 * time.Second)
	w.hosts[0].call(func(n *Node, now mono.Time, first Meeting, due mono.Time, done func(*protocol.Message)) {
		n.Erase(now, Meeting{first.Name, n.date()}, due, done)
	})
	w.apart = never
	w.run(expireEvery + 5*time.Second)
	if disks := w.disksWith("secret"); disks > 0 || w.hosts[3].exported() > 0 {
		t.Errorf("it is still there, on %d disks", disks)
	}
}

func TestTheRepeatOfAnErasedPostDoesNotBringItBack(t *testing.T) {
	w, line := newWorld(t, 1, 3), chat("secret")
	author := w.hosts[0].open("ann", protocol.Audience)
	line.Version = author.expect("", line).At
	w.hosts[0].call((*Node).Erase)
	author.expect("", line)
	if w.hosts[0].exported() > 0 {
		t.Error("it is back")
	}
}

func TestARelayThatWakesCatchesUpBeforeItAnswers(t *testing.T) {
	for _, pause := range []time.Duration{600 * time.Millisecond, 11 * time.Second} {
		w := newWorld(t, 1, 3)
		paused, chair := w.hosts[2], w.hosts[0].open("ann", protocol.Host)
		viewer, leaver := paused.open("bo", protocol.Audience), &Member{Who: Who{Meeting: allHands, Participant: "cy"}, Send: func(*protocol.Message, []byte) {}}
		paused.node.Enter(w.now, leaver)
		chair.expect("", chat("first"))
		w.run(20 * time.Second)
		node := paused.node
		paused.node = nil
		chair.expect("", setRules(protocol.Rules{StageChat: true}))
		w.run(pause)
		paused.node = node
		node.Ask(w.now, leaver.Who, new(question("asked elsewhere since")), w.now.Add(patience), func(*protocol.Message) {})
		node.Leave(w.now, leaver)
		viewer.expect(protocol.Forbidden, chat("second"))
		if got := paused.exported(); got != 1 {
			t.Errorf("after %v it has %d items", pause, got)
		}
	}
}

func TestAnErasureDoesNotHaveAnUnsavedChangeAcknowledged(t *testing.T) {
	w := newWorld(t, 1, 3)
	lone := w.hosts[2]
	chair := lone.open("ann", protocol.Host)
	chair.expect("", question("why"))
	for _, heals := range []bool{false, true} {
		w.partUnseen(func(a, b *host) bool { return (a == lone) != (b == lone) })
		var replies [3]*protocol.Message
		chair.send(setRules(protocol.Rules{Approval: true}), func(m *protocol.Message) { replies[0] = m })
		for i := range 2 {
			lone.after(time.Duration(1+i)*100*time.Millisecond, func() {
				lone.node.Erase(w.now, allHands, w.now.Add(patience), func(m *protocol.Message) { replies[1+i] = m })
			})
		}
		if w.run(300 * time.Millisecond); heals {
			w.apart = never
		}
		w.run(patience)
		for i, reply := range replies {
			if acked := reply.Type == protocol.Ack; acked != heals {
				t.Errorf("if the cut heals is %v, and request %d gets %s", heals, i, reply.Type)
			}
		}
		if !heals {
			chair.expectPutOff(setRules(protocol.Rules{NamedOnly: true}))
		}
		w.apart = never
		w.run(5 * time.Second)
	}
}

func TestAnErasedMeetingTakesNoOthersPlace(t *testing.T) {
	w := newWorld(t, 1, 1)
	h := w.hosts[0]
	h.open("ann", protocol.Host).expect("", chat("hello"))
	w.run(settle)
	before := h.node.streams.Fullness("another")
	h.call((*Node).Erase)
	if w.run(settle); h.node.streams.Fullness("another") > before/2 {
		t.Errorf("the cluster was %g full, and is %g", before, h.node.streams.Fullness("another"))
	}
}
