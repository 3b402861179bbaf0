package edge

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/units"
	sharedline "trunkline/internal/congestion/sharedlink"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// newOffice has ten viewers of six pictures behind one line. reports counts the shard's reports of usage.
func newOffice(t *testing.T, capacity units.Rate) (w *world, reports *int) {
	w, reports = newWorld(t), new(int)
	table := sharedline.NewTable(sharedline.Config{Layout: func() *cluster.Layout { return &cluster.Layout{} }})
	w.shard.scheduler.ShareLines(func(now mono.Time, usage []sharedline.Usage) []sharedline.Grant {
		*reports += len(usage)
		return table.Exchange(now, 0, usage)
	})
	w.addCameras(6)
	path := netem.NewLink(netem.Shape{Capacity: capacity, Queue: 50 * ms, Delay: 10 * ms}, 1, 0)
	for range 10 {
		v := w.addViewer(viewerSession(6), netem.Shape{})
		v.path = path
		v.client.SetAddress(w.now, netip.MustParseAddr("198.51.100.2"))
		v.watch(1, 2, 3, 4, 5, 6)
		w.run(200 * ms)
	}
	w.run(6 * time.Second)
	return w, reports
}

func (w *world) sharedLines() inspect.Lines {
	tally := inspect.Tally{Degraded: map[protocol.Reason]int{}}
	w.shard.Tally(w.now, &tally)
	return tally.Lines
}

func TestAnOperatorSeesASharedLineUntilItsViewersHaveGone(t *testing.T) {
	w, reports := newOffice(t, 6*units.Mbps)
	lines := w.sharedLines()
	if len(lines) != 1 {
		t.Fatalf("the lines are %+v", lines)
	}
	if l := lines[0]; l.Address != "198.51.100.2/32" || l.Viewers != 10 || l.Stopped != 10 || !slices.Equal(l.Meetings, []string{room}) ||
		l.Capacity < 5e6 || l.Capacity > 7e6 || l.Wanted < 20e6 || w.viewers[0].client.Inspect(w.now).Line != l.Address {
		t.Errorf("the line is %+v", l)
	}
	for second := range 10 {
		var mean float64
		for range 4 {
			mean += float64(w.sharedLines()[0].Rate) / 4
			w.run(250 * ms)
		}
		if mean < 4e6 || mean > 7e6 {
			t.Errorf("in second %d it carries %.0f bits", second, mean)
		}
	}
	for _, v := range w.viewers {
		v.client.Detach(true)
	}
	w.viewers = nil
	w.run(3 * time.Second)
	*reports = 0
	w.run(time.Second)
	if lines := w.sharedLines(); lines != nil || *reports != 0 {
		t.Errorf("there are still %d reports a second of %+v", *reports, lines)
	}
}

func TestAWideSharedLineIsNeverMeasured(t *testing.T) {
	if w, reports := newOffice(t, 200*units.Mbps); w.sharedLines() != nil || *reports != 0 {
		t.Errorf("there were %d reports of %+v", *reports, w.sharedLines())
	}
}
