package publish

import (
	"slices"
	"time"

	"trunkline/internal/feed"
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
	// The NTP dates of that frame and of its newest, or zero before its sender has reported.
	newsDate, newestDate uint64
}

func (l *lag) noteFrame(now mono.Time, date uint64) {
	if l.behindAt == 0 {
		l.newsAt, l.newsDate = now, date
	}
	l.behindAt, l.newestDate = 0, date
}

// hasPictureOf reports whether another layer's news is no newer than this one's picture, and has only come late, as a repaired frame does.
func (l *lag) hasPictureOf(other *lag) bool {
	const apart = int64(layersApart) << 32 / int64(time.Second)
	return l.newestDate != 0 && other.newsDate != 0 && int64(other.newsDate-l.newestDate) <= apart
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
		return other.newsAt != 0 && (u.startAt == 0 || other.newsAt.Sub(u.heardAt) > apart && !u.hasPictureOf(&other.lag))
	})
}

// tendLayers deals with the live layers of a resting track that lack its last picture, and returns when to look again.
func (t *track) tendLayers(now mono.Time) mono.Time {
	next, heardAt := mono.Never, t.heardAt()
	for i, u := range t.layers {
		if t.source.Rates[i] == 0 || !t.lacksNews(u) {
			continue
		}
		if u.behindAt == 0 && now >= heardAt.Add(feed.RestsAfter) {
			u.behindAt = now
			u.gate.want(now, t.newest[i])
		}
		switch {
		case u.behindAt == 0:
			next = min(next, heardAt.Add(feed.RestsAfter))
		case u.leftBehind(now):
			t.measure(now)
		default:
			next = min(next, u.behindAt.Add(catchUpIn))
		}
	}
	return next
}

func (l *lag) leftBehind(now mono.Time) bool {
	return l.behindAt != 0 && now.Sub(l.behindAt) >= catchUpIn
}
