package client_test

import (
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// slowUplink passes one client's datagrams to a relay at a fixed rate, through a queue of 100 ms. The way back is free.
func slowUplink(t *testing.T, relay netip.AddrPort, bitsPerSecond int) netip.AddrPort {
	t.Helper()
	socket := relaytest.ListenUDP(t)
	type queued struct {
		leaves time.Time
		data   []byte
	}
	queue := make(chan queued, 4096)
	go func() {
		for packet := range queue {
			time.Sleep(time.Until(packet.leaves))
			_, _ = socket.WriteToUDPAddrPort(packet.data, relay)
		}
	}()
	go func() {
		defer close(queue)
		var home netip.AddrPort
		var free time.Time
		for buffer := make([]byte, 1<<16); ; {
			n, from, err := socket.ReadFromUDPAddrPort(buffer)
			switch wait := max(0, time.Until(free)); {
			case err != nil:
				return
			case from == relay:
				_, _ = socket.WriteToUDPAddrPort(buffer[:n], home)
			case wait < 100*time.Millisecond:
				home, free = from, time.Now().Add(wait+time.Duration(8*(n+28))*time.Second/time.Duration(bitsPerSecond))
				queue <- queued{free, slices.Clone(buffer[:n])}
			}
		}
	}()
	return socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

// A screen of 80 kbps has keyframes of 100 kB, which take 0.8 s on its sender's line of 1 Mbps.
func TestASenderWhoseKeyframeTakesMostOfASecondShowsAPicture(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}, relaytest.Region{Name: "west", Relays: 1})
		east := &cluster.Config.Relays[0].Media
		east.Advertise = []config.Address{{AddrPort: slowUplink(t, east.Listen.AddrPort, 1_000_000)}}
		cluster.StartAll()

		var wantKey atomic.Bool
		var keyframes, frames atomic.Int64
		sender := join(t, client.Config{
			Relays: []string{cluster.HTTP("east-1")}, Token: cluster.Token("speaker", token.Speaker),
			Tracks: []client.Track{{Kind: protocol.Screen, Layers: 1}}, SendOnly: true,
			OnKeyframeRequest: func(protocol.Kind, protocol.Layer) { wantKey.Store(true) },
		})
		go func() {
			for began := time.Now(); sender.Err() == nil; time.Sleep(time.Second / 5) {
				frame := make([]byte, 100_000)
				if wantKey.Swap(false) {
					keyframes.Add(1)
				} else {
					frame = frame[:2_000]
					frame[0] = 1
				}
				_ = sender.WriteFrame(protocol.Screen, protocol.Low, time.Since(began), frame)
			}
		}()
		join(t, client.Config{
			Relays: []string{cluster.HTTP("west-1")}, Token: cluster.Token("viewer", token.Audience),
			View:    &protocol.View{Tiles: []protocol.Tile{{Source: sender.Source(protocol.Screen)}}},
			OnFrame: func(client.Frame) { frames.Add(1) },
		})
		for deadline := time.Now().Add(20 * time.Second); frames.Load() < 25; time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the viewer got %d of 100 frames in 20 s, and the sender made %d keyframes", frames.Load(), keyframes.Load())
			}
		}
	})
}

func TestAStillScreenOfNearlyTwoMegabytesStaysWithinTheRelaysRate(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		relays := []string{cluster.HTTP("east-1")}
		sender := join(t, client.Config{Relays: relays, Token: cluster.Token("speaker", token.Speaker), Tracks: []client.Track{{Kind: protocol.Screen, Layers: 1}}, SendOnly: true})
		must(t, sender.WriteFrame(protocol.Screen, protocol.Low, 0, make([]byte, 1_900_000)))
		time.Sleep(5 * time.Second)
		var shown atomic.Bool
		join(t, client.Config{
			Relays: relays, Token: cluster.Token("viewer", token.Audience),
			View:    &protocol.View{Tiles: []protocol.Tile{{Source: sender.Source(protocol.Screen)}}},
			OnFrame: func(client.Frame) { shown.Store(true) },
		})
		relaytest.Await(t, "the slide", shown.Load)
	})
}
