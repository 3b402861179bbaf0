package signalling

import (
	"strings"
	"testing"

	"trunkline/protocol"
)

func TestADeflatedOfferIsAnsweredInKindAndBounded(t *testing.T) {
	w := readyWorld(t)
	deflated := func(text string) []byte {
		return inKind(&protocol.Message{Deflated: []byte{}}, &protocol.Message{SDP: text}).Deflated
	}
	join := func(offer []byte) *peer {
		return w.joinWith(protocol.Message{Token: w.token("ada"), Offer: "unused", Deflated: offer})
	}
	p := join(deflated(watching))
	p.want(1, "")
	if answer, _ := w.node.offerOf(p.got[1]); !p.got[0].Deflates || p.got[1].SDP != "" || !strings.Contains(answer, "a=ice-lite") {
		t.Errorf("the answer is %+v", p.got[1])
	}
	join([]byte("nonsense")).want(1, protocol.BadRequest)
	join(deflated(watching+strings.Repeat("a=x\r\n", 1<<20))).want(1, protocol.BadRequest)
}
