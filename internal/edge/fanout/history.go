package fanout

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/preload"
	"trunkline/internal/webrtc/codec"
)

const (
	// HistorySpan is how long a packet can be asked for again.
	HistorySpan = 900 * time.Millisecond
	// A history is kept in pages of pageLen records. Up to slowPages are kept for twice HistorySpan.
	pageLen   = 32
	slowPages = 8
	// MostHistory is how many packets it holds at most.
	MostHistory = 8192
)

// record is all that is needed to build a packet, and to build it again byte for byte.
type record struct {
	packet     *media.Packet // nil for sound
	at         mono.Time
	timestamp  uint32
	seq        uint16
	pictureID  uint16
	padding    uint16
	descriptor codec.VP8
	tl0        uint8
	stream     uint8
	flags      recordFlags
}

type recordFlags uint8

const (
	onRTX      recordFlags = 1 << iota // sent on the RTX stream
	empty                              // padding alone; packet only names its source and codec
	repeated                           // sent again under the same transport-wide number
	unnumbered                         // its transport-wide number is left out
	// The bits above count resends.
	oneResend
	// A record on RTX is never resent itself, so there the bit says that the viewer has reported it.
	confirmed = oneResend
)

// history is what a viewer was last sent, by transport-wide sequence number.
type history struct {
	pages []*page // the oldest first
	held  int     // records, up to next
	next  uint16
}

// page has the numbers from a multiple of pageLen on.
type page [pageLen]record

// add stores a record under the next number, and returns that.
func (h *history) add(r *record) uint16 {
	if h.next%pageLen == 0 || h.held == 0 {
		h.turnPage(r.at)
	}
	h.pages[len(h.pages)-1][h.next%pageLen] = *r
	h.next++
	h.held++
	return h.next - 1
}

// turnPage begins a page, which is the oldest if that is of no more use.
func (h *history) turnPage(now mono.Time) {
	next := h.dropPage(now)
	if next == nil {
		next = new(page)
	}
	h.pages = append(h.pages, next)
}

// dropPage takes the oldest page out if it has expired, and otherwise returns nil.
func (h *history) dropPage(now mono.Time) *page {
	if h.held == 0 {
		return nil
	}
	oldest, span := h.pages[0], HistorySpan
	if len(h.pages) <= slowPages {
		span *= 2
	}
	later := max(0, (len(h.pages)-2)*pageLen+int((h.next-1)%pageLen)+1)
	if now.Sub(oldest[(h.next-1-uint16(later))%pageLen].at) <= span && h.held < MostHistory {
		return nil
	}
	h.pages, h.held = slices.Delete(h.pages, 0, 1), later
	return oldest
}

// pageOf and at take a number that is held.
func (h *history) pageOf(number uint16) *page {
	return h.pages[len(h.pages)-1-int(((h.next-1)|(pageLen-1))-number)/pageLen]
}

func (h *history) at(number uint16) *record { return &h.pageOf(number)[number%pageLen] }

// get returns the record of a packet of video, or nil if it is not held.
func (h *history) get(number uint16) *record {
	if int(h.next-1-number) >= h.held || h.at(number).packet == nil {
		return nil
	}
	return h.at(number)
}

// Expire lets go of the history that a slower stream has no use for, since each packet pins a block of memory.
// It leaves what the next keyframe will need. Call it now and then.
func (w *Writer) Expire(now mono.Time) {
	for w.history.dropPage(now.Add(-HistorySpan/2)) != nil { //nolint:revive // the call does the work
	}
}

// Preload reads the memory beyond the Writer and its Link that a flush will use.
func (w *Writer) Preload() {
	if h := &w.history; h.held > 0 {
		used := int(h.next-1)%pageLen + 1
		preload.Slice(h.pages[len(h.pages)-1][used:])
		preload.Slice(h.pages[0][:used]) // the oldest is used next, and a flush takes about a page
	}
	if w.Listener != nil {
		w.Listener.Preload()
	}
}

// Newest returns the last packet's transport-wide number, and whether there is one.
func (w *Writer) Newest() (uint16, bool) { return w.history.next - 1, w.history.held > 0 }
