package subscribe

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/cursor"
	"trunkline/internal/edge/notice"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// movedStalledAfter takes the place of notice.StalledAfter until a slot has played after a move. Its picture has stood since
	// the fault at least, and the last relay may have been about to say so.
	movedStalledAfter = 500 * time.Millisecond
	// usualHandshake is the most of the time before Connect that does not count as a slot's wait.
	usualHandshake = 500 * time.Millisecond
)

// due is the layer that was asked for, or the best that the sender has.
func (s *slot) due() protocol.Layer {
	return min(s.asked, media.Highest(media.AllLayers&^s.source.Absent))
}

func (s *slot) playsDue() bool {
	return s.Playing != media.NoLayer && (s.Playing >= s.asked || s.Playing >= s.due())
}

// report tells the client if its subscription is not as asked, or is so again.
func (s *slot) report(now mono.Time) {
	current, restored := s.status(now), media.NoLayer
	if s.Playing == s.due() && s.timelyAt >= s.shedAt && now.Sub(s.frameAt) < notice.StalledAfter {
		restored = s.Playing
	}
	thinned := s.Reduced != "" && current.Layer == s.Target && current.Reason != ""
	s.shortfall.Report(s.sub.outbox, s.source.Key.ID, current, thinned, restored)
}

// mayBeMoving says that the source has only just gone out of reach, as it does while its sender changes relay.
func (s *slot) mayBeMoving(now mono.Time) bool {
	return s.source.Unreachable && now < s.frozenAt()
}

// frozenAt counts from the last frame, which a client that is moving too has had from its last relay.
func (s *slot) frozenAt() mono.Time { return max(s.frameAt, s.sub.arrivedAt).Add(notice.FrozenAfter) }

func (s *slot) status(now mono.Time) notice.Status {
	switch src := s.source; {
	case !src.Listed && now.Sub(s.ChangedAt) < notice.UnknownAfter && src.ID == 0:
		return s.shortfall.Told()
	case !src.Listed && src.MayBeBeyondPartition():
		return notice.Status{Layer: media.NoLayer, Reason: protocol.SourceUnreachable}
	case !src.Listed:
		return notice.Status{Layer: media.NoLayer, Reason: protocol.SourceUnknown}
	case !s.sub.out.Carries(src.Codec):
		return notice.Status{Layer: media.NoLayer, Reason: protocol.CodecUnsupported}
	case s.mayBeMoving(now):
		return s.shortfall.Told()
	case src.Unreachable:
		return notice.Status{Layer: media.NoLayer, Reason: protocol.SourceUnreachable}
	}
	return s.playStatus(now)
}

// playStatus is that of a source which the client could be sent.
func (s *slot) playStatus(now mono.Time) notice.Status {
	src, nearest := s.source, s.nearest()
	silent := s.Target != media.NoLayer && s.sub.conn.Link != nil && now.Sub(s.silentSince()) > s.patience()
	still := silent && src.Kind == media.Screen && s.Playing != media.NoLayer
	switch {
	case nearest == media.NoLayer:
		return notice.Status{Layer: media.NoLayer, Reason: protocol.SourceStalled}
	case silent && !still:
		return notice.Status{Layer: media.NoLayer, Reason: s.causeOfSilence(now)}
	case s.sub.conn.Link == nil && now.Sub(s.assignedAt) > notice.StalledAfter:
		return notice.Status{Layer: media.NoLayer, Reason: s.sub.scheduler.causeOfDelay()}
	case s.Target != media.Highest(s.offered()) && s.Target == media.Highest(s.served()):
		return notice.Status{Layer: s.Target, Reason: protocol.Overloaded}
	case s.Target != media.Highest(s.offered()) || s.sub.access.mute:
		return notice.Status{Layer: s.Target, Reason: protocol.LastMileCongested}
	case s.Target != nearest:
		return notice.Status{Layer: s.Target, Reason: protocol.TrunkCongested}
	case s.Target != s.due():
		return notice.Status{Layer: s.Target, Reason: protocol.LayerNotSent}
	case s.staysLow(now), still && src.Stale.Has(s.Playing):
		return notice.Status{Layer: s.Playing, Reason: protocol.SourceStalled}
	case s.Reduced != "":
		return notice.Status{Layer: s.Target, Reason: s.Reduced}
	case still && src.Unconfirmed.Has(s.Playing):
		return notice.Status{Layer: s.Playing, Reason: protocol.SourceUnconfirmed}
	case still:
		return notice.Status{Layer: s.Playing, Reason: protocol.SourceStill}
	}
	return s.runStatus(now)
}

// runStatus is that of a slot which has the layer that is due, and may still fail to play it.
func (s *slot) runStatus(now mono.Time) notice.Status {
	switch {
	case s.playsDue() && s.shortfall.Retrying(now, s.frameAt, s.Playing):
		return s.shortfall.Told()
	case s.staysLate(now):
		return notice.Status{Layer: s.Playing, Reason: s.sub.scheduler.causeOfDelay()}
	case s.shortfall.KeepsBreaking(now, s.sentAt), s.lastOnFullLink() && s.shortfall.Broken(s.sentAt): // there it has been losing frames unseen too
		return notice.Status{Layer: s.Playing, Reason: s.causeOfBreaks()}
	default:
		return notice.Status{}
	}
}

