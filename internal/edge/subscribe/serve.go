package subscribe

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/fanout"
	"trunkline/internal/edge/notice"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A client's own keyframe requests are granted keyAskBurst at once for each slot, and then one every
// keyAskInterval. Those who wait with it get the same keyframes, so only a lone asker is held back.
const (
	keyAskInterval = 8 * time.Second
	keyAskBurst    = 3
)

// waveSpan is how long a client that has moved asks for no keyframe. A failed relay's other clients come within a
// round trip of their lines, and could use no keyframe from before they came, nor ask for another for a second.
const waveSpan = 100 * time.Millisecond

// overdueAfter is longer than any cadence holds a frame.
const overdueAfter = 150 * time.Millisecond

// serve sends a viewer all that is ready for it, and returns when to do so again if no frame comes first.
func (sub *Subscriber) serve(now mono.Time) mono.Time {
	if sub.preroll.source != nil && !sub.awaitsLine(now) {
		sub.checkPreroll(now)
	}
	reviewed := now >= sub.reviewAt
	if reviewed {
		sub.review(now)
	}
	if sub.clogged && !slices.ContainsFunc(sub.showing, (*slot).MidFrame) {
		return sub.reviewAt // and it asks for no keyframe, which would burden all other viewers
	}
	if sub.handover.held && sub.stillHeld(now) {
		return sub.reviewAt
	}
	if sub.conn.Link == nil {
		sub.askKeyframes(now, sub.showing)
		return sub.reviewAt
	}
	sub.out.PausesTWCC = sub.mayRest(now)
	sub.noteOpening(now)
	due := sub.dueSlots(now)
	sub.beginBrief(now)
	rest, held := due, false
	if sub.onTrial() {
		rest, held = sub.sendOnTrial(now, due)
	}
	cutShort := sub.sendFrames(now, rest)
	backlogAt := sub.endBrief(now)
	sub.mile.pacer.SetBacklog(cutShort && sub.mile.thin())
	if now >= sub.reviewAt {
		sub.review(now)
	}
	if reviewed {
		sub.askKeyframes(now, sub.showing)
	} else {
		sub.askKeyframes(now, due)
	}
	next := min(sub.sendPadding(now, due), sub.reviewAt.Add(reviewSlack), backlogAt)
	sub.noteOpening(now)
	left := len(due) < len(sub.showing)
	if !left && !cutShort {
		sub.tilesAt = now
	}
	if held {
		next = min(next, now.Add(sub.scheduler.cadence.hold))
	}
	if left {
		next = min(next, sub.tilesAt.Add(sub.scheduler.cadence.hold))
	}
	if now >= sub.reportAt {
		sub.sendReports(now)
	}
	if cutShort || len(sub.mile.owed) > 0 && !sub.mile.line.waits[stageFirst] {
		next = min(next, sub.mile.nextClear(now))
	}
	return next
}

// sendFrames sends the resends and frames that the pacer allows, and reports whether that was less than there is.
// On an open last mile the stage goes first. A shard that is late cannot know when it will run again, so it
// sends all the base layers before any other.
func (sub *Subscriber) sendFrames(now mono.Time, slots []*slot) (cutShort bool) {
	b, overdue := &sub.scheduler.batch, sub.overdue(now)
	defer sub.sendBatch(now)
	if sub.mile.estimator.Shared() {
		return sub.sendOnLine(now, b)
	}
	if overdue {
		sub.resendOwed(now, (*slot).midLargeBase)
		sub.startBases(now, slots, b)
		if sub.takeTurns(now, slots, protocol.Low, b) {
			return true
		}
		sub.sendBatch(now)
	}
	sub.resendOwed(now, func(*slot) bool { return true })
	if overdue || sub.mile.limited {
		return sub.takeTurns(now, slots, protocol.High, b)
	}
	for _, s := range slots {
		for sub.hasFrame(now, s) {
			if sub.gatherFrame(now, s, b) {
				return true
			}
		}
	}
	return false
}

