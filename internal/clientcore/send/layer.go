// Package send turns a client's payloads into simulcast RTP, and answers the feedback for it.
// It does no I/O. A Sender lasts for the whole session, and is opened on each connection.
package send

import (
	"encoding/binary"
	"time"

	"trunkline/internal/sys/mono"
)

const (
	// historyLen is a power of two. It is about three seconds of a 1.5 Mbps layer.
	historyLen = 512
	// maxHistoryLen is what it grows to behind a keyframe that does not fit. That is 4 MiB.
	maxHistoryLen = 4096
	// historySpan is how long a packet is worth repairing.
	historySpan = 1500 * time.Millisecond
	// resendGap keeps a duplicated NACK from costing two repairs.
	resendGap = 5 * time.Millisecond
)

// Uplink is what a connection negotiated for one track.
type Uplink struct {
	MID              string
	PayloadType, RTX uint8 // with no RTX there are no repairs and no congestion control
	RED              uint8 // the payload type of redundant sound, or zero
	// The ids of the header extensions, or zero.
	MIDID, RIDID, RepairedRIDID, TransportSeqID, LevelID uint8
	// Layers are lowest first.
	Layers []Encoding
}

// Encoding names one layer on one connection. RID is empty without simulcast.
type Encoding struct {
	RID           string
	SSRC, RTXSSRC uint32
}

// layer is one RTP stream.
type layer struct {
	next, nextRepair uint16
	unsent           uint16 // the oldest packet that waits for the pacer, or next
	open             bool   // it has had a keyframe since the connection opened, or since it was shed
	shed             bool   // the uplink has no room for it
	history          []sentPacket
	offered          meter
	keyframe         keyframe
	sound            []byte // a microphone's last packet

	// For sender reports.
	packets, bytes uint32
	timestamp      uint32
	timestampAt    mono.Time
}

type sentPacket struct {
	payload      []byte
	at, resentAt mono.Time // at is when it was written, and then sent. It is zero for one that was dropped unsent.
	timestamp    uint32
	seq          uint16
	last, key    bool
}

func (l *layer) packet(seq uint16) *sentPacket { return &l.history[int(seq)&(len(l.history)-1)] }

// makeRoom reports whether another packet can wait.
func (l *layer) makeRoom() bool {
	if int(l.next-l.unsent) < len(l.history) {
		return true
	}
	if len(l.history) == maxHistoryLen || !l.sendingKeyframe() {
		return false
	}
	full := l.history
	l.history = make([]sentPacket, 2*len(full))
	for _, packet := range full {
		*l.packet(packet.seq) = packet
	}
	return true
}

// restart drops what waits, and sends nothing more until a keyframe.
func (l *layer) restart() {
	for ; l.unsent != l.next; l.unsent++ {
		l.packet(l.unsent).at = 0
	}
	l.open, l.keyframe.leavingSince = false, 0
}

// sent returns a packet that has left and is still worth repairing, or nil. The last picture of a layer that rests stays so.
func (l *layer) sent(seq uint16) *sentPacket {
	packet := l.packet(seq)
	if packet.seq != seq || packet.at == 0 || l.timestampAt.Sub(packet.at) > historySpan || int16(seq-l.unsent) >= 0 {
		return nil
	}
	return packet
}

// header is the fields of an RTP header that vary within a track.
type header struct {
	rid               string
	ssrc, timestamp   uint32
	seq, transportSeq uint16
	payloadType       uint8
	ridID, level      uint8
	marker            bool
	padded            bool
}

// appendHeader names the section and the layer in every packet, so that losing the first ones costs nothing.
func (u *Uplink) appendHeader(dst []byte, h header) []byte {
	const versionAndExtension, padded, marker, oneByteExtensions = 0x90, 0x20, 0x80, 0xbede
	flags := byte(versionAndExtension)
	if h.padded {
		flags |= padded
	}
	if h.marker {
		h.payloadType |= marker
	}
	dst = append(dst, flags, h.payloadType)
	dst = binary.BigEndian.AppendUint16(dst, h.seq)
	dst = binary.BigEndian.AppendUint32(dst, h.timestamp)
	dst = binary.BigEndian.AppendUint32(dst, h.ssrc)
	dst = binary.BigEndian.AppendUint32(dst, oneByteExtensions<<16)
	start := len(dst)
	dst = appendExtension(dst, u.MIDID, u.MID)
	dst = appendExtension(dst, h.ridID, h.rid)
	dst = appendExtension(dst, u.TransportSeqID, []byte{byte(h.transportSeq >> 8), byte(h.transportSeq)})
	dst = appendExtension(dst, u.LevelID, []byte{h.level})
	for (len(dst)-start)%4 != 0 {
		dst = append(dst, 0)
	}
	binary.BigEndian.PutUint16(dst[start-2:], uint16((len(dst)-start)/4))
	return dst
}

func appendExtension[T string | []byte](dst []byte, id uint8, value T) []byte {
	if id == 0 || len(value) == 0 {
		return dst
	}
	return append(append(dst, id<<4|byte(len(value)-1)), value...)
}
