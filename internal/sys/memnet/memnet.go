// Package memnet is a machine's sockets in memory. Relays and clients that are handed a Network never wait
// in the kernel, so they can run on the virtual time of package testing/synctest.
//
// It keeps what the drivers rely on: descriptors that are reused, level-triggered readiness, buffers that
// fill, wake-ups, and refusals from closed ports. Everything takes Latency to arrive, in the order of sending,
// unless SetPath says otherwise.
package memnet

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"
)

// Latency is about that of a loopback. With none, an exchange could go on for ever in one instant.
const Latency = 50 * time.Microsecond

// firstFreePort is where the system's choice of ports begins.
const firstFreePort = 32768

// Network is a schedule.Host, and can dial. Any goroutine may call its methods.
type Network struct {
	addr netip.Addr
	cpu  cpu

	mu        sync.Mutex
	files     []*file // by descriptor; nil where one is free
	ports     map[netip.AddrPort]*port
	listeners map[netip.AddrPort]*listener
	lastPort  uint16
	flying    []flight // in the order of arrival
	paths     map[[2]netip.AddrPort]Path
	random    *rand.Rand
	held      *[]func()        // see HoldUDP
	side      []netip.AddrPort // see Cut
	sent      chan struct{}    // says that there is a new first flight
	closed    bool
}

// flight is something on its way. arrive is called with the mutex.
type flight struct {
	at     time.Time
	arrive func()
}

// New returns a Network whose own address is addr. Call Close when done.
func New(addr netip.Addr) *Network {
	n := &Network{addr: addr, ports: map[netip.AddrPort]*port{}, listeners: map[netip.AddrPort]*listener{}, lastPort: firstFreePort}
	n.paths, n.random, n.sent = map[[2]netip.AddrPort]Path{}, rand.New(rand.NewPCG(1, 1)), make(chan struct{}, 1)
	go n.carry()
	return n
}

// Addr is the address of a socket that asks for none.
func (n *Network) Addr() netip.Addr { return n.addr }

// Close severs every socket, and carries nothing more.
func (n *Network) Close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.closed = true
	n.wakeCarrier()
	for _, f := range n.files {
		if f != nil && f.abort != nil {
			f.abort()
		}
	}
}

// Sever does to the sockets on some addresses what the death of their process does: ports close, and connections
// end. Their owner may go on using them, to no effect, and must still close them.
func (n *Network) Sever(addrs ...netip.AddrPort) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, f := range n.files {
		if f != nil && f.abort != nil && slices.Contains(addrs, f.addr) {
			f.abort()
		}
	}
}

// send needs the mutex.
func (n *Network) send(arrive func()) { n.sendAfter(0, arrive) }

func (n *Network) sendAfter(delay time.Duration, arrive func()) {
	at, place := time.Now().Add(Latency+delay), len(n.flying)
	for place > 0 && n.flying[place-1].at.After(at) {
		place--
	}
	n.flying = slices.Insert(n.flying, place, flight{at, arrive})
	if place == 0 {
		n.wakeCarrier()
	}
}

func (n *Network) wakeCarrier() {
	select {
	case n.sent <- struct{}{}:
	default:
	}
}

func (n *Network) carry() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	n.mu.Lock()
	defer n.mu.Unlock()
	for !n.closed {
		var due <-chan time.Time
		if len(n.flying) > 0 {
			next := n.flying[0]
			wait := time.Until(next.at)
			if wait <= 0 {
				n.flying[0], n.flying = flight{}, n.flying[1:]
				next.arrive()
				continue
			}
			timer.Reset(wait)
			due = timer.C
		}
		n.mu.Unlock()
		select {
		case <-due:
		case <-n.sent:
		}
		n.mu.Lock()
	}
}

// FreePort returns an address that the Network will not choose by itself again.
func (n *Network) FreePort() netip.AddrPort {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.choose(netip.AddrPortFrom(n.addr, 0))
}

// choose fills in an address and a port that are left open. It needs the mutex.
func (n *Network) choose(addr netip.AddrPort) netip.AddrPort {
	ip, number := addr.Addr().Unmap(), addr.Port()
	if ip.IsUnspecified() {
		ip = n.addr
	}
	if number == 0 {
		n.lastPort = max(n.lastPort+1, firstFreePort)
		number = n.lastPort
	}
	return netip.AddrPortFrom(ip, number)
}

// file is what a descriptor names. The Network's mutex guards it.
type file struct {
	network  *Network
	machine  *Machine // nil unless one has opened it
	fd       int
	addr     netip.AddrPort
	readable func() bool
	abort    func() // nil but for a socket
	changed  sync.Cond
	watchers []*poller
	closed   bool
}

// open gives a file the lowest descriptor that is free. It needs the mutex.
func (n *Network) open(f *file, addr netip.AddrPort, readable func() bool) {
	f.network, f.addr, f.readable, f.changed.L = n, addr, readable, &n.mu
	f.fd = slices.Index(n.files, nil)
	if f.fd < 0 {
		f.fd, n.files = len(n.files), append(n.files, nil)
	}
	n.files[f.fd] = f
}

// Descriptor is for a Waiter of the same Network.
func (f *file) Descriptor() int { return f.fd }

func (f *file) notify() {
	f.changed.Broadcast()
	for _, watcher := range f.watchers {
		watcher.notify()
	}
}

// await waits for a change, or for a deadline unless that is zero. It reports false if the deadline has passed.
func (f *file) await(deadline time.Time) bool {
	if !deadline.IsZero() {
		if !time.Now().Before(deadline) {
			return false
		}
		defer time.AfterFunc(time.Until(deadline), func() {
			f.network.mu.Lock()
			defer f.network.mu.Unlock()
			f.changed.Broadcast()
		}).Stop()
	}
	f.changed.Wait()
	return true
}

func (f *file) release() error {
	if f.closed {
		return syscall.EBADF
	}
	for len(f.watchers) > 0 {
		f.watchers[0].forget(f)
	}
	f.closed, f.network.files[f.fd] = true, nil
	f.changed.Broadcast()
	return nil
}
