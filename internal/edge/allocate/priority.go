package allocate

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/edge/pace"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// The priorities. Sound has none, since it never waits.
const (
	// Base is for base layers while what follows them may be lost, or never sent.
	Base pace.Priority = iota
	// Normal is for all else, unless the link is shared.
	Normal
	// NewStage is for the start of a keyframe that all on a shared link need at once. It would freeze the stages that play.
	NewStage
	// Tile is for tiles on a shared link.
	Tile
)

const (
	// yieldTime puts a layer that is to be lowered behind those that fit. A replay must not starve it.
	yieldTime = 150 * time.Millisecond
	// A picture that has yet to appear can wait better than one that is playing, by freshGrace.
	freshGrace = 250 * time.Millisecond
	// See EvenAt. The first is under a frame at 15 a second, and the second over one.
	mostEvening, evenGap = 60 * time.Millisecond, 75 * time.Millisecond
)

// Link is the state of a viewer's access link in one flush.
type Link struct {
	Pace    units.Rate
	Limited bool // it has shown a limit
	// Punctual says that it is also flushed on time, so that a frame can wait for an instant.
	Punctual bool
	Guarded  bool // it may drop the end of a burst, as a policer does
	Late     bool // it is long since the viewer had all that was ready, so the next flush may be as far off
	Shared   bool
	// Of a shared link: nobody behind it gets a higher layer, and a new stage must wait for those that play.
	BasesOnly, StagesPlayOn bool
}

// Contended is false while all that is ready leaves at once. Frames then go in the order of the view, at Normal.
func (l *Link) Contended() bool { return l.Limited || l.Guarded || l.Late || l.Shared }

// Frame is what a picture has to send next.
type Frame struct {
	First         bool // the picture is the first of its view
	Stage         bool
	StandsIn      bool // as in Picture
	Layer, Target protocol.Layer
	Resend        bool // it is a packet that was lost, and the rest does not matter
	NewKey        bool // it is a keyframe, of which nothing has left
	Unsent        int  // bytes

	// When the picture got its source, last began a frame or sent a packet, and last finished a frame.
	AssignedAt, ActiveAt, FinishedAt mono.Time
}

// Priority returns a frame's place in the queue of a contended link. The allocation has made room for all frames,
// so within a priority the picture that has stood still the longest goes first, and a resend before any.
func Priority(now mono.Time, f *Frame, link *Link) (priority pace.Priority, since mono.Time) {
	switch base := f.Layer == protocol.Low; {
	case !link.Shared && base && (link.Late || link.Guarded && !f.Stage):
		priority = Base
	case !link.Shared || f.Resend:
		priority = Normal
	case f.First && f.NewKey && link.StagesPlayOn && link.BasesOnly:
		priority = NewStage
	case f.First || f.StandsIn || !link.BasesOnly && f.Target == protocol.Low: // no base layer waits behind higher ones
		priority = Normal
	default:
		priority = Tile
	}
	if f.Resend {
		return priority, 0
	}
	since = max(f.FinishedAt, f.AssignedAt)
	if left := link.Pace.Time(f.Unsent); now.Add(left).Sub(since) >= Freeze { // it will be too late anyway, so shorter ones pass
		since = since.Add(left)
	}
	switch {
	case f.Layer > f.Target:
		since = since.Add(yieldTime)
	case f.FinishedAt < f.AssignedAt:
		since = since.Add(freshGrace)
	}
	return priority, since
}

// EvenAt is when the newest frame of a base layer may start on a limited link, given when it came and when the last one ended.
//
// A keyframe takes most of a frame's time there, and is the likeliest to need a repair. Together these freeze the picture before it.
// So while keyframes are frequent, other frames wait for as long as one takes, and all arrive about equally late. One that is overdue does not wait.
func EvenAt(now mono.Time, layer *Layer, pace units.Rate, bytes int, ready, finishedAt mono.Time) mono.Time {
	if now.Sub(layer.KeyAt) > rareKeys {
		return ready
	}
	return min(ready.Add(min(pace.Time(layer.KeyBytes-bytes), mostEvening)), finishedAt.Add(evenGap))
}
