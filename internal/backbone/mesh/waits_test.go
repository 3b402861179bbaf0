package mesh

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/wire"
	"trunkline/internal/lab/known"
	"trunkline/internal/sys/mono"
)

// machine runs two regions of relays, which carry nothing.
type machine struct {
	now    mono.Time
	relays []*Mesh
	unread map[cluster.RelayID][][]byte
	queued time.Duration // of each relay
	hellos int
	log    strings.Builder
}

type idleUpper struct{ Upper }

func (idleUpper) PeerUp(mono.Time, *Peer)      {}
func (idleUpper) PeerRetired(mono.Time, *Peer) {}
func (idleUpper) PeerDown(mono.Time, *Peer)    {}
func (idleUpper) PeerReloaded(*Peer)           {}
func (idleUpper) RoutesChanged(mono.Time)      {}

func newMachine() *machine { return newRegions(3) }

func newRegions(size int) *machine {
	w := &machine{now: mono.Time(time.Hour), unread: map[cluster.RelayID][][]byte{}}
	layout := &cluster.Layout{Regions: []cluster.Region{{Name: "a"}, {Name: "b"}}, Trunks: []cluster.Trunk{{Between: [2]int{0, 1}}}}
	for i := range 2 * size {
		region := &layout.Regions[i/size]
		region.Relays = append(region.Relays, cluster.Relay{ID: cluster.RelayID(i + 1), Name: fmt.Sprint(region.Name, i), Region: i / size})
	}
	for _, relay := range layout.Relays() {
		w.relays = append(w.relays, New(w.now, Config{
			Layout: layout, Self: relay.ID, Keys: []cluster.Key{{1}}, Random: rand.NewChaCha8([32]byte{byte(relay.ID)}),
			Log: slog.New(slog.NewTextHandler(&w.log, nil)), Queued: func() time.Duration { return w.queued },
			Transmit: func(to cluster.RelayID, packet []byte) {
				if wire.TypeOf(packet) == wire.Hello {
					w.hellos++
				}
				w.unread[to] = append(w.unread[to], slices.Clone(packet))
			},
		}, idleUpper{}))
	}
	w.run(5*time.Second, w.relays)
	return w
}

// run gives some relays a turn in each 5 ms. The others stand still.
func (w *machine) run(span time.Duration, relays []*Mesh) {
	for end := w.now.Add(span); w.now < end; {
		w.now = w.now.Add(5 * time.Millisecond)
		for _, m := range relays {
			packets := w.unread[m.self.ID]
			delete(w.unread, m.self.ID)
			for _, packet := range packets {
				m.Receive(w.now, w.now, packet)
			}
			m.Settle(w.now)
			m.Flush(w.now)
		}
	}
}

func (w *machine) lost() int { return strings.Count(w.log.String(), "link lost") }

func TestLinksOutlastASuddenWaitForACore(t *testing.T) {
	w := newMachine()
	for i, wait := range []time.Duration{600 * time.Millisecond, 800 * time.Millisecond} {
		w.run(wait, w.relays[:i]) // at first, all of them wait
		w.queued += wait
		w.run(100*time.Millisecond, w.relays)
		if w.lost() > 0 {
			t.Fatalf("after a wait of %v:\n%s", wait, &w.log)
		}
	}
	w.run(2*waitSpan, w.relays)
	w.run(link.Lease+tick, w.relays[1:])
	if w.lost() == 0 {
		t.Error("on a machine that has room again, a relay that hangs is not found within a lease")
	}
}

func TestLinksOutlastAWaitForACoreOfOverALongLease(t *testing.T) {
	known.Bug(t, "bug-too-many-relays-lose-their-links", "link lost", func(t *testing.T) {
		w := newMachine()
		for i, wait := range []time.Duration{600 * time.Millisecond, link.HaltingLease + 300*time.Millisecond} {
			w.run(wait, w.relays[:i])
			w.queued += wait
			w.run(100*time.Millisecond, w.relays)
		}
		if w.lost() > 0 {
			t.Error(&w.log)
		}
	})
}

func TestARelayThatIsCutOffSoonKnowsItBesideOneThatHasWaitedLong(t *testing.T) {
	w := newMachine()
	w.queued += 2 * time.Second
	w.run(2*time.Second, nil)
	w.run(time.Second, w.relays)
	cutOff := w.relays[0]
	before := len(cutOff.peers)
	if w.run(link.HaltingLease+tick, w.relays[:1]); before == 0 || len(cutOff.peers) > 0 {
		t.Errorf("it still has %d of %d links", len(cutOff.peers), before)
	}
}

func TestTheStopsOfAQuotaCostNoHandshake(t *testing.T) {
	w := newMachine()
	for _, m := range w.relays[:2] {
		m.SetHalting(w.now, true)
	}
	for _, m := range w.relays[3:5] {
		m.SetHalting(w.now, true)
	}
	w.relays[2].SetStrain(1, false) // or they would take the others' trunks
	w.relays[5].SetStrain(1, false)
	w.run(time.Second, w.relays)
	w.hellos = 0
	for range 20 {
		w.run(290*time.Millisecond, []*Mesh{w.relays[2], w.relays[5]})
		w.run(10*time.Millisecond, w.relays)
	}
	if w.hellos > 0 || w.lost() > 0 {
		t.Errorf("%d hellos were sent:\n%s", w.hellos, &w.log)
	}
}
