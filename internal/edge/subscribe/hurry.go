package subscribe

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A change of speaker brings a busy shard more work than one turn holds, and a shard that falls behind has more to send to
// each client, so that its next sweep would be longer still. So clients with a new stage, or one that is about to
// freeze, go first. Such a flush is cut down to what keeps pictures moving, and the rest waits for one that is on time.
const (
	// hurrySpan is the time in which the new keyframe comes and is repaired.
	hurrySpan = 150 * time.Millisecond
	// In a shard that is late, a client goes first once it has waited for stageDue.
	stageDue = 3 * frameHold
	// These bound how long a client gets only one frame of each picture in a flush, or only its stage.
	oneFrameFor  = 400 * time.Millisecond
	stageOnlyFor = 7 * frameHold
)

// SetQuota says whether a CPU quota holds the relay back. Its lateness is then no passing burst, so it neither leaves frames for later nor renews keyframes.
func (s *Scheduler) SetQuota(quota bool) { s.quota = quota }

// ActiveSpeakerChanged moves the stages that follow the active speaker.
func (m *Meeting) ActiveSpeakerChanged(now mono.Time) {
	for _, sub := range m.subscribers {
		sub.activeSpeakerChanged(now)
	}
	m.beginBurst(now)
}

// flushFirst has a client with a new stage served before the others.
func (s *Scheduler) flushFirst(now mono.Time, place int32) {
	s.wakes[place] = min(s.wakes[place], now)
	s.burst.end(place)
	if s.cadence.busy {
		s.first = append(s.first, place)
	}
}

// Hurried reports whether somebody's new stage is waiting for Poll.
func (s *Scheduler) Hurried() bool { return len(s.first) > 0 }

// takeFirst fills a batch up with those who go first, from who has waited longest.
func (s *Scheduler) takeFirst(now mono.Time, begun []int32) []int32 {
	if s.cadence.busy {
		for place, wake := range s.wakes {
			if wake < now.Add(-frameHold) && s.burst.givesWay[place] <= now && now.Sub(s.flushedAt[place]) > stageDue {
				s.first = append(s.first, int32(place))
			}
		}
	}
	slices.SortFunc(s.first, func(a, b int32) int { return cmp.Or(cmp.Compare(s.flushedAt[a], s.flushedAt[b]), cmp.Compare(a, b)) })
	s.first = slices.Compact(s.first)
	due, taken := begun, 0
	for ; taken < len(s.first) && len(due) < pollBatch; taken++ {
		if place := s.first[taken]; s.subscribers[place] != nil && !slices.Contains(begun, place) {
			due = append(due, place)
		}
	}
	s.first = slices.Delete(s.first, 0, taken)
	return due
}

// scope returns the slots that a flush serves, and sets whether each gets only one frame. A limited link has its pacer for that.
// A relay that is giving layers up needs the fewest sends, and cannot keep all pictures moving, so there it is the tiles that wait.
func (sub *Subscriber) scope(now mono.Time, r *round) []*slot {
	s := sub.scheduler
	switch behind := s.cadence.busy && now.Sub(s.wakes[sub.place]) > frameHold; {
	case r.Limited || !s.urgent && !behind:
	case !s.cadence.short:
		r.oneFrame = !s.quota && now.Sub(sub.caughtUpAt) < oneFrameFor
	case s.urgent && !r.Guarded && now.Sub(sub.completeAt) < stageOnlyFor && len(sub.showing) > 0 && sub.showing[0].stage && sub.budgetOf(s.share).Pictures > 1:
		return sub.showing[:1]
	}
	return sub.showing
}

// restDue follows a flush of that scope, and returns when the frames that it has left out are due.
func (sub *Subscriber) restDue(now mono.Time, slots []*slot, oneFrame bool) mono.Time {
	if oneFrame && slices.ContainsFunc(slots, func(s *slot) bool { return s.Playing != media.NoLayer && s.stream().Newest > s.Last }) {
		return now.Add(frameHold)
	}
	sub.caughtUpAt = now
	if len(slots) < len(sub.showing) {
		return sub.completeAt.Add(sub.scheduler.cadence.hold)
	}
	return mono.Never
}

// In a large meeting each change of speaker gives somebody a new tile of nearly every camera. Fresh keyframes for those would go
// to everybody who has that tile, and together outweigh the speaker's. So while the speaker keeps changing, each camera's base
// keyframe is renewed before it leaves the cache, and new tiles start from there.
const (
	// largeMeeting is how many people it takes.
	largeMeeting = 1000
	// renewFor is how long that goes on after the last change.
	renewFor = 5 * time.Second
	// Each camera has its own period, up to renewSpread over feed.CacheSpan, so that their keyframes drift apart.
	renewSpread = 300 * time.Millisecond
	// renewedSpan is how long such a keyframe starts slots. It covers the wait for the next.
	renewedSpan = feed.FrameSpan - keySlack
)

// noteTileStart follows the start of a base layer.
func (m *Meeting) noteTileStart(now mono.Time) {
	if m.LastSpeaker != 0 && now.Sub(m.SpeakerSince) < feed.KeyframeInterval && m.Count() >= largeMeeting {
		m.renewUntil = now.Add(renewFor)
	}
}

// renewed reports whether a layer's keyframe is being kept in the cache.
func (src *Source) renewed(now mono.Time, layer protocol.Layer) bool {
	return now < src.meeting.renewUntil && layer == protocol.Low && src.Kind == media.Camera && !src.meeting.scheduler.quota
}

// renew follows each frame.
func (src *Source) renew(now mono.Time, layer protocol.Layer) {
	period := feed.CacheSpan + time.Duration(src.Key.ID)*time.Millisecond%renewSpread
	if src.renewed(now, layer) && src.Wanted != 0 && now.Sub(src.streams[layer].KeyAt()) >= period {
		src.askKeyframe(now, layer)
	}
}

// entrySpan is how old a usual keyframe may be when a slot starts at it.
func (src *Source) entrySpan(now mono.Time, layer protocol.Layer) time.Duration {
	if src.renewed(now, layer) {
		return renewedSpan
	}
	return feed.CacheSpan
}
