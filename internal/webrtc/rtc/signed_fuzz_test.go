package rtc

import (
	"testing"

	"github.com/pion/stun/v4"

	"trunkline/internal/sys/udp"
)

// FuzzSignedCheck adds an attribute to a check that has the right password.
func FuzzSignedCheck(f *testing.F) {
	f.Add(uint16(stun.AttrUseCandidate), []byte{})
	f.Add(uint16(stun.AttrMessageIntegrity), []byte{1, 2, 3})
	relay, _, _ := answerTo(must(NewOffer(clientIdentity, Shape{VideoSlots: 1})).SDP)
	f.Fuzz(func(t *testing.T, kind uint16, value []byte) {
		check := must(stun.Build(stun.TransactionID, stun.BindingRequest, stun.NewUsername(relay.Local.Ufrag+":"+relay.Remote.Ufrag),
			stun.RawAttribute{Type: stun.AttrType(kind), Value: value[:min(len(value), 1000)]}, stun.NewShortTermIntegrity(relay.Local.Password)))
		answers := 0
		conn := NewConn(relay, Config{Send: func(udp.Path, []byte) { answers++ }})
		if taken := conn.answerCheck(firstPath, check); taken != (answers == 1) || taken != (conn.Path() == firstPath) {
			t.Errorf("taken: %v, with %d answers and the path %v", taken, answers, conn.Path())
		}
	})
}
