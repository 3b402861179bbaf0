package client_test

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/known"
	"trunkline/internal/relay/relaytest"
)

func TestAStalledFirstHandshakeKeepsNoClientOnTCP(t *testing.T) {
	known.Bug(t, "bug-a-stalled-handshake-and-tcp", "its media is on TCP", func(t *testing.T) {
		relaytest.Virtual(t, func(t *testing.T) {
			c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
			passes, seen := firewall(t, c)
			passes.Store(20)
			c.StartAll()
			var dials atomic.Int32
			dial := func(ctx context.Context, kind, address string) (net.Conn, error) {
				if dials.Add(1) > 1 {
					passes.Store(all)
				}
				return relaytest.Dial(ctx, kind, address)
			}
			viewer, err := relaytest.Watch(relaytest.Context(t), client.Config{
				Relays: []string{c.HTTP("east-1")}, Token: c.Token("viewer", token.Audience), HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dial}},
			})
			if err != nil {
				t.Fatal(err)
			}
			defer viewer.Close()
			time.Sleep(time.Minute)
			seen.Store(0)
			if time.Sleep(10 * time.Second); seen.Load() == 0 {
				t.Errorf("its media is on TCP a minute after the stall, with %d connections made", dials.Load())
			}
		})
	})
}
