package mesh

import (
	"testing"
	"time"

	"trunkline/internal/backbone/link"
)

// newWaitedMachine has relays that have all waited for a core once, so their links have the long lease.
func newWaitedMachine() *machine {
	w := newMachine()
	w.queued += 250 * time.Millisecond
	w.run(250*time.Millisecond, nil)
	w.run(2*time.Second, w.relays)
	return w
}

func TestALongLeaseDoesNotKeepClientsOnARelayThatIsCutOff(t *testing.T) {
	w := newWaitedMachine()
	cutOff := w.relays[0]
	w.run(link.Lease+strandedAfter+10*time.Millisecond, w.relays[:1])
	for start := w.now; w.now.Sub(start) < 3*time.Second; w.run(5*time.Millisecond, w.relays[:1]) {
		if !cutOff.Stranded(w.now) || cutOff.Company().Relays != 1 {
			t.Fatalf("%v after a short lease would have told, it is stranded %t with %+v", w.now.Sub(start), cutOff.Stranded(w.now), cutOff.Company())
		}
	}
}

func TestARelayThatHeardNobodyKeepsItsLinksAndTakesItsWordBack(t *testing.T) {
	w := newWaitedMachine()
	w.run(800*time.Millisecond, w.relays[:1])
	w.queued += 800 * time.Millisecond
	w.run(20*time.Millisecond, w.relays)
	if m := w.relays[0]; m.Stranded(w.now) || m.Company().Relays != len(w.relays) || w.lost() > 0 {
		t.Errorf("it is stranded %t with %+v:\n%s", m.Stranded(w.now), m.Company(), &w.log)
	}
}

func TestARelayThatWaitsTooDoesNotTakeSilenceForACut(t *testing.T) {
	w := newWaitedMachine()
	for range 4 {
		w.queued += 200 * time.Millisecond
		w.run(200*time.Millisecond, nil)
		if w.run(5*time.Millisecond, w.relays[:1]); w.relays[0].Stranded(w.now) {
			t.Fatal("it is stranded")
		}
	}
}

func TestARelayThatIsCutOffIsStillStrandedAfterAPause(t *testing.T) {
	for _, cutFor := range []time.Duration{link.Lease + strandedAfter/2, 5 * time.Second} { // before it has said so, and after
		w := newMachine()
		w.run(cutFor, w.relays[:1])
		w.run(time.Second, nil)
		if w.run(meetCluster+tick, w.relays[:1]); !w.relays[0].Stranded(w.now) {
			t.Errorf("paused %v into the cut, it is not stranded", cutFor)
		}
		if w.run(5*time.Second, w.relays); w.relays[0].Stranded(w.now) {
			t.Error("it is stranded after the cut")
		}
	}
}

func TestARelayThatIsCutOffAndPausedAgainAndAgainIsStranded(t *testing.T) {
	w := newMachine()
	for range 4 {
		w.run(time.Second, w.relays[:1])
		w.run(500*time.Millisecond, nil)
	}
	if w.run(tick, w.relays[:1]); !w.relays[0].Stranded(w.now) {
		t.Error("it is not stranded")
	}
}
