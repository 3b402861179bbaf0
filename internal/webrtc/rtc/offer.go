package rtc

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/pion/sdp/v3"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

// Shape says which sections an offer has. Their MIDs count up from "0": video slots, audio slots, uplinks.
type Shape struct {
	VideoSlots, AudioSlots int
	Uplinks                []UplinkShape
	// Dates asks for the capture time of sound.
	Dates bool
}

// UplinkShape is one source that the client may send.
type UplinkShape struct {
	Codec media.Codec
	// Layers is 1 to 3. One layer has its SSRCs in the Section. Several have RIDs, and the sender picks the SSRCs.
	Layers int
}

// Offer is the client's side of the exchange. Use each for one connection.
type Offer struct {
	SDP string
	// UplinkMIDs are in the order of the Shape's Uplinks.
	UplinkMIDs []string

	credentials Credentials
	uplinks     []Section
}

// What our client offers.
var (
	offeredFormats = []Format{
		media.VP8:  {Codec: media.VP8, PayloadType: 96, RTX: 97},
		media.H264: {Codec: media.H264, PayloadType: 102, RTX: 103},
		media.Opus: {Codec: media.Opus, PayloadType: 111, RED: 63},
	}
	offeredParameters = map[uint8]string{
		102: "level-asymmetry-allowed=1;packetization-mode=1;profile-level-id=42e01f",
		111: "minptime=10;useinbandfec=1",
	}
	offeredExtensions = Extensions{MID: 1, RID: 2, RepairedRID: 3, TransportCC: 4, AudioLevel: 5, Origin: 6}
)

// The ids of two extensions which only video slots have, and of one which only audio slots have.
const copyID, colourID, captureTimeID = 7, 8, 9

// NewOffer makes an offer with fresh credentials.
func NewOffer(identity *Identity, shape Shape) (*Offer, error) {
	slots := shape.VideoSlots + shape.AudioSlots
	if min(shape.VideoSlots, shape.AudioSlots) < 0 || slots > MaxSlots || len(shape.Uplinks) > MaxUplinks || slots+len(shape.Uplinks) == 0 {
		return nil, fmt.Errorf("an offer needs a slot or an uplink, and has at most %d slots and %d uplinks", MaxSlots, MaxUplinks)
	}
	d := description{credentials: newCredentials(), fingerprint: identity.fingerprint, setup: "actpass", bundled: true, reducedSize: true}
	offer := &Offer{credentials: d.credentials}
	for range shape.VideoSlots {
		d.addSection(recvOnly, offeredFormats[:media.Opus])
	}
	for range shape.AudioSlots {
		if section := d.addSection(recvOnly, offeredFormats[media.Opus:]); shape.Dates {
			section.Extensions.CaptureTime = captureTimeID
		}
	}
	ssrcs := newSSRCSource(false)
	for _, uplink := range shape.Uplinks {
		if uplink.Codec > media.Opus || uplink.Layers < 1 || uplink.Layers > protocol.LayerCount {
			return nil, fmt.Errorf("an uplink needs a known codec and 1 to %d layers", protocol.LayerCount)
		}
		section := d.addSection(sendOnly, offeredFormats[uplink.Codec:][:1])
		if uplink.Layers == 1 {
			ssrcs.assign(section)
		} else {
			section.RIDs = []string{"l", "m", "h"}[:uplink.Layers]
		}
		offer.uplinks, offer.UplinkMIDs = append(offer.uplinks, *section), append(offer.UplinkMIDs, section.MID)
	}
	offer.SDP = d.write()
	return offer, nil
}

func (d *description) addSection(direction string, formats []Format) *Section {
	section := mediaSection{
		Section:    Section{MID: strconv.Itoa(len(d.sections)), Formats: formats, Extensions: offeredExtensions},
		name:       sdp.MediaName{Media: "video", Protos: []string{"UDP", "TLS", "RTP", "SAVPF"}},
		direction:  direction,
		parameters: offeredParameters,
	}
	for _, kind := range feedbackTypes {
		section.readFeedback("*", kind)
	}
	section.Audio = formats[0].Codec == media.Opus
	if section.Audio {
		section.name.Media = "audio"
	} else {
		section.Extensions.AudioLevel = 0
	}
	if direction == recvOnly && !section.Audio {
		section.Extensions.Copy, section.Extensions.Colour = copyID, colourID
	}
	if direction == recvOnly || section.Audio {
		section.Extensions.RID, section.Extensions.RepairedRID = 0, 0
	}
	d.sections = append(d.sections, section)
	return &d.sections[len(d.sections)-1].Section
}

// Accept reads the relay's answer. The Session has every uplink of the offer, in order.
func (o *Offer) Accept(answer string) (*Session, error) {
	d, err := readDescription(answer)
	if err != nil {
		return nil, fmt.Errorf("answer: %w", err)
	}
	session := &Session{
		Local:         o.credentials,
		Remote:        d.credentials,
		Fingerprint:   d.fingerprint,
		DTLSClient:    d.setup == "passive",
		Controlling:   true,
		Candidates:    d.candidates,
		TCPCandidates: d.tcpCandidates,
	}
	for _, section := range d.sections {
		offered := slices.Index(o.UplinkMIDs, section.MID)
		switch {
		case section.rejected:
		case section.direction == sendOnly && section.SSRC != 0:
			session.Slots = append(session.Slots, section.Section)
		case section.direction == recvOnly && offered == len(session.Uplinks):
			section.SSRC, section.RTXSSRC = o.uplinks[offered].SSRC, o.uplinks[offered].RTXSSRC
			session.Uplinks = append(session.Uplinks, section.Section)
		}
	}
	if len(session.Candidates) == 0 || len(session.Uplinks) != len(o.uplinks) {
		return nil, errors.New("answer: it has no UDP candidate, or rejects a sending section")
	}
	return session, nil
}
