package edge

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

const (
	// soundStep is the usual length of a packet: 20 ms.
	soundStep = audioClockRate / 50
	// mostStray is how far a voice's timestamps may be from its slot's clock when a spell opens.
	mostStray = audioClockRate / 5
	// mostGap is the longest loss that is shown as one, so that the decoder conceals it.
	mostGap = 10
	// longestStep is such a loss of the longest packets, which have 120 ms.
	longestStep = mostGap * 6 * soundStep
)

// ear is an audio slot: one outgoing RTP stream, whose counters run on whatever voice it carries.
type ear struct {
	source      *source // the last that it carried
	incarnation uint32
	last        media.Seq
	opus        []byte    // of the last packet
	datedAt     mono.Time // when it had that
	had         *position // the client's, in that source

	ssrc                      uint32
	format                    Format
	seq                       uint16 // of the last packet
	timestamp, timestampShift uint32 // of the last packet, and from its source's
	clockOrigin               uint32
	packets, octets           uint32
}

func newEar(ssrc uint32, format Format, random *rand.Rand) ear {
	return ear{ssrc: ssrc, format: format, seq: uint16(random.IntN(1 << 15)), clockOrigin: random.Uint32()}
}

func (e *ear) clock(now mono.Time) uint32 {
	return e.clockOrigin + uint32(time.Duration(now).Microseconds()*(audioClockRate/1000)/1000)
}

// advance sets the counters for a packet, and reports whether it opens a spell of sound in this slot.
func (e *ear) advance(now mono.Time, src *source, packet *media.Packet, opens bool) bool {
	switched := src != e.source || packet.Incarnation != e.incarnation
	timestamp, clock := packet.Timestamp+e.timestampShift, e.clock(now)
	ticks := int32(timestamp - e.timestamp)
	leaps := ticks > longestStep && int32(timestamp-clock) > mostStray // which would leave the slot ahead for every later voice
	if switched || ticks <= 0 || leaps || opens && distance(timestamp, clock) > mostStray {
		timestamp = runOn(now, e.datedAt, clock, e.timestamp+soundStep)
		e.timestampShift = timestamp - packet.Timestamp
	}
	if step := packet.Seq - e.last; !switched && !opens && step > 1 && step <= mostGap {
		e.seq += uint16(step)
	} else {
		e.seq++
	}
	e.source, e.incarnation, e.last, e.timestamp, e.datedAt = src, packet.Incarnation, packet.Seq, timestamp, now
	return switched || opens
}

// queuedSound is a packet that has its place in an audio slot, and has yet to leave.
type queuedSound struct {
	*heard
	format          Format
	ssrc, timestamp uint32
	seq             uint16
	opens           bool
	earlier         codec.Earlier // empty unless it goes too
	size            int           // on the wire
}

// headerLen has room for every extension, so that a packet's size is known before it is written.
func (h *hearing) headerLen() int {
	if h.extensions.CaptureTime != 0 {
		return fixedHeader + 24
	}
	return fixedHeader + 16
}

// numberSound gives a packet its place in an audio slot.
func (c *Client) numberSound(now mono.Time, e *ear, h *heard) queuedSound {
	if e.source != h.source || !e.had.known(now) {
		c.forgetProgress(now)
		e.had = &c.progressOf(h.source.key.ID)[protocol.Low]
	}
	*e.had = position{origin: originOf(h.packet), at: now}
	earlier, follows := codec.Earlier{Payload: e.opus}, h.packet.Seq == e.last+1
	before := e.timestamp
	opens := e.advance(h.at, h.source, h.packet, h.sound.Opens)
	e.packets, e.octets = e.packets+1, e.octets+uint32(len(h.sound.Opus))
	e.opus, earlier.By = h.sound.Opus, e.timestamp-before
	headers := c.hearing.headerLen() + c.wire.overhead
	q := queuedSound{heard: h, format: e.format, ssrc: e.ssrc, timestamp: e.timestamp, seq: e.seq, opens: opens, size: headers + len(e.opus)}
	doubles := e.format.RED != 0 && !c.mile.limited && c.mile.estimator.Loss() >= codec.REDLoss
	if doubles && follows && !opens && earlier.Fits(e.opus, maxDatagram-headers) {
		q.earlier, q.size = earlier, q.size+codec.REDOverhead+len(earlier.Payload)
	}
	return q
}

// sendSound sends one packet. A resend would come too late to be played, so on a lossy line with room it carries the one before it too.
func (c *Client) sendSound(now mono.Time, q *queuedSound, padding int) {
	from, sound := q.packet, q.sound
	h := c.hearing
	padding = allowedPadding(q.size, padding, true)
	packet := c.link.Buffer()[:fixedHeader]
	packet[0], packet[1] = rtpVersion|rtpExtension|1, q.format.PayloadType
	if q.opens {
		packet[1] |= rtpMarker
	}
	binary.BigEndian.PutUint16(packet[2:], q.seq)
	binary.BigEndian.PutUint32(packet[4:], q.timestamp)
	binary.BigEndian.PutUint32(packet[8:], q.ssrc)
	binary.BigEndian.PutUint32(packet[12:], uint32(from.Source.ID))

	packet = append(packet, oneByteExtension>>8, oneByteExtension&0xff, 0, 0)
	var number uint16
	numbered := h.extensions.TransportCC != 0 && !c.mile.resting
	if numbered {
		number = c.history.add(&record{at: now})
		packet = binary.BigEndian.AppendUint16(append(packet, h.extensions.TransportCC<<4|1), number)
	}
	if id := h.extensions.AudioLevel; id != 0 {
		packet = append(packet, id<<4, byte(sound.Level))
	}
	if id := h.extensions.CaptureTime; id != 0 {
		if date := c.captureDate(now, q.source, from.Timestamp); date != 0 {
			packet = binary.BigEndian.AppendUint64(append(packet, id<<4|7), date)
		}
	}
	if id := h.extensions.Origin; id != 0 {
		packet = binary.BigEndian.AppendUint32(append(packet, id<<4|3), uint32(originOf(from)))
	}
	packet, rest := endExtension(append(packet, zeros[:h.headerLen()-len(packet)]...), padding)
	headerLen := len(packet)
	if q.earlier.Payload == nil {
		packet = append(packet, sound.Opus...)
	} else {
		packet[1] = q.format.RED
		packet = codec.AppendRED(packet, q.format.PayloadType, q.earlier, sound.Opus)
	}
	c.link.SendRTP(appendPadding(packet, rest), headerLen)

	bytes := q.size + padding + networkHeaders
	c.mile.pacer.Spend(now, bytes)
	if numbered {
		c.mile.estimator.Sent(now, number, bytes)
	}
}
