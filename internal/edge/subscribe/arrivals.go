package subscribe

import (
	"encoding/binary"
	"time"

	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
)

// Transport-wide feedback (draft-holmer-rmcat-transport-wide-cc-extensions-01, section 3.1).
const (
	arrivalTick   = 250 * time.Microsecond
	referenceTick = 64 * time.Millisecond

	notReceived = 0
	smallDelta  = 1
	largeDelta  = 2
)

// remoteClock unwraps the 24-bit reference time of a client's reports.
type remoteClock struct{ reference int64 }

func (c *remoteClock) at(reference uint32) time.Duration {
	c.reference += int64(int32((reference-uint32(c.reference))<<8) >> 8)
	return time.Duration(c.reference) * referenceTick
}

// statusChunk is a run of one symbol, or a vector of 14 one-bit or 7 two-bit symbols.
type statusChunk uint16

func (c statusChunk) len() int {
	switch c >> 14 {
	case 2:
		return 14
	case 3:
		return 7
	default:
		return int(c & 0x1fff)
	}
}

func (c statusChunk) symbol(i int) statusChunk {
	switch c >> 14 {
	case 2:
		return c >> (13 - i) & 1
	case 3:
		return c >> (12 - 2*i) & 3
	default:
		return c >> 13 & 3
	}
}

// rest is the last run of numbers that packets went without. The client reports them all as lost.
type rest struct{ from, count uint16 }

// note takes each packet's number.
func (r *rest) note(number uint16, resting bool) {
	if number-r.from >= MostHistory || resting && number != r.from+r.count {
		*r = rest{from: number}
	}
	if resting {
		r.count++
	}
}

// leading returns how many of count numbers from first on are of the rest, before any other.
func (r *rest) leading(first uint16, count int) int {
	return max(0, min(count, int(r.count)-int(first-r.from)))
}

// ReceiveArrivals gives one report to the estimator.
func (sub *Subscriber) ReceiveArrivals(now mono.Time, report []byte) {
	if len(report) < transport.ArrivalsHeader || sub.wire.transportCC == 0 {
		return
	}
	number, count := binary.BigEndian.Uint16(report), int(binary.BigEndian.Uint16(report[2:]))
	rested := sub.rested.leading(number, count)
	sub.history.fetch(number+uint16(rested), count-rested)
	sub.mile.estimator.PrefetchReport(number+uint16(rested), count-rested)
	chunks, deltas := report[transport.ArrivalsHeader:], report[transport.ArrivalsHeader:]
	for covered := 0; covered < count; deltas = deltas[2:] {
		if len(deltas) < 2 {
			return
		}
		covered += statusChunk(binary.BigEndian.Uint16(deltas)).len()
	}
	at := sub.mile.clock.at(binary.BigEndian.Uint32(report[4:]) >> 8)
	for count = min(count, MostHistory); count > 0; chunks = chunks[2:] {
		chunk := statusChunk(binary.BigEndian.Uint16(chunks))
		symbols, skipped := min(chunk.len(), count), 0
		if chunk>>13 == notReceived {
			skipped = sub.rested.leading(number, symbols)
			number += uint16(skipped)
		}
		for i := skipped; i < symbols; i++ {
			symbol := chunk.symbol(i)
			switch {
			case symbol == smallDelta && len(deltas) >= 1:
				at, deltas = at+time.Duration(deltas[0])*arrivalTick, deltas[1:]
			case symbol == largeDelta && len(deltas) >= 2:
				at, deltas = at+time.Duration(int16(binary.BigEndian.Uint16(deltas)))*arrivalTick, deltas[2:]
			case symbol != notReceived:
				return
			}
			sub.noteArrival(now, number, symbol != notReceived, at)
			number++
		}
		count -= symbols
	}
	sub.mile.estimator.SetSkew(sub.scheduler.skews[sub.place].most())
	if sub.mile.estimator.Update(now) || sub.mile.mute {
		sub.ReviewSoon(now)
	}
	if sub.mile.estimator.Strained(now) || sub.mile.estimator.MeetsTransientQueues() {
		sub.vote()
	}
	sub.mile.setPace()
	sub.wake(sub.mile.estimator.NextProbe())
}

func (sub *Subscriber) noteArrival(now mono.Time, number uint16, arrived bool, at time.Duration) {
	sub.noteReported(now, number)
	r := sub.history.get(number)
	if arrived && r != nil && r.flags&onRTX != 0 {
		r.flags |= confirmed
	}
	if arrived && r != nil && r.flags&empty != 0 {
		sub.endChase(r)
	}
	if r != nil && r.flags&unnumbered != 0 {
		return
	}
	// The time of a packet that was sent twice under one number says nothing of the queue.
	if arrived && (r == nil || r.flags&repeated == 0) {
		sub.mile.estimator.Arrived(number, at)
		return
	}
	sub.mile.estimator.Lost(number)
	if r != nil && !arrived {
		sub.noteLoss(now, r, number)
	}
}
