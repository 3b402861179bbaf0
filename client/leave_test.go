package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestASecondLeaveReportsNoSuccessThatNoRelayConfirmed(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		settings := client.Config{Relays: []string{cluster.HTTP("east-1")}, Token: cluster.Token("viewer", token.Audience)}
		c := join(t, settings)
		must(t, cluster.Relays["east-1"].Close())

		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		if err := c.Leave(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("the first Leave says %v", err)
		}
		cluster.Restart("east-1")
		relaytest.Await(t, "the relay", cluster.Relays["east-1"].Ready)
		if err := c.Leave(t.Context()); err != nil {
			return // it does not claim to have left
		}
		settings.Resume = c.ResumeToken()
		if again, err := relaytest.JoinOnce(t.Context(), settings); err == nil {
			again.Close()
			t.Fatal("Leave returned nil, and the session was resumed afterwards")
		}
	})
}
