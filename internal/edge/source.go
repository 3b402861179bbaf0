package edge

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/edge/feed"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// askAgain is how often the cascade is reminded of a keyframe that somebody still waits for.
const askAgain = 300 * time.Millisecond

// longestGap is just short of a freeze. A frame that comes late is not held beyond it.
const longestGap = 185 * time.Millisecond

// source is a directory entry, the relay's frames of it, and the slots that show it.
type source struct {
	streams [protocol.LayerCount]stream
	feed.SourceChanged
	listed    bool // false while the directory does not have it
	word      word
	reachedAt mono.Time // of one that is Unreachable, when it last was not

	meeting *meeting
	key     media.SourceKey
	seats   []seat
	wants   layerCounts
	told    media.LayerSet
	changed bool
	voice   voice
}

// stream is the relay's cache of one layer.
type stream struct {
	recent   []*media.Frame
	newest   media.Seq // the last of recent
	askedAt  mono.Time // for a keyframe that has not come
	datings  []feed.Dating
	temporal temporal
	thinning thinning
}

// seat is all that a frame needs to know of a slot in order to wake its client.
type seat struct {
	slot    *slot
	place   int32
	atOnce  media.LayerSet // layers whose frames do not wait
	held    media.LayerSet // layers whose frames wait for company
	hurried media.LayerSet // layers whose frames wait for nothing, in a crowd too
	thinned media.LayerSet // layers whose spare frames wake nobody
}

func liveLayers(rates [protocol.LayerCount]units.Rate) (live media.LayerSet) {
	for layer, rate := range rates {
		if rate > 0 {
			live |= 1 << layer
		}
	}
	return live
}

func (src *source) takeFrames(now mono.Time, event *feed.Frames) {
	if event.Incarnation != src.Incarnation || event.Layer >= protocol.LayerCount || len(event.Recent) == 0 {
		return
	}
	if src.Kind == media.Microphone {
		if frame := event.Recent[0]; now.Sub(frame.Ready) <= feed.CacheSpan { // or this shard has stalled
			src.takeSound(now, frame.Packets[0])
		}
		return
	}
	st, frame := &src.streams[event.Layer], event.Recent[len(event.Recent)-1]
	st.recent, st.newest = event.Recent, frame.LastSeq()
	if frame.Key() {
		st.askedAt = 0
	}
	shard, layer := src.meeting.shard, media.Only(event.Layer)
	var spare media.LayerSet
	if st.temporal.note(frame) {
		spare = layer
	}
	st.thinning = st.temporal.thinning()
	if st.temporal.frames >= knownAfter && src.Kind == media.Camera {
		src.meeting.thinnings[event.Layer] = st.thinning
	}
	if event.Layer == protocol.Low && src.Kind == media.Camera {
		src.prepareStandIn(now)
	}
	stageHold, tileHold := shard.cadence.stage, shard.cadence.hold
	if last := len(st.recent) - 1; last > 0 && cameLate(frame.Ready.Sub(st.recent[last-1].Ready), cmp.Or(stageHold, tileHold)) {
		stageHold = 0
		if shard.shed == shedding.Nothing {
			tileHold, shard.lateFrameAt = 0, now
		}
	}
	for _, seat := range src.seats {
		switch {
		case seat.thinned&spare != 0:
		case seat.atOnce&layer != 0 && frame.Key():
			shard.visitFirst(now, seat.place)
		case seat.hurried&layer != 0:
			shard.visitWithin(now, seat.place, 0)
		case seat.atOnce&layer != 0:
			shard.visitWithin(now, seat.place, stageHold)
		case seat.held&layer != 0:
			shard.visitWithin(now, seat.place, tileHold)
		}
	}
}

// prepareStandIn asks for a keyframe of the base layer as soon as a higher one freezes beside it. Across a trunk that
// has just become thin it takes over half a second, so it is on its way while the slots wait for a repair.
func (src *source) prepareStandIn(now mono.Time) {
	var frozen media.LayerSet
	for layer := protocol.Low + 1; layer < protocol.LayerCount; layer++ {
		if recent := src.streams[layer].recent; len(recent) > 0 && src.told.Has(layer) {
			if last := recent[len(recent)-1].Ready; now.Sub(last) > freeze && src.baseCameSince(last) {
				frozen |= media.Only(layer)
			}
		}
	}
	if frozen == 0 {
		return
	}
	for _, seat := range src.seats {
		if s := seat.slot; seat.held&frozen != 0 && !s.standIn && only(s.playing)&frozen != 0 {
			s.client.reviewAt = min(s.client.reviewAt, s.standInAt())
			if s.entry(now, protocol.Low) == nil {
				src.askKeyframe(now, protocol.Low)
			}
		}
	}
}

// baseCameSince tells a layer's pause from a still picture, which pauses on every layer. A home may repeat it on the base layer alone.
func (src *source) baseCameSince(at mono.Time) bool {
	base := src.streams[protocol.Low].recent
	return len(base) >= baseFrames && base[len(base)-baseFrames].Ready > at && !slices.ContainsFunc(base[len(base)-baseFrames:], codec.IsCopy)
}

// cameLate reports whether holding a frame, which came so long after the last, could turn that gap into a freeze.
func cameLate(gap, hold time.Duration) bool { return gap > longestGap-hold && gap < longestGap+hold }

// restart forgets the frames of an incarnation that has ended.
func (src *source) restart(now mono.Time) {
	src.streams, src.word.askedFor = [protocol.LayerCount]stream{}, 0
	src.markChanged()
	for _, seat := range src.seats {
		seat.slot.stop()
		seat.slot.changedAt = now
	}
	src.reviewViewers(now)
}

func (src *source) reviewViewers(now mono.Time) {
	for _, seat := range src.seats {
		seat.slot.client.reviewSoon(now)
	}
}

// dropStale lets go of a cache that no frame has renewed and no slot has yet to play, since it would pin its packets for ever.
func (src *source) dropStale(now mono.Time) {
	for layer := range protocol.Layer(protocol.LayerCount) {
		st := &src.streams[layer]
		behind := func(s seat) bool { return s.slot.playing == layer && s.slot.frame != nil }
		if len(st.recent) > 0 && now.Sub(st.recent[len(st.recent)-1].Ready) > feed.CacheSpan && !slices.ContainsFunc(src.seats, behind) {
			st.recent = nil
		}
	}
}

// askKeyframe asks for a keyframe beyond all that the relay has, once for everybody who waits.
func (src *source) askKeyframe(now mono.Time, layer protocol.Layer) {
	st := &src.streams[layer]
	if !src.listed || now.Sub(st.askedAt) < askAgain {
		return
	}
	st.askedAt = now
	src.tellWant() // the cascade heeds the request only for a wanted layer
	src.meeting.shard.request(feed.WantKeyframe{Source: src.key, Incarnation: src.Incarnation, Layer: layer, After: st.newest})
}

func (src *source) markChanged() {
	if !src.changed {
		src.changed = true
		shard := src.meeting.shard
		shard.changedSources = append(shard.changedSources, src)
	}
}

func (src *source) tellWant() {
	src.changed = false
	m := src.meeting
	if layers := src.wants.union(); layers != src.told && len(m.clients) > 0 {
		src.told = layers
		m.shard.request(feed.Want{Meeting: m.name, Source: src.key.ID, Layers: layers})
	}
	src.askHome()
	if !src.listed && len(src.seats) == 0 && m.sources[src.key.ID] == src {
		delete(m.sources, src.key.ID)
	}
}
