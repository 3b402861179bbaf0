package edge

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// soundStep is the usual length of a packet: 20 ms.
	soundStep = audioClockRate / 50
	// mostStray is how far a voice's timestamps may be from its slot's clock when a spell opens.
	mostStray = audioClockRate / 5
	// mostGap is the longest loss that is shown as one, so that the decoder conceals it.
	mostGap = 10
)

// ear is an audio slot: one outgoing RTP stream, whose counters run on whatever voice it carries.
type ear struct {
	source      *source // the last that it carried
	incarnation uint32
	last        media.Seq
	had         *position // the client's, in that source

	ssrc                      uint32
	seq                       uint16 // of the last packet
	timestamp, timestampShift uint32 // of the last packet, and from its source's
	clockOrigin               uint32
	packets, octets           uint32
}

func newEar(ssrc uint32, random *rand.Rand) ear {
	return ear{ssrc: ssrc, seq: uint16(random.IntN(1 << 15)), clockOrigin: random.Uint32()}
}

func (e *ear) clock(now mono.Time) uint32 {
	return e.clockOrigin + uint32(time.Duration(now).Microseconds()*(audioClockRate/1000)/1000)
}

// advance sets the counters for a packet, and reports whether it opens a spell of sound in this slot.
func (e *ear) advance(now mono.Time, src *source, packet *media.Packet, opens bool) bool {
	switched := src != e.source || packet.Incarnation != e.incarnation
	timestamp, clock := packet.Timestamp+e.timestampShift, e.clock(now)
	if switched || int32(timestamp-e.timestamp) <= 0 || opens && distance(timestamp, clock) > mostStray {
		if timestamp = clock; e.source != nil && e.timestamp+soundStep-clock < audioClockRate {
			timestamp = e.timestamp + soundStep
		}
		e.timestampShift = timestamp - packet.Timestamp
	}
	if step := packet.Seq - e.last; !switched && !opens && step > 1 && step <= mostGap {
		e.seq += uint16(step)
	} else {
		e.seq++
	}
	e.source, e.incarnation, e.last, e.timestamp = src, packet.Incarnation, packet.Seq, timestamp
	return switched || opens
}

// sendSound sends one packet, once. A resend would come too late to be played.
func (c *Client) sendSound(now mono.Time, e *ear, src *source, from *media.Packet, sound media.Sound) {
	if e.source != src || !e.had.known(now) {
		c.forgetProgress(now)
		e.had = &c.progressOf(src.key.ID)[protocol.Low]
	}
	*e.had = position{origin: originOf(from), at: now}

	h := c.hearing
	packet := c.link.Buffer()[:fixedHeader]
	packet[0], packet[1] = rtpVersion|rtpExtension|1, h.payloadType
	if e.advance(now, src, from, sound.Opens) {
		packet[1] |= rtpMarker
	}
	binary.BigEndian.PutUint16(packet[2:], e.seq)
	binary.BigEndian.PutUint32(packet[4:], e.timestamp)
	binary.BigEndian.PutUint32(packet[8:], e.ssrc)
	binary.BigEndian.PutUint32(packet[12:], uint32(from.Source.ID))

	packet = append(packet, oneByteExtension>>8, oneByteExtension&0xff, 0, 0)
	var number uint16
	if id := h.extensions.TransportCC; id != 0 {
		number = c.history.add(&record{at: now})
		packet = binary.BigEndian.AppendUint16(append(packet, id<<4|1), number)
	}
	if id := h.extensions.AudioLevel; id != 0 {
		packet = append(packet, id<<4, byte(sound.Level))
	}
	if id := h.extensions.CaptureTime; id != 0 {
		if date := c.captureDate(now, src, from.Timestamp); date != 0 {
			packet = binary.BigEndian.AppendUint64(append(packet, id<<4|7), date)
		}
	}
	if id := h.extensions.Origin; id != 0 {
		packet = binary.BigEndian.AppendUint32(append(packet, id<<4|3), uint32(originOf(from)))
	}
	for len(packet)%4 != 0 {
		packet = append(packet, 0)
	}
	headerLen := len(packet)
	packet[fixedHeader+3] = byte((headerLen-fixedHeader)/4 - 1)

	bytes := headerLen + len(sound.Opus) + c.wire.overhead + networkHeaders
	c.link.SendRTP(append(packet, sound.Opus...), headerLen)
	e.packets, e.octets = e.packets+1, e.octets+uint32(len(sound.Opus))
	if c.mile.pacer.Spend(now, bytes); h.extensions.TransportCC != 0 {
		c.mile.estimator.Sent(now, number, bytes)
	}
}
