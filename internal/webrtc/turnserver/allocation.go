package turnserver

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"trunkline/internal/webrtc/icetcp"
)

var errOtherPeer = errors.New("an allocation leads to one media address of this relay")

// allocation is what pion takes for a relayed UDP socket. It is a pipe to the media port.
type allocation struct {
	net.Conn // the pipe's near end, for its deadlines
	stream   *icetcp.Stream
	far      net.Conn
	client   *client
	address  netip.AddrPort
	peer     *net.UDPAddr // the first media address that the client sent to, set before anything can come back
}

func newAllocation(c *client, address netip.AddrPort) *allocation {
	near, far := net.Pipe()
	return &allocation{Conn: near, stream: icetcp.NewStream(near, nil), far: far, client: c, address: address}
}

func (a *allocation) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(a.address) }

// WriteTo takes a packet from the client.
func (a *allocation) WriteTo(packet []byte, to net.Addr) (int, error) {
	peer := to.(*net.UDPAddr)
	is := func(own netip.AddrPort) bool {
		return peer.IP.Equal(own.Addr().AsSlice()) && peer.Port == int(own.Port())
	}
	if a.peer == nil && slices.ContainsFunc(a.client.media.Addresses(), is) {
		a.peer = &net.UDPAddr{IP: slices.Clone(peer.IP), Port: peer.Port}
		go a.stream.Write(func() {})
		go a.serve()
	}
	if a.peer == nil || !is(a.peer.AddrPort()) {
		return 0, errOtherPeer
	}
	a.stream.Send(packet)
	return len(packet), nil
}

// serve ends the TURN connection with its media, so that none outlives its session.
func (a *allocation) serve() {
	a.client.media.Serve(icetcp.NewStream(mediaEnd{a.far, a.client.Conn}, nil))
	_ = a.client.Close()
}

// ReadFrom gives the next packet for the client. A burst of them is written together, when it is over.
func (a *allocation) ReadFrom(into []byte) (int, net.Addr, error) {
	packet, err := a.stream.Read()
	if err != nil {
		return 0, nil, err
	}
	return copy(into, packet), a.peer, a.client.cork(a.stream.HasMore())
}

func (a *allocation) Close() error {
	a.stream.Close()
	return nil
}

// mediaEnd is the pipe's far end. Its address, its read deadline and the socket under it are the TURN connection's.
type mediaEnd struct {
	net.Conn
	turn net.Conn
}

func (m mediaEnd) RemoteAddr() net.Addr               { return m.turn.RemoteAddr() }
func (m mediaEnd) SetReadDeadline(at time.Time) error { return m.turn.SetReadDeadline(at) }
func (m mediaEnd) NetConn() net.Conn                  { return m.turn }
