package client_test

import (
	"testing"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestASpeakerRenewedIntoTheAudienceFailsOver(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		c := join(t, client.Config{Relays: []string{cluster.HTTP("east-1")}, Token: cluster.Token("guest", token.Speaker), Tracks: []client.Track{{}}})
		must(t, c.Renew(t.Context(), cluster.Token("guest", token.Audience)))
		relaytest.Await(t, "the new role", func() bool { return c.Role() == protocol.Audience })

		home := c.Relay().Name
		must(t, cluster.Relays[home].Close())
		relaytest.Await(t, "a move", func() bool { return c.Err() != nil || c.Relay().Name != home })
		if err := c.Err(); err != nil {
			t.Fatalf("one crash ended the client: %v", err)
		}
	})
}
