package edge

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/ops/inspect"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// frozenAfter is a pause that anybody notices.
	frozenAfter = 500 * time.Millisecond
	// A client that watches reports about once a second, and any other checks its path about every five.
	watcherUnheardAfter = 2 * time.Second
	unheardAfter        = 7 * time.Second
)

// troubles is what a client's diary has last been told.
type troubles struct {
	tell func([]inspect.Trouble) // or nil
	told []inspect.Trouble
	// heardAt is when the client's last packet came.
	heardAt mono.Time
}

// noteTroubles reads what a review has found anyway, so it costs a packet nothing.
func (c *Client) noteTroubles(now mono.Time) {
	if c.troubles.tell == nil || c.link == nil || c.handover != (handover{}) {
		return
	}
	var found []inspect.Trouble
	for _, s := range c.showing {
		symptom, frozenFor := s.symptom(now)
		if symptom.Reason != "" && !slices.ContainsFunc(found, func(t inspect.Trouble) bool { return t.Symptom == symptom }) {
			found = append(found, inspect.Trouble{
				Symptom: symptom, Sender: s.source.Participant, For: frozenFor, Loss: c.mile.estimator.Loss(), Capacity: int64(c.mile.budget.Limit()),
			})
		}
	}
	if silence := now.Sub(c.troubles.heardAt); c.troubles.heardAt != 0 && (silence > unheardAfter || silence > watcherUnheardAfter && len(c.showing) > 0) {
		found = append(found, inspect.Trouble{Symptom: inspect.Symptom{Reason: inspect.Unheard}, For: silence})
	}
	if !slices.EqualFunc(found, c.troubles.told, func(a, b inspect.Trouble) bool { return a.Symptom == b.Symptom }) {
		c.troubles.told = found
		c.troubles.tell(found)
	}
}

// symptom has no reason while the picture is as asked, or its sender has gone.
func (s *slot) symptom(now mono.Time) (symptom inspect.Symptom, frozenFor time.Duration) {
	symptom = inspect.Symptom{Frozen: s.told.layer == noLayer, Stage: s.stage, Reason: s.told.reason}
	pause, allowed := now.Sub(max(s.frameAt, s.seatedAt)), frozenAfter
	if s.frameAt == 0 { // a first picture may wait for a keyframe
		allowed = stalledAfter
	}
	resting := s.source.Kind == media.Screen && s.playing != noLayer && !s.source.Unreachable
	switch {
	case !s.source.listed || symptom.Reason == protocol.SourceStill:
		return inspect.Symptom{}, 0
	case pause > allowed && !resting:
		symptom.Frozen, symptom.Reason = true, cmp.Or(symptom.Reason, protocol.SourceStalled)
		return symptom, pause
	case s.keyWanted:
		symptom.Frozen, symptom.Reason = true, inspect.LastMileLoss
	}
	return symptom, 0
}
