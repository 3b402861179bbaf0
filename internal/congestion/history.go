package congestion

import (
	"time"

	"trunkline/internal/sys/mono"
)

// micros is a time in microseconds. Instants wrap, so only differences between them mean anything.
type micros int32

const millisecond micros = 1000

func microsOf(d time.Duration) micros { return micros(d / time.Microsecond) }

// within reports whether an instant is less than a span after another.
func (m micros) within(span, earlier micros) bool { return uint32(m-earlier) < uint32(span) }

func (m micros) duration() time.Duration { return time.Duration(m) * time.Microsecond }

type fate uint8

const (
	unreported fate = iota
	arrived
	overtaken // it arrived, but out of order, so its time says nothing about the queue
	lost
)

// record is one packet that was sent.
type record struct {
	sent    micros // on our clock
	arrival micros // on the far clock
	bytes   uint16
	fate    fate
	probe   bool
}

// delay is the one-way delay, plus the unknown offset between the clocks.
func (r *record) delay() micros { return r.arrival - r.sent }

func (r *record) came() bool { return r.fate == arrived || r.fate == overtaken }

const (
	minHistory = 64
	// restedHistory holds what an access link is usually sent between two rests. Its survey has needed ten times as much.
	restedHistory = 256
	// Packets are forgotten so many at a time, which saves waiting for memory at each one.
	forgetBlock = 16
	// maxHistory keeps 16-bit sequence numbers unambiguous.
	maxHistory = 1 << 15
	// historyBehind is how much is kept from before the newest arrival: a window, and some more.
	historyBehind = 450 * millisecond
	// historyAge is how long feedback is waited for.
	historyAge = 3000 * millisecond
)

// history is a ring of the packets that were sent last. It grows to fit the link's packet rate
// and round trip, and shrinks only when it starts afresh. Packets are numbered without wrapping.
type history struct {
	ring   []record // its length is a power of two
	oldest int64
	next   int64
	newest int64 // that has arrived; below oldest when none has
}

func (h *history) at(index int64) *record { return &h.ring[int(index)&(len(h.ring)-1)] }

// find returns the number of a packet that is still remembered.
func (h *history) find(seq uint16) (index int64, ok bool) {
	index = h.next - 1 - int64(uint16(h.next-1)-seq)
	return index, index >= h.oldest
}

func (h *history) add(now mono.Time, seq uint16, bytes int) *record {
	sent := microsOf(time.Duration(now))
	if uint16(h.next) != seq || h.ring == nil {
		h.skipTo(seq, sent)
	}
	return h.push(record{sent: sent, bytes: uint16(bytes)})
}

// skipTo passes over the numbers that were not used. After a long jump it starts afresh.
func (h *history) skipTo(seq uint16, sent micros) {
	if h.ring == nil {
		h.ring, h.newest = make([]record, minHistory), -1
	}
	if gap := int64(seq - uint16(h.next)); gap > minHistory {
		h.next += gap
		h.oldest = h.next
		if len(h.ring) > restedHistory {
			h.ring = make([]record, restedHistory)
		}
	}
	for uint16(h.next) != seq {
		h.push(record{sent: sent})
	}
}

func (h *history) push(packet record) *record {
	if h.next-h.oldest == int64(len(h.ring)) {
		if h.needs(h.oldest+forgetBlock-1, packet.sent) {
			h.grow()
		} else {
			h.oldest += forgetBlock
		}
	}
	slot := h.at(h.next)
	*slot = packet
	h.next++
	return slot
}

// arrive records a first arrival.
func (h *history) arrive(index int64, at micros) {
	packet := h.at(index)
	packet.fate, packet.arrival = arrived, at
	if index < h.newest {
		packet.fate = overtaken
		return
	}
	for i := h.newest; i >= h.oldest; i-- {
		if earlier := h.at(i); earlier.fate == arrived {
			if earlier.arrival-at <= 0 {
				break
			}
			earlier.fate = overtaken
		}
	}
	h.newest = index
}

func (h *history) needs(index int64, now micros) bool {
	sent := h.at(index).sent
	return (h.newest < h.oldest || h.at(h.newest).sent-sent < historyBehind) &&
		now-sent < historyAge && len(h.ring) < maxHistory
}

func (h *history) grow() {
	old := *h
	h.ring = make([]record, 2*len(old.ring))
	for i := h.oldest; i < h.next; i++ {
		*h.at(i) = *old.at(i)
	}
}
