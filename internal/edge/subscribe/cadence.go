package subscribe

import (
	"time"

	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
)

// frameHold is just over one frame at 30 a second.
const frameHold = 34 * time.Millisecond

// cadence is when clients are flushed. A send costs far more than a packet, so the stage's frames call for
// the flushes, and all else waits for those. A shard that is late adds no wait of its own.
type cadence struct {
	// stage is the least time, by a stream's own clock, between two of its frames that call. All who have it on
	// stage are so flushed in one sweep, while its packets are in the CPU's cache and the newest has not waited.
	stage time.Duration
	// These are how long after a flush sound, and a frame, call for the next by themselves.
	sound, hold time.Duration
	busy        bool // the relay is saving sends
	short       bool // the relay is giving layers up
}

var (
	prompt = cadence{hold: frameHold}
	// On a busy relay every second frame calls, and on one that is giving layers up every third. That leaves little time before a freeze.
	paired  = every(2 * frameHold)
	sparing = every(3 * frameHold)
)

func every(span time.Duration) cadence {
	hold := span + frameHold/4
	return cadence{stage: span - frameHold/2, sound: hold, hold: hold, busy: true}
}

// SetBusy says whether CPU is so scarce that a send is worth padding, and a frame's delay of the stage.
func (s *Scheduler) SetBusy(busy bool) {
	s.busy = busy
	s.setCadence()
}

func (s *Scheduler) setCadence() {
	switch {
	case s.shed > shedding.Delay:
		s.cadence = sparing
	case s.busy || s.shed == shedding.Delay:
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
			s.burst.limit(place, s.flushedAt[place].Add(s.cadence.sound))
		}
	}
}
