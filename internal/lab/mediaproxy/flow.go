package mediaproxy

import (
	"math/rand/v2"

	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

// notWebRTC begins each flow's id. No protocol of RFC 7983 has such a first byte, so a client ignores what was meant for an earlier flow.
const notWebRTC = 0xff << 24

// Flow is a client's end of one connection through a Proxy. A nil Flow is a direct connection.
type Flow struct {
	id           uint32
	host, port   uint16
	last, handed uint64
}

// NewFlow leads from a host to a relay's media port.
func NewFlow(host int, port uint16) *Flow {
	return &Flow{id: notWebRTC | rand.Uint32(), host: uint16(host), port: port}
}

// Wrap returns what to send for a datagram.
func (f *Flow) Wrap(datagram []byte) []byte {
	if f == nil {
		return datagram
	}
	return pack.Writer(nil).Uint32(f.id).Uint16(f.host).Uint16(f.port).Fixed(datagram)
}

// Unwrap returns the relay's datagram, and when it left by the clock of the relay's host. It reports false of one
// that the network has repeated or held back. What has not come through the Proxy is returned as it is, with no date.
func (f *Flow) Unwrap(packet []byte) (datagram []byte, left mono.Time, ok bool) {
	r := pack.NewReader(packet)
	if f == nil || r.Uint32() != f.id {
		return packet, 0, true
	}
	number, left := r.Uint(), mono.Time(r.Int())
	if !r.OK() || number <= f.last {
		return nil, 0, false
	}
	f.last, f.handed = number, f.handed+1
	return r.Rest(), left, true
}

// Drops counts the datagrams that the relay sent before the last one, and that were not handed on.
func (f *Flow) Drops() uint64 {
	if f == nil {
		return 0
	}
	return f.last - f.handed
}
