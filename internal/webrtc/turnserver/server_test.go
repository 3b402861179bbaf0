package turnserver

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/pion/turn/v5"

	"trunkline/internal/webrtc/icetcp"
	"trunkline/protocol"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// port is an HTTPS server that has TURN too. Its media address is that of a socket of the test's own.
type port struct {
	*Server
	address string
	trust   *tls.Config
	media   *net.UDPAddr
}

func listenUDP(t testing.TB, address string) *net.UDPAddr {
	socket := must(net.ListenPacket("udp", address))
	t.Cleanup(func() { _ = socket.Close() })
	return socket.LocalAddr().(*net.UDPAddr)
}

func open(t testing.TB, serve func(*icetcp.Stream)) *port {
	lender := httptest.NewTLSServer(nil) // of a certificate
	lender.Close()
	listener := must(tls.Listen("tcp", "127.0.0.1:0", lender.TLS))
	p := &port{New(), listener.Addr().String(), lender.Client().Transport.(*http.Transport).TLSClientConfig, listenUDP(t, "127.0.0.1:0")}
	web := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.WriteString(w, "over "+r.TLS.NegotiatedProtocol)
	})}
	go web.Serve(p.Share(listener, 8, Media{func() []netip.AddrPort { return []netip.AddrPort{p.media.AddrPort()} }, serve})) //nolint:errcheck // it is closed
	t.Cleanup(func() { _ = web.Close() })
	return p
}

func (p *port) dial(t testing.TB, granted *protocol.ICEServer) (*turn.Client, net.Conn) {
	conn := must(tls.Dial("tcp", p.address, &tls.Config{RootCAs: p.trust.RootCAs}))
	c := must(turn.NewClient(&turn.ClientConfig{
		TURNServerAddr: p.address, Conn: turn.NewSTUNConn(conn), Username: granted.Username, Password: granted.Credential, LoggerFactory: noLogs,
	}))
	must(c, c.Listen())
	t.Cleanup(func() {
		c.Close()
		_ = conn.Close()
	})
	return c, conn
}

func TestAnAllocationLeadsOnlyToTheMediaPortAndEndsWithItsConnection(t *testing.T) {
	ended := make(chan netip.AddrPort, 1)
	p := open(t, func(s *icetcp.Stream) {
		go s.Write(func() {})
		for packet, err := s.Read(); err == nil; packet, err = s.Read() {
			s.Send(packet)
		}
		s.Close()
		ended <- s.Path().Remote
	})
	c, conn := p.dial(t, p.Grant(""))
	relayed := must(c.Allocate())
	if c.CreatePermission(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 2), Port: p.media.Port}) == nil {
		t.Error("another address is permitted")
	}
	otherPort, reply := listenUDP(t, "127.0.0.1:0"), make([]byte, 100)
	for range 2 {
		must(relayed.WriteTo([]byte("to another port"), otherPort))
		must(relayed.WriteTo([]byte("to the media port"), p.media))
		if n, from, err := relayed.ReadFrom(reply); err != nil || string(reply[:n]) != "to the media port" || from.String() != p.media.String() {
			t.Fatalf("%q comes back from %v, with error %v", reply[:n], from, err)
		}
	}
	_ = conn.Close()
	if from := <-ended; from.String() != conn.LocalAddr().String() {
		t.Errorf("the edge saw %v, and the client was at %v", from, conn.LocalAddr())
	}
}

func TestOtherCredentialsAndTCPAllocationsAreRefused(t *testing.T) {
	p := open(t, nil)
	stranger, _ := p.dial(t, New().Grant(""))
	if _, err := stranger.Allocate(); err == nil {
		t.Error("another server's credentials are taken")
	}
	c, _ := p.dial(t, p.Grant(""))
	if _, err := c.AllocateTCP(); err == nil {
		t.Error("a TCP allocation is made")
	}
}

func TestAConnectionEndsWhenTheMediaPortTurnsItAway(t *testing.T) {
	near, far := net.Pipe()
	a := newAllocation(&client{Conn: near, media: Media{Serve: (*icetcp.Stream).Close}}, netip.AddrPort{})
	a.serve()
	if _, err := far.Read(make([]byte, 1)); err == nil {
		t.Error("it is still open")
	}
}

func TestHTTPSIsServedWhetherOrNotItsHandshakeNamesIt(t *testing.T) {
	p := open(t, nil)
	for want, named := range map[string][]string{"over ": nil, "over http/1.1": {"http/1.1"}} {
		asker := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: p.trust.RootCAs, NextProtos: named}}}
		reply := must(asker.Get("https://" + p.address)) //nolint:bodyclose // it is, below
		if body := must(io.ReadAll(reply.Body)); string(body) != want {
			t.Errorf("the reply is %q, and not %q", body, want)
		}
		_ = reply.Body.Close()
	}
}

// BenchmarkABurst times 16 packets from the media port to pion's client, whose work is included.
func BenchmarkABurst(b *testing.B) {
	const burst = 16
	packet := make([]byte, 1200)
	p := open(b, func(s *icetcp.Stream) {
		go s.Write(func() {})
		for _, err := s.Read(); err == nil; _, err = s.Read() {
			for range burst {
				s.Send(packet)
			}
		}
	})
	c, _ := p.dial(b, p.Grant(""))
	relayed, into := must(c.Allocate()), make([]byte, len(packet))
	for b.Loop() {
		must(relayed.WriteTo([]byte("the next burst"), p.media))
		for range burst {
			_, _, err := relayed.ReadFrom(into)
			must(0, err)
		}
	}
}
