package publish

import (
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

// A loss shows as a gap only when another packet follows. A sender that rests sends none, so its home goes by the count
// in its reports, and by a frame that has no end.

const (
	// recallFor is how long a resting sender's missing packets are awaited.
	recallFor = 10 * time.Second
	// unseenTries is at how many reports the packets that a count has shown are asked for. Some senders count their padding too.
	unseenTries = 3
	// mostOfAFrame is how many packets are asked for at once to finish a frame.
	mostOfAFrame = 64
)

// recall is that part of an uplink.
type recall struct {
	reported  uint32    // how many packets its sender last said that it has sent
	highestAt media.Seq // losses.highest at that report
	unseen    int       // packets that reports have counted, beyond the highest that has come
	tries     int       // left for those
	dismissed bool      // some have been given up, so counts and numbers may be out of step
	beyond    int       // how many numbers beyond the highest to ask for now

	newestAt   mono.Time // when the highest came
	midFrame   bool      // it has media, and no marker
	unfinished bool      // the rest of that frame has not been asked for
	timestamp  uint32    // of the newest media
	marks      bool      // its sender ends frames with a marker
}

func (pub *Publisher) noteNewest(now mono.Time, u *uplink, packet *rtp.Packet, hasMedia bool) {
	u.newestAt, u.midFrame, u.marks = now, hasMedia && !packet.Marker, u.marks || packet.Marker
	u.unfinished = u.midFrame
	if hasMedia {
		u.timestamp = packet.Timestamp
	}
	pub.wake(now.Add(feed.QuietAfter))
}

func (r *recall) quiet(now mono.Time) bool { return now.Sub(r.newestAt) >= feed.QuietAfter }

func (u *uplink) cameSinceReport() int {
	return int(u.losses.highest - max(u.highestAt, u.losses.first-1))
}

// recallCounted takes the count in a sender report, which also shows that the line is up.
func (u *uplink) recallCounted(now mono.Time, count uint32) {
	came := u.cameSinceReport()
	surplus := int(int32(count-u.reported)) - came
	u.unseen, u.highestAt = min(max(u.unseen+surplus, 0), 8*maxMissing), u.losses.highest
	if surplus > 0 || came > 0 {
		u.tries = unseenTries
	}
	if count != 0 && count == u.muteBoundary.count {
		u.muteBoundary.holds = false
	}
	if !u.quiet(now) {
		return
	}
	u.losses.askAgain(now)
	if u.tries == 0 && !u.muteBoundary.holds && u.unseen > 0 {
		u.unseen, u.dismissed = 0, true
	}
	u.beyond, u.tries = min(u.unseen, maxMissing), max(u.tries-1, 0)
}

// recallFrame asks for the end of a frame that has stopped coming, and returns when to look again.
func (u *uplink) recallFrame(now mono.Time) mono.Time {
	if !u.unfinished {
		return mono.Never
	}
	if !u.quiet(now) {
		return u.newestAt.Add(feed.QuietAfter)
	}
	u.unfinished, u.beyond = false, max(u.beyond, mostOfAFrame)
	return mono.Never
}

// awaitsFrom is when the wait for missing packets begins. At rest no keyframe may come in their place, so it is put off.
func (u *uplink) awaitsFrom(now mono.Time) mono.Time {
	if u.track.source.MayRest() && u.quiet(now) {
		return max(u.gate.keyAt, min(now, u.newestAt.Add(recallFor)))
	}
	return u.gate.keyAt
}
