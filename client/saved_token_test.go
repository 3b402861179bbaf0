package client_test

import (
	"testing"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestATokenThatWasSavedAsALineOfAFileJoins(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		relays := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		for _, lineEnd := range []string{"\n", "\r\n"} {
			saved := relays.Token("viewer", token.Audience) + lineEnd
			c := join(t, client.Config{Relays: []string{relays.HTTP("east-1")}, Token: saved})
			must(t, c.Renew(t.Context(), saved))
		}
	})
}
