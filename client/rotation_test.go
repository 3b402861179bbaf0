package client_test

import (
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

// This is the rotation of docs/changes.md, with two seconds between its steps. The client has renewed its token,
// and its resume token must follow the key too.
func TestAClientThatHasRenewedItsTokenFailsOverJustAfterARotation(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		relays := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		c := join(t, client.Config{Relays: []string{relays.HTTP("east-1")}, Token: relays.Token("viewer", token.Audience)})
		old := relays.Config.Key
		var fresh cluster.Key
		fresh[0] = 1
		step := func(signs cluster.Key, others ...cluster.Key) {
			file := *relays.Config
			file.Key, file.OtherKeys = signs, others
			for _, running := range relays.Relays {
				must(t, running.Reload(&file))
			}
			time.Sleep(2 * time.Second)
		}

		step(old, fresh)
		renewed, err := token.Issue(fresh, token.Claims{Meeting: relaytest.Meeting, Subject: "viewer", Role: token.Audience, Expires: time.Now().Add(time.Hour)})
		must(t, err)
		must(t, c.Renew(t.Context(), renewed))
		step(fresh, old)
		step(fresh)

		home := c.Relay().Name
		must(t, relays.Relays[home].Close())
		relaytest.Await(t, "a move", func() bool { return c.Err() != nil || c.Relay().Name != home })
		if err := c.Err(); err != nil {
			t.Fatalf("one crash ended the client: %v", err)
		}
	})
}
