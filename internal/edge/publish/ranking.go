package publish

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A track's layers start in the order that its offer suggests, and move when their pictures show another.

const (
	// Layers change size together, but not in the same instant. So after a track's openingSpan,
	// a size counts only if its layer still sends settleFor after any has last changed size or resumed.
	openingSpan = time.Second
	settleFor   = 500 * time.Millisecond
	// clearlyFaster is by how much rates must differ to rank layers of one size.
	clearlyFaster = 1.5
)

func compareUplinks(a, b *uplink) int {
	if a.area != b.area {
		return cmp.Compare(a.area, b.area)
	}
	if slower := min(a.peak, b.peak); slower == 0 || max(a.peak, b.peak) < slower.Times(clearlyFaster) {
		return 0
	}
	return cmp.Compare(a.peak, b.peak)
}

// noteArea is told the size of each keyframe before that is forwarded, or zero if it cannot be read.
func (u *uplink) noteArea(now mono.Time, area int) {
	t := u.track
	if paused := now.Sub(u.heardAt) > stoppedAfter; area == u.area && !paused {
		return
	}
	if u.area != 0 || now.Sub(t.announcedAt) > openingSpan {
		t.settledAt = now.Add(settleFor)
	}
	u.area, u.heardAt = area, now
	t.rank(now)
}

// rank puts the layers whose size is known in order, smallest first.
func (t *track) rank(now mono.Time) {
	unknown := func(u *uplink) bool { return u.area == 0 || u.heardAt < t.settledAt }
	known := slices.DeleteFunc(slices.Clone(t.uplinks), unknown)
	if slices.IsSortedFunc(known, compareUplinks) {
		return
	}
	// The order is most likely upside down, and then the layers that have yet to start need not move twice.
	slices.Reverse(t.uplinks)
	slices.SortStableFunc(known, compareUplinks)
	for i, u := range t.uplinks {
		if !unknown(u) {
			t.uplinks[i], known = known[0], known[1:]
		}
	}
	for _, u := range t.seat() {
		u.gate.want(now, 0)
		t.source.Rates[u.layer] = cmp.Or(u.peak, usualRates[u.layer])
	}
	t.pub.wake(now)
	t.pub.pool.request(feed.Publish{Source: t.source})
}

// seat makes layers of the two smallest uplinks and the largest, and returns those that have a new layer.
func (t *track) seat() (moved []*uplink) {
	t.layers = make([]*uplink, min(len(t.uplinks), protocol.LayerCount))
	for i, u := range t.uplinks {
		layer := media.NoLayer
		if i < len(t.layers)-1 || i == len(t.uplinks)-1 {
			layer = protocol.Layer(min(i, len(t.layers)-1))
			t.layers[layer] = u
		}
		if layer == u.layer {
			continue
		}
		u.allowPause(false)
		u.gate.restart()
		u.layer, u.rebased, u.start, u.still = layer, false, 0, still{}
		if layer != media.NoLayer {
			moved = append(moved, u)
		}
	}
	return moved
}
