package ingest

import "time"

// recallStep is over one tick of the video clock, and so short that a recall ends before the next frame's time.
const recallStep = 12 * time.Microsecond

// lastPicture is a layer's frames since its keyframe, which are at most a second's.
type lastPicture struct {
	frames []packet
	hidden bool // some may have been made in a mute or a rehearsal
	rested bool
}

func (l *lastPicture) add(frame packet, hidden bool) {
	if frame.key {
		*l = lastPicture{}
	}
	l.frames, l.hidden, l.rested = append(l.frames, frame), l.hidden || hidden, false
}

// rest is called for each second with no frame. By the first, word has come of a mute that the last frame fell in.
func (l *lastPicture) rest(hidden bool) {
	l.hidden, l.rested = l.hidden || hidden && !l.rested, true
}

// recall writes the frames again with later timestamps, since ffmpeg makes no keyframe while its input rests.
// Of what was hidden, only the present picture may be shown.
func (l *lastPicture) recall(hidden bool, write func(packet) error) error {
	if l.hidden && !hidden && len(l.frames) > 1 {
		return nil
	}
	for i := range l.frames {
		l.frames[i].at = l.frames[len(l.frames)-1].at + time.Duration(i+1)*recallStep
		if err := write(l.frames[i]); err != nil {
			return err
		}
	}
	return nil
}
