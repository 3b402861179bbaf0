package main

import (
	"encoding/binary"
	"sync"

	"github.com/coder/websocket"
	"github.com/pion/rtcp"
)

// Tunnel is a join's request for media on its WebSocket. All of this file is written from docs/protocol.md, Media over HTTPS.
type Tunnel struct {
	Slots  int      `json:"slots"`
	Voices int      `json:"voices,omitempty"`
	Codecs []string `json:"codecs"`
}

// The first bytes of a tunnel's packets.
const (
	tunnelCheck = iota
	tunnelEnd
	tunnelUrgentEnd
	tunnelReport
	tunnelPadding
)

const firstVoice = 1001

// tunnel takes the place of a peer.
type tunnel struct {
	Tunnel
	call    *call
	receive func(packet []byte)

	mu       sync.Mutex
	reported uint16
	arrivals []byte
}

func newTunnel(k *call, voices int, receive func(packet []byte)) *tunnel {
	t := &tunnel{Tunnel: Tunnel{slots + 1, voices, []string{"VP8"}}, call: k, receive: receive}
	k.tap.originID, k.tap.streams = 6, map[uint32]*rtpStream{}
	for i := range t.Slots {
		k.tap.streams[uint32(1+i)] = &rtpStream{slot: i}
	}
	for i := range voices {
		k.tap.streams[uint32(firstVoice+i)] = &rtpStream{slot: t.Slots + i, sound: true}
	}
	return t
}

func (t *tunnel) send(packet []byte) {
	_ = t.call.ws.Write(t.call.tap.run.ctx, websocket.MessageBinary, append(binary.BigEndian.AppendUint16(nil, uint16(len(packet))), packet...))
}

// take reads one binary message, and reports whether it is well formed.
func (t *tunnel) take(message []byte, now T) bool {
	for s := (&socket{tap: t.call.tap}); len(message) > 0; {
		if len(message) < 3 {
			return false
		}
		size := int(binary.BigEndian.Uint16(message))
		if size == 0 || size > len(message)-2 {
			return false
		}
		packet := message[2 : 2+size]
		message = message[2+size:]
		switch first := packet[0]; {
		case first == tunnelEnd || first == tunnelUrgentEnd:
			t.mu.Lock()
			t.arrivals = binary.BigEndian.AppendUint32(t.arrivals, uint32(now.Microseconds()))
			t.mu.Unlock()
			if first == tunnelUrgentEnd {
				t.report()
			}
		case isRTP(packet):
			s.note(&datagram{data: packet}, now, delivered)
			t.receive(packet)
		case first != tunnelCheck && first != tunnelPadding && first < 128:
			return false
		}
	}
	return true
}

func (t *tunnel) report() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.arrivals) == 0 {
		t.send([]byte{tunnelCheck})
		return
	}
	for len(t.arrivals) > 0 {
		n := min(len(t.arrivals), 4*200)
		t.send(append(binary.BigEndian.AppendUint16([]byte{tunnelReport}, t.reported), t.arrivals[:n]...))
		t.reported, t.arrivals = t.reported+uint16(n/4), t.arrivals[n:]
	}
}

func (k *call) sendRTCP(packets ...rtcp.Packet) {
	if k.tunnel == nil {
		_ = k.pc.WriteRTCP(packets)
		return
	}
	data, err := rtcp.Marshal(packets)
	must(err)
	k.tunnel.send(data)
}

// checkTunnels wants well-formed messages, and media on every tunnel that had 3 s with no fault. The other checks treat it like any connection.
func (c *checker) checkTunnels(p *Person) {
	for n, k := range p.Conns {
		if !k.HTTPS {
			continue
		}
		c.Checked["over_https"]++
		c.counts["packets over HTTPS"] += len(k.Offers)
		if k.Malformed > 0 {
			c.wrong("over_https", k.From, "%s gets %d malformed messages from %s", p, k.Malformed, relayName(k.Relay))
		}
		if !p.Guest && len(k.Offers) == 0 && c.calm(k.From, limit) < k.To {
			c.violate("over_https", k.From, "%s gets no media on its connection %d, to %s", p, n, relayName(k.Relay))
		}
	}
}
