package subscribe

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/edge/notice"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// A client that watches reports about once a second, and any other checks its path about every five.
	watcherUnheardAfter = 2 * time.Second
	unheardAfter        = 7 * time.Second
	// After silentAfter no lost report explains it. A guest may report only every 5 s, so it has unheardAfter.
	silentAfter = 3 * time.Second
)

// troubles is what a client's diary has last been told.
type troubles struct {
	tell func([]inspect.Trouble) // or nil
	told []inspect.Trouble
	// heardAt is when the client's last packet came.
	heardAt mono.Time
	guest   bool
}

// Heard takes the time at which the system got any authentic packet of the client's.
func (sub *Subscriber) Heard(arrived mono.Time) { sub.troubles.heardAt = arrived }

// HeardAt is the last such time.
func (sub *Subscriber) HeardAt() mono.Time { return sub.troubles.heardAt }

// noteTroubles reads what a review has found anyway, so it costs a packet nothing.
func (sub *Subscriber) noteTroubles(now mono.Time) {
	if sub.troubles.tell == nil || sub.conn.Link == nil || sub.handover != (handover{}) {
		return
	}
	var found []inspect.Trouble
	for _, s := range sub.showing {
		symptom, frozenFor := s.symptom(now)
		if symptom.Reason != "" && !slices.ContainsFunc(found, func(t inspect.Trouble) bool { return t.Symptom == symptom }) {
			found = append(found, inspect.Trouble{
				Symptom: symptom, Sender: s.source.Participant, For: frozenFor, Loss: sub.mile.estimator.AllLoss(), Capacity: int64(sub.mile.budget.Limit()),
			})
		}
	}
	if silence := now.Sub(sub.troubles.heardAt); sub.troubles.heardAt != 0 && (silence > unheardAfter || silence > watcherUnheardAfter && len(sub.showing) > 0) {
		found = append(found, inspect.Trouble{Symptom: inspect.Symptom{Reason: inspect.Unheard}, For: silence})
	}
	if !slices.EqualFunc(found, sub.troubles.told, func(a, b inspect.Trouble) bool { return a.Symptom == b.Symptom }) {
		sub.troubles.told = found
		sub.troubles.tell(found)
	}
}

// symptom has no reason while the picture is as asked, or its sender has gone.
func (s *slot) symptom(now mono.Time) (symptom inspect.Symptom, frozenFor time.Duration) {
	symptom = inspect.Symptom{Frozen: s.shortfall.Told().Layer == media.NoLayer, Stage: s.stage, Reason: s.shortfall.Told().Reason}
	if symptom.Reason == protocol.SourceUnknown { // that stands until the first frame of a source that is back
		symptom.Frozen, symptom.Reason = false, ""
	}
	pause, allowed := now.Sub(max(s.frameAt, s.assignedAt, s.source.ListedAt)), notice.FrozenAfter
	if s.frameAt == 0 || s.frameAt < s.source.ListedAt { // a first picture may wait for a keyframe
		allowed = notice.StalledAfter
	}
	resting := s.source.Kind == media.Screen && s.Playing != media.NoLayer && !s.source.Unreachable
	t := &s.sub.troubles
	silence := now.Sub(t.heardAt)
	switch {
	case !s.source.Listed || symptom.Reason == protocol.SourceStill:
		return inspect.Symptom{}, 0
	case pause > allowed && !resting:
		symptom.Frozen, symptom.Reason = true, cmp.Or(symptom.Reason, protocol.SourceStalled)
		return symptom, pause
	case t.heardAt != 0 && s.frameAt > t.heardAt && (silence > unheardAfter || silence > silentAfter && !t.guest):
		symptom.Frozen, symptom.Reason = true, cmp.Or(symptom.Reason, inspect.LastMileSilent)
		return symptom, silence
	case s.keys.wanted:
		symptom.Frozen, symptom.Reason = true, inspect.LastMileLoss
	}
	return symptom, 0
}
