package srtp

import "trunkline/internal/base/places"

const (
	windowWords = 16
	// windowSize covers several seconds of a camera's top layer, so that a late repair gets in.
	windowSize = (windowWords - 1) * 64
)

// extend returns the packet index nearest to highest that ends in seq (RFC 3711, section 3.3.1).
func extend(highest uint64, seq uint16) uint64 {
	if index := int64(highest) + int64(int16(seq-uint16(highest))); index >= 0 {
		return uint64(index)
	}
	return uint64(seq)
}

// window remembers which recent indexes of one SSRC have arrived, in a ring of bits (RFC 6479).
// The word of the highest is kept apart, since packets in order need no other.
type window struct {
	highest, newest uint64
	older           *[windowWords]uint64
}

// windows keeps its SSRCs apart from their windows, so that a search reads one cache line.
type windows struct {
	ssrcs   places.Index
	windows []window
}

func (ws *windows) find(ssrc uint32) *window {
	if place := ws.ssrcs.Find(ssrc); place >= 0 {
		return &ws.windows[place]
	}
	return nil
}

// admit records an authentic packet. w is what find returned for its SSRC.
func (ws *windows) admit(w *window, ssrc uint32, index uint64) error {
	if w == nil {
		if len(ws.windows) == maxStreams {
			return ErrInvalid
		}
		ws.ssrcs.Add(ssrc)
		ws.windows = append(ws.windows, window{highest: index, older: new([windowWords]uint64)})
		w = &ws.windows[len(ws.windows)-1]
	}
	if index/64 >= w.highest/64+windowWords {
		*w.older, w.newest = [windowWords]uint64{}, 0
	} else {
		for passed := w.highest / 64; passed < index/64; passed++ {
			w.older[passed%windowWords], w.newest = w.newest, 0
		}
	}
	w.highest = max(w.highest, index)
	word, bit := &w.newest, uint64(1)<<(index%64)
	if index/64 < w.highest/64 {
		word = &w.older[index/64%windowWords]
	}
	if w.highest-index >= windowSize || *word&bit != 0 {
		return ErrReplayed
	}
	*word |= bit
	return nil
}
