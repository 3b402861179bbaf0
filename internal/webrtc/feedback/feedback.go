// Package feedback writes the RTCP that a receiver of RTP sends: NACKs, keyframe requests,
// receiver reports and transport-wide congestion feedback. It appends to the caller's buffer,
// where pion/rtcp would allocate for every packet.
package feedback

import (
	"encoding/binary"
	"time"

	"trunkline/internal/sys/mono"
)

// RTCP packet types and feedback formats (RFC 3550, RFC 4585).
const (
	typeReceiverReport  = 201
	typeTransport       = 205
	typePayloadSpecific = 206
	typeExtended        = 207

	formatNACK          = 1
	formatPLI           = 1
	formatFIR           = 4
	formatTransportWide = 15
)

// AppendPLI appends a keyframe request for the stream about.
func AppendPLI(dst []byte, from, about uint32) []byte {
	return finish(begin(dst, formatPLI, typePayloadSpecific, from, about), len(dst))
}

// AppendFIR appends a keyframe request for a sender that knows no PLI. number rises with each (RFC 5104).
func AppendFIR(dst []byte, from, about uint32, number uint8) []byte {
	request := binary.BigEndian.AppendUint32(begin(dst, formatFIR, typePayloadSpecific, from, 0), about)
	return finish(append(request, number, 0, 0, 0), len(dst))
}

// AppendReferenceTime appends an extended report whose echo will show the round trip (RFC 3611, section 4.4).
func AppendReferenceTime(dst []byte, from uint32, now mono.Time) []byte {
	const blockOfTwoWords = 4<<24 | 2
	report := begin(dst, 0, typeExtended, from, blockOfTwoWords)
	return finish(binary.BigEndian.AppendUint64(report, uint64(ShortTime(now))<<16), len(dst))
}

// ShortTime is an instant as such an echo states it: in 65,536ths of a second.
func ShortTime(at mono.Time) uint32 {
	return uint32(time.Duration(at)/time.Second<<16 + time.Duration(at)%time.Second<<16/time.Second)
}

// AppendNACK appends a request for the packets seqs, which are in order, of the stream about.
func AppendNACK(dst []byte, from, about uint32, seqs []uint16) []byte {
	start := len(dst)
	dst = begin(dst, formatNACK, typeTransport, from, about)
	for len(seqs) > 0 {
		first, following := seqs[0], uint16(0)
		for seqs = seqs[1:]; len(seqs) > 0 && seqs[0]-first-1 < 16; seqs = seqs[1:] {
			following |= 1 << (seqs[0] - first - 1)
		}
		dst = binary.BigEndian.AppendUint16(dst, first)
		dst = binary.BigEndian.AppendUint16(dst, following)
	}
	return finish(dst, start)
}

func begin(dst []byte, countOrFormat, packetType byte, from, about uint32) []byte {
	dst = append(dst, 0x80|countOrFormat, packetType, 0, 0)
	dst = binary.BigEndian.AppendUint32(dst, from)
	return binary.BigEndian.AppendUint32(dst, about)
}

// finish pads the packet that begins at start to whole words, and fills in its length.
func finish(dst []byte, start int) []byte {
	if padding := -(len(dst) - start) & 3; padding > 0 {
		dst[start] |= 0x20
		dst = append(dst, 0, 0, 0)[:len(dst)+padding]
		dst[len(dst)-1] = byte(padding)
	}
	binary.BigEndian.PutUint16(dst[start+2:], uint16((len(dst)-start)/4-1))
	return dst
}
