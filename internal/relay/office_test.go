package relay_test

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// office stands at a relay's advertised media address, and carries each client's packets on to the
// relay over a connection of its own: UDP, as a NAT does, or TCP.
type office struct {
	t      *testing.T
	front  *net.UDPConn
	relay  config.Relay
	useTCP atomic.Bool // for clients that come from now on

	stall sync.RWMutex // held to stop reading TCP
	torn  atomic.Int32 // packets over TCP that follow a gap, or begin a frame before the last has ended

	mu    sync.Mutex
	flows map[netip.AddrPort]net.Conn
}

// newOffice must be called before the cluster starts.
func newOffice(t *testing.T, c *relaytest.Cluster) *office {
	front, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	ok(t, err)
	c.Amend(func(file *config.File) {
		file.Regions[0].Relays[0].Media.Advertise = []config.Address{{AddrPort: front.LocalAddr().(*net.UDPAddr).AddrPort()}}
	})
	o := &office{t: t, front: front, relay: c.Config.Relays[0], flows: map[netip.AddrPort]net.Conn{}}
	var running sync.WaitGroup
	running.Go(o.carryUp)
	t.Cleanup(func() {
		_ = front.Close()
		running.Wait()
		o.forget()
	})
	return o
}

// forget closes every flow, so that each client's next packet comes from a new port.
func (o *office) forget() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, flow := range o.flows {
		_ = flow.Close()
	}
	clear(o.flows)
}

func (o *office) carryUp() {
	buffer := make([]byte, 2+2048)
	for {
		n, from, err := o.front.ReadFromUDPAddrPort(buffer[2:])
		if err != nil {
			return
		}
		binary.BigEndian.PutUint16(buffer, uint16(n))
		o.mu.Lock()
		if o.flows[from] == nil {
			o.open(from)
		}
		switch flow := o.flows[from].(type) {
		case *net.TCPConn:
			_, _ = flow.Write(buffer[:2+n])
		case *net.UDPConn:
			_, _ = flow.Write(buffer[2 : 2+n])
		}
		o.mu.Unlock()
	}
}

func (o *office) open(from netip.AddrPort) {
	network, address := "udp", o.relay.Media.Listen
	if o.useTCP.Load() {
		network, address = "tcp", o.relay.Media.TCP.Advertise[0]
	}
	flow, err := net.Dial(network, address.String())
	if err != nil {
		return
	}
	o.flows[from] = flow
	if tcp, isTCP := flow.(*net.TCPConn); isTCP {
		_ = tcp.SetReadBuffer(64 << 10)
		go o.carryDownTCP(tcp, from)
		return
	}
	go func() {
		buffer := make([]byte, 2048)
		for n, err := flow.Read(buffer); err == nil; n, err = flow.Read(buffer) {
			_, _ = o.front.WriteToUDPAddrPort(buffer[:n], from)
		}
	}()
}

func (o *office) carryDownTCP(flow net.Conn, to netip.AddrPort) {
	type place struct {
		seq       uint16
		timestamp uint32
		inFrame   bool
	}
	last := map[uint32]place{}
	for buffer := make([]byte, 1<<16); ; {
		o.stall.RLock()
		_, err := io.ReadFull(flow, buffer[:2])
		o.stall.RUnlock()
		packet := buffer[:binary.BigEndian.Uint16(buffer)]
		if _, bodyErr := io.ReadFull(flow, packet); errors.Join(err, bodyErr) != nil {
			return
		}
		_, _ = o.front.WriteToUDPAddrPort(packet, to)
		const rtpVersion, videoType, padded, marker = 2, 96, 0x20, 0x80
		if packet[0]>>6 != rtpVersion || packet[1]&^marker != videoType {
			continue
		}
		ssrc, now := binary.BigEndian.Uint32(packet[8:]), place{binary.BigEndian.Uint16(packet[2:]), binary.BigEndian.Uint32(packet[4:]), packet[1]&marker == 0}
		before, known := last[ssrc]
		if known && (now.seq != before.seq+1 || before.inFrame && now.timestamp != before.timestamp) {
			o.torn.Add(1)
		}
		if packet[0]&padded != 0 && !before.inFrame {
			now.inFrame = false // it may be padding alone
		}
		last[ssrc] = now
	}
}

