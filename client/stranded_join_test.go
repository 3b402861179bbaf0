package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// The relay finds out only during the join that it is alone.
func TestAFirstJoinThatIsToldToMoveReturns(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		must(t, cluster.Relays["east-2"].Close())
		must(t, cluster.Relays["east-3"].Close())

		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		var connections atomic.Int32
		c, err := relaytest.JoinOnce(ctx, client.Config{
			Relays: []string{cluster.HTTP("east-1")}, Token: cluster.Token("viewer", token.Audience),
			OnConnection: func(_ protocol.Relay, lost error) {
				if lost == nil {
					connections.Add(1)
				}
			},
		})
		if err == nil {
			c.Close()
		}
		if errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("Join had not returned after 20 s and %d connections, though every relay had failed or refused", connections.Load())
		}
	})
}
