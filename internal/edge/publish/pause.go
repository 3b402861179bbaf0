package publish

import (
	"time"

	"trunkline/internal/edge/notice"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A camera's high layer is most of its sender's uplink and CPU. While nobody watches it, the sender is told that it may pause it.
// The layer stays listed as live, so that viewers ask for it as ever, and that brings it back. A new connection has none paused.

const (
	// A layer that has been silent for pausedAfter has heeded that.
	pausedAfter = 200 * time.Millisecond
	// wakeSpan is how long it then has to begin again, which it does with a keyframe, before it is asked for one.
	wakeSpan = 500 * time.Millisecond
)

// pause is that part of an uplink.
type pause struct {
	mayPause bool
	wokenAt  mono.Time
}

// HighWatched pauses or resumes a source's high layer.
func (p *Pool) HighWatched(now mono.Time, event feed.HighWatched) {
	pub := p.homes[incarnationKey{event.Source, event.Incarnation}]
	if pub == nil {
		return
	}
	for _, t := range pub.tracks {
		if t.key == event.Source && len(t.layers) > int(protocol.High) && !t.source.MayRest() {
			t.layers[protocol.High].setWatched(now, event.Watched)
		}
	}
}

func (u *uplink) setWatched(now mono.Time, watched bool) {
	if watched && u.paused(now) {
		u.wokenAt, u.heardAt, u.framesThen, u.meter = now, now, u.track.frames, meter{}
	}
	u.allowPause(!watched && u.takesMessages())
}

func (u *uplink) allowPause(allowed bool) {
	if allowed == u.mayPause {
		return
	}
	u.mayPause = allowed
	message := protocol.Message{Type: protocol.ResumeLayer, MID: u.track.mid, RID: u.RID}
	if allowed {
		message.Type = protocol.PauseLayer
	}
	u.track.pub.Outbox.Send(notice.New(message))
}

func (u *uplink) paused(now mono.Time) bool { return u.mayPause && now.Sub(u.heardAt) > pausedAfter }

// waking reports whether the first frame after a pause is still to come.
func (u *uplink) waking(now mono.Time) bool {
	return u.gate.mediaAt < u.wokenAt && now < u.wokenAt.Add(wakeSpan)
}
