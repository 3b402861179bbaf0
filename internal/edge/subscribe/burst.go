package subscribe

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A change of speaker is a burst if it concerns a good part of a busy shard. Each of those clients is about to be flushed for its
// new stage, so its routine flush gives way to the others' notices and views. journal/a-burst-goes-first.md has the measurements.
const (
	// burstShare is the least part.
	burstShare = 0.25
	// giveWayFor is counted from a client's last flush. It is half of a freeze.
	giveWayFor = stageDue
	// A burst presses for up to pressFor, until all but stragglerShare have their stage. Those may have lost the notice.
	pressFor       = 250 * time.Millisecond
	stragglerShare = 0.05
)

// burst is a shard's last.
type burst struct {
	at mono.Time
	// givesWay is, by place, until when a flush waits for the new stage. It is zero for a client that expects none.
	givesWay          []mono.Time
	expected, waiting int
}

// BurstAt is when the last burst began, or zero. Two are at least feed.KeyframeInterval apart.
func (s *Scheduler) BurstAt() mono.Time { return s.burst.at }

// Pressed reports whether many clients still wait for the stage of a burst.
func (s *Scheduler) Pressed(now mono.Time) bool {
	b := &s.burst
	return now < b.at.Add(pressFor) && float64(b.waiting+len(s.first)) > stragglerShare*float64(b.expected)
}

// beginBurst follows a change of speaker, if that is one.
func (m *Meeting) beginBurst(now mono.Time) {
	s, b := m.scheduler, &m.scheduler.burst
	if !s.cadence.busy || float64(len(m.subscribers)) < burstShare*float64(len(s.subscribers)-len(s.vacant)) {
		return
	}
	s.HurriedUntil = now.Add(hurrySpan)
	if s.quota || m.ActiveSpeaker == 0 || now.Sub(b.at) < feed.KeyframeInterval {
		return
	}
	clear(b.givesWay)
	b.at, b.waiting = now, 0
	for _, sub := range m.subscribers {
		if sub.expectsStage(now) && !sub.access.limited {
			b.givesWay[sub.place] = s.flushedAt[sub.place].Add(giveWayFor)
			b.waiting++
		}
	}
	b.expected = b.waiting
}

// expectsStage reports whether the client's stage is about to go to the new speaker, but cannot yet.
func (v *layout) expectsStage(now mono.Time) bool {
	if v.Follows() {
		return v.preroll.source != nil && v.preroll.entry(now, v.preroll.Target) == nil
	}
	return v.tracking && v.view.Stage.Source != v.meeting.ActiveSpeaker
}

// end is for a client whose stage has come, or that has left.
func (b *burst) end(place int32) {
	if b.givesWay[place] != 0 {
		b.givesWay[place] = 0
		b.waiting--
	}
}

// limit has a client give way only until an instant.
func (b *burst) limit(place int32, until mono.Time) {
	b.givesWay[place] = min(b.givesWay[place], until)
}

// dueAt is when a client is to be flushed.
func (s *Scheduler) dueAt(place int) mono.Time { return max(s.wakes[place], s.burst.givesWay[place]) }

// SetView replaces the view, unless its version is lower than the present one. It keeps the view.
// In a burst, a stage whose keyframe has yet to come is only prepared for, so that one flush does for both.
func (sub *Subscriber) SetView(now mono.Time, view protocol.View) {
	if !sub.setView(now, view) || view.Stage == nil {
		return
	}
	if s := sub.scheduler; s.burst.givesWay[sub.place] <= now || sub.run(now, (*Subscriber).prepareStage) <= now {
		s.flushFirst(now, sub.place)
	}
}

// prepareStage returns now, unless the stage has the new speaker and nothing to start with.
func (sub *Subscriber) prepareStage(now mono.Time) mono.Time {
	sub.reallocate(now)
	stage := sub.slotOf(sub.meeting.ActiveSpeaker)
	if stage == nil || !stage.stage || stage.Target == media.NoLayer || stage.Playing == stage.Target || stage.entry(now, stage.Target) != nil {
		return now
	}
	sub.askKeyframes(now)
	return mono.Never
}
