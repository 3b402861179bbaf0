package witness

import (
	"time"

	"trunkline/internal/lab/synth"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// switchWatch takes one attendee's sample of each switch.
type switchWatch struct {
	until     mono.Time // when the next one comes; zero while it is not known
	next      int       // index of the switch to come
	at        mono.Time // of the present one; zero before the first
	speaker   int
	previous  int    // speaker
	lastFrame uint32 // the number of its last at the layer asked for
	layer     protocol.Layer

	// The last view with a new stage was due at the relay, and reached it. These may be ahead of the other observations.
	viewDue, viewSent mono.Time

	sampling     bool
	sample       SwitchSample
	asked, every run // at the layer asked for, and at any
}

// run looks for the first frame that has no freeze in the 500 ms after it.
type run struct {
	first, last mono.Time
	held        bool
	thinned     bool // frames were left out just before it
}

func (r *run) frame(at mono.Time) {
	if r.held {
		return
	}
	if r.first == 0 || at.Sub(r.last) > freeze {
		r.first = at
	}
	r.last, r.held = at, at.Sub(r.first) >= steadyPlay
}

// wait is the run's offset from a switch. One that the next switch cuts short counts if it was playing.
func (r *run) wait(from, end mono.Time) time.Duration {
	if r.held || r.first != 0 && !r.thinned && end.Sub(r.last) <= freeze {
		return r.first.Sub(from)
	}
	return Never
}

// advance moves on to the last switch up to now.
func (w *switchWatch) advance(v *Viewer, now mono.Time) {
	if now >= w.until {
		w.moveOn(v, now)
	}
}

func (w *switchWatch) moveOn(v *Viewer, now mono.Time) {
	for w.next < len(v.meeting.Switches) {
		coming := v.meeting.Switches[w.next]
		at := v.collector.instant(coming.At)
		if at > now {
			if at != mono.Never {
				w.until = at
			}
			return
		}
		w.finish(v, at, true)
		*w = switchWatch{
			next: w.next + 1, at: at, speaker: coming.Sender, previous: w.speaker, layer: v.meeting.Layer(v.attendee.View.Stage),
			viewDue: w.viewDue, viewSent: w.viewSent,
			sampling: !coming.Directed && !v.attendee.View.Gallery && v.admitted != 0 && v.admitted <= at,
			sample: SwitchSample{
				Attendee: int32(v.attendee.Number), Switch: int32(w.next), Relays: [2]int32{int32(v.lastRelay)},
				Notice: Never, Asked: Never, FirstPacket: Never, FirstFrame: Never, AnyFrame: Never,
			},
		}
	}
}

// finish records the present sample. One that is cut short by leaving counts only if it was served.
func (w *switchWatch) finish(v *Viewer, end mono.Time, whole bool) {
	w.sample.Partial = !whole && !w.asked.held
	if w.sampling && (whole || w.sample.AnyFrame != Never) {
		w.sample.Wait, w.sample.AnyWait = w.asked.wait(w.at, end), w.every.wait(w.at, end)
		w.sample.Relays[1] = int32(v.lastRelay)
		if w.sample.Lowered != "" {
			w.sample.Wait = Never
		}
		v.collector.records.Samples = append(v.collector.records.Samples, w.sample)
	}
	w.sampling = false
}

// HeardFloor records the relay saying who speaks.
func (v *Viewer) HeardFloor(at mono.Time, sender int) {
	w := &v.switches
	w.advance(v, at)
	if sender == w.speaker {
		w.mark(&w.sample.Notice, at)
	}
}

func (w *switchWatch) packet(v *Viewer, at mono.Time, tag *synth.Tag) {
	w.advance(v, at)
	if w.sample.FirstPacket == Never && tag.Sender == w.speaker && tag.Layer == w.layer {
		w.mark(&w.sample.FirstPacket, at)
		if w.viewDue >= w.at && w.viewSent <= at {
			w.sample.Asked, w.sample.LabLate = w.viewSent.Sub(w.at), w.viewSent.Sub(w.viewDue)
		}
	}
}

// AskedForStage records when a view with a new stage should have reached the relay, and when it did.
func (v *Viewer) AskedForStage(due, sent mono.Time) {
	v.switches.viewDue, v.switches.viewSent = due, sent
}

func (w *switchWatch) frame(v *Viewer, at mono.Time, tag *synth.Tag) {
	if !w.sampling || tag.Sender != w.speaker || tag.Captured < w.at {
		return
	}
	w.every.frame(at)
	w.mark(&w.sample.AnyFrame, at)
	// In explicit mode, what a relay sends before it is asked does not serve the switch.
	s := v.source(tag.Sender)
	if tag.Layer == w.layer && (v.follows || s.watching && s.layer == w.layer) {
		w.mark(&w.sample.FirstFrame, at)
		if tag.Frame != w.lastFrame+1 && !w.asked.held { // a lower frame rate is not the layer asked for
			w.asked = run{thinned: w.asked.first != 0 && at.Sub(w.asked.last) <= freeze}
		}
		w.lastFrame = tag.Frame
		w.asked.frame(at)
	}
}

func (w *switchWatch) lowered(sender int, reason protocol.Reason) {
	if w.sampling && sender == w.speaker && w.sample.Lowered == "" {
		w.sample.Lowered = reason
	}
}

func (w *switchWatch) mark(offset *time.Duration, at mono.Time) {
	if w.sampling && *offset == Never {
		*offset = at.Sub(w.at)
	}
}

// tookFloor is when a sender that the attendee has just heard of took the floor, within two limits.
func (w *switchWatch) tookFloor(sender int, earliest, latest mono.Time) mono.Time {
	if w.at == 0 || sender != w.speaker {
		return latest
	}
	return min(latest, max(earliest, w.at))
}

// lostFloor is when a sender on the stage stopped being the speaker, if that is within two limits.
func (w *switchWatch) lostFloor(sender int, earliest, latest mono.Time) mono.Time {
	if sender == w.speaker || w.at < earliest {
		return latest
	}
	return min(latest, w.at)
}
