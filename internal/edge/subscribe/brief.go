package subscribe

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
)

// A shard that falls behind has more to send to each client, so its next sweep would be longer still, and freeze every picture.
// So a flush that is late, or brings a new stage, is brief: one frame for each slot. The backlog waits for one that is on time.

// briefFor bounds the delay that this adds. After so long behind, a client is sent all that there is.
const briefFor = 400 * time.Millisecond

// SetQuota says whether a CPU quota holds the relay back. Its lateness is then no passing burst, so it neither keeps flushes brief nor renews keyframes.
func (s *Scheduler) SetQuota(quota bool) { s.quota = quota }

// beginBrief decides whether this flush is brief. A limited last mile has its pacer for that, and a relay that is giving layers up needs the fewest sends.
func (sub *Subscriber) beginBrief(now mono.Time) {
	late := sub.cadence.pressed && now.Sub(sub.scheduler.wakes[sub.place]) > frameHold
	sub.brief = (late || sub.scheduler.urgent) && !sub.cadence.short && !sub.scheduler.quota && !sub.mile.limited && now.Sub(sub.caughtUpAt) < briefFor
}

// hasHadItsFrame reports whether the slot may begin no other in this flush.
func (s *slot) hasHadItsFrame(now mono.Time) bool {
	return s.sentAt == now && (s.trickles || s.sub.brief)
}

// endBrief follows a flush's frames, and returns when those that it has left are due.
func (sub *Subscriber) endBrief(now mono.Time) mono.Time {
	left := sub.brief && slices.ContainsFunc(sub.showing, func(s *slot) bool { return s.Playing != media.NoLayer && s.stream().Newest > s.Last })
	sub.brief = false
	if left {
		return now.Add(frameHold)
	}
	sub.caughtUpAt = now
	return mono.Never
}
