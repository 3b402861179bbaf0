package subscribe

import (
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/allocate"
	"trunkline/internal/edge/cursor"
	"trunkline/internal/edge/fanout"
	"trunkline/internal/edge/notice"
	"trunkline/internal/edge/switching"
	"trunkline/internal/edge/transport"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// slot is one outgoing RTP stream of video. It holds no queue: it is a place in its source's cache, from
// which it takes the next frame whenever its client is served.
type slot struct {
	source *Source
	switching.Reader
	fanout.Stream

	cursor     *cursor.Cursor
	frameAt    mono.Time // when it last began a frame
	sentAt     mono.Time // when it last sent a packet of one
	finishedAt mono.Time // when it last sent the end of one
	timelyAt   mono.Time // the same, of one that was new enough to pass for live
	paused     bool      // a trunk has stopped its base layer between two frames, perhaps before any is lost
	sentHigher bool      // that frame was not of the base layer

	// tail is the last packet of media, until all its padding has followed it.
	tail       *media.Packet
	followedAt mono.Time // when the last packet of padding did
	chases     bool      // that is repeated until the client reports it
	owed       []uint16  // sequence numbers whose resends wait for the pacer

	allocate.Choice
	request
	sub       *Subscriber
	index     int // in source.subscriptions
	shortfall notice.Shortfall
	keys      keyRequests
}

// request is what the view asks of a slot, and what the slot asks of its source.
type request struct {
	asked      protocol.Layer
	stage      bool
	borrowed   media.LayerSet // its Target is slow to come, so these will do meanwhile
	cameFrozen bool           // its last source's picture stood
	hadLayer   bool           // this relay was sending the client the layer that it asks for, of another source
	wanted     media.LayerSet // its part of the source's demand

	assignedAt mono.Time // when it got its source
	shedAt     mono.Time // when it last had no target
	stoodAt    mono.Time // when a review last found its picture frozen, of any source
}

func newSlot(sub *Subscriber, index uint8, track fanout.Track) slot {
	s := slot{sub: sub, Stream: sub.out.NewStream(index, track, sub.scheduler.random, sub.scheduler.epoch), Choice: allocate.Choice{Target: media.NoLayer}}
	s.Stop()
	return s
}

// take gives a vacant slot a source. It plays nothing until a review has chosen its layer.
func (s *slot) take(now mono.Time, src *Source) {
	s.source, s.index = src, len(src.subscriptions)
	src.subscriptions = append(src.subscriptions, subscription{slot: s, place: s.sub.place})
	s.cursor = s.sub.cursors.Of(src.Key.ID)
	s.assignedAt, s.ChangedAt, s.frameAt, s.shortfall = now, now, 0, notice.Shortfall{}
	s.cameFrozen = s.wasFrozen(now)
	src.Hold()
}

func (s *slot) vacate() {
	src := s.source
	if src == nil {
		return
	}
	s.stop()
	s.Target, s.borrowed, s.Reduced = media.NoLayer, 0, ""
	s.want(0)
	last := len(src.subscriptions) - 1
	src.subscriptions[s.index] = src.subscriptions[last]
	src.subscriptions[s.index].slot.index = s.index
	src.subscriptions[last] = subscription{}
	src.subscriptions = src.subscriptions[:last]
	src.Release()
	s.source, s.cursor, s.tail, s.owed = nil, nil, nil, s.owed[:0]
}

// stop gives up the chain that is playing. Only a keyframe starts the slot again.
func (s *slot) stop() {
	s.Stop()
	s.keys.wanted, s.Parting, s.paused = false, false, false
}

// want sets the layers that the slot needs the relay to have, and which of their frames wake it.
func (s *slot) want(layers media.LayerSet) {
	if layers != s.wanted {
		s.source.Want(s.wanted, layers)
		s.wanted = layers
	}
	subscription := &s.source.subscriptions[s.index]
	subscription.held = media.Only(s.Playing) | media.Only(s.Target) | s.borrowed
	// A layer that waits to be lowered takes as little of a limited access link, or of a busy shard's CPU, as it can.
	s.Thins = s.Playing != media.NoLayer && s.source.thinning(s.Playing).Share != 0 &&
		(s.Playing >= s.Target && s.Reduced != "" || s.Playing > s.Target && (s.sub.access.limited || s.sub.scheduler.cadence.busy && !s.stage || !s.Afforded.Has(s.Playing)))
	subscription.atOnce, subscription.thinned, subscription.hurried = 0, 0, 0
	if s.sub.access.hurried {
		subscription.hurried = subscription.held
	}
	if s.Thins {
		subscription.thinned = media.Only(s.Playing)
	}
	if s.stage {
		subscription.atOnce = subscription.held
	}
}

// ready reports whether the slot has a packet to send, and begins its next frame if need be.
func (s *slot) ready(now mono.Time) bool {
	if s.MidFrame() && s.Frame.Key() {
		s.keys.at = now.Add(now.Sub(s.frameAt) / 4) // its repairs take longer too
		s.tendSlowKey(now)
	}
	for s.Frame == nil && s.beginNext(now) {
		if s.LeavesOut(s.stream()) {
			s.Frame = nil
		}
	}
	if s.Frame != nil && now.Sub(s.Frame.Ready) > longestBacklog && s.Sent == 0 && !s.Frame.Key() && s.lastOnFullLink() {
		s.shortfall.NoteBreak(now, s.frameAt, s.sentAt)
		s.stop()
		s.sub.reallocateAt = now
	}
	return s.Frame != nil
}

func (s *slot) beginNext(now mono.Time) bool {
	if s.opensWithBase(now) {
		return s.Frame != nil || s.playOn(now)
	}
	if s.Target == media.NoLayer && s.Playing != media.NoLayer && !s.Parting {
		s.stop()
	}
	if s.paused && s.Target != media.NoLayer && s.Playing == media.NoLayer && !s.sub.handover.given &&
		slices.ContainsFunc(s.source.streams[protocol.Low].Recent, func(f *media.Frame) bool { return f.Previous == s.Last }) {
		s.Playing, s.paused, s.sub.reallocateAt = protocol.Low, false, now
	}
	if s.Target != s.Playing && s.Target != media.NoLayer && s.start(now, s.Target) || s.repairsOnBase(now) && s.start(now, protocol.Low) || s.playOn(now) {
		s.borrowed = 0
		return true
	}
	return s.startBorrowed(now)
}

// playOn begins the next frame of the layer that is playing, if it has come.
func (s *slot) playOn(now mono.Time) bool {
	if s.Playing == media.NoLayer || s.stream().Newest <= s.Last {
		return false
	}
	frame := s.Next(s.stream())
	if frame != nil && s.leftByStall(now, frame) {
		frame = nil
	}
	if frame == nil || frame.Previous != s.Last {
		s.shortfall.NoteBreak(now, s.frameAt, s.sentAt)
	}
	if frame == nil { // it has fallen so far behind that the cache has moved on
		s.stop()
		s.sub.ReallocateSoon(now)
		return false
	}
	if s.sub.handover.given && frame.Key() {
		s.stop()
		return false
	}
	s.begin(now, frame, frame.Previous != s.Last)
	return true
}

// leftByStall reports whether a camera's frame has waited out a stall of the relay, and is now older than any that a slot
// would start at. No pacer holds such a backlog back on a line whose limit has not been found.
func (s *slot) leftByStall(now mono.Time, frame *media.Frame) bool {
	return now.Sub(frame.Ready) > feed.CacheSpan && now.Sub(s.sentAt) > feed.CacheSpan && !s.source.MayRest() && !s.sub.access.limited
}

// start switches to a layer if the client can decode it from a frame in the cache.
func (s *slot) start(now mono.Time, layer protocol.Layer) bool {
	frame := s.entry(now, layer)
	if frame == nil || s.sub.handover.given || s.yieldsToBases(now, layer) {
		return false
	}
	s.Switch(&s.source.streams[layer].Stream, layer, frame)
	s.begin(now, frame, true)
	if layer == protocol.Low {
		s.source.meeting.noteTileStart(now)
	}
	s.sub.reallocateAt = now // to let go of the old layer, and to say that all is well again
	return true
}

func (s *slot) begin(now mono.Time, frame *media.Frame, switched bool) {
	s.Begin(frame, switched)
	s.noteBegun(now, switched)
}

func (s *slot) noteBegun(now mono.Time, switched bool) {
	s.frameAt = now
	s.shortfall.NoteFrame(now, switched, s.playsDue())
}

// stream is the cache of the layer that is playing.
func (s *slot) stream() *switching.Stream { return &s.source.streams[s.Playing].Stream }

// commit is called as a frame's first packet leaves. Until then the frame can be dropped without a trace.
func (s *slot) commit(now mono.Time, frame *media.Frame, head switching.Head) {
	s.cursor[s.Playing] = cursor.Position{Origin: head.Origin, At: now}
	s.Flat = s.source.streams[s.Playing].mayRest
	s.NextFrame(now, head.Start, s.Switched)
	s.Switched, s.Parting = false, false
	if s.Packets() == 0 { // a browser asks only for what is missing after the first packet that it got
		s.sub.out.Pad(now, &s.Stream, frame.Packets[0], 1, false)
	}
	if head.Key {
		s.keys.wanted, s.keys.at, s.keys.from, s.Resent = false, now, s.Packets(), false
		s.shortfall.NoteKeyframe(now)
	}
}

// addPacket adds the next packet of the slot's frame to the flush's batch, and reports whether that ends the frame.
func (s *slot) addPacket(now mono.Time) bool {
	sub, frame := s.sub, s.Frame
	if s.Sent == 0 {
		s.commit(now, frame, switching.HeadOf(frame))
	}
	bytes := sub.scheduler.batch.Add(&sub.out, &s.Stream, frame, s.Sent, &s.source.streams[s.Playing].prepared)
	s.noteSent(now, frame.Packets[s.Sent], 1, bytes)
	s.Sent++
	if s.Sent < len(frame.Packets) {
		return false
	}
	s.Frame = nil
	s.noteEnd(now, frame.Ready)
	return true
}

// noteSent follows some packets of a frame, up to tail.
func (s *slot) noteSent(now mono.Time, tail *media.Packet, packets, bytes int) {
	s.sub.access.pacer.Spend(now, bytes)
	s.sub.access.guard.left -= bytes - packets*transport.NetworkHeaders
	s.tail, s.chases, s.sentAt = tail, false, now
}

// noteEnd follows the last packet of a frame that was ready at an instant.
func (s *slot) noteEnd(now, ready mono.Time) {
	s.sub.access.pacer.EndFrame()
	s.finishedAt, s.sentHigher = now, s.Playing != protocol.Low
	if now.Sub(ready) < staleAfter || s.stream().Newest <= s.Last {
		s.timelyAt = now
	}
	if s.sentHigher && s.source.Rates[protocol.Low] > 0 {
		s.sub.scheduler.higherAt = now
	}
}
