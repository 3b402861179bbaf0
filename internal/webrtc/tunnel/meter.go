package tunnel

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// Package congestion reads loss and the spacing of packets. TCP hides the first, and a proxy's records and each stall undo the second.
// What stays true is that so many bytes were sent at one time, and had come by another. So a tunnel has a meter of its own.
const (
	// The line is full once all that came over fullSpan has waited for longQueue. A stall is no such sign,
	// so the span must also be fullGaps times its longest silence, or else surelyFull.
	longQueue, fullSpan, surelyFull = 100 * time.Millisecond, 150 * time.Millisecond, 500 * time.Millisecond
	fullGaps                        = 4
	// Messages that come this close together crossed before the first of them came.
	together = 2 * time.Millisecond
	// A rate is proved with this much taken off the bytes, and added to the time, since the least delay is that of some message.
	unsureBytes, unsureTime = 1200, 3 * time.Millisecond
	// Nothing is proved for so long after the least delay has fallen, since a queue may still be draining.
	settling = 300 * time.Millisecond
	// The least delay is that of the last delaySpan or two, since clocks drift. The best rate is that of proofSpan or two.
	delaySpan, proofSpan = 10 * time.Second, 2 * time.Second
	// A line that proves wideRate has no limit any more.
	wideRate, leastRate = 16 * units.Mbps, 50 * units.Kbps

	// A limited line is probed with probeTime of its capacity, every probeGap, or again at once after a gain.
	probeTime, probeGap   = 100 * time.Millisecond, 2 * time.Second
	leastProbe, mostProbe = 4 << 10, 64 << 10
	gain                  = 1.25
)

// meter measures a tunnel's line. Its times are by the client's clock, unless they are of sending.
type meter struct {
	capacity units.Rate // zero until the line has been full
	proved   units.Rate // lately
	probeAt  mono.Time  // by the relay's clock

	last, unsureUntil mono.Time
	busy, queued      span // since the line was last idle, and since a message last came promptly
	speeds            peak // delays, negated
	proofs            peak
}

// span is bytes that have crossed since a time.
type span struct {
	from    mono.Time
	bytes   int
	silence time.Duration // the longest
}

// arrive takes each message, in order.
func (m *meter) arrive(sent, at mono.Time, bytes int) {
	if m.last != 0 && time.Duration(int64(sent-at)-m.speeds.best()) > unsureTime {
		m.unsureUntil = at.Add(settling)
	}
	earliest := sent - mono.Time(m.speeds.add(at, int64(sent-at), delaySpan))
	if earliest >= m.last {
		m.busy = span{from: earliest}
	}
	m.queued.silence = max(m.queued.silence, at.Sub(m.last))
	m.last, m.busy.bytes = at, m.busy.bytes+bytes
	proof := units.RateOf(max(0, m.busy.bytes-unsureBytes), at.Sub(m.busy.from)+unsureTime)
	if at < m.unsureUntil {
		proof = 0
	}
	m.proved = units.Rate(m.proofs.add(at, int64(proof), proofSpan))

	m.queued.bytes += bytes
	switch waited := at.Sub(earliest) >= longQueue; {
	case !waited:
		m.queued = span{}
	case m.queued.from < m.busy.from || at.Sub(m.queued.from) < together:
		m.queued = span{from: at}
	case at.Sub(m.queued.from) >= min(max(fullSpan, fullGaps*m.queued.silence), surelyFull):
		m.capacity = max(leastRate, units.RateOf(m.queued.bytes, at.Sub(m.queued.from)))
		m.proved, m.proofs = m.capacity, peak{at, int64(m.capacity), 0}
		m.busy, m.queued, m.probeAt = m.queued, span{from: at}, sent.Add(probeGap)
		return
	}
	switch {
	case m.capacity == 0 || proof <= m.capacity:
	case proof >= wideRate:
		m.capacity = 0
	case proof > m.capacity.Times(gain):
		m.capacity, m.probeAt = proof, 0
	default:
		m.capacity = proof
	}
}

// probe reports whether an empty message is due, which shows the least delay, and how many bytes of padding follow it.
func (m *meter) probe(now mono.Time) (bytes int, due bool) {
	if now < m.probeAt {
		return 0, false
	}
	m.probeAt = now.Add(probeGap)
	if m.capacity != 0 {
		bytes = min(max(m.capacity.Bytes(probeTime), leastProbe), mostProbe)
	}
	return bytes, true
}

// peak is the highest value of the last one or two spans.
type peak struct {
	since          mono.Time
	latest, former int64
}

func (p *peak) add(at mono.Time, value int64, span time.Duration) int64 {
	switch age := at.Sub(p.since); {
	case age >= 2*span:
		*p = peak{at, value, value}
	case age >= span:
		*p = peak{at, value, p.latest}
	}
	p.latest = max(p.latest, value)
	return p.best()
}

func (p *peak) best() int64 { return max(p.latest, p.former) }