// silentSince leaves out the packets of the slot's last source, which a follower is sent while it waits for the next speaker.
func (s *slot) silentSince() mono.Time {
	if s.frameAt == 0 {
		return max(s.assignedAt, s.shedAt)
	}
	return max(s.sentAt, s.assignedAt, s.shedAt)
}

// staysLow reports whether the slot has played below its target for too long to go untold.
func (s *slot) staysLow(now mono.Time) bool {
	return s.Playing < s.Target && (s.shortfall.Overdue(now) || s.cameLowered(now) || s.awaitsSpaced(now) && s.entry(now, s.Target) == nil)
}

// staysLate reports whether the slot has had only stale frames to send, for as long as a stall takes to be told.
func (s *slot) staysLate(now mono.Time) bool {
	since := max(s.timelyAt, s.assignedAt, s.shedAt)
	waits := s.Frame != nil && now.Sub(s.Frame.Ready) > staleAfter && !s.source.MayRest()
	return (waits || s.finishedAt > since) && now.Sub(since) > notice.StalledAfter
}

// patience is how long the slot may send nothing before the client is told.
func (s *slot) patience() time.Duration {
	arrivedAt := s.sub.arrivedAt
	playsOn := s.sub.handover.held || slices.ContainsFunc(s.cursor[:], func(p cursor.Position) bool { return p.Elsewhere })
	switch {
	case arrivedAt == 0 || s.frameAt != 0 || playsOn:
	case s.cameFrozen && s.sentAt == 0: // the client may have wanted this source all along, while the relay went by an older view
		return 0
	case s.assignedAt.Sub(arrivedAt) < usualHandshake+notice.StalledAfter:
		return movedStalledAfter
	}
	return notice.StalledAfter
}

// causeOfSilence blames the source unless the relay has its target to send, and lacks the CPU or the line.
func (s *slot) causeOfSilence(now mono.Time) protocol.Reason {
	switch e := &s.sub.access.estimator; {
	case !s.source.streams[s.Target].Live(now):
	case s.sub.scheduler.shed > shedding.Nothing:
		return protocol.Overloaded
	case e.Shared() || e.Strained(now):
		return protocol.LastMileCongested
	}
	return protocol.SourceStalled
}

// causeOfBreaks blames the source unless the slot waits for a full line.
func (s *slot) causeOfBreaks() protocol.Reason {
	if m := &s.sub.access; m.estimator.Shared() && m.seat.grant.BasesOnly() {
		return protocol.LastMileCongested
	}
	return protocol.SourceStalled
}

// causeOfDelay blames the client's line only on a relay that keeps up.
func (s *Scheduler) causeOfDelay() protocol.Reason {
	if s.shed > shedding.Nothing {
		return protocol.Overloaded
	}
	return protocol.LastMileCongested
}

// cameLowered reports whether the client has just moved, and had not been playing the target. Its last relay may have waited to say so too.
// A client that has had that layer here brings no such wait to its next speaker.
func (s *slot) cameLowered(now mono.Time) bool {
	arrivedAt := s.sub.arrivedAt
	return arrivedAt != 0 && !s.hadLayer && now.Sub(arrivedAt) < usualHandshake+notice.StalledAfter && s.Target != media.NoLayer && !s.cursor[s.Target].Known(now)
}

// untoldSince is since when the slot has played below the layer that is due with no notice, or zero.
func (s *slot) untoldSince() mono.Time {
	if s.Playing < s.due() && !s.shortfall.Explained() {
		return s.shortfall.Since()
	}
	return 0
}

// untoldSinceByLayer returns the earliest of those for each layer asked for.
func (v *layout) untoldSinceByLayer() (since [protocol.LayerCount]mono.Time) {
	for _, s := range v.showing {
		if at := s.untoldSince(); at != 0 {
			since[s.asked] = min(cmp.Or(since[s.asked], mono.Never), at)
		}
	}
	return since
}

// stoodPicture is one that a client said was standing as it came. Its notice is due as if the client had not moved.
type stoodPicture struct {
	source protocol.SourceID
	due    mono.Time
}

func (v *layout) takeStood(now mono.Time, stoodMs map[protocol.SourceID]uint32) {
	for source, ms := range stoodMs {
		v.stood = append(v.stood, stoodPicture{source, now.Add(notice.StalledAfter - time.Duration(ms)*time.Millisecond)})
	}
	slices.SortFunc(v.stood, func(a, b stoodPicture) int { return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(a.source, b.source)) })
	if len(v.stood) > 0 { // its view and its handshake may both take long
		v.timer.ReallocateSoon(now)
	}
}

// tellStood gives the notices that are due, also while the client's view is still being fetched.
func (v *layout) tellStood(now mono.Time) {
	stalled := notice.Status{Layer: media.NoLayer, Reason: protocol.SourceStalled}
	for ; len(v.stood) > 0 && now >= v.stood[0].due; v.stood = v.stood[1:] {
		switch id, s := v.stood[0].source, v.slotOf(v.stood[0].source); {
		case s != nil && s.frameAt == 0 && !s.shortfall.Explained():
			s.shortfall.Assume(stalled)
			v.outbox.Tell(id, stalled)
		case len(v.showing) == 0, s == nil && !v.member.MayKnowSpeaker(v.meeting.ActiveSpeaker): // it still takes that source for its stage
			v.leaveTold(id)
			v.outbox.Tell(id, stalled)
		}
	}
	if len(v.stood) > 0 {
		v.timer.reallocateAt = min(v.timer.reallocateAt, v.stood[0].due)
	}
}
