package publish

import (
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/notice"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A packet that is sent while its track is withheld may arrive afterwards, and then looks new. So a sender that can say
// where its numbers stand is asked at each unmute, and its track stays withheld until it has answered.

// askSequence is called as a track is published after a time without.
func (t *track) askSequence() {
	t.unanswered++
	t.pub.Outbox.Send(notice.New(protocol.Message{Type: protocol.Sequence, MID: t.mid}))
}

// withheld reports whether the track's packets are dropped.
func (t *track) withheld() bool {
	return t.source.ID == 0 || t.refused || t.unanswered > 0 || t.unchecked
}

// NextSequence takes the answer to a protocol.Sequence: the number of each layer's next packet, by its RID.
func (pub *Publisher) NextSequence(now mono.Time, mid string, next map[string]uint16) {
	i := slices.IndexFunc(pub.tracks, func(t *track) bool { return t.mid == mid && t.unanswered > 0 })
	if i < 0 {
		return
	}
	t := pub.tracks[i]
	t.unanswered--
	if t.withheld() { // it has been muted again since it was asked
		return
	}
	for _, u := range t.uplinks {
		if number, stated := next[u.RID]; stated {
			u.past = past{any: true, stated: true, number: number - 1}
		} else if pub.ConfirmsLive {
			u.pace.confirm(now, t.source.Kind)
		}
	}
	if t.source.Kind != media.Microphone { // its opening keyframe may be among those dropped
		t.askOpening(now)
	}
}
