package linkaudit

import (
	"encoding/binary"

	"trunkline/internal/base/media"
	"trunkline/internal/base/wire"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
)

// Outcome says what the path did with a packet.
type Outcome uint8

// The outcomes.
const (
	Delivered  Outcome = iota
	Lost               // at random: the far side may still rebuild it from parity
	Overflowed         // the queue was full
	Cut                // nothing gets through this path just now
)

// Class sorts packets by their readable header.
type Class uint8

// The classes. Control is whatever is none of the others.
const (
	Control Class = iota
	Media
	Parity
	Probe
	// SingleParity claims to be parity over one packet, which would be a copy in disguise.
	SingleParity
)

// Crossing is one packet that a relay sent to another. It is plain data, so the crossings that
// several hosts saw can be merged in the order of At.
type Crossing struct {
	At       mono.Time    // when it entered the path
	Arrives  mono.Time    // when it left the path, or would have
	Header   media.Header // of Media; the trail is left out, since no check may trust it
	From, To uint16       // places in Scenario.Relays
	Bytes    uint16       // with its IP and UDP headers
	LinkSeq  uint16       // of Media, or the first that Parity combines
	Combined uint8        // by Parity
	Class    Class
	Outcome  Outcome
}

// Read fills in what the packet's readable bytes tell.
func (c *Crossing) Read(packet []byte) {
	c.Bytes, c.Class = uint16(len(packet)+netem.HeaderBytes), Control
	prefix, err := wire.ParsePrefix(packet)
	if err != nil {
		return
	}
	switch prefix.Type {
	case wire.Media:
		c.Class = Media
		// A header that does not parse stays zero, and so matches nothing that was sent.
		header, _ := wire.ParseMediaHeader(packet[wire.MediaStart:])
		c.Header = header.Header
		c.LinkSeq = binary.BigEndian.Uint16(packet[wire.PrefixSize:])
	case wire.FEC:
		c.Class = Parity
		header, err := wire.ParseFECHeader(packet[wire.PrefixSize:])
		c.LinkSeq, c.Combined = header.First, header.Count
		if err != nil || header.Count < 2 {
			c.Class = SingleParity
		}
	case wire.Probe:
		c.Class = Probe
	}
}

// reaches reports whether the far relay gets the packet, or may rebuild it.
func (o Outcome) reaches() bool { return o == Delivered || o == Lost }
