package receive

import (
	"encoding/binary"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/internal/webrtc/feedback"
)

const (
	// feedbackInterval is 50 ms in libwebrtc, and comes out longer in Chromium. It follows the rate at which
	// the browser may send, so it is the same however little a viewer receives.
	feedbackInterval = 60 * time.Millisecond
	reportInterval   = time.Second
	// reportSilence is how long a slot is reported on after its last packet.
	reportSilence = 8 * time.Second
	// mostReportBytes leaves a datagram room for the longest transport-wide feedback.
	mostReportBytes = 256
)

// sendFeedback sends transport-wide feedback, behind the slots' reports that are due.
func (r *Receiver) sendFeedback(now mono.Time) {
	compound, active := r.room.rtcp[:0], r.arrivals.Pending()
	r.newsAt = mono.Never
	if active {
		r.newsAt = now
	}
	for i := range r.slots {
		s := &r.slots[i]
		if s.reportDue == 0 { // spread the slots over the interval
			s.reportDue = now.Add(reportInterval * time.Duration(i+1) / time.Duration(len(r.slots)))
		}
		active = active || now < s.reportUntil
		if now >= s.reportDue && len(compound) < mostReportBytes {
			compound = r.appendReport(compound, s, now)
		}
		if now < s.reportUntil {
			r.newsAt = min(r.newsAt, s.reportDue)
		}
	}
	compound = r.roundTrip.appendReference(compound, r.config.SSRC, now)
	for ; len(compound) > 0 || r.arrivals.Pending() && len(r.slots) > 0; compound = r.room.rtcp[:0] {
		r.config.Send(r.arrivals.Append(compound, r.config.SSRC, r.slots[0].ssrc))
	}
	// Counting from the deadline keeps the rate when the driver is a little late.
	r.feedbackDue = max(r.feedbackDue.Add(feedbackInterval), now.Add(feedbackInterval/2))
	if !active {
		r.feedbackDue = mono.Never
	}
}

// record counts a first transmission towards the slot's next report.
func (s *slot) record(view *rtpView, packet *Packet) {
	s.reception.Record(view.seq, view.timestamp, codec.ClockRate(packet.Codec), packet.At)
	s.reportUntil = packet.At.Add(reportSilence)
}

// appendReport appends a slot's receiver report, if it has lately had a packet. One also leads each request.
func (r *Receiver) appendReport(compound []byte, s *slot, now mono.Time) []byte {
	if now >= s.reportUntil {
		return compound
	}
	s.reportDue = now.Add(reportInterval)
	return s.reception.Append(compound, r.config.SSRC, s.ssrc, now)
}

// RequestKeyframes asks for a keyframe in every slot that has played.
func (r *Receiver) RequestKeyframes(now mono.Time) {
	for i := range r.slots {
		if r.slots[i].stream != nil && !r.slots[i].audio {
			r.sendPLI(&r.slots[i], now)
		}
	}
}

func (r *Receiver) sendPLI(s *slot, now mono.Time) {
	r.config.Send(feedback.AppendPLI(r.appendReport(r.room.rtcp[:0], s, now), r.config.SSRC, s.ssrc))
}

// HandleRTCP takes a decrypted compound packet, for its sender reports and echoes.
func (r *Receiver) HandleRTCP(data []byte, arrived mono.Time) {
	const senderReport, throughNTP = 200, 16
	for len(data) >= throughNTP {
		if index, repair := r.slotOf(binary.BigEndian.Uint32(data[4:])); data[1] == senderReport && index >= 0 && !repair {
			r.slots[index].reception.SenderReport(binary.BigEndian.Uint64(data[8:]), arrived)
		}
		r.roundTrip.note(data, arrived)
		data = data[min(len(data), 4+4*int(binary.BigEndian.Uint16(data[2:]))):]
	}
}
