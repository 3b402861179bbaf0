package edge

import (
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// An encoder may leave its last picture out of one layer, and then rest. That layer is asked for a keyframe,
// and has stopped if none comes. Its viewers are then told, and get a layer that has the picture.

const (
	// A picture's layers are sent smallest first, or together. One that comes before a smaller does so by less than layersApart.
	layersApart = 100 * time.Millisecond
	// catchUpIn is how long a layer that is behind has before it has stopped. The browser library repeats the picture by then.
	catchUpIn = 1250 * time.Millisecond
)

// lag is that part of an uplink.
type lag struct {
	newsAt   mono.Time // when it last began a frame that was not only to catch up
	behindAt mono.Time // when it was asked to, or zero
}

func (l *lag) noteFrame(now mono.Time) {
	if l.behindAt == 0 {
		l.newsAt = now
	}
	l.behindAt = 0
}

// heardAt is when any of the track's uplinks last had media.
func (t *track) heardAt() (at mono.Time) {
	for _, u := range t.uplinks {
		at = max(at, u.heardAt)
	}
	return at
}

func (t *track) lacksNews(u *uplink) bool {
	return slices.ContainsFunc(t.layers, func(other *uplink) bool {
		apart := layersApart
		if other.layer > u.layer {
			apart = stoppedAfter // a large picture takes long to encode
		}
		return other.newsAt != 0 && (u.startAt == 0 || other.newsAt.Sub(u.heardAt) > apart)
	})
}

// tendLayers deals with the live layers of a resting track that lack its last picture, and returns when to look again.
func (c *Client) tendLayers(now mono.Time, t *track) mono.Time {
	next, heardAt := mono.Never, t.heardAt()
	for i, u := range t.layers {
		if t.source.Rates[i] == 0 || !t.lacksNews(u) {
			continue
		}
		if u.behindAt == 0 && now >= heardAt.Add(restsAfter) {
			u.behindAt = now
			u.gate.want(now, t.newest[i])
		}
		switch {
		case u.behindAt == 0:
			next = min(next, heardAt.Add(restsAfter))
		case u.leftBehind(now):
			c.measure(now, t)
		default:
			next = min(next, u.behindAt.Add(catchUpIn))
		}
	}
	return next
}

func (l *lag) leftBehind(now mono.Time) bool {
	return l.behindAt != 0 && now.Sub(l.behindAt) >= catchUpIn
}
