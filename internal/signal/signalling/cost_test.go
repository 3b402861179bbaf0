package signalling

import (
	"strings"
	"testing"
	"time"

	"trunkline/protocol"
)

func TestOffersAreChargedToTheirParticipantAtTheirFullSize(t *testing.T) {
	long := strings.Repeat("x", 255<<10)
	deflated := inKind(&protocol.Message{Deflated: []byte{}}, &protocol.Message{SDP: long}).Deflated
	tooLong := inKind(&protocol.Message{Deflated: []byte{}}, &protocol.Message{SDP: long + long}).Deflated
	for name, join := range map[string]protocol.Message{"plain": {Offer: long}, "deflated": {Deflated: deflated}, "too long": {Deflated: tooLong}} {
		w := readyWorld(t)
		join.Token = w.token("ada")
		read := 0
		for range 100 { // each on a new connection
			if p := w.joinWith(join); p.got[1].Reason == protocol.BadRequest {
				read++
			}
		}
		_, err := w.node.Admit(w.now, GuestRequest{Meeting: "m", Token: join.Token, Offer: long, Stage: &protocol.Tile{}})
		if read > offerBurst+1 || Reason(err) != protocol.RateLimited {
			t.Errorf("%s: %d offers were read at once, and a player's got %v", name, read, err)
		}
		w.join(w.token("bo"), "").want(1, "")
		w.run(2 * time.Second)
		w.join(join.Token, "").want(1, "")
	}
}

func TestRequestsThatCostMuchHaveALowerRate(t *testing.T) {
	for _, kind := range []protocol.Type{protocol.Publish, protocol.TakeFloor, protocol.PinFloor, protocol.UnpinFloor, protocol.GetICEServers} {
		w := readyWorld(t)
		p := w.join(w.token("ada"), "")
		const sent, seconds = 800, 20
		for id := range uint64(sent) {
			m := &protocol.Message{Type: kind, ID: 2 + id}
			if kind == protocol.GetICEServers {
				m.Token = w.token("ada")
			}
			p.conn.Receive(w.now, Input{Message: m})
			w.run(seconds * time.Second / sent)
		}
		if taken := sent - w.node.refusals[protocol.RateLimited]; taken > 100+10*seconds || taken < 10*seconds {
			t.Errorf("%d of %d %s requests were taken in %d s", taken, sent, kind, seconds)
		}
	}
}
