package subscribe

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/allocate"
	"trunkline/internal/edge/directory"
	"trunkline/internal/edge/fanout"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/edge/switching"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// askAgain is how often the cascade is reminded of a keyframe that somebody still waits for.
const askAgain = 300 * time.Millisecond

// Meeting is the video of one meeting at one shard.
type Meeting struct {
	*directory.Meeting
	scheduler   *Scheduler
	subscribers []*Subscriber
	sources     map[protocol.SourceID]*Source
	// thinnings are those of each layer, as last measured of any camera.
	thinnings  [protocol.LayerCount]switching.Thinning
	renewUntil mono.Time // see renew.go
}

// NewMeeting returns one with no subscribers.
func (s *Scheduler) NewMeeting(dir *directory.Meeting) *Meeting {
	return &Meeting{Meeting: dir, scheduler: s, sources: map[protocol.SourceID]*Source{}}
}

// Source returns a source, whether or not the directory has it.
func (m *Meeting) Source(id protocol.SourceID) *Source {
	src := m.sources[id]
	if src == nil {
		src = &Source{Entry: m.Entry(id), meeting: m}
		m.sources[id] = src
	}
	return src
}

// Forget drops a source whose entry has been dropped.
func (m *Meeting) Forget(id protocol.SourceID) { delete(m.sources, id) }

// Source is a directory entry, the relay's frames of it, and the slots that show it.
type Source struct {
	*directory.Entry
	streams       [protocol.LayerCount]stream
	meeting       *Meeting
	subscriptions []subscription
}

// stream is the relay's cache of one layer.
type stream struct {
	prepared fanout.Prepared
	mayRest  bool // its source's, as of its newest frame
	switching.Stream
	askedAt  mono.Time // for a keyframe that has not come
	brokenAt mono.Time // see Break
	called   uint32    // the timestamp of the last frame that called for a flush
	sinceKey sinceKey
	offAir   media.Seq // the end of the last frame that is only for the crew
}

// sinceKey is what follows a stream's last keyframe, up to a newest frame. Every viewer that waits for a keyframe asks for it.
type sinceKey struct {
	newest        media.Seq
	frames, bytes int
}

// lastKey returns the place in Recent of the last keyframe, which is negative for none, and the bytes after it. Recent must not be empty.
func (st *stream) lastKey() (place, backlog int) {
	k, last := &st.sinceKey, len(st.Recent)-1
	if newest := st.Recent[last].LastSeq(); k.newest != newest {
		for *k = (sinceKey{newest: newest}); k.frames <= last && !st.Recent[last-k.frames].Key(); k.frames++ {
			k.bytes += st.Recent[last-k.frames].Bytes
		}
	}
	return last - k.frames, k.bytes
}

// thinning is that of a layer. One that has not reached this relay yet is taken to be like the meeting's others.
func (src *Source) thinning(layer protocol.Layer) *switching.Thinning {
	if st := &src.streams[layer]; st.Measured() {
		return &st.Thinning
	}
	return &src.meeting.thinnings[layer]
}

// subscription is all that a frame needs to know of a slot in order to wake its client.
type subscription struct {
	slot    *slot
	place   int32
	atOnce  media.LayerSet // layers whose frames do not wait
	held    media.LayerSet // layers whose frames wait for company
	hurried media.LayerSet // layers whose frames wait for nothing, on a busy relay too
	thinned media.LayerSet // layers whose spare frames wake nobody
}

// TakeFrames updates a layer's cache, and has its viewers flushed.
func (src *Source) TakeFrames(now mono.Time, event *feed.Frames) {
	st, frame := &src.streams[event.Layer], event.Recent[len(event.Recent)-1]
	if frame.Key() {
		st.askedAt = 0
	}
	scheduler, layer := src.meeting.scheduler, media.Only(event.Layer)
	st.mayRest = src.MayRest()
	st.noteOffAir(event.Recent)
	var spare media.LayerSet
	if st.Update(event.Recent) {
		spare = layer
	}
	if st.Measured() && src.Kind == media.Camera {
		src.meeting.thinnings[event.Layer] = st.Thinning
	}
	if event.Layer == protocol.Low && src.Kind == media.Camera {
		src.prepareFallback(now)
	}
	src.renew(now, event.Layer)
	due, calls := st.sendBy(now, scheduler.cadence.hold), st.calls(frame, scheduler.cadence.stage)
	tileDue := due
	if scheduler.shed != shedding.Nothing {
		tileDue = mono.Never
	}
	viewers := 0
	for _, subscription := range src.subscriptions {
		viewers += int(subscription.held >> event.Layer & 1)
		switch place := subscription.place; {
		case subscription.thinned&spare != 0 && (!calls || subscription.atOnce&layer == 0 || !scheduler.cadence.busy):
		case subscription.atOnce&layer != 0 && frame.Key():
			scheduler.flushFirst(now, place)
		case subscription.hurried&layer != 0, subscription.atOnce&layer != 0 && calls && now.Sub(scheduler.flushedAt[place]) >= scheduler.cadence.stage/4:
			scheduler.flushBy(now, place, now)
		case subscription.atOnce&layer != 0:
			scheduler.flushBy(now, place, due)
		case subscription.held&layer != 0:
			scheduler.flushBy(now, place, tileDue)
		}
	}
	if viewers > 1 && frame.Bytes < feed.LargeFrame && !st.mayRest {
		st.prepared.Add(frame)
	} else {
		st.prepared = fanout.Prepared{} // or they would pin their packets, and pass for the newest
	}
}

