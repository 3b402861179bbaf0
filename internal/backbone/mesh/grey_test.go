package mesh

import (
	"encoding/hex"
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/inspect"
	"trunkline/internal/sys/mono"
)

// judgeAll returns the grey relays of a region, by their digits, given which links are bad.
func judgeAll(relays int, bad func(a, b int) bool) (grey string) {
	path := func(a, b int) quality {
		if bad(a, b) || bad(b, a) {
			return quality{0.2, time.Millisecond}
		}
		return quality{0, time.Millisecond}
	}
	for self := range relays {
		var region votes
		for peer := range relays {
			var others []quality
			for other := range relays {
				if other != self && other != peer {
					others = append(others, path(peer, other))
				}
			}
			if q := path(self, peer); peer != self {
				region.add(&gauge{loss: q.loss, sure: q.loss, rtt: q.rtt, theirs: reading{path: q, usual: median(others)}}, quality{}, 1)
			}
		}
		if found, _ := judgeLinks(region, votes{}); found != 0 {
			grey += string(rune('0' + self))
		}
	}
	return grey
}

func TestVotesFindOnlyRelaysThatStandOut(t *testing.T) {
	for name, c := range map[string]struct {
		relays int
		bad    func(a, b int) bool
		grey   string
	}{
		"one of three":         {3, func(a, _ int) bool { return a == 1 }, "1"},
		"two of four":          {4, func(a, _ int) bool { return a < 2 }, "01"},
		"one of two":           {2, func(a, _ int) bool { return a == 1 }, ""},
		"all":                  {5, func(_, _ int) bool { return true }, ""},
		"one link":             {3, func(a, b int) bool { return a == 0 && b == 1 }, ""},
		"between equal zones":  {4, func(a, b int) bool { return a%2 != b%2 }, ""},
		"between three zones":  {6, func(a, b int) bool { return a%3 != b%3 }, ""},
		"the uplink of a zone": {6, func(a, b int) bool { return a%3 == 0 && b%3 != 0 }, "03"},
	} {
		if got := judgeAll(c.relays, c.bad); got != c.grey {
			t.Errorf("%s: %q are grey, not %q", name, got, c.grey)
		}
	}
}

func TestOneOutageProvesNoLoss(t *testing.T) {
	var g gauge
	now := mono.Time(time.Hour)
	for _, lost := range []int{0, 0, 0, 900, 0} {
		now = now.Add(round)
		if g.add(now, link.Sample{Sent: 1000, Lost: lost}); g.sure != 0 {
			t.Fatalf("it is sure of %v", g.sure)
		}
	}
}

// loseReceived has the first relay miss a fifth of its packets for six seconds.
func (w *machine) loseReceived(lost func()) *Mesh {
	m, random := w.relays[0], rand.New(rand.NewPCG(1, 1))
	for end := w.now.Add(6 * time.Second); w.now < end; w.run(5*time.Millisecond, w.relays) {
		var kept [][]byte
		for _, packet := range w.unread[m.self.ID] {
			if random.IntN(5) == 0 {
				lost()
			} else {
				kept = append(kept, packet)
			}
		}
		w.unread[m.self.ID] = kept
	}
	return m
}

func TestAFullSocketMakesNoRelayGrey(t *testing.T) {
	w := newMachine()
	var dropped uint64
	w.relays[0].config.Dropped = func() uint64 { return dropped }
	if m := w.loseReceived(func() { dropped++ }); m.Fault().Kind != "" {
		t.Errorf("its fault is %v", m.Fault())
	}
}

func TestAGreyRelayTakesClientsAgainWhenItsNeighboursDrain(t *testing.T) {
	w := newMachine()
	m := w.loseReceived(func() {})
	if m.Fault().Kind != inspect.Grey || !m.Stranded(w.now) || m.Company().Relays != 0 {
		t.Fatalf("its fault is %v, and its company %+v", m.Fault(), m.Company())
	}
	w.relays[1].Drain()
	w.relays[2].Drain()
	if w.loseReceived(func() {}); m.Fault().Kind != inspect.GreyTrunks || m.Stranded(w.now) {
		t.Errorf("its fault is %v, and it is stranded: %t", m.Fault(), m.Stranded(w.now))
	}
}

// Every later release must read these bytes so.
func TestAReadingKeepsItsMeaning(t *testing.T) {
	const golden = "05080110c801189601206428e807300a3864"
	want := reading{doubts: true, loss: 0.2, sure: 0.15, path: quality{0.1, time.Millisecond}, usual: quality{0.01, 100 * time.Microsecond}}
	var g gauge
	if g.receive(1, want.marshal()[1:]); g.theirs != want || hex.EncodeToString(want.marshal()) != golden {
		t.Errorf("%x reads as %+v", want.marshal(), g.theirs)
	}
}
