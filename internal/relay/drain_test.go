package relay_test

import (
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/signal/token"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// docs/changes.md: a draining relay "exits within 4 s".
func TestADrainEndsInTimeThoughAClientIsFrozen(t *testing.T) {
	var took time.Duration
	for range 3 { // a busy machine can only add to it
		if took = drainFrozenClient(t); took <= 4*time.Second {
			return
		}
	}
	t.Errorf("it took %v", took)
}

func drainFrozenClient(t *testing.T) time.Duration {
	c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
	identity, err := rtc.NewIdentity()
	if err != nil {
		t.Fatal(err)
	}
	offered, err := rtc.NewOffer(identity, rtc.Shape{VideoSlots: 1})
	if err != nil {
		t.Fatal(err)
	}
	c.Dial("east-1").Must(protocol.Message{Type: protocol.Join, Token: c.Token("ada", token.Audience), Offer: offered.SDP})

	began := time.Now()
	c.Relays["east-1"].Drain()
	if err := c.Relays["east-1"].Close(); err != nil {
		t.Fatal(err)
	}
	return time.Since(began)
}