func speakInEast(t *testing.T, c *relaytest.Cluster, config client.Config) *relaytest.Speaker {
	t.Helper()
	config.Relays, config.Token = []string{c.HTTP("east-1")}, c.Token("speaker", token.Speaker)
	s, err := relaytest.Speak(t.Context(), config)
	ok(t, err)
	t.Cleanup(s.Close)
	return s
}

func watchAt(t *testing.T, c *relaytest.Cluster, relay string, s *relaytest.Speaker, config client.Config) *relaytest.Viewer {
	t.Helper()
	config.Relays, config.Token = []string{c.HTTP(relay)}, c.Token("viewer", token.Audience)
	config.View = &protocol.View{Stage: &protocol.Tile{Source: s.ID, Layer: protocol.High}}
	v, err := relaytest.Watch(t.Context(), config)
	ok(t, err)
	t.Cleanup(func() {
		if v.Close(); v.Wrong() != nil || v.Losses.Load() > 0 {
			t.Errorf("a viewer lost its relay %d times; %v", v.Losses.Load(), v.Wrong())
		}
	})
	v.Sees(t, s, protocol.High)
	return v
}

func lone(t *testing.T) *relaytest.Cluster {
	t.Parallel()
	return relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
}

func TestStalledTCPViewerSkipsWholeFramesAndSlowsNobody(t *testing.T) {
	c := lone(t)
	c.Amend(func(file *config.File) { // on a port of its own
		relay := &file.Regions[0].Relays[0]
		relay.Media.TCP.Listen = relay.Media.Listen
	})
	o := newOffice(t, c)
	c.StartAll()
	speaker := speakInEast(t, c, client.Config{})
	other := watchAt(t, c, "east-1", speaker, client.Config{})
	o.useTCP.Store(true)
	stalled := watchAt(t, c, "east-1", speaker, client.Config{})

	const stallFrames = 120 // three times what the buffers on the way hold
	o.stall.Lock()
	hadOther, hadStalled := other.Frames.Load(), stalled.Frames.Load()
	func() {
		defer o.stall.Unlock()
		relaytest.Await(t, "the other viewer to play on", func() bool { return other.Frames.Load() >= hadOther+stallFrames })
	}()
	relaytest.Await(t, "the stalled viewer to be live again", func() bool {
		return min(stalled.Behind(speaker, protocol.Low), stalled.Behind(speaker, protocol.Medium), stalled.Behind(speaker, protocol.High)) < 5
	})
	played, sent := stalled.Frames.Load()-hadStalled, other.Frames.Load()-hadOther
	t.Logf("the stalled viewer had %d frames of %d", played, sent)
	if played > sent-stallFrames/10 || o.torn.Load() > 0 {
		t.Errorf("the stalled viewer had %d frames of %d, and %d packets that tore a frame", played, sent, o.torn.Load())
	}
}

func TestMediaFollowsANATThatChangesThePort(t *testing.T) {
	c := lone(t)
	o := newOffice(t, c)
	c.StartAll()
	speaker := speakInEast(t, c, client.Config{})
	viewer := watchAt(t, c, "east-1", speaker, client.Config{})
	session := speaker.ResumeToken()
	for _, tcp := range []bool{false, false, true, true, false} {
		o.useTCP.Store(tcp)
		o.forget()
		had := viewer.Frames.Load()
		relaytest.Await(t, "frames on the new ports", func() bool { return viewer.Frames.Load() > had+30 })
	}
	if speaker.ResumeToken() != session {
		t.Error("the speaker had to connect again")
	}
}

func TestIPv6EndToEnd(t *testing.T) {
	t.Parallel()
	probe, err := net.ListenPacket("udp6", "[::1]:0")
	if err != nil {
		t.Skip("skipped: no IPv6 on loopback")
	}
	ok(t, probe.Close())
	c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}, relaytest.Region{Name: "west", Relays: 1})
	c.Amend(func(file *config.File) {
		for _, region := range file.Regions {
			relay := &region.Relays[0]
			for _, address := range []*config.Address{&relay.Link.Listen, &relay.Media.Listen, &relay.HTTP.Listen} {
				address.AddrPort = netip.AddrPortFrom(netip.IPv6Loopback(), address.Port())
			}
		}
	})
	c.StartAll()
	watchAt(t, c, "west-1", speakInEast(t, c, client.Config{}), client.Config{})
}
