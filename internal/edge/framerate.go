package edge

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// A slot can be thinned: it leaves out its stream's highest temporal layer, which is usually every second
// frame. That is a step between two layers, and one below the base layer, and it needs no keyframe.

const (
	// A stream's temporal layers are known after knownAfter frames, and averaged over about measuredFrames.
	knownAfter     = 8
	measuredFrames = 64
	// leastSaving is the share of a stream's bytes that is worth a lower frame rate.
	leastSaving = 0.15
	// Keyframes are rare in a stream that has had none for rareKeys.
	rareKeys = 3 * time.Second
)

// temporal is what a stream's frames have shown of its temporal layers.
type temporal struct {
	top      uint8 // the highest level, or zero if there is only one
	sinceTop uint8 // frames
	syncs    bool  // a higher level has had a frame at which it can start again
	frames   uint8 // up to measuredFrames
	// Means for each frame, of all and of those that thinning keeps.
	bytes, keptBytes, ticks, kept float32
	timestamp                     uint32
	keyBytes                      int
	keyAt                         mono.Time
}

// note takes the stream's next frame, and reports whether a thinned slot leaves it out.
func (t *temporal) note(frame *media.Frame) (spare bool) {
	place, timestamp := codec.TemporalOf(frame), frame.Packets[0].Timestamp
	level := place.Level
	t.syncs = t.syncs || place.Sync && level > 0
	t.sinceTop++
	if level >= t.top || t.sinceTop > knownAfter {
		t.top, t.sinceTop = level, 0
	}
	spare = level > 0 && level == t.top
	if frame.Previous != 0 {
		t.frames = min(t.frames+1, measuredFrames)
		var kept float32
		if !spare {
			kept = 1
		}
		average := func(mean *float32, value float32) { *mean += (value - *mean) / float32(t.frames) }
		average(&t.bytes, float32(frame.Bytes))
		average(&t.keptBytes, kept*float32(frame.Bytes))
		average(&t.kept, kept)
		average(&t.ticks, float32(min(timestamp-t.timestamp, videoClockRate)))
	}
	t.timestamp = timestamp
	if frame.Key() {
		t.keyBytes, t.keyAt = frame.Bytes, frame.Ready
	}
	return spare
}

// levels is a set of temporal layers.
type levels uint8

// flat reports whether no relay can have left out a frame of the stream.
func (t *temporal) flat() bool { return t.frames >= knownAfter && t.top == 0 }

// thinning is what is left of a stream that is thinned. It is zero if that saves little, or if the picture would seem frozen.
type thinning struct {
	share    float64 // of its bytes
	keyBytes int
}

func (t *temporal) thinning() thinning {
	gap := time.Duration(float64(t.ticks/max(t.kept, 1.0/measuredFrames)) * float64(time.Second/videoClockRate))
	if !t.syncs || gap > longestGap || t.keptBytes > (1-leastSaving)*t.bytes {
		return thinning{}
	}
	return thinning{float64(t.keptBytes / t.bytes), t.keyBytes}
}

// thinning is that of a layer. One that has not reached this relay yet is taken to be like the meeting's others.
func (src *source) thinning(layer protocol.Layer) *thinning {
	if st := &src.streams[layer]; st.temporal.frames >= knownAfter {
		return &st.thinning
	}
	return &src.meeting.thinnings[layer]
}

// thinnedCost is what a layer costs when it is thinned, or zero if it cannot be.
func (s *slot) thinnedCost(layer protocol.Layer) units.Rate {
	return s.cost(layer).Times(s.source.thinning(layer).share)
}

// stepCost is thinnedCost, or zero for a higher layer whose keyframes would freeze the picture. Thinning
// does not shrink those, so then the next lower layer is better, unless they are rare and the slot needs none.
func (s *slot) stepCost(now mono.Time, layer protocol.Layer) units.Rate {
	t := s.source.thinning(layer)
	if layer == protocol.Low || layer == s.playing && now.Sub(s.source.streams[layer].temporal.keyAt) > rareKeys ||
		s.client.mile.budget.Keep.Time(t.keyBytes) <= longestGap/2 {
		return s.thinnedCost(layer)
	}
	return 0
}

// leavesOut reports whether the frame that has been begun is not to be sent: it is spare, a replay can do without it, or it needs one that was left out.
func (s *slot) leavesOut() bool {
	if !s.thins && s.lacks == 0 && s.last >= s.rejoinAt {
		return false
	}
	frame, stream := codec.TemporalOf(s.frame), &s.source.streams[s.playing].temporal
	if s.frame.Key() {
		s.lacks = 0
	}
	own := levels(1) << frame.Level
	switch {
	case frame.Level == 0:
		return false
	case s.thins && frame.Level >= stream.top, s.last < s.rejoinAt, !frame.Sync && s.lacks&(own<<1-1) != 0:
		s.lacks |= own
		return true
	}
	s.lacks &^= own
	return false
}

// rejoinAt is where a replay takes up the higher temporal layers: at the newest frame from which the highest can start.
// A player shows only a replay's last frame, so until there it needs only the lowest.
func (st *stream) rejoinAt() media.Seq {
	for i := len(st.recent) - 1; i >= 0 && st.temporal.syncs && !st.recent[i].Key(); i-- {
		if frame := codec.TemporalOf(st.recent[i]); frame.Sync && frame.Level == st.temporal.top {
			return st.recent[i].FirstSeq()
		}
	}
	return 0
}
