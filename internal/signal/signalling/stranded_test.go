package signalling

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"trunkline/internal/store/session"
	"trunkline/protocol"
)

func TestAJoinIsToldWhatHasChangedSinceItsHello(t *testing.T) {
	for _, c := range []struct {
		atHello, atJoin bool
		want            []protocol.Type
	}{
		{true, false, []protocol.Type{protocol.Stay}},
		{false, true, []protocol.Type{protocol.Move}},
		{true, true, nil},
		{false, false, nil},
	} {
		w := readyWorld(t)
		w.node.SetStranded(w.now, c.atHello)
		p := &peer{world: w}
		p.conn = w.node.Open(w.now, p)
		w.node.SetStranded(w.now, c.atJoin)
		p.conn.Receive(w.now, Input{Message: &protocol.Message{Type: protocol.Join, ID: 1, Offer: watching, Token: w.token("ada"), LastResort: true}})
		w.run(0)
		var told []protocol.Type
		for _, m := range p.got {
			if m.Type == protocol.Stay || m.Type == protocol.Move {
				told = append(told, m.Type)
			}
		}
		if !slices.Equal(told, c.want) {
			t.Errorf("stranded at the hello %t and at the join %t, it was told %v", c.atHello, c.atJoin, told)
		}
	}
}

// strandedWith returns a relay of a company of three, which has just been stranded with so many clients.
func strandedWith(t *testing.T, clients int) (w *world, peers []*peer) {
	w = readyWorld(t)
	w.company = protocol.Company{Relays: 3, Regions: 1}
	for i := range clients {
		peers = append(peers, w.join(w.token(fmt.Sprint("viewer-", i)), ""))
	}
	w.node.SetStranded(w.now, true)
	return w, peers
}

func (p *peer) toldToStay() bool {
	return slices.ContainsFunc(p.got, func(m *protocol.Message) bool { return m.Type == protocol.Stay })
}

func TestAStrandedRelayServesOnIfItsClientsFindNoBetterOne(t *testing.T) {
	w, peers := strandedWith(t, 3)
	peers[0].conn.Disconnected()
	w.run(evacuationSpan - time.Millisecond)
	if peers[1].toldToStay() || w.node.Unfit() != "" {
		t.Errorf("during the search: told to stay %t, unfit %q", peers[1].toldToStay(), w.node.Unfit())
	}
	w.run(time.Millisecond)
	if !peers[1].toldToStay() {
		t.Error("its clients search for ever")
	}
	w.join(w.token("newcomer"), "").want(1, "")
}

func TestARelayThatItsClientsHaveLeftStaysStrandedUntilOneComesBack(t *testing.T) {
	w, peers := strandedWith(t, 3)
	peers[0].conn.Disconnected()
	peers[1].conn.Disconnected()
	w.run(3 * evacuationSpan)
	w.join(w.token("newcomer"), "").want(1, protocol.Stranded)
	if peers[2].toldToStay() || w.node.Unfit() != protocol.Stranded {
		t.Errorf("one client that cannot move: told to stay %t, unfit %q", peers[2].toldToStay(), w.node.Unfit())
	}
	back := w.joinWith(protocol.Message{Token: w.token("back"), LastResort: true})
	w.run(evacuationSpan)
	if !back.toldToStay() || w.node.Unfit() != "" {
		t.Errorf("a last resort: told to stay %t, unfit %q", back.toldToStay(), w.node.Unfit())
	}
}

func TestAnIdleStrandedRelayIsUnfitOnlyIfItIsAlone(t *testing.T) {
	w, _ := strandedWith(t, 0)
	w.run(3 * evacuationSpan)
	w.join(w.token("newcomer"), "").want(1, protocol.Stranded)
	if why := w.node.Unfit(); why != "" {
		t.Errorf("with two others: %q", why)
	}
	w.company.Relays = 1
	if why := w.node.Unfit(); why != protocol.Stranded {
		t.Errorf("alone: %q", why)
	}
}

func TestARelayThatStallsGoesOnAskingItsClientsToMove(t *testing.T) {
	w, peers := strandedWith(t, 1)
	w.company.Relays = 0
	w.run(3 * evacuationSpan)
	if peers[0].toldToStay() {
		t.Error("it has kept its client")
	}
}

func TestAPassingLastResortLeavesADesertedRelayUnfit(t *testing.T) {
	w, peers := strandedWith(t, 1)
	peers[0].conn.Disconnected()
	w.run(2 * evacuationSpan)
	w.joinWith(protocol.Message{Token: w.token("passing"), LastResort: true}).conn.Disconnected()
	if w.run(2 * evacuationSpan); w.node.Unfit() != protocol.Stranded {
		t.Errorf("it refuses joins, and is unfit for %q", w.node.Unfit())
	}
}

func TestAClientThatHasLeftAStrandedRelayIsCountedOutOnce(t *testing.T) {
	w := readyWorld(t)
	w.join(w.token("stays"), "")
	gone := w.joinWith(protocol.Message{Token: w.token("moves"), Linger: true})
	w.node.SetStranded(w.now, true)
	gone.conn.Disconnected()
	gone.conn.session.fenced(session.ErrSuperseded)
	w.node.SetStranded(w.now, false)
	if w.run(2 * moveSpan); w.node.placementState().Attendees != 1 {
		t.Errorf("it has one attendee, and reports %d", w.node.placementState().Attendees)
	}
}
