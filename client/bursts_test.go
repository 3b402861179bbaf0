package client_test

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestMixedBurstsInARowCostNoConnection(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		var losses atomic.Int32
		host := join(t, client.Config{Relays: []string{cluster.HTTP("east-1")}, Token: cluster.Token("host", token.Host), OnConnection: func(_ protocol.Relay, lost error) {
			if lost != nil {
				losses.Add(1)
			}
		}})
		for range 5 {
			var calls sync.WaitGroup
			for i := range 200 {
				for _, call := range []func(context.Context, string) error{host.Remove, host.Readmit, host.LowerHand} {
					calls.Go(func() {
						var refusal *client.RefusedError
						if err := call(t.Context(), strconv.Itoa(i)); err != nil && (!errors.As(err, &refusal) || refusal.Reason != protocol.RateLimited) {
							t.Error(err)
						}
					})
				}
			}
			calls.Wait()
		}
		time.Sleep(time.Second)
		if must(t, host.Remove(t.Context(), "heckler")); losses.Load() > 0 {
			t.Errorf("it lost its relay %d times", losses.Load())
		}
	})
}
