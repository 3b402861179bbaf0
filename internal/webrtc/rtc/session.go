// Package rtc is the WebRTC transport of both the relay and the Go client: the SDP exchange, ICE
// checks, the DTLS handshake and SRTP. The client always offers, and the relay is ICE-lite.
//
// It owns no socket. Packets go in through Conn.Receive and out through the caller's functions.
package rtc

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net/netip"

	"github.com/pion/dtls/v3/pkg/crypto/selfsign"

	"trunkline/internal/base/media"
)

// Limits on an offer, well above a 49-tile gallery with a stage and a few voices.
const (
	MaxSlots   = 128
	MaxUplinks = 8
)

// Session is what an offer and its answer agreed. Both ends get the same sections.
// It is not changed once made.
type Session struct {
	Local, Remote Credentials
	// Fingerprint is of the peer's certificate.
	Fingerprint Fingerprint
	// DTLSClient says that this end starts the handshake.
	DTLSClient bool
	// Controlling is true at the client, which sends the ICE checks.
	Controlling bool
	// Candidates are the relay's addresses for UDP.
	Candidates, TCPCandidates []netip.AddrPort
	// Slots carry media from the relay, and Uplinks carry it to the relay. Both are in the offer's order.
	Slots, Uplinks []Section
	// Tunnelled says that it was made by package tunnel, and has only slots.
	Tunnelled bool `json:"-"`
}

// Credentials are one end's ICE user name and password.
type Credentials struct{ Ufrag, Password string }

// Section is one accepted media section.
type Section struct {
	MID   string
	Audio bool
	// Formats are in the client's order of preference, and never empty. Do not change them: sections share them.
	Formats    []Format
	Extensions Extensions
	// SSRC and RTXSSRC are as the sending end announced them, or zero. A slot always has an SSRC, and
	// has an RTXSSRC if any of its formats has RTX. An uplink with RIDs has neither.
	SSRC, RTXSSRC uint32
	// RIDs name an uplink's simulcast layers, lowest first as far as their names tell. It is empty for a single layer.
	RIDs []string
	// Simulcast has the SSRC and RTX SSRC of each layer, where a=ssrc-group:SIM takes the place of RIDs.
	Simulcast [][2]uint32
	// OnlyFIR says that it offered ccm fir, and not nack pli.
	OnlyFIR bool
	// ParameterSets is the sprop-parameter-sets of its first format that has any.
	ParameterSets string
}

// Format is a codec and its payload types.
type Format struct {
	Codec       media.Codec
	PayloadType uint8
	RTX         uint8 // zero when resends have no payload type of their own
	RED         uint8 // that of redundant sound, or zero
}

// Extensions are the ids of RTP header extensions: 1 to 14 on a slot and to 255 on an uplink, or zero when not agreed.
type Extensions struct {
	MID, RID, RepairedRID, TransportCC, AudioLevel, Origin, Copy, Colour, Orientation, CaptureTime uint8
}

// Identity is a DTLS certificate. Any number of connections may share one.
type Identity struct {
	certificate tls.Certificate
	fingerprint Fingerprint
}

// NewIdentity makes a self-signed ECDSA certificate.
func NewIdentity() (*Identity, error) {
	certificate, err := selfsign.GenerateSelfSigned()
	if err != nil {
		return nil, fmt.Errorf("make a DTLS certificate: %w", err)
	}
	return &Identity{certificate: certificate, fingerprint: fingerprintOf(defaultHash, certificate.Certificate[0])}, nil
}

// newCredentials draws 60 bits of user name and 130 of password.
func newCredentials() Credentials { return Credentials{Ufrag: rand.Text()[:12], Password: rand.Text()} }

// ssrcSource hands out consecutive SSRCs from a random start, so those of one end never collide.
type ssrcSource uint32

// newSSRCSource keeps the client in the lower half of the range and the relay in the upper.
func newSSRCSource(relay bool) ssrcSource {
	var random [4]byte
	_, _ = rand.Read(random[:])
	start := 1<<16 + binary.BigEndian.Uint32(random[:])>>2
	if relay {
		start += 1 << 31
	}
	return ssrcSource(start)
}

// assign gives a section its SSRCs.
func (next *ssrcSource) assign(section *Section) {
	section.SSRC, section.RTXSSRC = uint32(*next), 0
	for _, format := range section.Formats {
		if format.RTX != 0 {
			section.RTXSSRC = section.SSRC + 1
		}
	}
	*next += 2
}
