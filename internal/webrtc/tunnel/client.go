package tunnel

import (
	"encoding/binary"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
)

// Client is a client's end of a tunnel. It has the methods of an rtc.Conn, whose ICE checks its own stand for.
type Client struct {
	send   func(packet []byte)
	opened bool
	heard  mono.Time

	messages uint16 // how many have come
	report   []byte // so far
}

// NewClient takes a function that sends one packet, and neither keeps nor changes it.
func NewClient(send func(packet []byte)) *Client { return &Client{send: send} }

// Poll opens the tunnel.
func (c *Client) Poll(now mono.Time) mono.Time {
	if !c.opened {
		c.opened = true
		c.Check(now)
	}
	return mono.Never
}

// Receive takes one packet.
func (c *Client) Receive(now mono.Time, _ udp.Path, packet []byte) (rtc.Kind, []byte) {
	c.heard = now
	switch {
	case packet[0] == check || packet[0] == padding: // which is as much a sign of life
		return rtc.Checked, nil
	case packet[0] == endOfMessage || packet[0] == askForReport:
		if len(c.report) == 0 {
			c.report = binary.BigEndian.AppendUint16(append(c.report, report), c.messages)
		}
		c.messages, c.report = c.messages+1, binary.BigEndian.AppendUint32(c.report, microsOf(now))
		if packet[0] == askForReport {
			c.send(c.report)
			c.report = c.report[:0]
		}
		return rtc.Control, nil
	case rtc.IsRTCP(packet):
		return rtc.RTCP, packet
	}
	return rtc.RTP, packet
}

// Check asks for an echo.
func (c *Client) Check(mono.Time) { c.send([]byte{check}) }

// Ready reports whether the first check has come back.
func (c *Client) Ready() bool { return c.heard != 0 }

// Err is nil, since a tunnel ends only with its WebSocket.
func (c *Client) Err() error { return nil }

// Heard is when the last packet came, or zero.
func (c *Client) Heard() mono.Time { return c.heard }

// ProtectRTP only joins a packet's parts.
func (c *Client) ProtectRTP(dst, header, payload []byte) []byte {
	return append(append(dst, header...), payload...)
}

// ProtectRTCP only copies a packet.
func (c *Client) ProtectRTCP(dst, packet []byte) []byte { return append(dst, packet...) }

// Close has nothing to end.
func (c *Client) Close() {}
