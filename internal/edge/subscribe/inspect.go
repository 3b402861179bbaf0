package subscribe

import (
	"slices"

	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Inspect says what the client is sent, and why that is not what it asked for.
func (sub *Subscriber) Inspect(now mono.Time) inspect.Reception {
	reception := inspect.Reception{
		Connected: sub.conn.Link != nil, Rate: int64(sub.mile.used), Capacity: int64(sub.mile.budget.Limit()),
		Loss: sub.mile.estimator.AllLoss(), Slots: []inspect.Slot{}, Line: sub.lineAddress(),
	}
	for _, s := range sub.showing {
		described := inspect.Slot{Source: s.source.Key.ID, Stage: s.stage, Asked: s.asked}
		described.Frozen, described.Reason = s.state(now)
		if s.Playing != media.NoLayer {
			described.Playing = new(s.Playing)
		}
		reception.Slots = append(reception.Slots, described)
	}
	for _, id := range sub.unslotted {
		reception.Slots = append(reception.Slots, inspect.Slot{Source: id, Reason: protocol.NoSlot})
	}
	return reception
}

// state is what an operator is told of a slot. One request for a keyframe is no trouble yet.
func (s *slot) state(now mono.Time) (frozen bool, reason protocol.Reason) {
	symptom, _ := s.symptom(now)
	switch {
	case s.source.Listed && s.keys.futile(now):
		return true, inspect.LastMileLoss
	case symptom.Reason == "" || symptom.Reason == inspect.LastMileLoss:
		return false, s.shortfall.Told().Reason
	}
	return symptom.Frozen, symptom.Reason
}

// Tally adds the shard's slots to a count.
func (s *Scheduler) Tally(now mono.Time, tally *inspect.Tally) {
	s.lines.tally(now, &tally.Lines)
	for _, sub := range s.subscribers {
		if sub == nil {
			continue
		}
		tally.Rate += int64(sub.sendRate(now))
		frozen := func(s *slot) bool { frozen, _ := s.state(now); return frozen }
		if sub.conn.Link != nil && sub.handover == (handover{}) && slices.ContainsFunc(sub.showing, frozen) {
			tally.Frozen++
		}
		for _, slot := range sub.showing {
			tally.Playing.Add(media.Only(slot.Playing))
			if slot.shortfall.Explained() {
				tally.Degraded[slot.shortfall.Told().Reason]++
			}
		}
	}
}

// sendRate is the allocated load on a last mile that rests, since its estimator then sees few of the packets, or none.
func (d *downlink) sendRate(now mono.Time) units.Rate {
	if d.out.PausedLately() {
		return d.mile.used
	}
	return d.mile.estimator.SendRate(now)
}
