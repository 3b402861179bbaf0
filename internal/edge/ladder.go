package edge

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// In a large meeting somebody is always arriving, and each keyframe that they ask for holds up every thin line that shows the source.
// So a much-watched base layer keeps a ladder: its last keyframe and the frames of its lowest temporal layer since, which lead to the cache.

const (
	// A ladder is kept for a source that has so many viewers on the shard, since it pins memory.
	ladderSeats = 2
	ladderSpan  = oldestEntry - 2*time.Second
)

// extendLadder takes a base layer's next frame, before the stream does.
func (src *source) extendLadder(frame *media.Frame) {
	st := &src.streams[protocol.Low]
	switch {
	case frame.Key() && len(src.seats) >= ladderSeats:
		st.ladder = []*media.Frame{frame}
	case st.ladder == nil || frame.Key() || frame.Previous != st.newest || frame.Ready.Sub(st.ladder[0].Ready) > ladderSpan:
		st.ladder = nil
	case codec.TemporalOf(frame).Level == 0:
		st.ladder = append(st.ladder, frame)
	}
}

// hasLadder reports whether a slot that has nothing to play can start its base layer from there.
func (s *slot) hasLadder(now mono.Time, layer protocol.Layer) bool {
	st, c := &s.source.streams[layer], s.client
	return st.ladder != nil && st.thinning.share != 0 && st.live(now) && s.playing == noLayer &&
		!c.mile.limited && c.arrivedAt == 0 && !s.progress[layer].known(now) && st.rejoinAt() != 0
}

// climb returns the frames of the ladder that follow its keyframe, up to where the cache takes over.
func (st *stream) climb(rejoinAt media.Seq) []*media.Frame {
	end := slices.IndexFunc(st.ladder, func(f *media.Frame) bool { return f.FirstSeq() > rejoinAt })
	if end < 0 {
		end = len(st.ladder)
	}
	return st.ladder[1:end]
}
