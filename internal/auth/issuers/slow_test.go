package issuers_test

import (
	"errors"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestAGoClientWaitsOutASlowFetchButNotAnOutage(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t, "rsa")
		w.says(sign("RS256", "rsa", keys["rsa"], nil), "audience")
		join := func(signed string) error {
			c, err := relaytest.JoinOnce(relaytest.Context(t), client.Config{Relays: []string{w.URL("east-1")}, Token: signed})
			if err == nil {
				c.Close()
			}
			return err
		}
		w.delay.Store(int64(4900 * time.Millisecond))
		w.publish("ec")
		if err := join(sign("ES256", "ec", keys["ec"], nil)); err != nil {
			t.Error(err)
		}

		w.body.Store("")
		began := time.Now()
		refused, ok := errors.AsType[*client.RefusedError](join(sign("EdDSA", "ed", keys["ed"], nil)))
		if !ok || refused.Reason != protocol.Overloaded || time.Since(began) > 10*time.Second {
			t.Errorf("with the provider down: %v, after %v", refused, time.Since(began))
		}
	})
}
