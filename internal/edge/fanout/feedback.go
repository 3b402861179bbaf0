package fanout

import (
	"encoding/binary"
	"time"

	"trunkline/internal/edge/transport"
)

// Transport-wide feedback (draft-holmer-rmcat-transport-wide-cc-extensions-01, section 3.1).
const (
	arrivalTick   = 250 * time.Microsecond
	referenceTick = 64 * time.Millisecond

	notReceived = 0
	smallDelta  = 1
	largeDelta  = 2
)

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

// pause is the last run of numbers that packets went without. The viewer reports them all as lost.
type pause struct{ from, count uint16 }

// note takes each packet's number.
func (p *pause) note(number uint16, paused bool) {
	if number-p.from >= MostHistory || paused && number != p.from+p.count {
		*p = pause{from: number}
	}
	if paused {
		p.count++
	}
}

// leading returns how many of count numbers from first on are of the pause, before any other.
func (p *pause) leading(first uint16, count int) int {
	return max(0, min(count, int(p.count)-int(first-p.from)))
}

// PausedLately reports whether the Meter has missed some of the last packets.
func (w *Writer) PausedLately() bool { return w.pause.count > 0 }

// ReadFeedback gives one report to the Meter, and returns the last number that it names, and whether it was whole.
// notable is told of each packet of video that is lost, and of padding that has arrived on its Stream's own SSRC.
func (w *Writer) ReadFeedback(report []byte, notable func(packet Sent, arrived bool)) (last uint16, whole bool) {
	if len(report) < transport.ArrivalsHeader || !w.HasTWCC() {
		return 0, false
	}
	number, count := binary.BigEndian.Uint16(report), int(binary.BigEndian.Uint16(report[2:]))
	chunks, deltas := report[transport.ArrivalsHeader:], report[transport.ArrivalsHeader:]
	for covered := 0; covered < count; deltas = deltas[2:] {
		if len(deltas) < 2 {
			return 0, false
		}
		covered += statusChunk(binary.BigEndian.Uint16(deltas)).len()
	}
	w.reportTime += int64(int32((binary.BigEndian.Uint32(report[4:])>>8-uint32(w.reportTime))<<8) >> 8)
	at := time.Duration(w.reportTime) * referenceTick
	for count = min(count, MostHistory); count > 0; chunks = chunks[2:] {
		chunk := statusChunk(binary.BigEndian.Uint16(chunks))
		symbols, skipped := min(chunk.len(), count), 0
		if chunk>>13 == notReceived {
			skipped = w.pause.leading(number, symbols)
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
				return 0, false
			}
			if w.noteArrival(number, symbol != notReceived, at) {
				notable(w.sent(number), symbol != notReceived)
			}
			number++
		}
		count -= symbols
	}
	return number - 1, true
}

func (w *Writer) noteArrival(number uint16, arrived bool, at time.Duration) (notable bool) {
	var flags recordFlags
	r := w.history.get(number)
	if r != nil {
		if arrived && r.flags&onRTX != 0 {
			r.flags |= confirmed
		}
		flags = r.flags
	}
	switch {
	case flags&unnumbered != 0:
	case arrived && flags&repeated == 0:
		w.meter.Arrived(number, at)
	default: // the time of a packet that was sent twice under one number says nothing of the queue
		w.meter.Lost(number)
	}
	return arrived && flags&(empty|onRTX) == empty || !arrived && r != nil && flags&unnumbered == 0
}
