package mesh

import (
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

// stop holds the first relay for a span, while some others run, and then gives it one turn. Its packets keep their times of arrival.
func (w *machine) stop(span time.Duration, running []*Mesh) {
	m := w.relays[0]
	var arrived []mono.Time
	for end := w.now.Add(span); w.now < end; w.run(5*time.Millisecond, running) {
		for len(arrived) < len(w.unread[m.self.ID]) {
			arrived = append(arrived, w.now)
		}
	}
	for i, at := range arrived {
		m.Receive(w.now, at, w.unread[m.self.ID][i])
	}
	w.unread[m.self.ID] = w.unread[m.self.ID][len(arrived):]
	m.Settle(w.now)
	m.Flush(w.now)
}

func TestARelayThatStuttersBesideRunningNeighboursSaysSoInThatTurn(t *testing.T) {
	w := newMachine()
	m := w.relays[0]
	if w.stop(250*time.Millisecond, w.relays[1:]); m.Stranded(w.now) {
		t.Error("one stop strands it")
	}
	if w.stop(250*time.Millisecond, w.relays[1:]); !m.Stranded(w.now) {
		t.Error("it waits for a turn that may be a second away")
	}
}

func TestARelayWhoseNeighboursStoodTooWaitsForTheirWord(t *testing.T) {
	w := newMachine()
	w.stop(250*time.Millisecond, w.relays[1:])
	w.run(2*time.Second, w.relays) // that stop is forgotten
	w.stop(250*time.Millisecond, nil)
	w.run(5*time.Millisecond, w.relays)
	w.stop(250*time.Millisecond, nil)
	if m := w.relays[0]; !m.Draining() || m.Stranded(w.now) {
		t.Errorf("it stutters %t, and is stranded %t", m.Draining(), m.Stranded(w.now))
	}
}

func TestAContendedMachineExcusesOnlyWaitsForACore(t *testing.T) {
	const gap = 300 * time.Millisecond
	for waited, stutters := range map[time.Duration]bool{gap / 10: true, gap * 9 / 10: false} {
		w := newMachine()
		m := w.relays[0]
		m.SetHalting(w.now, true)
		m.SetContended(true)
		for range 2 {
			w.queued += waited
			w.stop(gap, w.relays[1:])
		}
		if m.Stranded(w.now) != stutters {
			t.Errorf("queued for %v of each %v, it is stranded: %t", waited, gap, !stutters)
		}
	}
}
