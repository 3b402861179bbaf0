package subscribe

import (
	"slices"
	"time"

	"trunkline/internal/edge/allocate"
	"trunkline/internal/edge/fanout"
	"trunkline/internal/edge/notice"
	"trunkline/internal/edge/pace"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// lateAfter is longer than any cadence holds a frame.
const lateAfter = 150 * time.Millisecond

// flush sends a client all that is ready for it, and returns when to do so again if nothing new comes first.
func (sub *Subscriber) flush(now mono.Time) mono.Time {
	sub.addSound(now)
	if sub.access.thin() { // where video would hold sound up
		sub.sendBatch(now)
	}
	next := sub.sendVideo(now)
	sub.sendBatch(now)
	return next
}

// addSound adds what the client has yet to hear to the batch. Sound passes the pacer.
func (sub *Subscriber) addSound(now mono.Time) {
	l, a := sub.out.Listener, &sub.access
	if l == nil || sub.handover.given {
		return
	}
	givenUp := sub.scheduler.givenUp(sub.place)
	l.TellGivenUp(givenUp)
	l.TellUnreachable(now)
	if sub.conn.Link == nil || sub.handover.held || givenUp {
		l.Skip()
		return
	}
	sub.scheduler.batch.AddSound(now, &sub.out, (!a.limited || a.estimator.Shared()) && a.estimator.Loss() >= codec.REDLoss)
}

func (sub *Subscriber) sendBatch(now mono.Time) {
	b, a, cadence := &sub.scheduler.batch, &sub.access, &sub.scheduler.cadence
	if b.Empty() {
		return
	}
	load := fanout.Load{Limited: a.limited || a.stream != nil, Wide: a.wide(), Busy: cadence.busy, Short: cadence.short, Reports: now >= sub.reportAt}
	if sound := b.Send(now, &sub.out, load); sound > 0 {
		a.pacer.Spend(now, sound)
	}
}

// sendVideo reviews the client's layers if that is due, and sends its frames, padding and reports.
func (sub *Subscriber) sendVideo(now mono.Time) mono.Time {
	if sub.preroll.source != nil && !sub.awaitsLink(now) {
		sub.checkPreroll(now)
	}
	if now >= sub.reallocateAt {
		sub.reallocate(now)
	}
	switch {
	case sub.clogged && !slices.ContainsFunc(sub.showing, (*slot).MidFrame), sub.handover.held && sub.stillHeld(now):
		return sub.reallocateAt // and it asks for no keyframe, which would burden all other viewers
	case sub.conn.Link == nil:
		sub.askKeyframes(now)
		return sub.reallocateAt
	}
	sub.out.PausesTWCC = sub.mayPauseTWCC(now)
	sub.access.endBasesOnly(now)
	next := sub.sendQueued(now)
	sub.sendBatch(now)
	if now >= sub.reallocateAt { // a slot has started or stopped
		sub.reallocate(now)
	}
	sub.askKeyframes(now)
	next = min(next, sub.sendPadding(now), sub.reallocateAt.Add(reallocateSlack))
	if now >= sub.reportAt {
		sub.sendReports(now)
	}
	return next
}

// round is one flush's turn at the queue.
type round struct {
	allocate.Link
	standIn  *slot
	oneFrame bool
	stalled  bool      // the link has stood empty for long, so each base layer's first packet passes the pacer
	backlog  bool      // the pacer has held a packet back
	held     bool      // the policerGuard has
	next     mono.Time // when to go on with what is left
}

// sendQueued is the loop by which all frames but the steady ones leave, and the resends that have had to wait. The slots queue by priority, and
// the first sends while the rates allow. It returns when to go on with what is left, or mono.Never.
func (sub *Subscriber) sendQueued(now mono.Time) mono.Time {
	a, scheduler, queue := &sub.access, sub.scheduler, &sub.scheduler.queue
	r := round{Link: a.state(sub.late(now)), standIn: sub.standIn(now), next: mono.Never}
	r.StagesPlayOn = r.StagesPlayOn || r.standIn != nil
	r.stalled = r.Limited && now.Sub(scheduler.flushedAt[sub.place]) > notice.ReviewInterval+reallocateSlack
	slots := sub.scope(now, &r)
	*queue = (*queue)[:0]
	for rank := sub.sendSteady(now, slots, &r); rank < len(slots); rank++ {
		if item, ready := r.place(now, slots[rank], int32(rank)); ready {
			queue.Push(item)
		}
	}
	for batched := allocate.Base; len(*queue) > 0; {
		first := (*queue)[0]
		s := slots[first.ID]
		if r.holdsBack(now, s, first.Priority) {
			queue.Pop()
			continue
		}
		if !a.pacer.Admit(now, first.Priority) {
			break
		}
		if r.Contended() && (first.Priority != batched || !scheduler.batch.Takes(&s.Stream)) { // a batch reorders
			sub.sendBatch(now)
			batched = first.Priority
		}
		if len(s.owed) > 0 {
			s.resendOwed(now)
		} else if ended := s.addPacket(now); !ended && first.Priority != allocate.NewStage {
			continue // it keeps its place until its frame ends
		}
		if item, ready := r.place(now, s, first.ID); !ready || item != first {
			queue.Pop()
			if ready {
				queue.Push(item)
			}
		}
	}
	if r.standIn != nil && sub.standIn(now) == nil {
		sub.reallocateAt = now
	}
	scheduler.sendBy[sub.place] = a.pacer.SetBacklog(r.backlog && a.thin())
	if r.backlog {
		r.next = min(r.next, a.pacer.Next(now))
	} else if len(slots) == len(sub.showing) {
		sub.completeAt = now
	}
	return min(r.next, sub.restDue(now, slots, r.oneFrame))
}

// place returns a slot's place in the queue, and whether it has a packet to send. It begins its next frame if need be.
func (r *round) place(now mono.Time, s *slot, rank int32) (pace.Item, bool) {
	item, resend := pace.Item{Since: now, ID: rank, Priority: allocate.Normal}, len(s.owed) > 0
	hasHadItsFrame := s.Frame == nil && s.sentAt == now && (r.oneFrame || s.Trickles)
	switch {
	case resend:
	case hasHadItsFrame || s.sub.clogged && !s.MidFrame() || !s.ready(now):
		return item, false
	case !r.Contended():
		return item, true
	case r.Punctual && s.Playing == protocol.Low && s.Sent == 0 && !s.Frame.Key() && s.stream().Newest <= s.Last:
		base := allocate.Layer{KeyBytes: s.stream().KeyBytes(), KeyAt: s.stream().KeyAt()}
		if at := allocate.EvenAt(now, &base, r.Pace, s.Frame.Bytes, s.Frame.Ready, s.finishedAt); now < at {
			r.next = min(r.next, at)
			return item, false
		}
	}
	frame := allocate.Frame{
		First: rank == 0, Stage: s.stage, StandsIn: s == r.standIn, Layer: s.Playing, Target: s.Target, Resend: resend,
		AssignedAt: s.assignedAt, ActiveAt: max(s.sentAt, s.frameAt), FinishedAt: s.finishedAt,
	}
	if !resend {
		frame.NewKey, frame.Unsent = s.Frame.Key() && s.Sent == 0, s.Unsent()
	}
	item.Priority, item.Since = allocate.Priority(now, &frame, &r.Link)
	return item, true
}

// holdsBack reports whether a slot's next packet must wait: for the pacer, or for the rate of a large frame or a guarded tile.
func (r *round) holdsBack(now mono.Time, s *slot, priority pace.Priority) bool {
	a := &s.sub.access
	switch {
	case !a.pacer.Ready(now):
		r.backlog = true
		return !r.stalled || priority != allocate.Base || s.sentAt == now || len(s.owed) > 0
	case len(s.owed) > 0:
		return false
	case s.Frame.Bytes >= feed.LargeFrame && s.sub.out.HasTWCC() && a.trickles(now):
		r.next = min(r.next, now.Add(pace.Step))
	case r.Guarded && !s.stage && s.Playing == protocol.Low && (r.held || !s.passesGuard(now)):
		r.held, r.next = true, min(r.next, now.Add(s.sub.scheduler.cadence.hold))
	default:
		return false
	}
	return true
}

// late reports whether it is long since the client was last sent all that there was. On a punctual link that is only the pacer's doing.
func (sub *Subscriber) late(now mono.Time) bool {
	return !sub.access.punctual && sub.completeAt != 0 && now.Sub(sub.completeAt) > lateAfter
}
