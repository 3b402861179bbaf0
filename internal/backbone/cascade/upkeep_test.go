package cascade_test

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
)

// spentIn runs for a span, and returns the bytes of control that a relay sent and was sent.
func (r *relay) spentIn(span time.Duration) int {
	r.control = 0
	r.world.run(span)
	return r.control
}

// newRing joins the first region by one trunk to a ring of others, each of two relays.
func newRing(t *testing.T, first, others int) *world {
	trunks := []string{"ab"}
	for i := range others {
		trunks = append(trunks, string([]byte{byte('b' + i), byte('b' + (i+1)%others)}))
	}
	w := newWorld(t, append([]int{first}, slices.Repeat([]int{2}, others)...), trunks...)
	w.run(3 * time.Second)
	return w
}

func TestRefreshingAdvertsCostsARelayNoMoreInALargerCluster(t *testing.T) {
	const span = 48 * time.Second // of refreshes in the larger
	small, large := newRing(t, 2, 5).inland(0)[0].spentIn(span), newRing(t, 2, 23).inland(0)[0].spentIn(span)
	if large-small > 1000 {
		t.Errorf("its control rose from %d to %d bytes", small, large)
	}
}

func TestARegionDoesNotRepeatTheLinkStateThatALostGatewayHadPassedOn(t *testing.T) {
	spent := func(others int) int {
		w := newRing(t, 12, others)
		w.shape("ab", 0, 0) // or a lost hello decides how many standby links the two sizes have
		w.run(time.Second)
		w.gateway("a", "b").down = true
		return w.inland(0)[0].spentIn(time.Second)
	}
	small, large := spent(3), spent(15)
	if large-small > 3000 {
		t.Errorf("its control rose from %d to %d bytes", small, large)
	}
}

func TestLinkStateThatWasLostWithALinkComesFromAnotherRelay(t *testing.T) {
	w := newChain(t)
	viewer := w.inland(0)[0]
	viewer.send(feed.Watch{Meeting: meeting, Clients: 1})
	w.inland(3)[0].camera(meeting, 1, 1)
	w.run(searched)
	w.separate(func(r cluster.Relay) bool { return r.Region == 3 })
	w.run(300 * time.Millisecond)
	w.cut[[2]string{w.gateway("a", "b").Name, viewer.Name}] = true
	if w.run(1500 * time.Millisecond); !viewer.sources[1].Unreachable {
		t.Error("it has not heard that a region is cut off")
	}
}

func TestATakeoverSendsNoEntryAcrossOtherTrunksAgain(t *testing.T) {
	spent := func(meetings int) int {
		w := newChain(t)
		for _, way := range [][2]int{{0, 1}, {1, 0}} {
			w.trunks[way].SetShape(netem.Shape{Delay: longWay})
		}
		near, far := w.inland(0)[0], w.inland(2)[0]
		for i := range meetings {
			w.hold(i, near, far)
		}
		w.run(14500 * time.Millisecond) // into a lull between renewals
		w.gateway("a", "b").down = true
		return w.gateway("c", "b").spentIn(1500 * time.Millisecond)
	}
	none, many := spent(0), spent(200)
	if many-none > 3000 {
		t.Errorf("the next trunk's control rose from %d to %d bytes", none, many)
	}
}
