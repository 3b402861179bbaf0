package cascade_test

import (
	"strings"
	"testing"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/protocol"
)

// stop holds a relay for a while, with its packets waiting in its socket.
func (r *relay) stop(span time.Duration) {
	r.stoppedUntil = r.world.now.Add(span)
	r.world.run(span)
}

// watchedChain has a viewer in region b of a sender in a, and returns the gateway of one end.
func watchedChain(t *testing.T, ends [2]string) (w *world, viewer, gateway *relay) {
	w = newChain(t)
	w.inland(0)[0].publish(1, 1)
	viewer = w.inland(1)[0]
	viewer.watch(protocol.High)
	w.run(4 * time.Second)
	return w, viewer, w.gateway(ends[0], ends[1])
}

func TestAGatewayThatHangsLosesItsTrunkLongBeforeItsLinks(t *testing.T) {
	for _, ends := range [][2]string{{"a", "b"}, {"b", "a"}} {
		w, viewer, gateway := watchedChain(t, ends)
		since := w.now
		gateway.stop(2 * time.Second)
		if gap := viewer.longestGap(protocol.High, since); gap > link.Lease {
			t.Errorf("%s hung, and the picture stood for %v", gateway.Name, gap)
		}
	}
}

func TestAGatewayThatIsOftenStoppedKeepsItsTrunk(t *testing.T) {
	for _, ends := range [][2]string{{"a", "b"}, {"b", "a"}} {
		w, _, gateway := watchedChain(t, ends)
		for _, stop := range []int{50, 95, 200, 280, 120, 290} {
			gateway.stop(time.Duration(stop) * time.Millisecond)
			w.run(time.Second)
		}
		if len(w.logged("link lost"))+len(w.logged("does not answer")) > 0 {
			t.Errorf("%s was given up", gateway.Name)
		}
	}
}

func TestAFalseAlarmCostsNoLinkInTheRegion(t *testing.T) {
	for _, ends := range [][2]string{{"a", "b"}, {"b", "a"}} {
		for stop := link.LeastStop + 25*time.Millisecond; stop < 300*time.Millisecond; stop += 15 * time.Millisecond {
			w, viewer, gateway := watchedChain(t, ends)
			since := w.now
			gateway.stop(stop)
			w.run(2 * time.Second)
			if gap := viewer.longestGap(protocol.High, since); gap > link.Lease {
				t.Errorf("%s stopped for %v, and the picture stood for %v", gateway.Name, stop, gap)
			}
			for _, r := range w.relays {
				if r.Region == gateway.Region && strings.Contains(r.log.String(), `"link lost" peer=`+ends[0]) {
					t.Errorf("%s stopped for %v:\n%s", gateway.Name, stop, r.log.String())
				}
			}
		}
	}
}

// A neighbour with a quota keeps its link to the gateway for longer, and so keeps the gateway's last report in force.
func TestAnHeirKeepsItsTrunkWhileAnotherRelayStillWaitsForTheGateway(t *testing.T) {
	for _, name := range []string{"a0", "a1", "a2", "a3", "b0", "b1", "b2", "b3"} {
		ends := map[byte][2]string{'a': {"a", "b"}, 'b': {"b", "a"}}[name[0]]
		w, _, gateway := watchedChain(t, ends)
		w.relays[name].Mesh.SetHalting(w.now, true)
		w.run(200 * time.Millisecond)
		gateway.stop(2 * time.Second)
		for _, r := range w.relays {
			if r.Region == gateway.Region && strings.Contains(r.log.String(), `"link lost" peer=`+ends[1]) {
				t.Errorf("with a quota on %s, %s gave the trunk up:\n%s", name, r.Name, r.log.String())
			}
		}
	}
}
