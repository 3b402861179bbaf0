package edge

import (
	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// noLayer stands where a slot has no layer.
const noLayer protocol.Layer = 0xff

// slot is one outgoing RTP stream. It holds no queue: it is a place in its source's cache, from
// which it takes the next frame whenever its client is served.
type slot struct {
	source   *source
	frame    *media.Frame // the one being sent, if pacing has cut it short
	sent     int          // of frame's packets
	rejoinAt media.Seq    // a replay has only the lowest temporal layer before this
	last     media.Seq    // the end of the last frame that was begun

	playing  protocol.Layer // whose chain the client is following
	target   protocol.Layer // what it should be playing
	switched bool           // frame does not follow the last that was sent or left out
	thins    bool           // it leaves out the highest temporal layer
	lacks    levels         // the temporal layers of which the client has missed a frame since it could start them
	number   uint8
	rewriter
	progress   *progress
	frameAt    mono.Time // when it last began a frame
	sentAt     mono.Time // when it last sent a packet of one
	finishedAt mono.Time // when it last sent the end of one
	sentHigher bool      // that frame was not of the base layer

	client      *Client
	seat        int // in source.seats
	asked       protocol.Layer
	stage       bool
	thinned     protocol.Reason // why its target is to have a lower frame rate, if it is
	trickles    bool            // it is about to be given up, and gets one frame in each visit
	parting     bool            // it has been given up, and gets one more frame so that no higher layer outlasts it
	standIn     bool            // target is slow to come, so the base layer will do meanwhile
	afforded    media.LayerSet  // what the relay has the CPU for
	wanted      media.LayerSet  // its part of the source's demand
	seatedAt    mono.Time       // when it got its source
	changedAt   mono.Time       // when its source or target last changed
	shedAt      mono.Time       // when it last had no target
	lackAt      mono.Time       // see lacking
	runFrom     mono.Time       // since when it has played one layer with no break
	breaks      breaks
	told        status
	toldThinned bool
	tries       uint8 // how often the layer that is due has started since its last whole run, up to 2

	slow slowKey

	// A client's own requests for keyframes.
	keyWanted  bool
	keyGranted bool
	keyIdle    bool      // it asks only because a resting source has sent nothing
	keyAt      mono.Time // when it should have had the last one
	keyFrom    uint32    // how many packets it had been sent before that
	keyAsks    allowance

	forgotten uint32 // how many of its packets are known to have left the history
}

func newSlot(c *Client, number uint8, track SlotTrack) slot {
	return slot{client: c, number: number, playing: noLayer, target: noLayer, rewriter: newRewriter(track, c.shard.random)}
}

func only(layer protocol.Layer) media.LayerSet {
	if layer == noLayer {
		return 0
	}
	return media.Only(layer)
}

// take gives a vacant slot a source. It plays nothing until a review has chosen its layer.
func (s *slot) take(now mono.Time, src *source) {
	s.source, s.seat = src, len(src.seats)
	src.seats = append(src.seats, seat{slot: s, place: s.client.place})
	s.progress = s.client.progressOf(src.key.ID)
	s.seatedAt, s.changedAt, s.frameAt, s.lackAt, s.told, s.toldThinned = now, now, 0, 0, status{}, false
	s.breaks, s.tries = breaks{}, 0
}

func (s *slot) vacate() {
	src := s.source
	if src == nil {
		return
	}
	s.stop()
	s.target, s.standIn, s.thinned = noLayer, false, ""
	s.want(0)
	last := len(src.seats) - 1
	src.seats[s.seat] = src.seats[last]
	src.seats[s.seat].slot.seat = s.seat
	src.seats[last] = seat{}
	src.seats = src.seats[:last]
	src.markChanged()
	s.source, s.progress, s.tail, s.chased = nil, nil, nil, nil
}

// stop gives up the chain that is playing. Only a keyframe starts the slot again.
func (s *slot) stop() {
	s.playing, s.frame, s.keyWanted, s.parting, s.slow = noLayer, nil, false, false, slowKey{}
}

// want sets the layers that the slot needs the relay to have, and which of their frames wake it.
func (s *slot) want(layers media.LayerSet) {
	if layers != s.wanted {
		s.source.wants.move(s.wanted, layers)
		s.source.markChanged()
		s.wanted = layers
	}
	seat := &s.source.seats[s.seat]
	seat.held = only(s.playing) | only(s.target)
	if s.standIn {
		seat.held |= media.Only(protocol.Low)
	}
	// A layer that waits to be lowered takes as little of a limited last mile as it can.
	s.thins = s.playing != noLayer && s.source.thinning(s.playing).share != 0 &&
		(s.playing >= s.target && s.thinned != "" || s.playing > s.target && (s.client.mile.limited || !s.afforded.Has(s.playing)))
	seat.atOnce, seat.thinned, seat.hurried = 0, 0, 0
	if s.client.mile.hurried {
		seat.hurried = seat.held
	}
	if s.thins {
		seat.thinned = only(s.playing)
	}
	if s.stage {
		seat.atOnce = seat.held
	}
}

// ready reports whether the slot has a packet to send, and begins its next frame if need be.
func (s *slot) ready(now mono.Time) bool {
	if s.frame != nil {
		if s.sent > 0 && s.frame.Key() {
			s.keyAt = now.Add(now.Sub(s.frameAt) / 4) // its repairs take longer too
			s.tendSlowKey(now)
		}
		return true
	}
	for ; s.beginNext(now); s.frame = nil {
		if !s.leavesOut() {
			return true
		}
	}
	return false
}

func (s *slot) beginNext(now mono.Time) bool {
	if s.opensWithBase(now) {
		return s.frame != nil || s.playOn(now)
	}
	if s.target == noLayer && !s.parting {
		s.stop()
	}
	if s.trickles && s.sentAt == now {
		return false
	}
	if s.target != s.playing && s.target != noLayer && s.start(now, s.target) || s.playOn(now) {
		s.standIn = false
		return true
	}
	return s.standIn && s.playing != protocol.Low && s.start(now, protocol.Low)
}

// playOn begins the next frame of the layer that is playing, if it has come.
func (s *slot) playOn(now mono.Time) bool {
	if s.playing == noLayer || s.source.streams[s.playing].newest <= s.last {
		return false
	}
	frame := s.slow.next(s.last)
	if frame == nil {
		frame = s.source.streams[s.playing].after(s.last)
	}
	if frame == nil || frame.Previous != s.last {
		s.noteBreak(now)
	}
	if frame == nil { // it has fallen so far behind that the cache has moved on
		s.stop()
		s.client.reviewSoon(now)
		return false
	}
	if s.client.handover.given && frame.Key() {
		s.stop()
		return false
	}
	s.begin(now, frame, frame.Previous != s.last)
	return true
}

// start switches to a layer if the client can decode it from a frame in the cache.
func (s *slot) start(now mono.Time, layer protocol.Layer) bool {
	frame := s.entry(now, layer)
	if frame == nil || s.client.handover.given || s.yieldsToBases(now, layer) {
		return false
	}
	s.playing, s.thins, s.lacks = layer, false, 0
	s.rejoinAt, s.slow = 0, slowKey{}
	if frame.Key() {
		s.rejoinAt = s.source.streams[layer].rejoinAt()
	}
	s.begin(now, frame, true)
	s.client.reviewAt = now // to let go of the old layer, and to say that all is well again
	return true
}

func (s *slot) begin(now mono.Time, frame *media.Frame, switched bool) {
	s.frame, s.sent, s.last, s.frameAt, s.switched = frame, 0, frame.LastSeq(), now, s.switched || switched
	if switched {
		s.runFrom = now
	}
	if s.playsDue() && now.Sub(s.runFrom) >= wholeFor {
		s.lackAt, s.tries = now, 0
	} else if s.playsDue() && switched {
		s.tries = min(s.tries+1, 2)
	}
}

// commit is called as a frame's first packet leaves. Until then the frame can be dropped without a trace.
func (s *slot) commit(now mono.Time) {
	packets := s.frame.Packets
	s.progress[s.playing] = position{origin: originOf(packets[len(packets)-1]), at: now}
	s.nextFrame(now, packets[0], s.switched)
	s.switched, s.parting = false, false
	if s.packets == 0 { // a browser asks only for what is missing after the first packet that it got
		s.client.send(now, s, &record{packet: packets[0], timestamp: s.timestamp, padding: 1, flags: empty}, 0)
	}
	s.client.noteFrame(now, s)
	if packets[0].Key {
		s.keyWanted, s.keyAt, s.keyFrom = false, now, s.packets
	}
}
