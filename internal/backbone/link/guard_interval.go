package link

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/base/window"
	"trunkline/internal/sys/mono"
)

// A policer can begin at any time. It shows nothing until its tokens are spent, and then drops whatever finds none for a round trip.
// So a trunk with higher layers always acts as if that had just happened. It is silent before each base packet for as long as
// such a policer takes to earn it, and all else follows right behind.
const (
	// That policer has guardIntervalRoom times the base layers' rate, or leastGuardIntervalRate.
	guardIntervalRoom      = 1.8
	leastGuardIntervalRate = 700 * units.Kbps
	// No packet waits longer for that. It is less than fecWait.
	mostGuardInterval = 90 * time.Millisecond
	// Silence is saved up for guardIntervalSavings, and is kept until guardIntervalSpan after the last packet of a higher layer.
	guardIntervalSavings = 250 * time.Millisecond
	guardIntervalSpan    = time.Second
)

type guardInterval struct {
	rate     units.Rate // zero until the first allocation
	emptyAt  mono.Time  // the policer has what it has earned since
	higherAt mono.Time
	speaker  media.SourceKey
	openedAt mono.Time // when that one's first packet of a higher layer came
}

func (h *guardInterval) cost(item *queued) time.Duration {
	return h.rate.Time(len(item.payload) + mediaOverhead + ipOverhead)
}

// spend takes every packet that is sent. One that finds too few tokens may still take them all.
func (h *guardInterval) spend(now mono.Time, bytes int) {
	if h.rate != 0 {
		h.emptyAt = min(now, max(h.emptyAt, now.Add(-guardIntervalSavings)).Add(h.rate.Time(bytes)))
	}
}

// nextAt is next for all classes, but lets a replay pass a live packet that is waiting for its silence.
func (l *Link) nextAt(now mono.Time) *window.Window[queued] {
	line := l.next(classAudio)
	if now < l.guardIntervalEnds(line) {
		return l.soonerOfBases(line)
	}
	return line
}

// soonerOfBases returns the replays in place of a line, if their silence is over first. Live packets can be waiting
// for theirs all the time, on a trunk with room to spare.
func (l *Link) soonerOfBases(line *window.Window[queued]) *window.Window[queued] {
	if replays := &l.queue[classBaseReplay]; replays.Len() > 0 && l.guardIntervalEnds(replays) < l.guardIntervalEnds(line) {
		return replays
	}
	return line
}

// guardIntervalEnds is when the first item of a line, which may be nil, has had the silence that it needs.
func (l *Link) guardIntervalEnds(line *window.Window[queued]) mono.Time {
	h := &l.guardInterval
	if h.rate == 0 || line != &l.queue[classBase] && line != &l.queue[classBaseReplay] {
		return 0
	}
	item := line.At(line.First())
	if item.at.Sub(h.higherAt) > guardIntervalSpan {
		return 0
	}
	return min(h.emptyAt.Add(h.cost(item)), item.at.Add(mostGuardInterval))
}
