package client_test

import (
	"testing"

	"trunkline/client"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/signal/token"
)

func TestAPinLeavesUnreachedAlone(t *testing.T) {
	cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
	host := join(t, client.Config{Relays: []string{cluster.HTTP("east-1")}, Token: cluster.Token("host", token.Host)})
	must(t, cluster.Relays["east-3"].Close())
	must(t, host.Remove(t.Context(), "heckler"))
	before := host.Unreached()
	if len(before) == 0 {
		t.Fatal("the stopped relay was not named")
	}
	must(t, host.UnpinFloor(t.Context()))
	if after := host.Unreached(); len(after) == 0 {
		t.Fatalf("the last ruling has not reached %v, and Unreached is empty", before)
	}
}
