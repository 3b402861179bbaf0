package relaytest

import (
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// Attend dials and joins, with an offer of its own whose media connection it keeps up. Without one, a relay hangs up after rtc.ConnectTimeout.
func (c *Cluster) Attend(name string, join protocol.Message) *Signal {
	c.t.Helper()
	s, offer := c.DialToAttend(name)
	join.Offer = offer
	s.Must(join)
	return s
}

// DialToAttend is Attend for a caller that sends the join itself, with this offer.
func (c *Cluster) DialToAttend(name string) (*Signal, string) {
	c.t.Helper()
	identity, err := rtc.NewIdentity()
	c.must(err)
	offer, err := rtc.NewOffer(identity, rtc.Shape{VideoSlots: 2})
	c.must(err)
	s := c.Dial(name)
	s.answered = func(answer string) {
		agreed, err := offer.Accept(answer)
		c.must(err)
		go keepUp(ListenUDP(c.t), identity, agreed)
	}
	return s, offer.SDP
}

// keepUp makes a media connection, and sends a check every second until the socket is closed.
func keepUp(socket PacketConn, identity *rtc.Identity, agreed *rtc.Session) {
	conn := rtc.NewConn(agreed, rtc.Config{
		Identity: identity, Wake: func() {},
		Send: func(path udp.Path, packet []byte) { _, _ = socket.WriteToUDPAddrPort(packet, path.Remote) },
	})
	defer conn.Close()
	for buffer, checkAt := make([]byte, 2048), time.Now(); ; {
		conn.Poll(mono.Now())
		wakeAt := time.Now().Add(retryPause)
		if conn.Ready() {
			if !time.Now().Before(checkAt) {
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
