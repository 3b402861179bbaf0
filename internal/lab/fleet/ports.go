package fleet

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

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// ports are one relay's pair of port numbers.
type ports struct {
	link    netip.AddrPort // UDP
	clients netip.AddrPort // UDP and TCP
	// lock listens on TCP at link, which the relay does not need. It keeps other labs off the pair.
	lock net.Listener
}

func reservePorts(clients netip.Addr) (*ports, error) {
	var err error
	pairs := portPairs()
	for start, i := rand.IntN(pairs), 0; i < pairs; i++ {
		port := uint16(firstPort + (start+i)%pairs*2)
		reserved := &ports{link: netip.AddrPortFrom(loopback, port), clients: netip.AddrPortFrom(clients, port+1)}
		if reserved.lock, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(reserved.link)); err != nil {
			continue
		}
		if err = reserved.probe(); err == nil {
			return reserved, nil
		}
		_ = reserved.lock.Close()
	}
	return nil, fmt.Errorf("found no free ports for a relay: %w", err)
}

// probe checks that the relay will be able to bind.
func (p *ports) probe() error {
	for _, address := range []netip.AddrPort{p.link, p.clients} {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
		if err != nil {
			return err
		}
		_ = socket.Close()
	}
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(p.clients))
	if err != nil {
		return err
	}
	return listener.Close()
}
