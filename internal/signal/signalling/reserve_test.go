package signalling

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"trunkline/protocol"
)

func (w *world) reserve(entry string) *peer {
	p := &peer{world: w}
	p.conn = w.node.Open(w.now, p)
	p.conn.Receive(w.now, Input{Message: &protocol.Message{Type: protocol.Reserve, ID: 7, Token: entry}})
	return p
}

func (p *peer) has(kind protocol.Type) bool {
	return slices.ContainsFunc(p.got, func(m *protocol.Message) bool { return m.Type == kind })
}

func TestAConnectionInReserveWaitsForItsJoinAndCountsForNothing(t *testing.T) {
	w := readyWorld(t)
	p := w.reserve(w.token("ada"))
	p.want(7, "")
	w.run(45 * time.Second)
	if n := w.node; p.has(protocol.Closed) || !p.has(protocol.Pong) || n.halfOpen+n.placementState().Attendees != 0 {
		t.Fatalf("it got %s, and the relay counts %+v", must(json.Marshal(p.got)), n.placementState())
	}
	p.conn.Receive(w.now, Input{Message: &protocol.Message{Type: protocol.Join, ID: 1, Token: w.token("ada"), Offer: watching}})
	w.run(0)
	p.want(1, "")
	if n := w.node; n.watchers != 1 || n.halfOpen != 1 || n.reserved+len(n.reservations)+n.strangers.Len() != 0 {
		t.Errorf("%d watchers, %d handshakes and %d in reserve", n.watchers, n.halfOpen, n.reserved)
	}
}

func TestAReserveNeedsATokenAndIsBounded(t *testing.T) {
	w := readyWorld(t)
	w.reserve("nonsense").want(7, protocol.BadToken)
	var first *peer
	for range w.node.config.Cluster().Limits.MaxConnectionsPerSubject {
		first = w.reserve(w.token("ada"))
		first.want(7, "")
	}
	w.reserve(w.token("ada")).want(7, protocol.Full)
	first.conn.Disconnected()
	w.reserve(w.token("ada")).want(7, "")
}

func TestAnOverloadedRelayDrawsNobodyOverItsReserve(t *testing.T) {
	for load, answers := range map[float64]bool{0.5: true, 1: false} {
		w := readyWorld(t)
		p := w.reserve(w.token("ada"))
		w.load = load
		if p.conn.Receive(w.now, Input{Message: &protocol.Message{Type: protocol.Ping}}); p.has(protocol.Pong) != answers {
			t.Errorf("at a load of %v it got a pong: %t", load, !answers)
		}
	}
}

func TestARelayThatWouldRefuseAJoinClosesItsReserve(t *testing.T) {
	for reason, worsen := range map[protocol.Reason]func(*Node){protocol.Draining: (*Node).Drain, protocol.Stranded: func(n *Node) { n.SetStranded(n.now, true) }} {
		w := readyWorld(t)
		p := w.reserve(w.token("ada"))
		if worsen(w.node); !p.has(protocol.Closed) || w.node.reserved != 0 {
			t.Errorf("%s: it is still open", reason)
		}
		w.reserve(w.token("ada")).want(7, reason)
	}
}

func TestSecondSparesHaveAShareOfThePlacesAndAreCalledOnlyForARegion(t *testing.T) {
	w := readyWorld(t)
	w.node.config.Cluster().Limits.MaxAttendees = secondSpareShare
	second := func(name string) *peer {
		p := &peer{world: w}
		p.conn = w.node.Open(w.now, p)
		p.conn.Receive(w.now, Input{Message: &protocol.Message{Type: protocol.Reserve, ID: 7, Token: w.token(name), Relay: &protocol.Relay{Region: "west"}}})
		return p
	}
	abroad, near := second("ada"), w.reserve(w.token("bob"))
	abroad.want(7, "")
	second("cy").want(7, protocol.Full)
	if w.node.CallClientsOf(w.now, "east-2", ""); abroad.has(protocol.Move) || !near.has(protocol.Move) {
		t.Error("a neighbour's clients are not those on the first spares")
	}
	if w.node.CallClientsOf(w.now, "", "west"); !abroad.has(protocol.Move) {
		t.Error("a region's clients were not called")
	}
	abroad.conn.Disconnected()
	second("cy").want(7, "")
}
