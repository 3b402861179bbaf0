package switching

import (
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// Reader is a place in one layer of a source. Call Stop before its first use.
type Reader struct {
	Frame    *media.Frame // the one that has been begun, or nil between frames
	Sent     int          // of Frame's packets
	Last     media.Seq    // the end of the last frame that was begun
	rejoinAt media.Seq    // a replay has only the lowest temporal layer before this

	Playing   protocol.Layer // whose chain it follows, or media.NoLayer
	Switched  bool           // Frame does not follow the last that was sent or left out
	Thins     bool           // it leaves out the highest temporal layer
	lacks     levels         // the temporal layers of which it has left out a frame since it could start them
	overtaken bool           // Frame has taken another keyframe's place, so it gives way to none

	// A slide's keyframe can take seconds to send. By then the cache has dropped the frames that follow it, so they are kept here.
	following []*media.Frame
}

// Switch changes to a layer, at a frame of its cache. Begin that frame next.
func (r *Reader) Switch(st *Stream, layer protocol.Layer, frame *media.Frame) {
	r.Playing, r.Thins, r.lacks = layer, false, 0
	r.rejoinAt, r.following, r.overtaken = 0, nil, false
	if frame.Key() {
		r.rejoinAt = st.rejoinAt()
	}
}

// Stop gives up the chain that is playing.
func (r *Reader) Stop() {
	r.Playing, r.Frame, r.following, r.overtaken = media.NoLayer, nil, nil, false
}

// Begin makes a frame the present one. switched says that it does not follow the last.
func (r *Reader) Begin(frame *media.Frame, switched bool) {
	r.Frame, r.Sent, r.Last, r.Switched = frame, 0, frame.LastSeq(), r.Switched || switched
}

// Next returns the frame to begin after the last, or nil if the cache has lost it. The stream must have a newer one.
func (r *Reader) Next(st *Stream) (frame *media.Frame) {
	if len(r.following) > 0 && r.following[0].Previous == r.Last && !r.following[0].Key() {
		frame, r.following = r.following[0], r.following[1:]
		return frame
	}
	r.following, r.overtaken = nil, false
	return st.after(r.Last)
}

func (r *Reader) takesAll() bool { return !r.Thins && r.lacks == 0 && r.Last >= r.rejoinAt }

// Steady reports whether it is between frames, and takes the next as it comes. Setting Last then passes that frame.
func (r *Reader) Steady() bool {
	return r.Frame == nil && r.takesAll() && r.following == nil && !r.overtaken
}

// MidFrame reports whether a part of a frame has been sent.
func (r *Reader) MidFrame() bool { return r.Frame != nil && r.Sent > 0 }

// Unsent is about how many bytes of the frame have yet to be sent.
func (r *Reader) Unsent() int {
	return r.Frame.Bytes * (len(r.Frame.Packets) - r.Sent) / len(r.Frame.Packets)
}

// KeepFollowing holds on to the frames after a slow keyframe, up to the next keyframe.
func (r *Reader) KeepFollowing(st *Stream) {
	if i := slices.Index(st.Recent, r.Frame); i >= 0 {
		r.following = st.Recent[i+1:]
	}
}

// Overtake returns a newer keyframe to begin in place of a slow one, or nil. The newer one is then sent whole.
func (r *Reader) Overtake(st *Stream) *media.Frame {
	if r.overtaken {
		return nil
	}
	for _, frame := range slices.Backward(st.Recent) {
		if frame.Key() && frame.FirstSeq() > r.Last {
			r.following, r.overtaken = nil, true
			return frame
		}
	}
	return nil
}

// LeavesOut reports whether the frame that has been begun is not to be sent: it is spare, a replay can do without it, or it needs one that was left out.
func (r *Reader) LeavesOut(st *Stream) bool {
	if r.takesAll() {
		return false
	}
	frame, stream := codec.TemporalOf(r.Frame), &st.temporal
	if r.Frame.Key() {
		r.lacks = 0
	}
	own := levels(1) << frame.Level
	switch {
	case frame.Level == 0:
		return false
	case r.Thins && frame.Level >= stream.top, r.Last < r.rejoinAt, !frame.Sync && r.lacks&(own<<1-1) != 0:
		r.lacks |= own
		return true
	}
	r.lacks &^= own
	return false
}
