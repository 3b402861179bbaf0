package feedback

import (
	"encoding/binary"
	"math"
	"time"

	"trunkline/internal/sys/mono"
)

const (
	tick           = 250 * time.Microsecond // the unit of arrival times
	ticksReference = 256                    // the reference time counts 64 ms
	// maxReported keeps a report within 1,000 bytes, even if every packet takes two.
	maxReported = 400
	// maxPending bounds what a jump in sequence numbers can cost.
	maxPending = 4096
	// A number up to maxBehind back is a resend's, since a relay keeps half as many packets. One further back starts afresh.
	maxBehind = 16384
)

// A packet's status symbol.
const (
	notReceived = iota
	smallDelta
	largeDelta
)

// Arrivals collects arrival times for transport-wide congestion feedback
// (draft-holmer-rmcat-transport-wide-cc-extensions-01). The zero value is ready.
type Arrivals struct {
	// Missed, unless nil, is told each number that a report names as not received.
	Missed func(seq uint16)

	ticks   []int64 // of the packets from base on; zero for one that has not come
	base    uint16
	reports uint8
	started bool
}

// Record notes a packet's arrival. One that has already been reported as lost is ignored.
func (a *Arrivals) Record(seq uint16, at mono.Time) {
	if !a.started {
		a.started, a.base = true, seq
	}
	index := int(int16(seq - a.base))
	if index >= maxPending || index < -maxBehind {
		a.ticks, a.base, index = a.ticks[:0], seq, 0
	}
	if index < 0 {
		return
	}
	for len(a.ticks) <= index {
		a.ticks = append(a.ticks, 0)
	}
	if a.ticks[index] == 0 {
		a.ticks[index] = max(1, int64(at)/int64(tick))
	}
}

// Pending reports whether there is something to Append.
func (a *Arrivals) Pending() bool { return len(a.ticks) > 0 }

// Append appends one report, if any is Pending. A long backlog takes several.
func (a *Arrivals) Append(dst []byte, from, about uint32) []byte {
	if !a.Pending() {
		return dst
	}
	var reference int64
	for _, at := range a.ticks {
		if at != 0 {
			reference = at / ticksReference
			break
		}
	}
	var symbolSpace [maxReported]byte
	var deltaSpace [2 * maxReported]byte
	symbols, deltas := symbolSpace[:0], deltaSpace[:0]
	previous := reference * ticksReference
	for _, at := range a.ticks[:min(len(a.ticks), maxReported)] {
		if at == 0 {
			if a.Missed != nil {
				a.Missed(a.base + uint16(len(symbols)))
			}
			symbols = append(symbols, notReceived)
			continue
		}
		delta := at - previous
		if delta < math.MinInt16 || delta > math.MaxInt16 {
			break // the next report has a reference of its own
		}
		previous = at
		if delta >= 0 && delta <= math.MaxUint8 {
			symbols, deltas = append(symbols, smallDelta), append(deltas, byte(delta))
		} else {
			symbols, deltas = append(symbols, largeDelta), binary.BigEndian.AppendUint16(deltas, uint16(delta))
		}
	}

	start := len(dst)
	dst = begin(dst, formatTransportWide, typeTransport, from, about)
	dst = binary.BigEndian.AppendUint16(dst, a.base)
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(symbols)))
	dst = binary.BigEndian.AppendUint32(dst, uint32(reference)<<8|uint32(a.reports))
	dst = append(appendChunks(dst, symbols), deltas...)

	a.reports++
	a.base += uint16(len(symbols))
	a.ticks = a.ticks[:copy(a.ticks, a.ticks[len(symbols):])]
	return finish(dst, start)
}

// appendChunks writes symbols as runs where those are long, and else seven to a chunk.
func appendChunks(dst, symbols []byte) []byte {
	const perVector, twoBitVector = 7, 0xc000
	for len(symbols) > 0 {
		taken := 1
		for taken < len(symbols) && symbols[taken] == symbols[0] {
			taken++
		}
		chunk := uint16(symbols[0])<<13 | uint16(taken)
		if taken < min(perVector, len(symbols)) {
			chunk, taken = twoBitVector, min(perVector, len(symbols))
			for i, symbol := range symbols[:taken] {
				chunk |= uint16(symbol) << (12 - 2*i)
			}
		}
		dst, symbols = binary.BigEndian.AppendUint16(dst, chunk), symbols[taken:]
	}
	return dst
}
