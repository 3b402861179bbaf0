package congestion

import (
	"cmp"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// meter turns feedback into rates, delays and losses. It decides nothing, and all controllers read the same one.
type meter struct {
	history          history
	report           report
	baseline         baseline
	heardAt, updated mono.Time // when the first report was read, and the last
	skew             micros    // see SetSkew
	losses           lossCount
	jitter           jitter
	spacing          spacing
	waits            waits
	// mostTaken is the most bytes that have crossed at once.
	mostTaken int
}

// report sums up the feedback since the last Update.
type report struct {
	arrived, lost int
	fastest       sample
	fastestIndex  int64
	wait          micros        // the least of any of its packets
	span          time.Duration // since the last
}

// lossCount has the packets that reports have named lately, but for probes, and the lost ones among them.
type lossCount struct {
	named, missed float64
	latest, from  int64 // the newest packet reported lost, and the first of its run
}

// counts takes a packet that is reported lost, and says whether the smoothed loss counts it.
func (l *lossCount) counts(index int64) bool {
	if index != l.latest+1 {
		l.from = index
	}
	l.latest = index
	return index-l.from < longestBurst
}

// fade takes the time since the last report.
func (l *lossCount) fade(span time.Duration) {
	if l.named > lossPackets/2 {
		kept := max(1-float64(span)/float64(lossMemory), lossPackets/2/l.named)
		l.named, l.missed = l.named*kept, l.missed*kept
	}
}

// arrive returns the packet, or nil if it is no news. before is the one that it has come right after, or nil.
func (m *meter) arrive(seq uint16, at time.Duration) (packet, before *record) {
	h := &m.history
	index, ok := h.find(seq)
	if !ok || h.at(index).came() {
		return nil, nil
	}
	packet = h.at(index)
	if packet.fate == lost && !packet.probe {
		m.report.lost--
		m.losses.missed--
	} else if !packet.probe {
		m.losses.named++
	}
	follows := index == h.newest+1
	h.arrive(index, microsOf(at))
	if follows && index > h.oldest {
		before = h.at(index - 1)
		m.spacing.add(h, index)
	}
	if m.report.arrived == 0 || packet.delay()-m.report.fastest.delay < 0 {
		m.report.fastest, m.report.fastestIndex = sample{packet.delay(), packet.bytes}, index
	}
	m.report.arrived++
	return packet, before
}

// takeReport returns the feedback since it was last called, if that has named an arrival.
func (m *meter) takeReport(now mono.Time) (r report, ok bool) {
	r = m.report
	if r.arrived == 0 || m.history.newest < m.history.oldest {
		return r, false
	}
	m.report.arrived, m.report.lost = 0, min(0, r.lost) // losses that were taken back are carried over
	m.baseline.add(now, r.fastest)
	r.wait, r.span, m.updated = r.fastest.delay-m.baseline.delay, now.Sub(m.updated), now
	m.heardAt = cmp.Or(m.heardAt, now)
	m.losses.fade(r.span)
	return r, true
}

// SetSkew says how much later than the time given to Sent recent packets may have left. So much delay is no sign of a download.
func (m *meter) SetSkew(skew time.Duration) { m.skew = microsOf(skew) }

// Lost records that a report named a packet as missing.
func (m *meter) Lost(seq uint16) {
	index, ok := m.history.find(seq)
	if !ok || m.history.at(index).fate != unreported {
		return
	}
	packet := m.history.at(index)
	packet.fate = lost
	if packet.probe {
		return
	}
	m.losses.named, m.losses.missed = m.losses.named+1, m.losses.missed+1
	if m.losses.counts(index) {
		m.report.lost++
	}
}

// Heard reports whether the far end has reported any arrival.
func (m *meter) Heard() bool { return m.updated != 0 }

// AllLoss is the smoothed share of packets lost for any reason. It is for operators.
func (m *meter) AllLoss() float64 { return max(0, m.losses.missed) / max(1, m.losses.named) }

// SendRate is what was sent in the last historyBehind, or in as much of that as the longest history
// holds. It walks the history, so it is for inspection.
func (m *meter) SendRate(now mono.Time) units.Rate {
	h, bytes, span := &m.history, 0, historyBehind
	age := func(index int64) micros { return microsOf(time.Duration(now)) - h.at(index).sent }
	if h.next-h.oldest == maxHistory {
		span = max(millisecond, min(span, age(h.oldest)))
	}
	for index := h.next - 1; index >= h.oldest && age(index) < span; index-- {
		bytes += int(h.at(index).bytes)
	}
	return units.RateOf(bytes, span.duration())
}

// Unreported is how long ago the first packet left that is beyond all reported arrivals, or zero.
func (m *meter) Unreported(now mono.Time) time.Duration {
	h := &m.history
	if h.newest < h.oldest || h.newest+1 == h.next {
		return 0
	}
	return (microsOf(time.Duration(now)) - h.at(h.newest+1).sent).duration()
}
