package subscribe

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// In a large meeting each change of speaker gives somebody a new tile of nearly every camera. Fresh keyframes for those would go
// to everybody who has that tile, and together outweigh the speaker's. So while the speaker keeps changing, each camera's base
// keyframe is renewed before it leaves the cache, and new tiles start from there.
const (
	// largeMeeting is how many people it takes.
	largeMeeting = 1000
	// renewFor is how long that goes on after the last change.
	renewFor = 5 * time.Second
	// Each camera has its own period, up to renewSpread over feed.CacheSpan, so that their keyframes drift apart.
	renewSpread = 300 * time.Millisecond
	// renewedSpan is how long such a keyframe starts slots. It covers the wait for the next.
	renewedSpan = feed.FrameSpan - keySlack
)

// noteTileStart follows the start of a base layer.
func (m *Meeting) noteTileStart(now mono.Time) {
	if m.LastFloor != 0 && now.Sub(m.FloorSince) < feed.KeyframeInterval && m.Count() >= largeMeeting {
		m.renewUntil = now.Add(renewFor)
	}
}

// renewed reports whether a layer's keyframe is being kept in the cache.
func (src *Source) renewed(now mono.Time, layer protocol.Layer) bool {
	return now < src.meeting.renewUntil && layer == protocol.Low && src.Kind == media.Camera && !src.meeting.scheduler.quota
}

// renew follows each frame.
func (src *Source) renew(now mono.Time, layer protocol.Layer) {
	period := feed.CacheSpan + time.Duration(src.Key.ID)*time.Millisecond%renewSpread
	if src.renewed(now, layer) && src.Wanted != 0 && now.Sub(src.streams[layer].KeyAt()) >= period {
		src.askKeyframe(now, layer)
	}
}

// entrySpan is how old a usual keyframe may be when a slot starts at it.
func (src *Source) entrySpan(now mono.Time, layer protocol.Layer) time.Duration {
	if src.renewed(now, layer) {
		return renewedSpan
	}
	return feed.CacheSpan
}
