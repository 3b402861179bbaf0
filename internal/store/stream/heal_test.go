package stream

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
)

// A region has 5 s from a heal. Its links take up to a second of that, and so does the news on its way to clients.
const catchUpWithin = 3 * time.Second

// stutter has two relays of each region stop and run by turns, each time for 25% to 100% of a span.
func (w *world) stutter(seed uint64, stop, run time.Duration) {
	random := rand.New(rand.NewPCG(seed, 0))
	draw := func(span time.Duration) time.Duration { return span - time.Duration(random.Int64N(int64(span*3/4))) }
	stops := make([][][2]mono.Time, len(w.layout.Regions))
	for i := range 2 * len(stops) {
		for at := w.now.Add(draw(run) - run/4); at < w.now.Add(time.Minute); {
			until := at.Add(draw(stop))
			stops[i/2], at = append(stops[i/2], [2]mono.Time{at, until}), until.Add(draw(run))
		}
	}
	w.pass = func(region int, at mono.Time) mono.Time {
		for _, span := range stops[region] {
			if span[0] <= at && at < span[1] {
				at = span[1]
			}
		}
		return at
	}
}

// cutOff has one of two regions miss 75 kB, which are ten seconds of an all-hands' votes and chat.
func cutOff() *world {
	w := newWorld(netem.Shape{Delay: 58 * time.Millisecond}, 3, 3)
	for _, h := range w.hosts {
		h.node.config.Push = true
	}
	w.relink(betweenRegions)
	for _, h := range w.hosts[:3] {
		h.write("votes", 250)
	}
	w.run(2 * time.Second)
	return w
}

// heal returns how long that region takes to have them, while the other writes on.
func (w *world) heal() time.Duration {
	writers, reader := w.hosts[:3], w.hosts[5].node
	missed, turn := w.hosts[0].node.Heads("votes"), 0
	w.relink(never)
	return w.await(func() bool {
		writers[turn%len(writers)].write("votes", 1)
		turn++
		return !slices.ContainsFunc(missed, func(h Head) bool { return reader.streams[h.ID] == nil || reader.streams[h.ID].end < h.End })
	})
}

func TestARegionCatchesUpThoughTheRelaysOnItsWayStutter(t *testing.T) {
	for _, spans := range [][2]time.Duration{{100 * time.Millisecond, 300 * time.Millisecond}, {300 * time.Millisecond, time.Second}} {
		var worst time.Duration
		for seed := range uint64(20) {
			w := cutOff()
			w.stutter(seed, spans[0], spans[1])
			worst = max(worst, w.heal())
		}
		if t.Logf("with stops of up to %v, it takes up to %v", spans[0], worst); worst > catchUpWithin {
			t.Error("that is too long")
		}
	}
}
