package activity

import (
	"strconv"
	"testing"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func TestTheOperatorIsNotTakenForARecorder(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	h, recorder := w.hosts[0], &Member{Who: Who{Meeting: allHands, Role: protocol.Audience}, Send: func(*protocol.Message, []byte) {}}
	h.after(0, func() { h.node.Enter(w.now, recorder) })
	w.run(settle)
	const lines = 200
	for i := range lines {
		reply := h.call(func(n *Node, now mono.Time, meeting Meeting, due mono.Time, done func(*protocol.Message)) {
			n.Ask(now, Who{Meeting: meeting, Role: protocol.Host}, new(chat(strconv.Itoa(i))), due, done)
		})
		if reply.Type != protocol.Ack {
			t.Fatalf("a line gets %+v", reply)
		}
	}
	h.after(10*time.Millisecond, func() { h.node.Leave(w.now, recorder) })
	if reply := h.call((*Node).Export); reply.Type != protocol.Ack || len(reply.Activity.Items) != lines {
		t.Errorf("an export during which the recorder stops gets %+v", reply)
	}
}
