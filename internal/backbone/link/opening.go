package link

import (
	"time"

	"trunkline/internal/base/window"
	"trunkline/internal/sys/mono"
)

// firstFrameSpan is about as long as a new speaker's keyframe takes to leave its sender.
const firstFrameSpan = 40 * time.Millisecond

// speakerPassesGuardInterval reports whether the speaker's packets and their FEC go ahead of base packets that wait for silence.
// They do if those can still have all of it afterwards, and for a new speaker's first frame.
func (l *Link) speakerPassesGuardInterval(now mono.Time, bases *window.Window[queued]) bool {
	if l.guard.lean || l.queue[classExpress].Len()+l.queue[classSpeaker].Len() == 0 && (l.guard.keyframe < 1 || !l.guard.wantsRow(now)) {
		return false
	}
	if now.Sub(l.guardInterval.openedAt) < firstFrameSpan {
		return true
	}
	for i, paid := bases.First(), now; i < bases.End(); i++ {
		paid = paid.Add(l.guardInterval.cost(bases.At(i)))
		if paid.Sub(bases.At(i).at) > mostGuardInterval/2 {
			return false
		}
	}
	return true
}
