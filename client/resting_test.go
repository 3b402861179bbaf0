package client_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestAViewerOnAnotherRelayIsGivenEachSlideOnce(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}, relaytest.Region{Name: "west", Relays: 1})
		cluster.StartAll()
		sender := join(t, client.Config{
			Relays: []string{cluster.HTTP("east-1")}, Token: cluster.Token("speaker", token.Speaker),
			Tracks: []client.Track{{Kind: protocol.Screen, Layers: 1}}, SendOnly: true,
		})
		var mu sync.Mutex
		var shown []byte
		ends := map[byte]int{} // how often each slide's last packet has come
		join(t, client.Config{
			Relays: []string{cluster.HTTP("west-1")}, Token: cluster.Token("viewer", token.Audience),
			View:    &protocol.View{Tiles: []protocol.Tile{{Source: sender.Source(protocol.Screen)}}},
			OnFrame: func(frame client.Frame) { mu.Lock(); defer mu.Unlock(); shown = append(shown, frame.Data[0]) },
			OnPacket: func(packet client.Packet) {
				mu.Lock()
				defer mu.Unlock()
				if packet.Marker {
					ends[packet.Payload[len(packet.Payload)-1]]++
				}
			},
		})
		began := time.Now()
		slides := []byte{2, 3, 5} // an even first byte makes a keyframe
		for i, slide := range slides {
			must(t, sender.WriteFrame(protocol.Screen, protocol.Low, time.Since(began), bytes.Repeat([]byte{slide}, 3000)))
			// The viewer's own request at rest brings the copies.
			for done := false; !done; time.Sleep(50 * time.Millisecond) {
				mu.Lock()
				done = slices.Contains(shown, slide) && (ends[slide] > 1 || i == len(slides)-1)
				mu.Unlock()
				if time.Since(began) > 2*time.Minute {
					t.Fatalf("slide %d was not shown and repeated", slide)
				}
			}
		}
		mu.Lock()
		defer mu.Unlock()
		if !bytes.Equal(shown, slides) {
			t.Errorf("slides %v were handed up as %v", slides, shown)
		}
	})
}
