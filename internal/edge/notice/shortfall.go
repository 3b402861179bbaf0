package notice

import (
	"cmp"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// ReviewInterval is how often a client's subscriptions are looked at when nothing prompts it.
	ReviewInterval = 250 * time.Millisecond
	// FrozenAfter is a pause that anybody notices.
	FrozenAfter = 500 * time.Millisecond
	// UnknownAfter lets a source's directory entry arrive before the client is told that there is none.
	UnknownAfter = 500 * time.Millisecond
	// StalledAfter is longer than any wait at the keyframe gate, and leaves the notice time to
	// reach the client within three seconds.
	StalledAfter = 1800 * time.Millisecond
	// wholeRun is how long a stream must play on after a break to be whole again.
	wholeRun = 700 * time.Millisecond
)

// retell matches no status, so that the next one is sent even if it is the same as the last.
const retell protocol.Layer = 0xfe

// Shortfall says of one subscription whether it is below what was asked, since when, and why. A picture can be amiss
// for seconds in steps that are each too short for a notice, so it adds those up. The zero value is a new subscription.
type Shortfall struct {
	told    Status
	thinned bool
	// tries is how often the layer that is due has started since its last whole run, up to 2.
	tries uint8
	// since is when it last had a whole run of that layer, or a reason that was told. Zero is now.
	since   mono.Time
	runFrom mono.Time // since when it has played one layer with no break
	breaks  breaks
}

// breaks is a run of jumps to a keyframe, over frames that never came or came too late.
type breaks struct {
	since    mono.Time // the last frame before them
	last     mono.Time // when the latest ended, or began if it is open
	open     bool      // its keyframe has yet to leave
	repeated bool
}

// Told is what the client was last told.
func (s *Shortfall) Told() Status { return s.told }

// Explained reports whether the client has been given a reason that still stands.
func (s *Shortfall) Explained() bool { return s.told.Reason != "" }

// Assume records a status that the client has been told by another way.
func (s *Shortfall) Assume(told Status) { s.told = told }

// Restate has the next status sent, whatever it is.
func (s *Shortfall) Restate() { s.told.Layer = retell }

// Repeat has a reason sent again, since the client may take it for lapsed.
func (s *Shortfall) Repeat() {
	if s.Explained() {
		s.Restate()
	}
}

// Report tells the client of a change. The end of a shortfall waits for restored, which is the layer that is due
// once that plays, and media.NoLayer until then.
func (s *Shortfall) Report(out *Outbox, id protocol.SourceID, current Status, thinned bool, restored protocol.Layer) {
	switch {
	case current == s.told && thinned == s.thinned:
	case current.Reason != "":
		s.told, s.thinned = current, thinned
		out.tell(statusOf{id, current, thinned})
	case restored != media.NoLayer:
		s.told, s.thinned = current, false
		out.Tell(id, Status{Layer: restored})
	}
}

// Review starts the wait for a notice, or ends it if a reason other than a stall has been told.
func (s *Shortfall) Review(now mono.Time) {
	if s.Explained() && s.told.Reason != protocol.SourceStalled {
		s.since = 0
	} else if s.since == 0 {
		s.since = now
	}
}

// Since is when that wait began, or zero. No change of target or incarnation starts it again.
func (s *Shortfall) Since() mono.Time { return s.since }

// Overdue reports whether the wait has lasted too long to go untold.
func (s *Shortfall) Overdue(now mono.Time) bool { return now.Sub(cmp.Or(s.since, now)) > StalledAfter }

// Clear ends the wait.
func (s *Shortfall) Clear() { s.since = 0 }

// Inherit lets another subscription's wait run on in this one, since speakers can change sooner than it ends.
func (s *Shortfall) Inherit(since mono.Time) {
	if since != 0 {
		s.since = min(cmp.Or(s.since, mono.Never), since)
	}
}

// NoteFrame takes each frame that is begun: whether it starts a run, and whether it is of the layer that is due.
func (s *Shortfall) NoteFrame(now mono.Time, switched, due bool) {
	if switched {
		s.runFrom = now
	}
	if due && now.Sub(s.runFrom) >= wholeRun {
		s.since, s.tries = now, 0
	} else if due && switched {
		s.tries = min(s.tries+1, 2)
	}
}

// NoteBreak takes a jump over frames. The last frame was begun at frameAt, and the last packet sent at sentAt.
func (s *Shortfall) NoteBreak(now, frameAt, sentAt mono.Time) {
	b := &s.breaks
	b.repeated = b.last != 0 && sentAt.Sub(b.last) < wholeRun
	if !b.repeated {
		b.since = cmp.Or(frameAt, now)
	}
	b.last, b.open = now, true
}

// NoteKeyframe takes the moment at which a keyframe starts to leave. That ends a break, since a wait for it, or for the line, is no play.
func (s *Shortfall) NoteKeyframe(now mono.Time) {
	if s.breaks.open {
		s.breaks.last, s.breaks.open = now, false
	}
}

// Broken reports whether the picture has had no whole run since its last break.
func (s *Shortfall) Broken(sentAt mono.Time) bool {
	return s.breaks.last != 0 && sentAt.Sub(s.breaks.last) < wholeRun
}

// KeepsBreaking reports whether the picture has gone from break to break, or stood again after one, for as long as a stall takes to be told.
func (s *Shortfall) KeepsBreaking(now, sentAt mono.Time) bool {
	b := s.breaks
	again := b.repeated || now.Sub(sentAt) >= wholeRun
	return s.Broken(sentAt) && again && now.Sub(b.since) > StalledAfter
}

// Retrying reports whether the notice of a lower layer stands though the layer that is due plays, since that has started before and has not lasted.
// A pause of wholeRun with no fall to the base layer is that of a source at rest.
func (s *Shortfall) Retrying(now, frameAt mono.Time, playing protocol.Layer) bool {
	return s.tries > 1 && s.told.Reason == protocol.SourceStalled && s.told.Layer < playing && now.Sub(frameAt) < wholeRun
}
