package crowd

import (
	"bytes"

	"trunkline/internal/clientcore"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/tunnel"
	"trunkline/protocol"
)

// A viewer on HTTPS has its media on its WebSocket, in order with its signalling. Its last mile drops nothing:
// a proxy holds what the line has no room for, and each packet that is lost costs a stall.

// OpenTunnel implements clientcore.TunnelTransport.
func (t transport) OpenTunnel(id clientcore.ConnID) { t.find(id).tunnelled = true }

// tunnelLayout is the layout that a join for HTTPS agrees to.
func tunnelLayout(asked protocol.HTTPS) (l layout) {
	session, err := tunnel.Session(asked)
	if err != nil { // the relay refuses it too
		return l
	}
	for _, slot := range session.Slots {
		l.slots, l.originID = append(l.slots, slot.SSRC), slot.Extensions.Origin
		l.ssrcs.Add(slot.SSRC)
	}
	l.pictures = asked.Slots
	return l
}

// sendTunnelled puts one of the client's packets on the last mile.
func (m *member) sendTunnelled(c *call, packet []byte) {
	m.up.put(parcel{at: m.up.signal(m.clock, c.detour, &c.lastUp), kind: binaryMessage, call: c, data: tunnel.Append(nil, packet)})
}

// offerMessage puts a binary message from the relay on the last mile. It arrives with its last packet.
func (m *member) offerMessage(c *call, at mono.Time, message []byte) {
	arrives := c.lastDown
	err := tunnel.Split(message, func(packet []byte) {
		if c.witness != nil && !c.hungUp {
			if offer := m.describe(c, at, packet); offer != nil {
				c.witness.Offered(offer)
			}
		}
		fate := m.crossLine(c, at, packet)
		c.lineFree = max(c.lineFree, at.Add(fate.Queued))
		if capacity := m.down.shape.Capacity; capacity != 0 {
			c.lineFree = c.lineFree.Add(capacity.Time(len(packet) + netem.HeaderBytes))
		}
		leaves := c.lineFree
		if fate.Outcome == netem.Overflowed {
			leaves = leaves.Add(stall)
		}
		arrives = m.down.signal(leaves, c.detour, &c.lastDown)
	})
	if err != nil {
		m.descend(c, at, parcel{kind: closing, why: err})
		return
	}
	m.down.put(parcel{at: arrives, kind: binaryMessage, call: c, data: bytes.Clone(message)})
}

func (m *member) handleMessage(c *call, message []byte) {
	_ = tunnel.Split(message, func(packet []byte) { m.handleDatagram(c, packet) }) // offerMessage has checked it
}
