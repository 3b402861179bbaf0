package cascade_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"trunkline/internal/backbone/wire"
	"trunkline/internal/config/cluster"
	"trunkline/internal/lab/known"
	"trunkline/protocol"
)

// replaceRelaysUntilNumbersRunOut has a region's third relay replaced again and again, while the other two run.
func replaceRelaysUntilNumbersRunOut(t *testing.T) *world {
	w := newWorld(t, []int{2})
	w.relays["a0"].publish(1, 1)
	w.relays["a1"].watch(protocol.Low)
	for n := range wire.MaxRelaysPerRegion {
		for _, name := range []string{"a0", "a1"} {
			w.relays[name].Mesh.Reload(w.now, file(fmt.Sprint("a0 a1 a", 2+n)), []cluster.Key{{1}})
			w.run(20 * time.Millisecond)
		}
	}
	w.run(2 * time.Second)
	return w
}

func TestAPictureGoesOnAfterAReloadThatReusesANumber(t *testing.T) {
	w := replaceRelaysUntilNumbersRunOut(t)
	if gap := w.relays["a1"].longestGap(protocol.Low, w.now.Add(-3*time.Second)); gap > 1500*time.Millisecond {
		t.Errorf("the picture stood for %v", gap)
	}
}

func TestAReloadThatReusesANumberEndsNoLink(t *testing.T) {
	known.Bug(t, "bug-reused-number-ends-links", "lost a link", func(t *testing.T) {
		if lost := replaceRelaysUntilNumbersRunOut(t).logged("link lost"); len(lost) > 0 {
			t.Errorf("%s lost a link", strings.Join(lost, " and "))
		}
	})
}
