package shard

import (
	"errors"
	"time"

	"trunkline/internal/base/ratelimit"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
	"trunkline/internal/webrtc/tunnel"
	"trunkline/protocol"
)

// A client may send 500 short packets a second, and four seconds of those at once. Each check costs the shard a write.
const (
	packetCost, byteCost = 2 * time.Millisecond, 10 * time.Microsecond
	uplinkDepth          = 4 * time.Second
)

var errFlood = errors.New("too many packets came in binary messages")

// tunnelled is the connection of a client whose media goes on its WebSocket.
type tunnelled struct {
	*tunnel.Relay           // nil until its first message
	heard         mono.Time // or when it was attached
	uplink        ratelimit.Bucket
}

// Tunnelled reports whether the client's media goes on its WebSocket.
func (c *Client) Tunnelled() bool { return c.tunnel != nil }

// OpenTunnel starts a Tunnelled client's media. Call it once, at its first binary message, which shows that it has had its answer.
func (c *Client) OpenTunnel(socket tunnel.Socket) {
	c.loop.post(func(now mono.Time) {
		if !c.attached() {
			return
		}
		c.connected, c.tunnel.heard = true, now
		c.tunnel.Relay = tunnel.NewRelay(&c.loop.outbox, socket, c.edge.Clog)
		c.edge.Connect(now, c.tunnel.Relay)
		if c.onConnect != nil {
			c.onConnect()
		}
	})
}

// ReceiveMessage takes a binary message after OpenTunnel, and does not keep it.
func (c *Client) ReceiveMessage(at mono.Time, message []byte) {
	c.loop.mail.addPacket(c, udp.Packet{Data: message, At: at})
	c.loop.runner.Load().Nudge()
}

func (c *Client) attached() bool {
	_, is := c.loop.attached[c]
	return is
}

func (c *Client) receiveTunnelled(message udp.Packet) {
	if !c.attached() || c.edge.Err() != nil {
		return
	}
	defer c.edge.Contain()
	t, now := c.tunnel, c.loop.now
	var refusal error
	err := tunnel.Split(message.Data, func(packet []byte) {
		if !t.uplink.Take(message.At, packetCost+byteCost*time.Duration(len(packet)), uplinkDepth) {
			refusal = errFlood
		} else if rtcp, err := t.Receive(message.At, packet); err != nil {
			refusal = err
		} else if rtcp != nil {
			c.edge.ReceiveRTCP(now, rtcp)
		}
		c.received.Add(1)
	})
	if err := errors.Join(err, refusal); err != nil {
		c.lose(protocol.BadRequest, err)
	}
	t.heard = message.At
	c.edge.Heard(message.At)
	c.sent.Store(t.Sent())
	if !t.Clogged(now) {
		c.edge.Unclog(now)
	}
}

func (c *Client) pollTunnel(now mono.Time) {
	switch t := c.tunnel; {
	case c.edge.Err() != nil:
		c.lose(protocol.TimedOut, c.edge.Err())
	case !c.connected && now.Sub(t.heard) > rtc.ConnectTimeout:
		c.lose(protocol.TimedOut, errors.New("no check came in a binary message for "+rtc.ConnectTimeout.String()))
	case c.connected && t.Behind(now) > silentFor:
		c.lose(protocol.TimedOut, errors.New("no report came for "+silentFor.String()))
	case c.connected:
		t.Probe()
	}
}
