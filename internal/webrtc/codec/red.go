package codec

import (
	"encoding/binary"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
)

// Redundant audio (RFC 2198): a header of four bytes for each earlier packet, one byte for the present one, and then their payloads.
const (
	redMore         = 0x80
	redLengthBits   = 10
	redMostEarlier  = 1 << 14
	redLongestBlock = 1<<redLengthBits - 1

	// REDOverhead is what AppendRED adds to the two payloads.
	REDOverhead = 5
	// REDLoss is the least loss that is worth sending sound twice.
	REDLoss = 0.002
)

// Earlier is the packet of sound before another, and by how much its timestamp is lower.
type Earlier struct {
	Payload []byte
	By      uint32
}

// Fits reports whether e can go with a payload, within a size.
func (e Earlier) Fits(payload []byte, size int) bool {
	return len(e.Payload) > 0 && len(e.Payload) <= redLongestBlock && e.By < redMostEarlier && REDOverhead+len(e.Payload)+len(payload) <= size
}

// Adjacent reports whether e is the packet just before: no other fits between its end and the present one.
// RFC 2198 lets a sender repeat any earlier packet, and gives it no sequence number.
func (e Earlier) Adjacent() bool {
	const shortestOpus = 120 // 2.5 ms
	return len(e.Payload) > 0 && e.By > 0 && int64(e.By) < opus.PacketDuration2(e.Payload)+shortestOpus
}

// AppendRED appends a payload together with an Earlier one that Fits.
func AppendRED(dst []byte, payloadType uint8, earlier Earlier, payload []byte) []byte {
	dst = binary.BigEndian.AppendUint32(dst, uint32(redMore|payloadType)<<24|earlier.By<<redLengthBits|uint32(len(earlier.Payload)))
	return append(append(append(dst, payloadType), earlier.Payload...), payload...)
}

// ParseRED returns the present payload and the last of the earlier ones, if any. Both are empty if red is malformed.
func ParseRED(red []byte) (earlier Earlier, payload []byte) {
	from, to := 0, 0
	for ; len(red) > 4 && red[0]&redMore != 0; red = red[4:] {
		header := binary.BigEndian.Uint32(red)
		from, to, earlier.By = to, to+int(header&redLongestBlock), header>>redLengthBits%redMostEarlier
	}
	if len(red) <= to || red[0]&redMore != 0 {
		return Earlier{}, nil
	}
	earlier.Payload = red[1:][from:to]
	return earlier, red[1+to:]
}
