package main

import (
	"math/rand/v2"
	"net"

	"github.com/pion/transport/v5"
)

// lossyNet opens sockets that lose a share of the RTP and RTCP that they receive. Losing it above
// SRTP would not do: the same packet, sent again, would be rejected as a replay.
type lossyNet struct {
	transport.Net
	loss float64
}

func (n lossyNet) ListenUDP(network string, address *net.UDPAddr) (transport.UDPConn, error) {
	conn, err := n.Net.ListenUDP(network, address)
	return lossyConn{conn, n.loss}, err
}

type lossyConn struct {
	transport.UDPConn
	loss float64
}

func (c lossyConn) ReadFrom(packet []byte) (int, net.Addr, error) {
	const rtpVersion = 2
	for {
		size, from, err := c.UDPConn.ReadFrom(packet)
		if err != nil || packet[0]>>6 != rtpVersion || rand.Float64() >= c.loss {
			return size, from, err
		}
	}
}
