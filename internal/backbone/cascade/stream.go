package cascade

import (
	"math"
	"time"

	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/base/window"
	"trunkline/internal/base/wire"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// maxCached is the most sequence numbers that one stream's cache spans.
	maxCached = 8192
	// endSeq is never taken, so every packet that a relay holds or passes on has a number after its own.
	endSeq media.Seq = math.MaxUint32
	// repairWait is how long a missing packet holds a stream up before a keyframe is asked for as
	// well. It covers two tries on a long trunk.
	repairWait = 400 * time.Millisecond
	// A frame may take as long as it would at slowestLine to reach a viewer, and at most longestFrame on any line.
	slowestLine  = 200 * units.Kbps
	longestFrame = 30 * time.Second
)

// stream is one layer of one incarnation. Its cache is at once the record of what has been seen
// and sent, the store for replays, and the buffer that restores order for all attendees.
type stream struct {
	cache    window.Window[cached]
	forgot   media.Seq // the highest that has left the cache; none up to it is taken again
	newest   media.Seq
	newestAt mono.Time
	madeAt   mono.Time // of the newest that is no Repeat
	keyframe media.Seq // where the newest one starts
	// keyframeAt is when a packet of that last came. A large one takes seconds on a sender's line.
	keyframeAt    mono.Time
	keyframeBytes int // of the last that was whole

	next        media.Seq // where the next frame starts; zero before the first keyframe
	recent      []*media.Frame
	recentBytes int
	previous    media.Seq
	hole        media.Seq
	holeSince   mono.Time
	// Of the frames that begin at next and at keyframe.
	nextScan, keyframeScan scan

	need      need
	recalls   bool       // it has asked for a voice's opening
	transfers []transfer // the latest
}

// scan is how far a frame has been found to have no gap and no end, so that its next packet need not look again.
type scan struct{ start, reached media.Seq }

type cached struct {
	*media.Packet // nil for one that has not come
	trail         wire.Trail
	at            mono.Time
	tickets       mesh.Tickets // that have not been dealt
	sent          peerSet      // on links that still live
}

func (st *stream) at(seq media.Seq) *cached {
	if c := st.cache.At(int64(seq)); c != nil && c.Packet != nil {
		return c
	}
	return nil
}

// add returns nil for a packet that has been here before, or may have been.
func (st *stream) add(arrival cached) *cached {
	seq := arrival.Seq
	if seq <= st.forgot || seq == endSeq || int64(seq) <= int64(st.newest)-maxCached || st.at(seq) != nil {
		return nil
	}
	if first := int64(seq) - maxCached; st.cache.Len() > 0 && first > st.cache.First() {
		st.forgot = max(st.forgot, media.Seq(min(first, st.cache.End())-1))
		st.cache.DropBefore(first)
	}
	if seq > st.newest {
		st.newest, st.newestAt = seq, arrival.at
		if !arrival.Repeat {
			st.madeAt = arrival.at
		}
	}
	if arrival.First && arrival.Key {
		st.keyframe = max(st.keyframe, seq)
	}
	c := st.cache.Cover(int64(seq))
	*c = arrival
	c.tickets = c.tickets.Or(st.transferred(seq))
	if key := st.at(st.keyframe); key != nil && key.Timestamp == c.Timestamp && !isPadding(c.Packet) {
		st.keyframeAt = c.at
	}
	return c
}

// expire lets go of each frame's packets together, once the latest of them is old.
func (st *stream) expire(now mono.Time) {
	for seq := st.cache.First(); seq < st.cache.End(); seq++ {
		c := st.cache.At(seq)
		if c.Packet == nil {
			continue
		}
		if now.Sub(c.at) <= feed.CacheSpan {
			break
		}
		last, at := st.latestOfFrame(c)
		if now.Sub(at) <= feed.CacheSpan && now.Sub(c.at) <= longestFrame {
			break
		}
		st.forgot, seq = last, int64(last)
		st.cache.DropBefore(seq + 1)
	}
	if st.cache.Len() == 0 {
		st.cache = window.Window[cached]{}
	}
	st.expireFrames(now)
}

