package turnserver

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/pion/turn/v5"

	"trunkline/internal/webrtc/icetcp"
)

// recordBytes is the most that one TLS record holds.
const recordBytes = 16 << 10

// discardPort is that of every relayed address, where nothing listens.
const discardPort = 9

// client is a TURN connection, and makes its allocations.
type client struct {
	net.Conn
	media Media

	mu     sync.Mutex
	corked bool
	unsent []byte
}

// Write gathers messages into one record while the client is corked.
func (c *client) Write(message []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsent = append(c.unsent, message...)
	return len(message), c.flush()
}

func (c *client) cork(corked bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.corked = corked
	return c.flush()
}

func (c *client) flush() (err error) {
	if len(c.unsent) > 0 && (!c.corked || len(c.unsent) >= recordBytes) {
		_ = c.SetWriteDeadline(time.Now().Add(icetcp.WriteTimeout))
		_, err = c.Conn.Write(c.unsent)
		if err != nil {
			_ = c.Close()
		}
		c.unsent = c.unsent[:0]
	}
	return err
}

func (c *client) permits(_ net.Addr, peer net.IP) bool {
	return slices.ContainsFunc(c.media.Addresses(), func(own netip.AddrPort) bool { return peer.Equal(own.Addr().AsSlice()) })
}

func (*client) Validate() error { return nil }

// AllocatePacketConn names an address of the family that was asked for, if the relay has one. ICE pairs only like families.
func (c *client) AllocatePacketConn(asked turn.AllocateListenerConfig) (net.PacketConn, net.Addr, error) {
	addresses := c.media.Addresses()
	if len(addresses) == 0 {
		return nil, nil, errors.New("the relay has no media address")
	}
	best := slices.IndexFunc(addresses, func(own netip.AddrPort) bool { return own.Addr().Is4() == (asked.Network == "udp4") })
	a := newAllocation(c, netip.AddrPortFrom(addresses[max(best, 0)].Addr(), discardPort))
	return a, a.LocalAddr(), nil
}

func (*client) AllocateListener(turn.AllocateListenerConfig) (net.Listener, net.Addr, error) {
	return nil, nil, errors.ErrUnsupported
}

func (*client) AllocateConn(turn.AllocateConnConfig) (net.Conn, error) {
	return nil, errors.ErrUnsupported
}
