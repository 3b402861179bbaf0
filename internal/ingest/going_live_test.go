package ingest

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/known"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func oneSlide() (s slide) {
	for layer := range protocol.LayerCount {
		s = append(s, packet{track: layer, data: make([]byte, 100), key: true})
	}
	return s
}

func TestALiveFeedThatRestsHasAPictureOnGoingLive(t *testing.T) {
	known.Bug(t, "bug-a-slow-live-picture-lags", "after going live there is no picture", func(t *testing.T) {
		relaytest.Virtual(t, func(t *testing.T) {
			cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
			var frames atomic.Int32
			join := func(name string, role token.Role, onFrame func(client.Frame)) *client.Client {
				c, err := relaytest.Join(t.Context(), client.Config{
					Relays: []string{cluster.URL("east-1")}, Token: cluster.Token(name, role), View: &protocol.View{Stage: &protocol.Tile{}}, OnFrame: onFrame,
				})
				must(t, err)
				t.Cleanup(c.Close)
				return c
			}
			host := join("ada", token.Host, nil)
			must(t, host.GoBackstage(t.Context()))
			join("gil", token.Audience, func(client.Frame) { frames.Add(1) })
			ctx, stop := context.WithCancel(t.Context())
			publisher, ended := publisherAt(cluster), make(chan error, 1)
			publisher.Top.Codec = client.VP8
			go func() { ended <- publisher.Publish(ctx, oneSlide()) }()
			defer func() { stop(); must(t, <-ended) }()
			time.Sleep(20 * time.Second)
			must(t, host.GoLive(t.Context()))
			if time.Sleep(3 * time.Second); frames.Load() == 0 {
				t.Error("3 s after going live there is no picture")
			}
			relaytest.Await(t, "a picture", func() bool { return frames.Load() > 0 })
		})
	})
}
