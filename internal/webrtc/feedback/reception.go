package feedback

import (
	"encoding/binary"
	"time"

	"trunkline/internal/sys/mono"
)

// Reception keeps one stream's statistics for receiver reports (RFC 3550, appendix A).
// The zero value is ready.
type Reception struct {
	first, highest                 uint32 // extended sequence numbers
	received                       uint32
	expectedBefore, receivedBefore uint32 // at the last report
	timestamp, transit             uint32 // of the newest frame
	jitter                         uint32 // times 16
	senderReport                   uint32 // the middle of its NTP time
	senderReportAt                 mono.Time
}

// Record notes a packet that is not a repair. clockRate is in Hz, and a multiple of 1,000.
func (r *Reception) Record(seq uint16, timestamp uint32, clockRate int, at mono.Time) {
	r.received++
	first := r.received == 1
	if first {
		r.first, r.highest = uint32(seq), uint32(seq)
	} else if ahead := int16(seq - uint16(r.highest)); ahead > 0 {
		r.highest += uint32(ahead)
	} else {
		return
	}
	if !first && timestamp == r.timestamp {
		return // like browsers, count jitter by frames
	}
	transit := uint32(time.Duration(at).Microseconds()*int64(clockRate/1000)/1000) - timestamp
	if change := int32(transit - r.transit); !first {
		r.jitter += uint32(max(change, -change)) - (r.jitter+8)>>4
	}
	r.timestamp, r.transit = timestamp, transit
}

// SenderReport notes the NTP time of the stream's sender report, which lets its sender measure the round trip.
func (r *Reception) SenderReport(ntp uint64, at mono.Time) {
	r.senderReport, r.senderReportAt = uint32(ntp>>16), at
}

// SenderReportAt is when the last sender report came, or zero.
func (r *Reception) SenderReportAt() mono.Time { return r.senderReportAt }

// Pending reports whether a packet has come since the last report.
func (r *Reception) Pending() bool { return r.received != r.receivedBefore }

// Unreported counts the packets since the last report: those that were due, and those that came.
func (r *Reception) Unreported() (due, came uint32) {
	return r.highest - r.first + 1 - r.expectedBefore, r.received - r.receivedBefore
}

// Append appends a receiver report on the stream about, which must have had a packet.
func (r *Reception) Append(dst []byte, from, about uint32, now mono.Time) []byte {
	const maxLost = 1<<23 - 1
	expected := r.highest - r.first + 1
	lost := min(max(int32(expected-r.received), -maxLost), maxLost)
	var fraction, delay uint32
	if due, came := r.Unreported(); due > came {
		fraction = min((due-came)<<8/due, 255)
	}
	r.expectedBefore, r.receivedBefore = expected, r.received
	if r.senderReportAt != 0 {
		delay = uint32(now.Sub(r.senderReportAt).Seconds() * (1 << 16))
	}
	start := len(dst)
	dst = begin(dst, 1, typeReceiverReport, from, about)
	for _, word := range [...]uint32{fraction<<24 | uint32(lost)&0xffffff, r.highest, r.jitter >> 4, r.senderReport, delay} {
		dst = binary.BigEndian.AppendUint32(dst, word)
	}
	return finish(dst, start)
}
