package subscribe

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
	"trunkline/internal/edge/fanout"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A frame leaves for all its viewers at the same moment, which overflows their line even under a light load.
// So on a rationed line they queue for one pacer. Sound passes it, and stages and resends go before tiles.

type urgency int

const (
	stageFirst    urgency = iota
	stageKeyframe         // where the last speaker plays on, or these would freeze all the stages that play
	tilesAfter
	urgencies
)

// lineStep is the least time between two rounds of a line's queue.
const lineStep = 2 * time.Millisecond

// A tile that has fallen longestBacklog behind skips to the next keyframe.
const longestBacklog = time.Second

// lineQueue is a shard's part of a line's rate, and the viewers that wait for it.
type lineQueue struct {
	pacer   congestion.Pacer
	load    units.Rate  // of all members' rungs
	turn    *Subscriber // that may send one frame ahead of those who wait
	waiting [urgencies][]*Subscriber
}

// first is the most urgent class that anybody waits in, or urgencies.
func (q *lineQueue) first() (u urgency) {
	for u < urgencies && len(q.waiting[u]) == 0 {
		u++
	}
	return u
}

// serve gives the waiting viewers a turn each while the pacer has room, and returns when more is due.
func (q *lineQueue) serve(now mono.Time) mono.Time {
	next := mono.Never
	for u := q.first(); u < urgencies; u = q.first() {
		if !q.pacer.Ready(now) {
			q.pacer.SetBacklog(true)
			return min(next, max(q.pacer.Next(), now.Add(lineStep)))
		}
		sub := q.waiting[u][0]
		q.waiting[u], sub.mile.line.waits[u], q.turn = q.waiting[u][1:], false, sub
		due := sub.run(now, (*Subscriber).flush)
		sub.wake(due)
		next, q.turn = min(next, due), nil
	}
	q.pacer.SetBacklog(false)
	return next
}

// admits reports whether a viewer may send a packet, and else has it wait. One whose turn the pacer has cut short goes on first.
func (q *lineQueue) admits(now mono.Time, sub *Subscriber, u urgency) bool {
	if q.pacer.Ready(now) && (u < q.first() || u == q.first() && q.turn == sub) {
		return true
	}
	switch {
	case sub.mile.line.waits[u]:
	case q.turn == sub && !q.pacer.Ready(now):
		q.waiting[u] = slices.Insert(q.waiting[u], 0, sub)
	default:
		q.waiting[u] = append(q.waiting[u], sub)
	}
	sub.mile.line.waits[u] = true
	return false
}

// sendOnLine is sendFrames for a rationed line. It reports whether the viewer's own pacer has stopped it.
func (sub *Subscriber) sendOnLine(now mono.Time, b *fanout.Batch) (cutShort bool) {
	q := &sub.mile.line.lineQueue
	sub.resendOwed(now, func(*slot) bool { return q.admits(now, sub, stageFirst) })
	standIn := sub.standIn(now)
	for s, u := sub.nextOnLine(now, standIn); s != nil; s, u = sub.nextOnLine(now, standIn) {
		if !sub.mile.clear(now) {
			return true
		}
		if !q.admits(now, sub, u) {
			break
		}
		sub.gatherPacket(now, s, b)
		sub.sendBatch(now)
		if s.Frame == nil {
			q.turn = nil
		}
		if standIn != nil && sub.standIn(now) == nil {
			standIn, sub.reviewAt = nil, now
		}
	}
	return false
}

// nextOnLine is the most urgent slot that has a packet to send, or nil.
func (sub *Subscriber) nextOnLine(now mono.Time, standIn *slot) (next *slot, first urgency) {
	for rank, s := range sub.showing {
		if !sub.hasFrame(now, s) {
			continue
		}
		if now.Sub(s.Frame.Ready) > longestBacklog && !s.MidFrame() && !s.Frame.Key() && s.lastOnFullLine() {
			s.shortfall.NoteBreak(now, s.frameAt, s.sentAt)
			s.stop()
			sub.reviewAt = now
			continue
		}
		u := tilesAfter
		if rank == 0 && s.Frame.Key() && !s.MidFrame() && (standIn != nil || !sub.mile.line.grant.Roomy()) {
			u = stageKeyframe
		} else if rank == 0 || s == standIn || s.starves(now) {
			u = stageFirst
		}
		if next == nil || u < first || u == first && s.turn(now) < next.turn(now) {
			next, first = s, u
		}
	}
	return next, first
}

// starves reports whether a base layer has stood for long while stages may be taking the line for higher ones.
func (s *slot) starves(now mono.Time) bool {
	return s.Playing == protocol.Low && !s.sub.mile.line.grant.BasesOnly() && now.Sub(max(s.sentAt, s.frameAt)) > 2*freeze
}

// lastOnFullLine reports whether the slot is a tile on a line that has next to nothing to spare, so that it would not catch up.
func (s *slot) lastOnFullLine() bool {
	m := &s.sub.mile
	return m.estimator.Shared() && m.line.grant.BasesOnly() && !s.stage && s.source.Kind == media.Camera
}

// standIn is the last speaker's tile while the stage has yet to show the next, if the line has room for both; or nil.
func (sub *Subscriber) standIn(now mono.Time) *slot {
	last := sub.slotOf(sub.meeting.LastFloor)
	if last == nil || last.Playing != protocol.Low || last == sub.showing[0] || !sub.mile.line.grant.Roomy() {
		return nil
	}
	stage, since := sub.showing[0], now
	if stage.target != media.NoLayer {
		since = stage.changedAt
	}
	if !stage.stage || now.Sub(since) > prerollFor || stage.finishedAt >= max(stage.assignedAt, since.Add(-freeze)) {
		return nil
	}
	return last
}

// awaitsLine reports whether a follower's stage stays with the last speaker until its turn for the next one's keyframe.
func (sub *Subscriber) awaitsLine(now mono.Time) bool {
	preroll := &sub.preroll
	if !sub.mile.estimator.Shared() || !sub.mile.line.grant.Roomy() || now.Sub(preroll.assignedAt) >= prerollFor || preroll.entry(now, preroll.target) == nil {
		return false
	}
	return !sub.mile.line.admits(now, sub, stageKeyframe)
}

// linesSendBy is SendBy for the shared lines.
func (s *Scheduler) linesSendBy() mono.Time {
	by := mono.Never
	for _, l := range s.lines.watched {
		by = min(by, l.pacer.SendBy())
	}
	return by
}