// startBases adds a packet of each base layer, whatever the pacer says, if the last mile has stood empty since a stall.
func (sub *Subscriber) startBases(now mono.Time, slots []*slot, b *fanout.Batch) {
	if !sub.mile.limited || now.Sub(sub.scheduler.flushedAt[sub.place]) <= notice.ReviewInterval+reviewSlack {
		return
	}
	for _, s := range slots {
		if sub.hasFrame(now, s) && s.Playing == protocol.Low {
			sub.gatherPacket(now, s, b)
		}
	}
}

// overdue reports whether it is long since the client was last sent all that there was.
func (sub *Subscriber) overdue(now mono.Time) bool {
	return sub.tilesAt != 0 && now.Sub(sub.tilesAt) > overdueAfter
}

func (sub *Subscriber) hasFrame(now mono.Time, s *slot) bool {
	return (!sub.clogged || s.MidFrame()) && s.ready(now)
}

// gatherFrame adds the rest of a slot's frame to the batch, and reports whether the pacer stopped it.
func (sub *Subscriber) gatherFrame(now mono.Time, s *slot, b *fanout.Batch) bool {
	for s.Frame != nil {
		if !sub.mile.clear(now) {
			return true
		}
		sub.gatherPacket(now, s, b)
	}
	return false
}

// gatherPacket adds the next packet of a slot's frame to the batch.
func (sub *Subscriber) gatherPacket(now mono.Time, s *slot, b *fanout.Batch) {
	if s.Sent == 0 {
		s.Flat = s.source.MayRest()
		s.commit(now)
	}
	bytes := b.Add(&sub.out, &s.Stream, s.Frame, s.Sent, &s.source.streams[s.Playing].prepared)
	sub.mile.pacer.Spend(now, bytes)
	s.tail, s.sentAt, s.Sent = s.Frame.Packets[s.Sent], now, s.Sent+1
	sub.mile.trial.left -= bytes - transport.NetworkHeaders
	if s.Sent == len(s.Frame.Packets) {
		s.finish(now)
	}
}

// finish follows the last packet of a frame.
func (s *slot) finish(now mono.Time) {
	if now.Sub(s.Frame.Ready) < staleAfter || s.stream().Newest <= s.Last {
		s.timelyAt = now
	}
	s.Frame, s.finishedAt, s.sentHigher = nil, now, s.Playing != protocol.Low
	if s.sentHigher && s.source.Rates[protocol.Low] > 0 {
		s.sub.scheduler.higherAt = now
	}
}

// askKeyframes asks on behalf of each slot that has found nothing in the cache to start from.
func (sub *Subscriber) askKeyframes(now mono.Time, slots []*slot) {
	if sub.handover.given {
		return
	}
	if gathered := sub.arrivedAt.Add(waveSpan); sub.arrivedAt != 0 && now < gathered {
		sub.reviewAt = min(sub.reviewAt, gathered)
		return
	}
	for _, s := range slots {
		if s.fallback && s.Playing != protocol.Low && s.entry(now, protocol.Low) == nil {
			s.source.askKeyframe(now, protocol.Low)
		}
		if s.target == media.NoLayer {
			continue
		}
		if s.target != s.Playing && s.entry(now, s.target) == nil {
			s.source.askKeyframe(now, s.target)
		}
		// A layer that is to be lowered is not worth a keyframe, unless the lower one does not come.
		if s.keys.wanted && (s.Playing <= s.target || now.Sub(s.changedAt) > notice.StalledAfter) {
			depth := keyAskBurst * keyAskInterval
			if s.keys.idle { // a browser asks 3 s after any last frame, which must leave some for a loss
				depth = keyAskInterval
			}
			s.keys.granted = s.keys.granted || s.keys.limit.Take(now, keyAskInterval, depth)
			if s.keys.granted {
				s.source.askKeyframe(now, s.Playing)
			}
		}
	}
}
