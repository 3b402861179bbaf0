package quorum

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// storm says what a simulation has beyond the usual faults.
type storm struct {
	disasters bool // any number of disks are emptied, at any time
	givenUp   bool // clients keep to the protocol, but relays read the resumes that they gave up at any time
	removal   bool // a relay leaves the others' files, one by one, and runs on
	returns   bool // and comes back into them, time and again
	outages   bool // many relays are down or cut off together, for long enough that others stand in
	sabotage  func(*Node)
}

// loseDisk notes a disk that may lack what its relay acknowledged. Where that is so of most of a cell at once, its
// sessions may be refused from then on. A relay's first disk is such a one until it has recovered.
func (s *simulation) loseDisk(r *relay) {
	s.whole[r], s.sources[r] = false, nil
	for _, se := range s.sessions {
		lost := 0
		for _, other := range s.relays {
			if se.cell.has(other.ID) && (!s.whole[other] || s.removal && s.unheard(other, &se.cell)) {
				lost++
			}
		}
		if se.cell.has(r.ID) && lost >= se.cell.majority() && !se.doomed {
			se.doomed, se.calls = true, append(se.calls, &call{verb: end, began: s.next()})
		}
	}
}

// unheard reports whether a relay has recovered without some member of a cell, since its file lacked that one.
func (s *simulation) unheard(r *relay, cell *Cell) bool {
	return slices.ContainsFunc(cell.Members(), func(member cluster.RelayID) bool { return !s.sources[r][member] })
}

func (s *simulation) noteRecoveries() {
	for _, r := range s.relays {
		if n := r.node; n != nil && !n.partial && !n.disk.compact && !n.disk.saving && n.disk.clean() {
			if s.whole[r] = true; len(n.sources) > len(s.sources[r]) {
				s.sources[r] = maps.Clone(n.sources)
			}
		}
	}
}

// watchRecoveries looks often, so that a disk that is busy at one instant does not pass for a lost one.
func (s *simulation) watchRecoveries() {
	if s.noteRecoveries(); s.storming {
		s.after(5*time.Millisecond, s.watchRecoveries)
	}
}

// disaster empties some disks, and schedules the next.
func (s *simulation) disaster() {
	if !s.storming {
		return
	}
	s.noteRecoveries()
	for range 1 + s.random.IntN(len(s.relays)) {
		if r := s.anyRelay(); r.node != nil {
			s.crash(r)
			r.disk = nil
			s.loseDisk(r)
			s.after(s.upTo(time.Second), func() { s.start(r) })
		}
	}
	s.after(s.upTo(10*time.Second), s.disaster)
}

// outage crashes or cuts off about half of the relays, and schedules the next.
func (s *simulation) outage() {
	if !s.storming {
		return
	}
	hit := slices.DeleteFunc(slices.Clone(s.relays), func(*relay) bool { return s.chance(0.5) })
	if s.chance(0.3) {
		s.isolate(hit...)
		hit = nil
	}
	for _, r := range hit {
		s.crashFor(r, s.upTo(6*time.Second))
	}
	s.after(s.upTo(12*time.Second), s.outage)
}

// giveUp has a relay read an earlier resume with a holder's token, before the holder's own or long after, and see
// its hang-up later still, or never.
func (s *simulation) giveUp(se *session, counter uint32) {
	s.after(s.upTo([]time.Duration{0, 20 * time.Millisecond, 5 * time.Second}[s.random.IntN(3)]), func() {
		h := &hold{relay: s.anyRelay(), counter: counter}
		h.node = h.relay.node
		s.on(h.relay, h.node, func(now mono.Time) {
			h.holder = h.node.Resume(now, se.key, se.cell, counter, ignore, func(Value, error) {})
			s.after(s.upTo(stormLength), func() { s.detach(h) })
		})
	})
}

// eventsOf fails the simulation if a client's latest holder is told that the client is elsewhere.
func (s *simulation) eventsOf(se *session, h *hold) Events {
	events := ignore
	events.Fenced = func(err error) {
		if s.givenUp && errors.Is(err, ErrSuperseded) && se.holders[len(se.holders)-1] == h {
			s.late = fmt.Errorf("at %v a live holder was superseded", s.now)
		}
	}
	return events
}

func TestSimulationOfStorms(t *testing.T) {
	for name, storm := range map[string]storm{
		"disasters": {disasters: true}, "given up": {givenUp: true}, "both": {disasters: true, givenUp: true},
		"outages": {outages: true}, "outages and disasters": {outages: true, disasters: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			doomed, stoodIn, sessions := 0, 0, 0
			for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
				s, err := simulateStorm(t, seed, storm)
				if err != nil {
					t.Errorf("-seed %d -seeds 1: %v", seed, err)
				}
				for _, se := range s.sessions {
					if sessions++; se.doomed {
						doomed++
					}
					if se.cell.standsIn() {
						stoodIn++
					}
				}
			}
			t.Logf("%d sessions, %d of them in a cell that lost most of its disks, and %d in a stand-in", sessions, doomed, stoodIn)
			if storm.outages && *seedCount > 10 && stoodIn == 0 {
				t.Error("no cell stood in, so that was not checked")
			}
		})
	}
}

func TestSimulationCatchesTrustInLostDisks(t *testing.T) {
	t.Parallel()
	trusting := storm{disasters: true, sabotage: func(n *Node) { n.vouchersNeeded = func(*Cell) int { return 0 } }}
	for seed := range uint64(200) {
		if _, err := simulateStorm(t, seed, trusting); err != nil && strings.Contains(err.Error(), "not linearizable") {
			t.Logf("caught by seed %d", seed)
			return
		}
	}
	t.Error("every history passed")
}
