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

func TestAPictureThatWasWrittenDuringAMuteIsNotShownAfterIt(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		const before, muted, after = 2, 4, 6 // an even first byte makes a keyframe
		cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		relays := []string{cluster.HTTP("east-1")}
		sender := join(t, client.Config{
			Relays: relays, Token: cluster.Token("speaker", token.Speaker), Tracks: []client.Track{{Layers: 1}}, SendOnly: true,
		})
		var mu sync.Mutex
		var seen []byte
		host := join(t, client.Config{
			Relays: relays, Token: cluster.Token("host", token.Host),
			View: &protocol.View{Tiles: []protocol.Tile{{Source: sender.Source(protocol.Camera)}}},
			OnPacket: func(packet client.Packet) {
				mu.Lock()
				defer mu.Unlock()
				seen = append(seen, packet.Payload[len(packet.Payload)-1])
			},
		})
		began := time.Now()
		write := func(picture byte) {
			must(t, sender.WriteFrame(protocol.Camera, protocol.Low, time.Since(began), bytes.Repeat([]byte{picture}, 1000)))
			time.Sleep(time.Millisecond)
		}
		has := func(picture byte) bool { mu.Lock(); defer mu.Unlock(); return slices.Contains(seen, picture) }
		show := func(picture byte) {
			relaytest.Await(t, "a picture", func() bool { write(picture); return has(picture) })
		}
		show(before)
		must(t, host.Mute(t.Context(), "speaker", protocol.Camera))
		release := relaytest.Network(t).HoldUDP()
		write(muted)
		must(t, host.Unmute(t.Context(), "speaker", protocol.Camera))
		time.Sleep(100 * time.Millisecond)
		release()
		time.Sleep(time.Second)
		if show(after); has(muted) {
			t.Error("the viewer was sent a picture of the muted time")
		}
	})
}
