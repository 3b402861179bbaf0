package relay_test

import (
	"sync/atomic"
	"testing"

	"trunkline/client"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/signal/token"
	"trunkline/protocol"
)

func TestAClusterOfOneFindsItsPinOnItsDisk(t *testing.T) {
	c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
	ada, err := relaytest.Speak(t.Context(), client.Config{Relays: []string{c.URL("east-1")}, Token: c.Token("ada", token.Host)})
	if err != nil {
		t.Fatal(err)
	}
	defer ada.Close()
	relaytest.Await(t, "the pin", func() bool { return ada.PinFloor(t.Context(), ada.ID) == nil })
	c.Restart("east-1")

	var pinned atomic.Bool
	bo, err := client.Join(t.Context(), client.Config{Relays: []string{c.URL("east-1")}, Token: c.Token("bo", token.Audience), OnNotice: func(m protocol.Message) {
		if m.Type == protocol.Floor {
			pinned.Store(m.Pinned && m.Source == ada.ID)
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer bo.Close()
	relaytest.Await(t, "the pin after the restart", pinned.Load)
}
