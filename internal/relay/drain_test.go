package relay_test

import (
	"testing"
	"time"

	"github.com/coder/websocket/wsjson"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// docs/changes.md: a draining relay "exits within 4 s".
func TestADrainEndsInTimeThoughAClientIsFrozen(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		drainsInTime(t, func(*relaytest.Signal) {})
	})
}

// An ending takes 2 s to be acknowledged.
func TestADrainEndsInTimeThoughAHostEndsTheMeetingLateInIt(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		drainsInTime(t, func(host *relaytest.Signal) {
			if err := wsjson.Write(t.Context(), host.Socket, protocol.Message{Type: protocol.EndMeeting, ID: 100}); err != nil {
				t.Fatal(err)
			}
			go func() { // a reader answers the relay's ping
				for err := error(nil); err == nil; {
					_, _, err = host.Socket.Read(t.Context())
				}
			}()
			time.Sleep(100 * time.Millisecond)
		})
	})
}

func drainsInTime(t *testing.T, last func(*relaytest.Signal)) {
	if took := drainFrozenClient(t, last); took > 4*time.Second {
		t.Errorf("it took %v", took)
	}
}

// drainFrozenClient calls last when the relay has given up waiting for the client.
func drainFrozenClient(t *testing.T, last func(*relaytest.Signal)) time.Duration {
	c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
	identity, err := rtc.NewIdentity()
	if err != nil {
		t.Fatal(err)
	}
	offered, err := rtc.NewOffer(identity, rtc.Shape{VideoSlots: 1})
	if err != nil {
		t.Fatal(err)
	}
	host := c.Dial("east-1")
	host.Must(protocol.Message{Type: protocol.Join, Token: c.Token("ada", token.Host), Offer: offered.SDP})

	began := time.Now()
	c.Relays["east-1"].Drain()
	last(host)
	if err := c.Relays["east-1"].Close(); err != nil {
		t.Fatal(err)
	}
	return time.Since(began)
}
