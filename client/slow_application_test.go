package client_test

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// blinkingUplink passes one client's datagrams to a relay and back. Those to the relay are lost while dark is set.
func blinkingUplink(t *testing.T, relay netip.AddrPort, dark *atomic.Bool) netip.AddrPort {
	t.Helper()
	socket := relaytest.ListenUDP(t)
	go func() {
		var home netip.AddrPort
		for buffer := make([]byte, 1<<16); ; {
			n, from, err := socket.ReadFromUDPAddrPort(buffer)
			switch {
			case err != nil:
				return
			case from == relay:
				_, _ = socket.WriteToUDPAddrPort(buffer[:n], home)
			case !dark.Load():
				home = from
				_, _ = socket.WriteToUDPAddrPort(buffer[:n], relay)
			}
		}
	}()
	return socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

func TestASlowApplicationGetsFramesAgainThoughAKeyframeRequestIsLost(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}, relaytest.Region{Name: "west", Relays: 1})
		var dark, wantKey atomic.Bool
		west := &cluster.Config.Relays[1].Media
		west.Advertise = []config.Address{{AddrPort: blinkingUplink(t, west.Listen.AddrPort, &dark)}}
		cluster.StartAll()

		sender := join(t, client.Config{
			Relays: []string{cluster.HTTP("east-1")}, Token: cluster.Token("speaker", token.Speaker), Tracks: []client.Track{{Layers: 1}}, SendOnly: true,
			OnKeyframeRequest: func(protocol.Kind, protocol.Layer) { wantKey.Store(true) },
		})
		const frameBytes = 20_000
		var sent, frames, notices atomic.Int64
		go func() {
			for began := time.Now(); sender.Err() == nil; time.Sleep(time.Second / 30) {
				frame := make([]byte, frameBytes)
				if !wantKey.Swap(false) {
					frame[0] = 1
				}
				_ = sender.WriteFrame(protocol.Camera, protocol.Low, time.Since(began), frame)
				sent.Add(frameBytes)
			}
		}()

		stuck := make(chan struct{})
		viewer := join(t, client.Config{
			Relays: []string{cluster.HTTP("west-1")}, Token: cluster.Token("viewer", token.Audience),
			View: &protocol.View{Tiles: []protocol.Tile{{Source: sender.Source(protocol.Camera)}}},
			OnFrame: func(client.Frame) {
				frames.Add(1)
				<-stuck
			},
			OnNotice: func(m protocol.Message) {
				if m.Type == protocol.Status && m.Reason != "" {
					notices.Add(1)
				}
			},
		})
		relaytest.Await(t, "a frame", func() bool { return frames.Load() > 0 })
		from := sent.Load()
		relaytest.Await(t, "the queue to overflow", func() bool { return sent.Load()-from > 5<<20 })

		dark.Store(true)
		close(stuck)
		time.Sleep(200 * time.Millisecond)
		dark.Store(false)
		before := frames.Load()
		time.Sleep(8 * time.Second)
		if frames.Load() == before {
			t.Fatalf("no frame in the 8 s after the application caught up; on %s, with %d notices and error %v", viewer.Relay().Name, notices.Load(), viewer.Err())
		}
	})
}
