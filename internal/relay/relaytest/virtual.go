package relaytest

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/lab/apart"
	"trunkline/internal/sys/memnet"
	"trunkline/internal/sys/schedule"
)

// networks has the network of each test that is in Virtual, by the test and by its address.
var networks sync.Map

var networkCount atomic.Uint32

// oneThread marks a test's own process under the race detector. In Go 1.26 that crashes if two threads run
// a bubble's timers at once (golang/go#78156). It then misses some races that real threads show.
const oneThread = "TRUNKLINE_TEST_ON_ONE_THREAD"

// Go's default transport, and its clones, dial through Dial. Its idle connections have no common limit,
// since one test must not close another's. They end before a relay would close them, which could be at the instant of a request.
func init() {
	transport := http.DefaultTransport.(*http.Transport)
	transport.DialContext, transport.MaxIdleConns, transport.IdleConnTimeout = Dial, 0, 9*time.Second
}

// Virtual runs a test on virtual time and a network in memory, so that the load on the machine changes nothing.
// Disks are real, and take no time. The rules of package synctest hold: test calls neither t.Run nor t.Parallel,
// and its goroutines end with it. It takes its sockets from this package, or through http.DefaultTransport.
// It must be the last thing that its caller does.
func Virtual(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if race && !apart.Inside(t, oneThread) {
		out, failed := apart.RunNicely(t, oneThread, "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0")
		t.Log(out)
		if failed {
			t.FailNow()
		}
		return
	}
	now, number := time.Now(), networkCount.Add(1)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now)) // a bubble begins in 2000, which is before package mono's zero
		network := memnet.New(netip.AddrFrom4([4]byte{127, 128 | byte(number>>16), byte(number >> 8), byte(number)}))
		networks.Store(t, network)
		networks.Store(network.Addr(), network)
		t.Cleanup(func() {
			network.Close()
			time.Sleep(time.Hour) // for goroutines that end after a sleep
			networks.Delete(t)
			networks.Delete(network.Addr())
		})
		test(t)
	})
}

// Run is t.Run for a subtest in Virtual.
func Run(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		Virtual(t, test)
	})
}

// Network is nil for a test that is not in Virtual.
func Network(t testing.TB) *memnet.Network { return networkOf(t) }

func networkOf(key any) *memnet.Network {
	found, _ := networks.Load(key)
	network, _ := found.(*memnet.Network)
	return network
}

// networkAt takes a host and port, or a URL.
func networkAt(address string) *memnet.Network {
	if parsed, err := url.Parse(address); err == nil && parsed.Host != "" {
		address = parsed.Host
	}
	parsed, _ := netip.ParseAddrPort(address) // no network is at a name
	return networkOf(parsed.Addr())
}

// Host is where a test's relays and clients run.
func Host(t testing.TB) schedule.Host {
	if network := Network(t); network != nil {
		return network
	}
	return schedule.System
}

// Context is t.Context, for a client.Join on the test's Host.
func Context(t testing.TB) context.Context { return schedule.WithHost(t.Context(), Host(t)) }

// Dial is net.Dialer.DialContext, on whichever network has the address.
func Dial(ctx context.Context, kind, address string) (net.Conn, error) {
	if network := networkAt(address); network != nil {
		return network.DialContext(ctx, kind, address)
	}
	return new(net.Dialer).DialContext(ctx, kind, address)
}

// Listen listens on a free TCP port of the test's Host, until the test ends.
func Listen(t testing.TB) net.Listener {
	t.Helper()
	addr := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	if network := Network(t); network != nil {
		addr = network.Addr()
	}
	listener, err := Host(t).Listen(netip.AddrPortFrom(addr, 0))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// Serve serves HTTP on the test's Host, until the test ends.
func Serve(t testing.TB, handler http.Handler) (url string) {
	t.Helper()
	listener := Listen(t)
	server := &http.Server{Handler: handler} // httptest's Close would close other tests' idle connections
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return "http://" + listener.Addr().String()
}

// PacketConn is the part of a net.UDPConn that every network has.
type PacketConn interface {
	ReadFromUDPAddrPort([]byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort([]byte, netip.AddrPort) (int, error)
	SetReadDeadline(time.Time) error
	LocalAddr() net.Addr
	Close() error
}

// ListenUDP binds a free UDP port of the test's Host, until the test ends.
func ListenUDP(t testing.TB) (socket PacketConn) {
	t.Helper()
	var err error
	if network := Network(t); network != nil {
		socket, err = network.ListenPacket()
	} else {
		socket, err = net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}
