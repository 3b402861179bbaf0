package mesh

import (
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

// ration stops some relays for most of each tick, as a quota does, and returns whose clients the others have called.
func (w *machine) ration(span, queuedInEach time.Duration, count int) (called map[string]bool) {
	called = map[string]bool{}
	for end := w.now.Add(span); w.now < end; {
		arrived := make([][]mono.Time, count)
		for range tick/(5*time.Millisecond) - 1 {
			w.run(5*time.Millisecond, w.relays[count:])
			for i, m := range w.relays[:count] {
				for len(arrived[i]) < len(w.unread[m.self.ID]) {
					arrived[i] = append(arrived[i], w.now)
				}
			}
		}
		w.queued += queuedInEach
		for i, m := range w.relays[:count] {
			for j, at := range arrived[i] {
				m.Receive(w.now, at, w.unread[m.self.ID][j])
			}
			w.unread[m.self.ID] = w.unread[m.self.ID][len(arrived[i]):]
			m.detector.lag.unread = tick // as media would have
			m.Settle(w.now)
			m.Flush(w.now)
		}
		w.run(5*time.Millisecond, w.relays)
		for _, m := range w.relays {
			for _, sick := range m.TakeCalls() {
				called[sick.Name] = true
			}
		}
	}
	return called
}

func TestOnlyARelayThatLagsBesideABetterOneIsOut(t *testing.T) {
	for name, c := range map[string]struct {
		rationed     int
		span, queued time.Duration
		load         float64 // of the others
		out          bool
	}{
		"one":                          {1, 5 * tick, 0, 0, true},
		"most, at first":               {2, 5 * tick, 0, 0, false},
		"most":                         {2, 12 * tick, 0, 0, true},
		"all":                          {3, 30 * tick, 0, 0, false},
		"one that waits for a core":    {1, 16 * tick, tick, 0, true},
		"one that has waited a little": {1, 10 * tick, tick, 0, false},
		"all wait for a core":          {3, 30 * tick, tick, 0, false},
		"one among full ones":          {1, 30 * tick, 0, 0.9, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newMachine()
			for _, m := range w.relays[c.rationed:] {
				m.SetStrain(c.load, false)
			}
			called, m := w.ration(c.span, c.queued, c.rationed), w.relays[0]
			if m.Stranded(w.now) != c.out || m.Draining() != c.out || called["a0"] != c.out || called["a2"] {
				t.Errorf("it is stranded %t, yields its trunks %t, and the clients of %v are called", m.Stranded(w.now), m.Draining(), called)
			}
		})
	}
}

func TestARelayThatIsNearItsQuotaIsNoRelief(t *testing.T) {
	for _, hasQuota := range []bool{false, true} {
		w := newMachine()
		w.relays[2].SetStrain((tightLoad+fullLoad)/2, false)
		w.relays[2].SetHalting(w.now, hasQuota)
		if w.ration(12*tick, 0, 2); w.relays[0].Stranded(w.now) == hasQuota {
			t.Errorf("the only relay that keeps up has a quota, and gets the others' clients: %t", hasQuota)
		}
	}
}

func TestARelayThatKeepsUpByStoppingPicturesIsOutAndThenLast(t *testing.T) {
	w := newMachine()
	m := w.relays[0]
	m.SetStrain(1, true)
	if w.run(3*tick, w.relays); !m.Stranded(w.now) {
		t.Error("it keeps its clients")
	}
	m.SetStrain(0, false)
	if w.run(2*leastOut, w.relays); m.Stranded(w.now) || !m.Recovering(w.now) {
		t.Errorf("once it is well it is stranded %t, and recovering %t", m.Stranded(w.now), m.Recovering(w.now))
	}
	if w.run(leastRecovery, w.relays); m.Recovering(w.now) {
		t.Error("it never gets clients again")
	}
}

func TestARelayThatStopsPicturesIsLeftForNeighboursThatWaitForCores(t *testing.T) {
	for _, stopsPictures := range []bool{true, false} {
		w := newMachine()
		for _, m := range w.relays[1:] {
			m.SetHalting(w.now, true)
			m.SetContended(true)
		}
		w.run(tick, w.relays)
		m := w.relays[0]
		m.SetStrain(1, stopsPictures)
		if called := w.ration(waryVote+3*tick, 0, 1); m.Stranded(w.now) != stopsPictures || called["a0"] != stopsPictures {
			t.Errorf("it stops pictures %t, is stranded %t, and the clients of %v are called", stopsPictures, m.Stranded(w.now), called)
		}
	}
}

func TestOnlyARelapseAfterItsRecoveryIsHeldAgainstARelay(t *testing.T) {
	w := newMachine()
	m := w.relays[0]
	fit := func() {
		m.SetStrain(1, true)
		w.run(3*tick, w.relays)
		m.SetStrain(0, false)
		w.run(2*leastOut, w.relays)
	}
	for range 4 {
		fit()
	}
	if w.run(leastRecovery, w.relays); m.Recovering(w.now) {
		t.Error("each fit of one sickness has counted")
	}
	fit()
	if w.run(leastRecovery, w.relays); !m.Recovering(w.now) {
		t.Error("a second sickness has not")
	}
}

func TestASilentNeighboursClientsAreCalledUnlessItsMachineIsCrowded(t *testing.T) {
	for _, queued := range []time.Duration{0, tick} {
		w := newMachine()
		w.ration(tick, queued, 1)
		w.run(tick, w.relays)
		w.run(3*tick, w.relays[1:])
		if called := len(w.relays[1].TakeCalls()) > 0; called != (queued == 0) {
			t.Errorf("after a wait of %v for a core, they are called: %t", queued, called)
		}
	}
}

func TestTreesGoRoundARelayThatKeepsReadingLate(t *testing.T) {
	const late, prompt = time.Second, time.Millisecond
	var l lag
	now := mono.Time(time.Hour)
	turns := func(count int, unread time.Duration, halts bool) bool {
		for range count {
			now, l.unread, l.halts = now.Add(tick), unread, halts
			l.follow(now, tick)
		}
		return now < l.starvedUntil
	}
	for range 5 {
		if turns(1, late, true) || turns(10, 0, true) || turns(1, prompt, true) {
			t.Fatal("one stop is taken for starvation")
		}
	}
	if !turns(5, late, true) {
		t.Fatal("half a second of late turns is not")
	}
	if !turns(100, prompt, true) {
		t.Error("the trees come back while it is still short of CPU")
	}
	if turns(int(steadyAfter/tick), prompt, false) || turns(1, prompt, true) {
		t.Error("they stay away once it has CPU again")
	}
}
