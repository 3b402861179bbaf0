package client_test

import (
	"sync"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// Its cause passes while the client changes relay, so the new relay has nothing to take back.
func TestAStatusOfTheLastRelayEnds(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		relays := []string{cluster.HTTP("east-1")}
		var mu sync.Mutex
		var reason protocol.Reason
		told := func() protocol.Reason {
			mu.Lock()
			defer mu.Unlock()
			return reason
		}

		// The sender sends only its base layer for as long as its first connection lasts.
		var connections, number int
		var wantKey [protocol.LayerCount]bool
		sender := join(t, client.Config{
			Relays: relays, Token: cluster.Token("speaker", token.Speaker), Tracks: []client.Track{{Layers: 2}}, SendOnly: true,
			OnConnection: func(_ protocol.Relay, lost error) {
				mu.Lock()
				defer mu.Unlock()
				if lost == nil {
					connections++
				}
			},
			OnKeyframeRequest: func(_ protocol.Kind, layer protocol.Layer) {
				mu.Lock()
				defer mu.Unlock()
				wantKey[layer] = true
			},
		})
		go func() {
			for ; sender.Err() == nil; time.Sleep(time.Second / 30) {
				number++
				mu.Lock()
				layers, keys := protocol.Layer(min(connections, 2)), wantKey
				clear(wantKey[:layers])
				mu.Unlock()
				for layer := range layers {
					frame := make([]byte, 400<<layer)
					if !keys[layer] {
						frame[0] = 1
					}
					_ = sender.WriteFrame(protocol.Camera, layer, time.Duration(number)*time.Second/30, frame)
				}
			}
		}()

		var medium int
		join(t, client.Config{
			Relays: relays, Token: cluster.Token("viewer", token.Audience),
			View: &protocol.View{Tiles: []protocol.Tile{{Source: sender.Source(protocol.Camera), Layer: protocol.Medium}}},
			OnNotice: func(m protocol.Message) {
				mu.Lock()
				defer mu.Unlock()
				if m.Type == protocol.Status {
					t.Logf("status %q", m.Reason)
					reason = m.Reason
				}
			},
			OnFrame: func(f client.Frame) {
				mu.Lock()
				defer mu.Unlock()
				if f.Layer == protocol.Medium {
					medium++
				}
			},
		})
		relaytest.Await(t, "layer_not_sent", func() bool { return told() == protocol.LayerNotSent })

		cluster.Restart("east-1")
		relaytest.Await(t, "five seconds of the layer that was asked for", func() bool {
			mu.Lock()
			defer mu.Unlock()
			return medium >= 150
		})
		if reason := told(); reason != "" {
			t.Fatalf("the picture has been as asked for five seconds, and its last status is still %q", reason)
		}
	})
}
