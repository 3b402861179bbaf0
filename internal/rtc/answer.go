package rtc

import (
	"errors"
	"fmt"
	"net/netip"
)

// Answer is the relay's side of the exchange. The offer's recvonly sections become slots, and those
// on which the client sends become uplinks. Sections with no codec that we carry are rejected.
func Answer(identity *Identity, offer string, candidates []netip.AddrPort) (*Session, string, error) {
	if len(candidates) == 0 {
		return nil, "", errors.New("the relay has no media address")
	}
	d, err := readDescription(offer)
	if err != nil {
		return nil, "", fmt.Errorf("offer: %w", err)
	}
	session := &Session{
		Local:       newCredentials(),
		Remote:      d.credentials,
		Fingerprint: d.fingerprint,
		// Where the client leaves it open, it starts: its hello can then follow its first check.
		DTLSClient: d.setup == "passive",
		Candidates: candidates,
	}
	ssrcs := newSSRCSource(true)
	for i := range d.sections {
		switch section := &d.sections[i]; {
		case section.rejected || section.direction == inactive:
			section.RIDs = nil
		case section.direction == recvOnly:
			section.direction, section.RIDs = sendOnly, nil
			section.Extensions.RID, section.Extensions.RepairedRID = 0, 0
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
	if session.DTLSClient {
		d.setup = "active"
	}
	return session, d.write(), nil
}
