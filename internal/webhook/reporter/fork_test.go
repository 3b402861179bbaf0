package reporter

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/lab/receiver"
	"trunkline/protocol"
)

// Each relay has a meeting from before a recover, and one that begins in it. They end before the heal, near it, or after it.
func TestAHealAfterARecoverInventsNoDate(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 52, 106, 156, 244, 277} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			regions := []cluster.Region{regionOf("east", 0, 3), regionOf("west", 1, 4-int(seed%4/3))}
			newWorld(seed, cluster.Layout{Regions: regions}).endAroundAHeal(t)
		})
	}
}

func (w *world) endAroundAHeal(t *testing.T) {
	upTo := func(limit time.Duration) time.Duration { return time.Duration(w.random.Int64N(int64(limit))) }
	at := func(wait time.Duration, change func()) { w.agenda.Add(w.now.Add(wait), func() { w.after(0, change) }) }
	date := func(wait time.Duration) time.Time { return w.host("east-1").date(w.now.Add(wait)) }
	const cutAt = 10 * time.Second
	healAt := cutAt + 10*time.Second + upTo(80*time.Second)
	cut, heal, relays, held := date(cutAt), date(healAt), w.layout.Relays(), map[receiver.Subject]receiver.Run{}
	for i, relay := range slices.Concat(relays, relays) {
		name, source, from := fmt.Sprint(relay.Name, " ", i), protocol.SourceID(i+1), time.Second
		if i >= len(relays) {
			from = cutAt + upTo(healAt-cutAt)
		}
		until := max(from, cutAt) + time.Second
		until += upTo(healAt + 20*time.Second - until)
		at(from, w.meet(name, relay.Name, source))
		at(until, w.leave(name))
		run := receiver.Run{From: date(from), Until: date(until)}
		held[receiver.Subject{Meeting: name}], held[receiver.Subject{Meeting: name, Source: source}] = run, run
	}
	at(cutAt, func() {
		w.apart, w.recovered, w.refusing = []string{"east-1", "east-2", "east-3"}, true, w.random.IntN(2) == 0
	})
	for range w.random.IntN(3) {
		at(cutAt+upTo(healAt-cutAt), func() { w.powerCut(relays[w.random.IntN(len(relays))]) })
	}
	at(healAt, func() { w.apart, w.recovered = nil, false })
	at(healAt+10*time.Second, func() { w.refusing = false })
	w.run(healAt + 2*time.Minute)

	near := func(a, b time.Time) bool { return a.Sub(b).Abs() < 2*time.Second }
	for subject, truth := range held {
		runs := w.receiver.Runs[subject]
		once := len(runs) == 1 && near(runs[0].Until, truth.Until)
		presumed := len(runs) > 0 && truth.From.Before(cut) && near(runs[0].Until, cut)
		over := presumed && len(runs) == 1 && truth.Until.Before(heal.Add(5*time.Second))
		again := presumed && len(runs) == 2 && near(runs[1].Until, truth.Until)
		if !once && !over && !again || !near(runs[0].From, truth.From) {
			t.Errorf("%v ran %v, with a cut from %v to %v, and the receiver has %v", subject, truth, cut, heal, runs)
		}
	}
	for _, breach := range w.receiver.Breaches {
		// Both sides post the end of a meeting from before the cut, and one can only presume its date.
		if !strings.Contains(breach, "has the id of") && !strings.Contains(breach, "before an event of its sources") {
			t.Error(breach)
		}
	}
}

// The operator has said that relays are gone which are not.
func TestARecoverDuringAPartitionRepeatsAnEndOnlyUnderItsOwnID(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.after(5*time.Second, w.meet("room", "east-2", 1))
		w.after(5*time.Second, func() { w.apart, w.recovered = []string{"east-1", "east-2", "east-3"}, true })
		w.after(time.Minute, w.leave("room"))
		w.expect(t, time.Minute, wholeMeeting("room")...)
		w.receiver.Breaches = slices.DeleteFunc(w.receiver.Breaches, func(breach string) bool {
			return strings.Contains(breach, ".ended") && strings.Contains(breach, "has the id of")
		})
	})
}
