package receive

import (
	"encoding/binary"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/feedback"
)

// The rates of feedback are libwebrtc's. Its least interval is 50 ms, which in Chromium comes out as 60.
const (
	minFeedbackInterval = 60 * time.Millisecond
	maxFeedbackInterval = 250 * time.Millisecond
	feedbackShare       = 0.05 // of the bitrate
	feedbackBytes       = 68   // a typical report on the wire
	reportInterval      = time.Second
	// mostReportBytes leaves a datagram room for the longest transport-wide feedback.
	mostReportBytes = 256
)

// pliInterval leaves the relay time to answer: it can ask a sender only once a second.
const pliInterval = 700 * time.Millisecond

func (r *Receiver) send(rtcp []byte) {
	r.rtcp = rtcp
	r.config.Send(rtcp)
}

// sendFeedback sends transport-wide feedback, behind the slots' reports that are due.
func (r *Receiver) sendFeedback(now mono.Time) {
	compound := r.rtcp[:0]
	for i := range r.slots {
		s := &r.slots[i]
		if s.reportDue == 0 { // spread the slots over the interval
			s.reportDue = now.Add(reportInterval * time.Duration(i+1) / time.Duration(len(r.slots)))
		}
		if now >= s.reportDue && s.reception.Pending() && len(compound) < mostReportBytes {
			s.reportDue = now.Add(reportInterval)
			compound = s.reception.Append(compound, r.config.SSRC, r.config.Slots[i].SSRC, now)
		}
	}
	for ; len(compound) > 0 || r.arrivals.Pending() && len(r.slots) > 0; compound = r.rtcp[:0] {
		r.send(r.arrivals.Append(compound, r.config.SSRC, r.config.Slots[0].SSRC))
	}
	if r.bytes == 0 {
		r.feedbackDue = mono.Never
		return
	}
	allowed := max(1, units.RateOf(r.bytes, now.Sub(r.feedbackFrom)).Times(feedbackShare))
	r.feedbackEvery = min(max(allowed.Time(feedbackBytes), minFeedbackInterval), maxFeedbackInterval)
	// Counting from the deadline keeps the rate when the driver is a little late.
	r.feedbackDue = max(r.feedbackDue.Add(r.feedbackEvery), now.Add(r.feedbackEvery/2))
	r.bytes, r.feedbackFrom = 0, now
}

func (r *Receiver) askIfBroken(s *slot, now mono.Time) {
	if s.broken && now.Sub(s.pliAt) >= pliInterval+r.roundTrip {
		s.broken, s.pliAt = false, now
		r.sendPLI(s)
	}
}

// RequestKeyframes asks for a keyframe in every slot that has played.
func (r *Receiver) RequestKeyframes() {
	for i := range r.slots {
		if r.slots[i].stream != nil {
			r.sendPLI(&r.slots[i])
		}
	}
}

func (r *Receiver) sendPLI(s *slot) {
	r.send(feedback.AppendPLI(r.rtcp[:0], r.config.SSRC, s.ssrc))
}

// HandleRTCP takes a decrypted compound packet, for its sender reports.
func (r *Receiver) HandleRTCP(data []byte, arrived mono.Time) {
	const senderReport, throughNTP = 200, 16
	for len(data) >= throughNTP {
		if index, repair := r.slotOf(binary.BigEndian.Uint32(data[4:])); data[1] == senderReport && index >= 0 && !repair {
			r.slots[index].reception.SenderReport(binary.BigEndian.Uint64(data[8:]), arrived)
		}
		data = data[min(len(data), 4+4*int(binary.BigEndian.Uint16(data[2:]))):]
	}
}
