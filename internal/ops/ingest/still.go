package ingest

import (
	"time"

	"trunkline/protocol"
)

// recallStep is over one tick of the video clock, and so short that a recall ends before the next frame's time.
const recallStep = 12 * time.Microsecond

// lastPicture is each layer's frames since its keyframe, which are at most a second's.
type lastPicture [protocol.LayerCount][]packet

func (l *lastPicture) add(frame packet) {
	if frame.key {
		l[frame.track] = nil
	}
	l[frame.track] = append(l[frame.track], frame)
}

// recall gives the frames again with later timestamps, for a relay that has none of them.
func (l *lastPicture) recall() (frames []packet) {
	for _, layer := range l {
		for i := range layer {
			layer[i].at = layer[len(layer)-1].at + time.Duration(i+1)*recallStep
		}
		frames = append(frames, layer...)
	}
	return frames
}
