package tunnel

import (
	"slices"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/feedback"
)

// A client sees only when a message's end arrives, and a proxy joins messages into TLS records. To a bandwidth estimator, which reads
// the spacing of packets, each probe would cross at no cost. So the relay dates the packets by the line's rate, as it shows over whole messages.
const (
	// Messages that arrive this close together came in one piece.
	together = 2 * time.Millisecond
	// A piece of leastSample bytes shows a rate. A busy page reads late, which only lowers that, so the best of a few within rateSpan counts.
	leastSample = 3 << 10
	rateSpan    = time.Second
	// The least delay is that of the last delaySpan, since clocks drift.
	delaySpan = 10 * time.Second
)

// message is one that has been sent, and not reported yet.
type message struct {
	at      mono.Time
	bytes   int
	packets int  // that are numbered
	asks    bool // for a report
}

// numbered is a packet with a transport-wide number, and where it ends in its message.
type numbered struct{ number, end uint16 }

// arrivals turns the times at which messages came into transport-wide feedback.
type arrivals struct {
	feedback.Arrivals
	unreported []message
	packets    []numbered // theirs, and those of the message that is being gathered

	// Times here are by the client's clock.
	dated    mono.Time // the last packet's
	pieces   [4]piece  // the newest, and the large ones before it
	delays   [2]time.Duration
	delaysAt mono.Time
}

// piece is bytes that crossed the line between two times.
type piece struct {
	from, to mono.Time
	bytes    int
}

func (p piece) rate() units.Rate {
	return units.RateOf(p.bytes, max(p.to.Sub(p.from), time.Microsecond))
}

// arrive takes the time of the oldest unreported message.
func (a *arrivals) arrive(at mono.Time) message {
	m, newest := a.unreported[0], &a.pieces[0]
	earliest := m.at.Add(a.noteDelay(at, at.Sub(m.at)))
	if at.Sub(newest.to) > together {
		if newest.bytes >= leastSample {
			copy(a.pieces[1:], a.pieces[:])
		}
		*newest = piece{from: max(newest.to, earliest)}
	}
	newest.to, newest.bytes = at, newest.bytes+m.bytes
	rate := a.rate()
	for _, p := range a.packets[:m.packets] {
		a.dated = max(a.dated, at.Add(-rate.Time(m.bytes-int(p.end))))
		a.Record(p.number, a.dated)
	}
	a.forget(m)
	return m
}

func (a *arrivals) forget(oldest message) {
	a.unreported, a.packets = slices.Delete(a.unreported, 0, 1), slices.Delete(a.packets, 0, oldest.packets)
}

// noteDelay returns the least lately.
func (a *arrivals) noteDelay(at mono.Time, delay time.Duration) time.Duration {
	switch age := at.Sub(a.delaysAt); {
	case age >= 2*delaySpan:
		a.delaysAt, a.delays = at, [2]time.Duration{delay, delay}
	case age >= delaySpan:
		a.delaysAt, a.delays = at, [2]time.Duration{delay, a.delays[0]}
	}
	a.delays[0] = min(a.delays[0], delay)
	return min(a.delays[0], a.delays[1])
}

// rate is the best that the latest pieces have shown.
func (a *arrivals) rate() units.Rate {
	best := max(1, a.pieces[0].rate())
	for _, p := range a.pieces[1:] {
		if a.pieces[0].to.Sub(p.to) < rateSpan {
			best = max(best, p.rate())
		}
	}
	return best
}
