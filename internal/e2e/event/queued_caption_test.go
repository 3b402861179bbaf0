package event

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestACaptionFromBackstageThatWaitsForARelayStaysBackstage(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		var away atomic.Bool
		line := &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, kind, address string) (net.Conn, error) {
			if away.Load() {
				return nil, net.ErrClosed
			}
			return relaytest.Dial(ctx, kind, address)
		}}}
		join := func(name string, role token.Role) *client.Client {
			c := must(relaytest.Join(relaytest.Context(t), client.Config{
				Relays: []string{w.URL("east-1")}, Token: w.Token(name, role), HTTPClient: line, OnActivity: func(client.News) {},
			}))
			t.Cleanup(c.Close)
			return c
		}
		w.api("east-1", "PUT /backstage", "", http.StatusNoContent)
		cat := join("cat", token.Captioner)
		relaytest.Await(t, "backstage", cat.Backstage)
		post := func(text string) error {
			_, err := cat.Post(t.Context(), protocol.Item{Kind: protocol.Caption, Language: "en", Text: text})
			return err
		}
		away.Store(true)
		for _, relay := range w.Config.Relays {
			w.Crash(relay.Name)
		}
		posted := make(chan error)
		go func() { posted <- post("Testing") }()
		time.Sleep(time.Second)
		w.StartAll()
		w.api("east-1", "DELETE /backstage", "", http.StatusNoContent)
		away.Store(false)
		w.ok(<-posted)
		relaytest.Await(t, "going live", func() bool { return !cat.Backstage() })
		w.ok(post("Welcome"))
		gil := join("gil", token.Audience)
		relaytest.Await(t, "a caption", func() bool { return len(gil.Items(protocol.Caption)) > 0 })
		if got := gil.Items(protocol.Caption); got[0].Text != "Welcome" {
			t.Errorf("the audience has %+v", got)
		}
	})
}
