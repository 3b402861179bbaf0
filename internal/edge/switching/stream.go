// Package switching follows a source's layers through the relay's cache of them, one whole frame at a time.
//
// A Reader has no queue, only a place in a Stream. Once started at a frame that can be decoded, it gives only frames
// that can: where the cache has a gap it goes on from a keyframe, and it leaves out all that needs a frame which it has left out.
// It knows nothing of clients or links.
package switching

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
)

const (
	// LiveWithin is how new a cache's last frame must be for a replay to lead to a live picture.
	LiveWithin = 300 * time.Millisecond
	// LongestGap between two frames is just short of a freeze.
	LongestGap = 185 * time.Millisecond
	// skipAhead is how many frames a reader must be behind a keyframe to leave them out.
	skipAhead = 4
	// Near is how many frames a reader can be behind, and be sure to skip none.
	Near = skipAhead
)

// Stream is the relay's cache of one layer.
type Stream struct {
	Recent   []*media.Frame
	Newest   media.Seq // the end of the last of Recent
	Thinning Thinning
	temporal temporal
}

// Update takes the cache of a feed.Frames, and reports whether a reader that thins leaves its new frame out.
func (st *Stream) Update(recent []*media.Frame) (spare bool) {
	frame := recent[len(recent)-1]
	st.Recent, st.Newest = recent, frame.LastSeq()
	spare = st.temporal.note(frame)
	st.Thinning = st.temporal.thinning()
	return spare
}

// Measured reports whether the stream has had enough frames for Thinning to be known.
func (st *Stream) Measured() bool { return st.temporal.frames >= knownAfter }

// Flat reports whether no relay can have left out a frame of the stream.
func (st *Stream) Flat() bool { return st.Measured() && st.temporal.top == 0 }

// KeyAt is when its last keyframe came.
func (st *Stream) KeyAt() mono.Time { return st.temporal.keyAt }

// KeyBytes is its size.
func (st *Stream) KeyBytes() int { return st.temporal.keyBytes }

// after returns the frame to send after the one that ends at last, or nil if the cache has lost it.
func (st *Stream) after(last media.Seq) *media.Frame {
	var key *media.Frame
	behind := 0
	for i := len(st.Recent) - 1; i >= 0 && st.Recent[i].FirstSeq() > last; i-- {
		frame := st.Recent[i]
		if key != nil {
			behind++
			if behind >= skipAhead {
				break
			}
		} else if frame.Key() {
			key = frame
		}
		if frame.Previous == last {
			return frame
		}
	}
	return key
}

// Live reports whether a replay of the cache would lead to a live picture.
func (st *Stream) Live(now mono.Time) bool {
	return len(st.Recent) > 0 && now.Sub(st.Recent[len(st.Recent)-1].Ready) <= LiveWithin
}

// rejoinAt is where a replay takes up the higher temporal layers: at the newest frame from which the highest can start.
// A player shows only a replay's last frame, so until there it needs only the lowest.
func (st *Stream) rejoinAt() media.Seq {
	for i := len(st.Recent) - 1; i >= 0 && st.temporal.syncs && !st.Recent[i].Key(); i-- {
		if frame := codec.TemporalOf(st.Recent[i]); frame.Sync && frame.Level == st.temporal.top {
			return st.Recent[i].FirstSeq()
		}
	}
	return 0
}
