package signalling

import (
	"slices"
	"testing"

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
		w.node.SetStranded(c.atHello)
		p := &peer{world: w}
		p.conn = w.node.Open(w.now, p)
		w.node.SetStranded(c.atJoin)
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
