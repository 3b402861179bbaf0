package client_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestTwoViewsThatAreTooLongChangeNothing(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		speaker, err := relaytest.Speak(t.Context(), client.Config{Relays: []string{c.HTTP("east-1")}, Token: c.Token("speaker", token.Speaker), SendOnly: true})
		if err != nil {
			t.Fatal(err)
		}
		defer speaker.Close()
		viewer, err := relaytest.Watch(t.Context(), client.Config{
			Relays: []string{c.HTTP("east-2")}, Token: c.Token("viewer", token.Audience), View: &protocol.View{Stage: &protocol.Tile{Source: speaker.ID}},
		})
		if err != nil {
			t.Fatal(err)
		}
		defer viewer.Close()
		for range 2 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			_ = viewer.SetView(ctx, protocol.View{Tiles: slices.Repeat([]protocol.Tile{{Source: 4e9}}, 20_000)})
			cancel()
		}
		relaytest.Await(t, "a relay to hang up", func() bool { return viewer.Losses.Load() > 0 })
		time.Sleep(time.Second)
		viewer.Sees(t, speaker, protocol.Low)
	})
}
