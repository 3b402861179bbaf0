package congestion

import (
	"slices"

	"trunkline/internal/sys/mono"
)

// The test's weights are log-likelihood ratios. By chance, 35% of losses follow a packet that is among
// the slowest 35%; at a full queue, 80% or more do.
const (
	slowShare  = 0.35
	hitWeight  = 0.83  // ln(0.80/0.35)
	missWeight = -1.18 // ln(0.20/0.65)
	// sureOdds is odds of about a million to one.
	sureOdds = 14
	// oddsFade is per second. It forgets the rare run that a paused process loses from its socket.
	oddsFade = 3
	// delaySamples are enough to place the slowest share.
	delaySamples = 64
)

// tailDropTest tells the losses of a full queue from random ones, however shallow the queue and
// whatever the jitter: they come right after the packets that waited longest. It is a CUSUM test.
type tailDropTest struct {
	odds    float64
	next    int64 // the first packet that has not been weighed
	weighed mono.Time
}

// spend follows a verdict. It leaves the test suspicious, so that a second one, if the first
// measured too high a rate, comes quickly.
func (t *tailDropTest) spend() { t.odds = min(t.odds, sureOdds*2/3) }

// weigh adds the new runs of losses in the window from start, and reports whether the test is sure.
func (t *tailDropTest) weigh(h *history, start int64, now mono.Time) bool {
	delays, origin := make([]micros, 0, delaySamples), h.at(start).delay()
	for i := start; i <= h.newest; i += (h.newest-start)/delaySamples + 1 {
		if packet := h.at(i); packet.fate == arrived {
			delays = append(delays, packet.delay()-origin)
		}
	}
	slices.Sort(delays)
	slow := delays[int(float64(len(delays))*(1-slowShare))]

	t.odds, t.weighed = max(0, t.odds-oddsFade*now.Sub(t.weighed).Seconds()), now
	for i := max(t.next, start+1); i < h.newest; i++ {
		before, packet := h.at(i-1), h.at(i)
		switch {
		case packet.fate != lost || packet.probe || before.fate != arrived:
		case before.delay()-origin > slow:
			t.odds = min(t.odds+hitWeight, sureOdds+oddsFade)
		default:
			t.odds = max(0, t.odds+missWeight)
		}
	}
	t.next = max(t.next, h.newest)
	return t.odds >= sureOdds
}
