package mesh

import (
	"slices"
	"strings"
	"testing"
)

// gatewaysFirst returns a first region of six relays, which begins with its gateway and then its standby.
func gatewaysFirst() (w *machine, region []*Mesh) {
	w = newRegions(6)
	region, t := w.relays[:6], w.relays[0].trunks[0]
	order := func(m *Mesh) int {
		switch {
		case m.trunks[0].gateway == m.self:
			return 0
		case t.linked().has(m.self):
			return 1
		}
		return 2
	}
	slices.SortStableFunc(region, func(a, b *Mesh) int { return order(a) - order(b) })
	w.log.Reset()
	return w, region
}

func runsTrunk(m *Mesh) bool { return m.trunks[0].chosen != nil && m.trunks[0].chosen.carrying }

func TestAMachineThatLacksCoresLosesItsTrunk(t *testing.T) {
	for name, c := range map[string]struct {
		swamped, waiting    int // of the region's six
		trunkMoves, clients bool
	}{
		"half of the region":             {3, 3, true, true},
		"only its gateway has much work": {1, 3, true, true},
		"most of the region":             {5, 5, true, false},
		"the whole region":               {6, 6, false, false},
		"the others wait too":            {1, 6, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, region := gatewaysFirst()
			for _, m := range region[:c.waiting] {
				m.SetHalting(w.now, true)
				m.SetContended(true)
			}
			called := w.ration(20*tick, tick, c.swamped)
			if gateway := slices.IndexFunc(region, runsTrunk); c.trunkMoves && gateway < c.waiting || !c.trunkMoves && gateway != 0 {
				t.Errorf("relay %d has the trunk", gateway)
			}
			if ends := strings.Count(w.log.String(), "trunk taken"); ends > 2 {
				t.Errorf("it moved more than once:\n%s", &w.log)
			}
			for i, m := range region {
				if out := c.clients && i < c.swamped; m.Stranded(w.now) != out || called[m.self.Name] != out {
					t.Errorf("relay %d is stranded %t, and its clients are called %t", i, m.Stranded(w.now), called[m.self.Name])
				}
			}
			for _, m := range region {
				m.SetContended(false)
			}
			if w.run(2*steadyAfter, w.relays); slices.ContainsFunc(region, (*Mesh).avoidsTrunks) {
				t.Error("a relay that has cores again keeps off the trunks")
			}
		})
	}
}

func TestRelaysThatOnlyKeepOffTrunksAreNotTakenForSick(t *testing.T) {
	w := newRegions(6)
	region := w.relays[:6]
	slices.SortStableFunc(region, func(a, b *Mesh) int { return len(a.peers) - len(b.peers) }) // the first has no link across the trunk
	swamped, waiting := region[0], region[1:5]
	for _, m := range waiting {
		m.SetHalting(w.now, true)
		m.SetContended(true)
	}
	w.ration(6*tick, tick, 1)
	if i := slices.IndexFunc(waiting, func(m *Mesh) bool { return m.avoidsTrunks() }); i < 0 || swamped.Stranded(w.now) {
		t.Fatalf("no neighbour keeps off the trunks, or the swamped relay is out already:\n%s", &w.log)
	}
	for range 3 {
		w.stop(3*tick, w.relays[1:])
	}
	if !swamped.Stranded(w.now) {
		t.Error("a relay that keeps being stopped beside them keeps its clients")
	}
}
