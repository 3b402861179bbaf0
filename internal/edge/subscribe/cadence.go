package subscribe

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/edge/fanout"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
)

// frameHold is just over one frame at 30 a second.
const frameHold = 34 * time.Millisecond

// In a shard that is late, a client goes first once it has waited for stageDue. A relay that is giving layers up cannot
// keep all pictures moving, so such a flush, or one for a new stage, then leaves the tiles out for up to tilesOverdue.
const (
	stageDue     = 3 * frameHold
	tilesOverdue = 7 * frameHold
)

// manyClients is how many clients a shard has when its sends are worth saving.
const manyClients = 32

// cadence is when clients are flushed. A send costs far more than a packet, so the stage's frames call for
// the flushes, and all else waits for those. A shard that is late adds no wait of its own.
type cadence struct {
	// stage is the least time, by a stream's own clock, between two of its frames that call. All who have it on
	// stage are so flushed in one sweep, while its packets are in the CPU's cache and the newest has not waited.
	stage time.Duration
	// These are how long after a flush sound, and a frame, call for the next by themselves.
	sound, hold time.Duration
	pressed     bool
	short       bool // the relay is giving layers up
}

var (
	prompt = cadence{hold: frameHold}
	// With many clients every second frame calls, and on a relay that is giving layers up every third. That leaves little time before a freeze.
	paired  = every(2 * frameHold)
	sparing = every(3 * frameHold)
)

func every(span time.Duration) cadence {
	hold := span + frameHold/4
	return cadence{stage: span - frameHold/2, sound: hold, hold: hold, pressed: true}
}

// SetPacked says whether the relay has so many clients that a send is worth a frame's delay of the stage.
func (s *Scheduler) SetPacked(packed bool) {
	s.packed = packed
	s.SetCadence()
}

// SetCadence suits the waits to the number of clients. Call it now and then.
func (s *Scheduler) SetCadence() {
	switch {
	case s.shed > shedding.Delay:
		s.cadence = sparing
	case s.packed || s.shed == shedding.Delay || len(s.subscribers)-len(s.vacant) >= manyClients:
		s.cadence = paired
	default:
		s.cadence = prompt
	}
	s.cadence.short = s.shed > shedding.Delay
}

// flushWithin has a client flushed so long after its last flush, or at once if that is past.
func (s *Scheduler) flushWithin(now mono.Time, place int32, hold time.Duration) {
	s.wakes[place] = min(s.wakes[place], max(now, s.flushedAt[place].Add(hold)))
}

// flushBy has a client flushed for a frame by an instant, if the cadence does not do so before.
func (s *Scheduler) flushBy(now mono.Time, place int32, due mono.Time) {
	s.wakes[place] = min(s.wakes[place], max(now, min(due, s.flushedAt[place].Add(s.cadence.hold))))
}

// FlushForSound has listeners flushed for a new packet, unless they have been given up.
func (s *Scheduler) FlushForSound(now mono.Time, places []int32) {
	for _, place := range places {
		if !s.givenUp(place) {
			s.flushWithin(now, place, s.cadence.sound)
		}
	}
}

// flushFirst has a client with a new stage served before the others. With many clients, a change of speaker brings more work than one turn holds.
func (s *Scheduler) flushFirst(now mono.Time, place int32) {
	s.wakes[place] = min(s.wakes[place], now)
	if s.cadence.pressed {
		s.first = append(s.first, place)
	}
}

// takeFirst returns a batch of those that flushFirst has named, or whose stage is close to a freeze. Who has waited longest goes first.
func (s *Scheduler) takeFirst(now mono.Time) []int32 {
	if s.cadence.pressed {
		for place, wake := range s.wakes {
			if wake < now.Add(-frameHold) && now.Sub(s.flushedAt[place]) > stageDue {
				s.first = append(s.first, int32(place))
			}
		}
	}
	slices.SortFunc(s.first, func(a, b int32) int { return cmp.Or(cmp.Compare(s.flushedAt[a], s.flushedAt[b]), cmp.Compare(a, b)) })
	s.first = slices.Compact(s.first)
	due, taken := s.due[:0], 0
	for ; taken < len(s.first) && len(due) < pollBatch; taken++ {
		if place := s.first[taken]; s.subscribers[place] != nil {
			due = append(due, place)
		}
	}
	s.first = slices.Delete(s.first, 0, taken)
	return due
}

// Hurried reports whether somebody's new stage is waiting for Poll.
func (s *Scheduler) Hurried() bool { return len(s.first) > 0 }

// A pressed shard measures a wide last mile for only measuredSpan of each restCycle, and a fast one half as often.
// That saves most of its reports. A queue brings them all back, and so does more than one NACKed packet in each usualLossGap.
const (
	restCycle     = time.Second
	measuredSpan  = restCycle / 5
	restAfterLoss = 3 * time.Second
	usualLossGap  = restCycle / 5
)

func (sub *Subscriber) mayRest(now mono.Time) bool {
	phase := time.Duration(now) + time.Duration(sub.place)*measuredSpan/7
	cycle, fast := restCycle, sub.mile.estimator.Fast()
	if fast {
		cycle *= 2
	}
	return sub.scheduler.cadence.pressed && phase%cycle > measuredSpan && now >= sub.mile.restFrom &&
		(fast || sub.mile.wide()) && sub.mile.estimator.Calm(now)
}

// noteNACK follows a NACK for one packet.
func (d *downlink) noteNACK(now mono.Time) {
	if !d.cadence.pressed || !d.mile.losses.Take(now, usualLossGap, restCycle) {
		d.out.PausesTWCC, d.mile.restFrom = false, now.Add(restAfterLoss)
	}
}

// flush sends a client all that is ready for it, and returns when to do so again if nothing new comes first.
func (sub *Subscriber) flush(now mono.Time) mono.Time {
	b := &sub.scheduler.batch
	sub.fetchFrames()
	sub.gatherSound(now, b)
	if sub.mile.thin() { // where video would hold sound up
		sub.sendBatch(now)
	}
	next := sub.serve(now)
	sub.sendBatch(now)
	return next
}

// gatherSound adds what the client has yet to hear to the batch. Sound passes the pacer.
func (sub *Subscriber) gatherSound(now mono.Time, b *fanout.Batch) {
	l := sub.out.Listener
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
	b.AddSound(now, &sub.out, (!sub.mile.limited || sub.mile.estimator.Shared()) && sub.mile.estimator.Loss() >= codec.REDLoss)
}

// dueSlots returns the slots that a flush serves now: all of them, or only the stage.
func (sub *Subscriber) dueSlots(now mono.Time) []*slot {
	if sub.cadence.short && sub.scheduler.urgent && !sub.mile.limited && now.Sub(sub.tilesAt) < tilesOverdue &&
		len(sub.showing) > 0 && sub.showing[0].stage && sub.ration().Pictures > 1 {
		return sub.showing[:1]
	}
	return sub.showing
}

// wide reports whether the last mile has shown room for several times what it carries.
func (m *lastMile) wide() bool {
	return !m.limited && (m.estimator.Fast() || m.estimator.BurstRate() >= max(slowRate, openFactor*m.used))
}

// sendBatch writes what the flush has gathered.
func (sub *Subscriber) sendBatch(now mono.Time) {
	load := fanout.Load{Limited: sub.mile.limited, Wide: sub.mile.wide(), Busy: sub.cadence.pressed, Short: sub.cadence.short}
	sub.scheduler.batch.Send(now, &sub.out, load, func(bytes int) { sub.mile.pacer.Spend(now, bytes) })
}
