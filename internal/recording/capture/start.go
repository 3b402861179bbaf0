package capture

import (
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// A cache goes back to before anybody was told of the recording. A keyframe from then is passed over, and a new one asked for.

// sinceStart is some of a layer's frames from the first keyframe that leads to no picture which was gone by the Start.
func (c *Capture) sinceStart(src *source, layer protocol.Layer, frames []*media.Frame) []*media.Frame {
	st := &src.layers[layer]
	for i, frame := range frames {
		if !frame.Key() {
			continue
		}
		if i+1 == len(frames) || frame.Ready.Sub(st.firstFedAt) > stall { // it still stands, or is from no cache
			return frames[i:]
		}
		replaced := st.clock.dateOf(frames[i+1].Packets[0].Timestamp)
		if src.MayRest() && frame.Ready.Sub(replaced) > src.delay+Tick { // a replay, whose last picture may be old too
			replaced = frame.Ready.Add(-feed.FrameSpan)
		}
		if st.clock.at == 0 || replaced >= c.Start {
			return frames[i:]
		}
	}
	return nil
}

// skipToStart has a layer that is not on stage take such a keyframe for one that it has had.
func (c *Capture) skipToStart(src *source, layer protocol.Layer) {
	st := &src.layers[layer]
	early := st.recent[:len(st.recent)-len(c.sinceStart(src, layer, st.recent))]
	if slices.ContainsFunc(early, (*media.Frame).Key) {
		st.last = max(st.last, early[len(early)-1].LastSeq())
	}
}
