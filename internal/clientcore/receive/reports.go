package receive

import (
	"encoding/binary"
	"time"

	"trunkline/internal/feedback"
	"trunkline/internal/mono"
	"trunkline/internal/units"
)

// The rates of feedback are libwebrtc's.
const (
	minFeedbackInterval = 50 * time.Millisecond
	maxFeedbackInterval = 250 * time.Millisecond
	feedbackShare       = 0.05 // of the bitrate
	feedbackBytes       = 68   // a typical report on the wire
	reportInterval      = time.Second
)

// pliInterval leaves the relay time to answer: it can ask a sender only once a second.
const pliInterval = 700 * time.Millisecond

func (r *Receiver) send(rtcp []byte) {
	r.rtcp = rtcp
	r.config.Send(rtcp)
}

// sendFeedback sends transport-wide feedback and, as a browser does, each slot's report by itself.
func (r *Receiver) sendFeedback(now mono.Time) {
	for r.arrivals.Pending() && len(r.slots) > 0 {
		r.send(r.arrivals.Append(r.rtcp[:0], r.config.SSRC, r.config.Slots[0].SSRC))
	}
	for i := range r.slots {
		s := &r.slots[i]
		if s.reportDue == 0 { // spread the slots over the interval
			s.reportDue = now.Add(reportInterval * time.Duration(i+1) / time.Duration(len(r.slots)))
		}
		if now >= s.reportDue && s.reception.Pending() {
			s.reportDue = now.Add(reportInterval)
			r.send(s.reception.Append(r.rtcp[:0], r.config.SSRC, r.config.Slots[i].SSRC, now))
		}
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
	if hook := r.playout.hooks.PLI; hook != nil {
		hook(s.index)
	}
	r.send(feedback.AppendPLI(r.rtcp[:0], r.config.SSRC, r.config.Slots[s.index].SSRC))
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
