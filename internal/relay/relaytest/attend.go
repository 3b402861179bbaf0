package relaytest

import (
	"net"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// Attend dials and joins, with an offer of its own whose media connection it keeps up. Without one, a relay hangs up after rtc.ConnectTimeout.
func (c *Cluster) Attend(name string, join protocol.Message) *Signal {
	c.t.Helper()
	identity, err := rtc.NewIdentity()
	c.must(err)
	offer, err := rtc.NewOffer(identity, rtc.Shape{VideoSlots: 2})
	c.must(err)
	s := c.Dial(name)
	s.answered = func(answer string) {
		agreed, err := offer.Accept(answer)
		c.must(err)
		socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		c.must(err)
		c.t.Cleanup(func() { _ = socket.Close() })
		go keepUp(socket, identity, agreed)
	}
	join.Offer = offer.SDP
	s.Must(join)
	return s
}

// keepUp makes a media connection, and sends a check every second until the socket is closed.
func keepUp(socket *net.UDPConn, identity *rtc.Identity, agreed *rtc.Session) {
	conn := rtc.NewConn(agreed, rtc.Config{
		Identity: identity, Wake: func() {},
		Send: func(path udp.Path, packet []byte) { _, _ = socket.WriteToUDPAddrPort(packet, path.Remote) },
	})
	defer conn.Close()
	for buffer, checkAt := make([]byte, 2048), time.Now(); ; {
		conn.Poll(mono.Now())
		wakeAt := time.Now().Add(retryPause)
		if conn.Ready() {
			if time.Now().After(checkAt) {
				conn.Check(mono.Now())
				checkAt = time.Now().Add(time.Second)
			}
			wakeAt = checkAt
		}
		if socket.SetReadDeadline(wakeAt) != nil {
			return
		}
		if n, from, err := socket.ReadFromUDPAddrPort(buffer); err == nil {
			conn.Receive(mono.Now(), udp.Path{Remote: from}, buffer[:n])
		}
	}
}
