// Package tunnel carries a viewer's RTP and RTCP on its WebSocket, for a network that passes only HTTPS.
//
// A binary message is one or more packets, each after its length (RFC 4571). They are in the clear, since TLS protects them.
// There is no SDP, ICE or DTLS: the formats are fixed, and the client's first check opens the tunnel. A proxy takes seconds of
// media before TCP pushes back, so the client reports when each message came. That is all the feedback that it gives of its line.
package tunnel

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// The first byte of a packet that is not RTP or RTCP.
const (
	check        byte = iota // from the client, and echoed
	endOfMessage             // the client notes when it came
	askForReport             // the same, and it reports those times
	report                   // then the count of messages before these, and for each the client's clock in microseconds
	padding                  // then anything
)

const (
	lengthSize   = 2
	reportHeader = 3
	timeSize     = 4
)

func microsOf(at mono.Time) uint32 { return uint32(time.Duration(at).Microseconds()) }

// Slots' SSRCs count up from these.
const firstVideoSSRC, firstAudioSSRC = 1, 1001

var (
	videoFormats = map[string]rtc.Format{"VP8": {Codec: media.VP8, PayloadType: 96}, "H264": {Codec: media.H264, PayloadType: 102}}
	audioFormats = []rtc.Format{{Codec: media.Opus, PayloadType: 111}}

	videoExtensions = rtc.Extensions{Origin: 6, Copy: 7, Colour: 8}
	audioExtensions = rtc.Extensions{AudioLevel: 5, Origin: 6, CaptureTime: 9}
)

// ErrMalformed says that a message does not end with a whole packet.
var ErrMalformed = errors.New("a binary message must be whole packets, each after two bytes of its length")

// Session is what both ends take a Join to have agreed.
func Session(asked protocol.HTTPS) (*rtc.Session, error) {
	if min(asked.Slots, asked.Voices) < 0 || asked.Slots > rtc.MaxSlots || asked.Voices > protocol.MaxVoices {
		return nil, fmt.Errorf("https: slots must be 0 to %d, and voices 0 to %d", rtc.MaxSlots, protocol.MaxVoices)
	}
	var formats []rtc.Format
	for _, name := range asked.Codecs {
		if format, known := videoFormats[name]; known && !slices.Contains(formats, format) {
			formats = append(formats, format)
		}
	}
	if asked.Slots > 0 && len(formats) == 0 {
		return nil, errors.New(`https: slots need codecs, with "VP8" or "H264"`)
	}
	session := &rtc.Session{Tunnelled: true, Local: rtc.Credentials{Ufrag: "trunkline"}} // which is the streams' CNAME
	for i := range uint32(asked.Slots) {
		session.Slots = append(session.Slots, rtc.Section{SSRC: firstVideoSSRC + i, Formats: formats, Extensions: videoExtensions})
	}
	for i := range uint32(asked.Voices) {
		session.Slots = append(session.Slots, rtc.Section{SSRC: firstAudioSSRC + i, Audio: true, Formats: audioFormats, Extensions: audioExtensions})
	}
	return session, nil
}

// Append adds a packet to a message.
func Append(message, packet []byte) []byte {
	return append(binary.BigEndian.AppendUint16(message, uint16(len(packet))), packet...)
}

// Split hands over a message's packets, up to the first that is not whole.
func Split(message []byte, handle func(packet []byte)) error {
	for first := true; first || len(message) > 0; first = false {
		if len(message) < lengthSize {
			return ErrMalformed
		}
		end := lengthSize + int(binary.BigEndian.Uint16(message))
		if end == lengthSize || end > len(message) {
			return ErrMalformed
		}
		handle(message[lengthSize:end:end])
		message = message[end:]
	}
	return nil
}
