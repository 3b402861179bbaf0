// Package ports reserves ports for relays that may be stopped and started, against other processes too.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
)

// Relays' ports lie below those that the system hands out by itself, so that no client's socket
// takes the port of a relay that is down. Linux and macOS start above them unless they are told otherwise.
const (
	firstPort  = 12000
	mostPairs  = 10000
	leastPairs = 1000
)

func portPairs() int {
	var firstHandedOut int
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // only Linux has it
	if _, err := fmt.Sscan(string(setting), &firstHandedOut); err != nil || firstHandedOut < firstPort+2*leastPairs {
		return mostPairs
	}
	return min(mostPairs, (firstHandedOut-firstPort)/2)
}

// Loopback is where links listen.
var Loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Pair is one relay's port numbers.
type Pair struct {
	Link    netip.AddrPort // UDP
	Clients netip.AddrPort // UDP and TCP
	// lock listens on TCP at Link, which the relay does not need. It keeps other labs off the pair.
	lock net.Listener
}

// Reserve picks a free pair, whose Clients is at the given address.
func Reserve(clients netip.Addr) (*Pair, error) {
	var err error
	pairs := portPairs()
	for start, i := rand.IntN(pairs), 0; i < pairs; i++ {
		port := uint16(firstPort + (start+i)%pairs*2)
		reserved := &Pair{Link: netip.AddrPortFrom(Loopback, port), Clients: netip.AddrPortFrom(clients, port+1)}
		reserved.lock, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(reserved.Link))
		if err != nil {
			continue
		}
		err = reserved.probe()
		if err == nil {
			return reserved, nil
		}
		_ = reserved.lock.Close()
	}
	return nil, fmt.Errorf("found no free ports for a relay: %w", err)
}

// Release lets others have the pair.
func (p *Pair) Release() error { return p.lock.Close() }

// probe checks that the relay will be able to bind.
func (p *Pair) probe() error {
	for _, address := range []netip.AddrPort{p.Link, p.Clients} {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
		if err != nil {
			return err
		}
		_ = socket.Close()
	}
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(p.Clients))
	if err != nil {
		return err
	}
	return listener.Close()
}
