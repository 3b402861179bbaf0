package capture

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// The audience plays a camera on as a panel begins or ends. Here it changes lane, which takes a keyframe. So the last shots stand until that has come.

// handoverSpan is longer than a keyframe's round trip.
const handoverSpan = 800 * time.Millisecond

// handover is a lane whose source waits for a keyframe of a layer.
type handover struct {
	from  *lane
	layer protocol.Layer
	since mono.Time
}

func isPanel(shots []protocol.Shot) bool { return len(shots) > 0 && !shots[0].Main() }

// handsOver takes the new shots, and the source of their stage. It reports whether the last ones must stand.
func (c *Capture) handsOver(now mono.Time, shots []protocol.Shot, picture *source) bool {
	h, to := &c.scene.handover, lane{face: isPanel(shots)}
	h.from = nil
	if to.face == isPanel(c.scene.shots) {
		h.since = 0
		return false
	}
	h.since = cmp.Or(h.since, now)
	for s := range c.lanes {
		src := s.source
		if src == nil || src.Kind != media.Camera || c.sources.Get(src.ID) != src || s.face == to.face {
			continue
		}
		layer, stays := to.bestOf(feed.LiveLayers(src.Rates)&^src.Withheld), src == picture || to.face && hasShot(shots, src.ID)
		if st := &src.layers[layer]; stays && st.fromKeyframe(st.recent) == nil && now.Sub(h.since) < handoverSpan {
			h.from, h.layer = s, layer
		}
	}
	return h.from != nil
}

// yields reports whether a lane must leave a layer's keyframe to the one that waits for it.
func (h *handover) yields(s *lane, st *stream) bool {
	return s != nil && s == h.from && s.layer == h.layer && st.fromKeyframe(st.recent) != nil
}

// stillOnAir is the last shots, less the faces of those who have gone.
func (c *Capture) stillOnAir() []protocol.Shot {
	return slices.DeleteFunc(slices.Clone(c.scene.shots), func(shot protocol.Shot) bool { return !shot.Main() && c.sources.Get(shot.Source) == nil })
}

func hasShot(shots []protocol.Shot, id protocol.SourceID) bool {
	return slices.ContainsFunc(shots, func(shot protocol.Shot) bool { return shot.Source == id })
}