// calls takes each new frame, and reports whether those who have the stream on stage are to be flushed for it.
func (st *stream) calls(frame *media.Frame, apart time.Duration) bool {
	timestamp := frame.Packets[0].Timestamp
	if timestamp-st.called < rewrite.VideoTicks(apart) && !frame.Key() {
		return false
	}
	st.called = timestamp
	return true
}

// sendBy is when the newest frame must leave, or its wait would turn the gap before it into a freeze.
func (st *stream) sendBy(now mono.Time, hold time.Duration) mono.Time {
	if last := len(st.Recent) - 1; last > 0 {
		if freezesAt := st.Recent[last-1].Ready.Add(switching.LongestGap); now < freezesAt.Add(hold) {
			return freezesAt.Add(-frameHold)
		}
	}
	return mono.Never
}

// prepareFallback asks for a keyframe of the base layer as soon as a higher one freezes beside it. Across a trunk that
// has just become thin it takes over half a second, so it is on its way while the slots wait for a repair.
func (src *Source) prepareFallback(now mono.Time) {
	var frozen media.LayerSet
	for layer := protocol.Low + 1; layer < protocol.LayerCount; layer++ {
		if recent := src.streams[layer].Recent; len(recent) > 0 && src.Wanted.Has(layer) {
			if last := recent[len(recent)-1].Ready; now.Sub(last) > allocate.Freeze && src.baseCameSince(last) {
				frozen |= media.Only(layer)
			}
		}
	}
	if frozen == 0 {
		return
	}
	for _, subscription := range src.subscriptions {
		if s := subscription.slot; subscription.held&frozen != 0 && s.borrowed == 0 && media.Only(s.Playing)&frozen != 0 {
			s.sub.reallocateAt = min(s.sub.reallocateAt, s.fallbackAt())
			if s.entry(now, protocol.Low) == nil {
				src.askKeyframe(now, protocol.Low)
			}
		}
	}
}

// baseCameSince tells a layer's pause from a still picture, which pauses on every layer. At rest the base layer alone may
// still get frames: copies from its home, keyframes for a newcomer, or a burst of repairs. So only new frames that come apart count.
func (src *Source) baseCameSince(at mono.Time) bool {
	base := src.streams[protocol.Low].Recent
	if !src.MayRest() {
		return len(base) >= baseFrames && base[len(base)-baseFrames].Ready > at
	}
	count := 0
	for _, frame := range base {
		if frame.Ready.Sub(at) >= allocate.Freeze/2 && !frame.Key() && !codec.IsCopy(frame) {
			count, at = count+1, frame.Ready
		}
	}
	return count >= baseFrames
}

// Restart forgets the frames of an incarnation that has ended.
func (src *Source) Restart(now mono.Time) {
	src.streams = [protocol.LayerCount]stream{}
	for _, subscription := range src.subscriptions {
		subscription.slot.stop()
		subscription.slot.ChangedAt = now
	}
	src.ReallocateViewers(now)
}

// ReallocateViewers has the layers of all who watch the source chosen again.
func (src *Source) ReallocateViewers(now mono.Time) {
	for _, subscription := range src.subscriptions {
		subscription.slot.sub.ReallocateSoon(now)
	}
}

// Refit gives the source another slot wherever its new codec needs one.
func (src *Source) Refit(now mono.Time) {
	for _, sub := range src.meeting.subscribers {
		sub.refit(now, src.Entry)
	}
}

// Vouched wakes the viewers that have moved here, and may have been waiting for the source's datings.
func (src *Source) Vouched(now mono.Time) {
	for _, subscription := range src.subscriptions {
		if s := subscription.slot; s.Playing != s.Target && s.sub.cursors.Moved() {
			s.sub.wake(now)
		}
	}
}

// DropStale lets go of a cache that no frame has renewed and no slot has yet to play, since it would pin its packets for ever.
func (src *Source) DropStale(now mono.Time) {
	for layer := range protocol.Layer(protocol.LayerCount) {
		st := &src.streams[layer]
		behind := func(s subscription) bool { return s.slot.Playing == layer && s.slot.Frame != nil }
		if len(st.Recent) > 0 && now.Sub(st.Recent[len(st.Recent)-1].Ready) > feed.CacheSpan && !slices.ContainsFunc(src.subscriptions, behind) {
			st.Recent, st.prepared = nil, fanout.Prepared{}
		}
	}
}

// askKeyframe asks for a keyframe beyond all that the relay has, once for everybody who waits.
func (src *Source) askKeyframe(now mono.Time, layer protocol.Layer) {
	st := &src.streams[layer]
	if !src.Listed || now.Sub(st.askedAt) < askAgain {
		return
	}
	st.askedAt = now
	src.WantKeyframe(layer, st.Newest)
}
