package rtc

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"trunkline/internal/base/media"
)

// Use says which protocol an offer came by.
type Use uint8

// The uses. WHIP only sends and WHEP only receives, each at most one video and one audio section.
const (
	Signalled Use = iota
	WHIP
	WHEP
)

// HostPort is a host name and a port.
type HostPort struct {
	Host string
	Port uint16
}

// Answerer is the relay's side of the exchange.
type Answerer struct {
	Identity *Identity
	UDP, TCP []netip.AddrPort // the relay's candidates, best first
	// These name the same sockets, for a client behind NAT64, whose resolver knows a way that no address shows.
	// One that cannot resolve a candidate ignores it (RFC 8839, section 5.1).
	NamedUDP, NamedTCP []HostPort
	Use                Use
	// PreferTCP leaves UDP out of the answer, if there is TCP.
	PreferTCP bool
}

// Answer makes slots of the offer's recvonly sections, and uplinks of those on which the client sends.
// Sections with no codec that we carry are rejected.
func (a Answerer) Answer(offer string) (*Session, string, error) {
	identity, candidates := a.Identity, a.UDP
	if len(candidates) == 0 {
		return nil, "", errors.New("the relay has no media address")
	}
	d, err := readDescription(offer)
	if err == nil && a.Use != Signalled {
		err = d.restrict(a.Use)
	}
	if err != nil {
		return nil, "", fmt.Errorf("offer: %w", err)
	}
	session := &Session{
		Local:       newCredentials(),
		Remote:      d.credentials,
		Fingerprint: d.fingerprint,
		// Where the client leaves it open, it starts: its hello can then follow its first check.
		DTLSClient:    d.setup == "passive",
		Candidates:    candidates,
		TCPCandidates: a.TCP,
	}
	ssrcs := newSSRCSource(true)
	for i := range d.sections {
		switch section := &d.sections[i]; {
		case section.rejected || section.direction == inactive:
			section.RIDs = nil
		case section.direction == recvOnly:
			section.direction, section.RIDs = sendOnly, nil
			section.Extensions.RID, section.Extensions.RepairedRID = 0, 0
			section.Extensions.declineTwoByte()
			section.stateFragments()
			ssrcs.assign(&section.Section)
			session.Slots = append(session.Slots, section.Section)
		case len(section.RIDs) > 0 && (section.Extensions.MID == 0 || section.Extensions.RID == 0):
			return nil, "", fmt.Errorf("offer: simulcast in section %q needs the mid and rid header extensions", section.MID)
		default:
			section.direction = recvOnly
			session.Uplinks = append(session.Uplinks, section.Section)
		}
	}
	if len(session.Slots) > MaxSlots || len(session.Uplinks) > MaxUplinks {
		return nil, "", fmt.Errorf("offer: more than %d receiving or %d sending sections", MaxSlots, MaxUplinks)
	}
	d.credentials, d.fingerprint, d.candidates, d.setup = session.Local, identity.fingerprint, candidates, "passive"
	d.answerer = a
	d.mixedForms = d.mixedForms && slices.ContainsFunc(session.Uplinks, func(copied Section) bool { return copied.Extensions.declineTwoByte() })
	if session.DTLSClient {
		d.setup = "active"
	}
	return session, d.write(), nil
}

// restrict holds an offer to one direction and one stream. A WHIP sender is refused whole rather than
// in part, so that it does not believe that it is seen (RFC 9725).
func (d *description) restrict(use Use) error {
	way := sendOnly
	if use == WHEP {
		way = recvOnly
	}
	taken := map[bool]bool{}
	for i := range d.sections {
		switch section := &d.sections[i]; {
		case len(section.Formats) == 0 && use == WHIP && section.name.Media != "application":
			return fmt.Errorf("section %q has no VP8, H.264 or Opus", section.MID)
		case section.rejected:
		case section.direction != way && section.direction != sendRecv:
			return fmt.Errorf("section %q is %s, and must be %s", section.MID, section.direction, way)
		case taken[section.Audio]:
			return errors.New("more than one video or one audio section")
		default:
			section.direction, taken[section.Audio] = way, true
		}
	}
	return nil
}

// stateFragments says that H.264 will come in mode 1, where the offer named no mode.
func (s *mediaSection) stateFragments() {
	for _, f := range s.Formats {
		if f.Codec == media.H264 && s.mode(f) == "" {
			s.parameters[f.PayloadType] = strings.TrimSuffix("packetization-mode=1;"+s.parameters[f.PayloadType], ";")
		}
	}
}
