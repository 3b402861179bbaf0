package cascade_test

import (
	"fmt"
	"strings"
	"testing"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/wire"
)

// A relay or a region that never starts is replaced again and again, while a picture crosses both kinds of link.
func TestAReloadThatWouldReuseANumberIsRefusedAndEndsNoLink(t *testing.T) {
	for _, c := range []struct {
		cause string
		room  int
		extra func(n int) string
	}{
		{"64 relays of its region", wire.MaxRelaysPerRegion - 2, func(n int) string { return fmt.Sprint("a", 2+n) }},
		{"24 regions", wire.MaxRegions - 2, func(n int) string { return fmt.Sprintf("%c0", 'c'+n) }},
	} {
		w := newWorld(t, []int{2, 1}, "ab")
		w.relays["a0"].publish(1, 1)
		w.watchEverywhere()
		with := func(n int) *cluster.Layout { return file("a0 a1 b0 "+c.extra(n), "ab") }
		for n := range c.room {
			for _, r := range w.relays { // all at one instant, so that no place has rested
				w.must(r.Mesh.Reload(w.now, with(n), []cluster.Key{{1}}))
			}
		}
		w.reload(with(c.room-1), "a0 a1 b0", cluster.Key{1})
		m := w.relays["a0"].Mesh
		if err := m.Reload(w.now, with(c.room), []cluster.Key{{1}}); err == nil || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("wanted a refusal for %s, got %v", c.cause, err)
		}
		if m.Relay(cluster.IDOf(c.extra(c.room-1))) == nil || m.Relay(cluster.IDOf(c.extra(c.room))) != nil {
			t.Error("the refused file changed who is known")
		}
		w.reload(with(0), "a0 a1 b0", cluster.Key{1}) // a name that it has known needs no new number
		if lost := w.logged("link lost"); len(lost) > 0 {
			t.Errorf("%v lost a link", lost)
		}
	}
}

func TestThePlacesOfRelaysThatHaveLeftAreGivenOutAgain(t *testing.T) {
	w := newWorld(t, []int{2, 1}, "ab")
	w.relays["a0"].publish(1, 1)
	w.watchEverywhere()
	for n := range 2 * wire.MaxRelaysPerRegion {
		w.reload(file(fmt.Sprint("a0 a1 b0 a", 2+n), "ab"), "a0 a1 b0", cluster.Key{1})
	}
	if lost := w.logged("link lost"); len(lost) > 0 {
		t.Errorf("%v lost a link", lost)
	}
}

// No ticket names a relay of another region.
func TestAnotherRegionsRelaysComeAndGoWithoutLimit(t *testing.T) {
	w := newWorld(t, []int{1, 1}, "ab")
	w.relays["b0"].publish(1, 1)
	w.watchEverywhere()
	for n := range 2 * wire.MaxRelaysPerRegion {
		w.reload(file(fmt.Sprint("a0 b0 b", 1+n), "ab"), "a0", cluster.Key{1})
	}
	if lost := w.logged("link lost"); len(lost) > 0 {
		t.Errorf("%v lost a link", lost)
	}
}
