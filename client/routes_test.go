package client_test

import (
	"context"
	"net"
	"net/http"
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

const all, narrow, narrowUp = 256, 1000, 1001

// firewall stands at a lone relay's advertised UDP address. It passes the datagrams whose first byte is below a bound (RFC 7983),
// or with the bound narrow, those of up to that size. narrowUp drops, and counts as seen, only the larger ones that a client sends.
func firewall(t *testing.T, c *relaytest.Cluster) (below, seen *atomic.Int32) {
	below, seen = new(atomic.Int32), new(atomic.Int32)
	front, media := relaytest.ListenUDP(t), c.Config.Relays[0].Media.Listen.AddrPort
	c.Amend(func(f *config.File) {
		f.Regions[0].Relays[0].Media.Advertise = []config.Address{{AddrPort: netip.MustParseAddrPort(front.LocalAddr().String())}}
	})
	carry := func(from relaytest.PacketConn, send func([]byte, netip.AddrPort)) {
		buffer := make([]byte, 2048)
		for size, source, err := from.ReadFromUDPAddrPort(buffer); err == nil; size, source, err = from.ReadFromUDPAddrPort(buffer) {
			bound := below.Load()
			if bound == narrowUp && (from != front || size <= narrow) {
				send(buffer[:size], source)
				continue
			}
			seen.Add(1)
			if int32(buffer[0]) < bound && (bound < narrow || size <= narrow) {
				send(buffer[:size], source)
			}
		}
	}
	backs := map[netip.AddrPort]relaytest.PacketConn{}
	go carry(front, func(datagram []byte, source netip.AddrPort) {
		if backs[source] == nil {
			backs[source] = relaytest.ListenUDP(t)
			go carry(backs[source], func(datagram []byte, _ netip.AddrPort) { _, _ = front.WriteToUDPAddrPort(datagram, source) })
		}
		_, _ = backs[source].WriteToUDPAddrPort(datagram, media)
	})
	return below, seen
}

func TestAClientMovesOnToTCPAtWhateverStageUDPFails(t *testing.T) {
	for name, stages := range map[string][2]int32{
		"no UDP": {0, 0}, "only STUN": {20, 20}, "no RTP": {128, 128}, "no UDP, later": {all, 0}, "only STUN, later": {all, 20},
		"narrow": {narrow, narrow}, "narrow, later": {all, narrow}, "narrow upwards": {all, narrowUp}, "open": {all, all},
	} {
		relaytest.Run(t, name, func(t *testing.T) {
			c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
			passes, seen := firewall(t, c)
			passes.Store(stages[0])
			c.StartAll()
			speaker, err := relaytest.Speak(relaytest.Context(t), client.Config{Relays: []string{c.HTTP("east-1")}, Token: c.Token("speaker", token.Speaker)})
			if err != nil {
				t.Fatal(err)
			}
			defer speaker.Close()
			viewer, err := relaytest.Watch(relaytest.Context(t), client.Config{
				Relays: []string{c.HTTP("east-1")}, Token: c.Token("viewer", token.Audience), View: &protocol.View{Stage: &protocol.Tile{Source: speaker.ID, Layer: protocol.High}},
			})
			if err != nil {
				t.Fatal(err)
			}
			defer viewer.Close()
			for _, below := range stages {
				passes.Store(below)
				time.Sleep(time.Second)
				began, had := time.Now(), viewer.Frames.Load()
				relaytest.Await(t, "more pictures", func() bool { return viewer.Frames.Load() > had+100 })
				t.Log("they came in", time.Since(began))
			}
			time.Sleep(30 * time.Second) // the relay sends to a lost client for 15 s
			before, had := seen.Load(), viewer.Frames.Load()
			time.Sleep(5 * time.Second)
			if overUDP := seen.Load() > before; overUDP != (stages[1] == all) || viewer.Frames.Load() == had {
				t.Errorf("in the end UDP is in use: %v, and %d pictures came", overUDP, viewer.Frames.Load()-had)
			}
			if err := viewer.Wrong(); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestOneStalledHandshakeKeepsNoClientOnTCP(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		passes, _ := firewall(t, c)
		passes.Store(all)
		c.StartAll()
		var dials atomic.Int32
		lines := make(chan net.Conn, 3)
		dial := func(ctx context.Context, kind, address string) (net.Conn, error) {
			conn, err := relaytest.Dial(ctx, kind, address)
			if dials.Add(1) <= int32(cap(lines)) {
				lines <- conn
			}
			return conn, err
		}
		viewer, err := relaytest.Watch(relaytest.Context(t), client.Config{
			Relays: []string{c.HTTP("east-1")}, Token: c.Token("viewer", token.Audience), HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dial}},
		})
		if err != nil {
			t.Fatal(err)
		}
		defer viewer.Close()
		passes.Store(20)
		_ = (<-lines).Close()
		<-lines
		<-lines
		passes.Store(all)
		if time.Sleep(10 * time.Second); dials.Load() != 3 || viewer.Relay().Name == "" {
			t.Errorf("it is on %q, and has made %d TCP connections, where its WebSockets need 3", viewer.Relay().Name, dials.Load())
		}
	})
}

// translated is a connection that went through NAT64.
type translated struct {
	net.Conn
	peer netip.AddrPort
}

func (c translated) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.peer) }

func TestAClientBehindNAT64SendsMediaWhereItsWebSocketWent(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		relay := c.Config.Relays[0].HTTP.Listen.AddrPort
		synthetic := netip.AddrPortFrom(netip.MustParseAddr("64:ff9b::"+relay.Addr().String()), relay.Port())
		var streams atomic.Int32
		dial := func(ctx context.Context, kind, address string) (net.Conn, error) {
			if address == synthetic.String() {
				streams.Add(1) // this network has no UDP at that address
			}
			conn, err := relaytest.Dial(ctx, kind, relay.String())
			return translated{conn, synthetic}, err
		}
		viewer, err := relaytest.Watch(relaytest.Context(t), client.Config{
			Relays: []string{c.HTTP("east-1")}, Token: c.Token("viewer", token.Audience), HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dial}},
		})
		if err != nil || streams.Load() != 1 {
			t.Fatalf("%v, after %d dials of the translated address", err, streams.Load())
		}
		viewer.Close()
	})
}
