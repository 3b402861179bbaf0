package subscribe

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/edge/allocate"
	"trunkline/internal/edge/notice"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Inspect says what the client is sent, and why that is not what it asked for.
func (sub *Subscriber) Inspect(now mono.Time) inspect.Reception {
	reception := inspect.Reception{
		Connected: sub.conn.Link != nil, Rate: int64(sub.access.Used), Capacity: int64(sub.access.budget.Limit()),
		Loss: sub.access.estimator.AllLoss(), Slots: []inspect.Slot{}, Line: sub.lineAddress(),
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
	s.links.tally(now, &tally.Lines)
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

// sendRate is the allocated load while TWCC is paused, since the estimator then sees few of the packets, or none.
func (sub *Subscriber) sendRate(now mono.Time) units.Rate {
	if sub.out.PausedLately() {
		return sub.access.Used
	}
	return sub.access.estimator.SendRate(now)
}

// lineAddress is that of the viewer's line while that is rationed, or else empty.
func (sub *Subscriber) lineAddress() string {
	if !sub.access.estimator.Shared() {
		return ""
	}
	return sub.access.seat.grant.Key.String()
}

// tally adds the viewers of the rationed lines.
func (ls *sharedLinks) tally(now mono.Time, to *inspect.Lines) {
	for _, l := range ls.watched {
		for _, sub := range l.members {
			if address := sub.lineAddress(); address != "" {
				to.Add(sub.partOfLine(now, address))
			}
		}
	}
}

func (sub *Subscriber) partOfLine(now mono.Time, address string) inspect.Line {
	seat := &sub.access.seat
	part := inspect.Line{
		Address: address, Viewers: 1, Meetings: []string{sub.meeting.Name},
		Rate: int64(sub.access.estimator.SendRate(now)), Capacity: int64(seat.grant.Pace(1, seat.load)),
	}
	for rank, s := range sub.showing {
		served := s.served()
		part.Wanted += int64(s.cost(media.Highest(served)))
		if layers := allocate.Within(seat.levels, rank, served); layers != served {
			part.Lowered = 1
			if layers == 0 {
				part.Stopped = 1
			}
		}
	}
	return part
}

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
				Symptom: symptom, Sender: s.source.Participant, For: frozenFor, Loss: sub.access.estimator.AllLoss(), Capacity: int64(sub.access.budget.Limit()),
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
