package schedule

import (
	"time"

	"trunkline/internal/sys/mono"
)

// Attention says which sockets end a sleep.
type Attention uint8

// Each includes those before it.
const (
	ToNothing Attention = iota
	ToWakeUp
	ToUrgent
	ToAll
)

// mostWakeUps bounds the turns that wake-ups add to one tick.
const mostWakeUps = 4

// Ticks decides how long a loop sleeps after each turn. It reads no clock, so a simulator can use it too.
type Ticks struct {
	timing     Timing
	endsAt     mono.Time
	hurryUntil mono.Time
	wakeUps    int           // in this tick
	waits      time.Duration // for a core, a recent mean
}

// SetTiming replaces the last. Of a Loop's, only a task may call it, or Timing.
func (t *Ticks) SetTiming(timing Timing) { t.timing = timing }

// Hurry shortens the ticks and lengthens the slices until an instant, unless CPU is scarce. Of a Loop's, only a task may call it.
func (t *Ticks) Hurry(until mono.Time) { t.hurryUntil = max(t.hurryUntil, until) }

// HurriedUntil is the latest instant that Hurry has been given. Of a Loop's, only a task may call it.
func (t *Ticks) HurriedUntil() mono.Time { return t.hurryUntil }

// Woken says that a packet has come to a socket's WakeUp.
func (t *Ticks) Woken() { t.wakeUps++ }

// Turned follows each turn, and starts a tick if that found packets.
func (t *Ticks) Turned(began mono.Time, found bool) {
	if found && began >= t.endsAt {
		t.endsAt, t.wakeUps = mono.Never, 0
	}
	t.endsAt = min(t.endsAt, began.Add(t.tick(began)))
}

// Sleep returns until when to sleep, and what may wake the loop sooner. Within a tick, what is due at next waits, but not what is due at sendBy.
func (t *Ticks) Sleep(now, next, sendBy mono.Time) (mono.Time, Attention) {
	until, attention := t.endsAt, ToUrgent
	switch {
	case now >= t.endsAt:
		until, attention = next, ToAll
	case t.timing.Scarce || t.wakeUps >= mostWakeUps:
		attention = ToNothing
	case now < t.hurryUntil:
		attention = ToWakeUp
	}
	return max(now, min(until, sendBy)), attention
}

func (t *Ticks) hurried(now mono.Time) bool { return now < t.hurryUntil && !t.timing.Scarce }

func (t *Ticks) tick(now mono.Time) time.Duration {
	if t.hurried(now) {
		return min(t.timing.Tick, hurriedTick)
	}
	return max(t.timing.Tick, min(contendedWaits*t.waits, contendedTick))
}
