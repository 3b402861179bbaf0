// Package transport holds what all parts of the edge know of a client's connection: the formats that it has
// negotiated, the link that takes its packets, and the layout of RTP and RTCP.
package transport

import (
	"errors"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
)

// Formats are the payload types and header extensions of one direction.
type Formats struct {
	Codecs []Format // in order of preference
	Extensions
}

// Format ties a codec to its payload types.
type Format struct {
	Codec       media.Codec
	PayloadType uint8
	RTX         uint8 // the payload type of resends, or zero
	RED         uint8 // that of redundant sound, or zero
}

// Extensions are the ids of the RTP header extensions, from 1 to 14, or zero where not negotiated.
type Extensions struct {
	MID, RID, RepairedRID, TransportCC, AudioLevel, Origin, Copy, Colour, Orientation, CaptureTime uint8
}

// Link takes a client's packets in the clear, protects them and sends them in order.
// Neighbours of one size, and one shorter packet after them, may leave as one segmented send.
type Link interface {
	// Buffer returns an empty slice in which to build the next packet.
	Buffer() []byte
	// SendRTP takes a header that was built in Buffer. The payload follows it there, or lies elsewhere and must stay as it is.
	// It is given an SSRC and sequence number again only with the very same bytes.
	SendRTP(header, payload []byte)
	SendRTCP(packet []byte)
	// Overhead is how many bytes protection adds to an RTP packet.
	Overhead() int
	// Preload reads the memory that sending will, as package preload does.
	Preload()
}

// Stream is a Link that measures its own line, and gives no transport-wide feedback. It gains nothing from GSO.
type Stream interface {
	// Capacity is zero while the line has shown no limit.
	Capacity() units.Rate
	// Window is how many bytes may be on their way before it clogs.
	Window() int
}

var errPanicked = errors.New("the relay has met a fault of its own: resume the session")

// Conn is what the parts of one client share of its connection.
type Conn struct {
	Link Link // nil until the handshake is done
	// Check, if set, sends an ICE check, and returns its number. Those count from one.
	Check func() uint32
	// Panicked, if set, is told of a panic that Contain has stopped, while its stack is still there.
	Panicked func(cause any)
	err      error
}

// Fail records why the connection cannot go on.
func (c *Conn) Fail(err error) { c.err = err }

// Err is why the connection cannot go on, or nil. The driver then ends it, and the client resumes.
func (c *Conn) Err() error { return c.err }

// Contain is deferred around the work for one client. If Panicked is set, a panic then ends only that client.
func (c *Conn) Contain() {
	if c.Panicked == nil {
		return
	}
	if cause := recover(); cause != nil {
		c.err = errPanicked
		c.Panicked(cause)
	}
}
