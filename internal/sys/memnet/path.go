package memnet

import (
	"net/netip"
	"time"
)

// Path is the way of datagrams from one socket to another, in that direction only.
type Path struct {
	// A datagram takes Delay and up to Jitter more, so others may pass it.
	Delay, Jitter time.Duration
	// Loss is from 0 to 1, which is a partition.
	Loss float64
}

// SetPath holds for the datagrams that are sent from now on.
func (n *Network) SetPath(from, to netip.AddrPort, path Path) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.paths[[2]netip.AddrPort{from, to}] = path
}

// draw needs the mutex.
func (n *Network) draw(from, to netip.AddrPort) (delay time.Duration, lost bool) {
	path := n.paths[[2]netip.AddrPort{from, netip.AddrPortFrom(to.Addr().Unmap(), to.Port())}]
	return path.Delay + time.Duration(n.random.Float64()*float64(path.Jitter)), n.random.Float64() < path.Loss
}