// latestOfFrame returns the highest Seq that has come of the frame that first is in, and when its latest packet came.
func (st *stream) latestOfFrame(first *cached) (last media.Seq, at mono.Time) {
	last, at = first.Seq, first.at
	for seq, ended := last+1, first.Last || isPadding(first.Packet); !ended && int64(seq) < st.cache.End(); seq++ {
		if c := st.at(seq); c != nil && !isPadding(c.Packet) {
			if c.Timestamp != first.Timestamp {
				break
			}
			last, at, ended = seq, max(at, c.at), c.Last
		}
	}
	return last, at
}

// keep grows the array by little. The taps share it, so frames that have expired stay alive until it is replaced.
func (st *stream) keep(frame *media.Frame) {
	if n := len(st.recent); n == cap(st.recent) {
		st.recent = append(make([]*media.Frame, 0, n+n/8+1), st.recent...)
	}
	st.recent, st.recentBytes = append(st.recent, frame), st.recentBytes+frame.Bytes
}

// expireFrames keeps the frames of the last FrameSpan, or as many bytes as the last keyframe had. No more than
// that comes while the keyframe crosses a viewer's line, if the line can carry the stream at all.
func (st *stream) expireFrames(now mono.Time) {
	later, longest := st.recentBytes, min(slowestLine.Time(st.keyframeBytes), longestFrame)
	for i, frame := range st.recent {
		later -= frame.Bytes
		if age := now.Sub(frame.Ready); age <= feed.FrameSpan || age <= longest && later < st.keyframeBytes {
			st.recent = st.recent[i:]
			return
		}
		st.recentBytes = later
	}
	st.recent = nil
}

// firstHole is the missing packet that holds the frames up, or zero.
func (st *stream) firstHole() media.Seq {
	hole := st.next
	for st.at(hole) != nil {
		hole++
	}
	if st.next == 0 || hole > st.newest || st.cache.Len() == 0 {
		return 0
	}
	return hole
}

// stuck reports whether one missing packet has held the frames up for so long. It is called once a tick.
func (st *stream) stuck(now mono.Time, patience time.Duration) bool {
	hole := st.firstHole()
	if hole != st.hole {
		st.hole, st.holeSince = hole, now
	}
	return hole != 0 && now.Sub(max(st.holeSince, st.keyframeAt)) >= patience
}

func (s *source) frames(layer protocol.Layer) *feed.Frames {
	return &feed.Frames{Source: s.key, Incarnation: s.incarnation, Layer: layer, Recent: s.streams[layer].recent}
}

// assemble hands the taps every frame that has become whole, in order. It waits for a missing
// packet until a later keyframe is whole, and then goes on from there.
func (fw *forwarder) assemble(now mono.Time, s *source, layer protocol.Layer) {
	if s.isMicrophone() {
		fw.assembleSound(now, s)
		return
	}
	st := &s.streams[layer]
	for {
		for c := st.at(st.next); c != nil && isPadding(c.Packet); c = st.at(st.next) {
			st.next++
		}
		start := st.next
		end := st.frameEnd(start, &st.nextScan)
		if end == 0 {
			start = st.keyframe
			if start > st.next {
				end = st.frameEnd(start, &st.keyframeScan)
			}
			if end == 0 {
				return
			}
			st.previous = 0
		}
		frame := &fw.frames.Take(1, 32)[0]
		*frame = media.Frame{Packets: fw.pointers.Take(int(end-start), 256)[:0], Ready: now, Previous: st.previous}
		for seq := start; seq < end; seq++ {
			if packet := st.at(seq).Packet; !isPadding(packet) {
				frame.Packets, frame.Bytes = append(frame.Packets, packet), frame.Bytes+len(packet.Payload)
			}
		}
		if frame.Key() {
			st.keyframeBytes = frame.Bytes
		}
		st.next, st.previous = end, frame.LastSeq()
		st.keep(frame)
		fw.tell(s.entry.meeting, s.frames(layer))
	}
}

func isPadding(packet *media.Packet) bool {
	return len(packet.Payload) == 0 && !packet.First && !packet.Last
}

// frameEnd returns one more than the last Seq of the frame that begins at start, or zero if it is not whole.
func (st *stream) frameEnd(start media.Seq, last *scan) media.Seq {
	first := st.at(start)
	if first == nil {
		return 0
	}
	if last.start != start {
		*last = scan{start, start}
	}
	for ; ; last.reached++ {
		switch c := st.at(last.reached); {
		case c == nil:
			return 0
		case !isPadding(c.Packet) && c.Timestamp != first.Timestamp: // its sender set no marker
			return c.Seq
		case c.Last:
			return c.Seq + 1
		}
	}
}
