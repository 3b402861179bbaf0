package memnet

import (
	"net"
	"net/netip"
	"sync"

	"trunkline/internal/sys/udp"
)

// Machine is a schedule.Host on a Network, which can be paused alone.
type Machine struct {
	*Network
	paused  bool
	unsent  []func()
	resumed sync.Cond
}

// NewMachine returns one that runs.
func (n *Network) NewMachine() *Machine { return &Machine{Network: n, resumed: sync.Cond{L: &n.mu}} }

// Pause stops whoever waits on the Machine's Waiters or uses its connections, and keeps its datagrams back.
// Its sockets still take what comes. Goroutines that wait only for a timer run on.
func (m *Machine) Pause() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.paused = true
}

// Resume undoes Pause.
func (m *Machine) Resume() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, send := range m.unsent {
		send()
	}
	m.paused, m.unsent = false, nil
	m.resumed.Broadcast()
}

// isPaused and awaitRunning need the mutex, and take nil for no Machine.
func (m *Machine) isPaused() bool { return m != nil && m.paused }

func (m *Machine) awaitRunning() {
	for m.isPaused() {
		m.resumed.Wait()
	}
}

// Listen is the Network's.
func (m *Machine) Listen(addr netip.AddrPort) (net.Listener, error) { return m.listen(m, addr) }

// ListenUDP is the Network's.
func (m *Machine) ListenUDP(addr netip.AddrPort, options udp.Options) (*udp.Socket, error) {
	return m.listenUDP(m, addr, options)
}

// NewWaiter is the Network's.
func (m *Machine) NewWaiter() (*udp.Waiter, error) { return m.newWaiter(m), nil }

// NewParkedWaiter is NewWaiter.
func (m *Machine) NewParkedWaiter() (*udp.Waiter, error) { return m.NewWaiter() }
