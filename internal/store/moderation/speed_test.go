package moderation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"trunkline/internal/store/moderation/ledger"
	"trunkline/protocol"
)

var samples = flag.Int("samples", 5, "how many leaders the tests of Harborline try")

// harborline has that scenario's regions and delays, with 1% loss on each trunk of a path. All times are virtual.
func harborline(t *testing.T, seed uint64, size int) *world {
	const regions = 8
	w := newWorld(t, seed, slices.Repeat([]int{size}, regions)...)
	var delay [regions][regions]time.Duration
	var hops [regions][regions]int
	for _, trunk := range [][3]int{{1, 0, 32}, {0, 3, 38}, {3, 4, 8}, {0, 4, 47}, {0, 2, 58}, {1, 2, 87}, {4, 5, 60}, {5, 6, 28}, {6, 7, 35}, {7, 1, 50}} {
		a, b, length := trunk[0], trunk[1], time.Duration(trunk[2])*time.Millisecond
		delay[a][b], delay[b][a], hops[a][b], hops[b][a] = length, length, 1, 1
	}
	for via := range regions {
		for a := range regions {
			for b := range regions {
				if sum := delay[a][via] + delay[via][b]; a != b && hops[a][via] > 0 && hops[via][b] > 0 && (hops[a][b] == 0 || sum < delay[a][b]) {
					delay[a][b], hops[a][b] = sum, hops[a][via]+hops[via][b]
				}
			}
		}
	}
	w.path, w.loss = func(from, to int) (time.Duration, int) { return delay[from][to], hops[from][to] }, 0.01
	w.begin().run(5 * time.Second)
	return w
}

// leadFrom has the voters of the other regions pass the lead on.
func (w *world) leadFrom(region int) {
	for _, r := range w.relays {
		if r.Region != region {
			r.store.Drain()
		}
	}
	if w.run(5 * time.Second); w.leader() == nil || w.leader().Region != region {
		w.t.Fatalf("region %d does not lead", region)
	}
}

func wantP99(t *testing.T, what string, times []time.Duration, limit time.Duration) {
	t.Helper()
	slices.Sort(times)
	p99 := times[len(times)*99/100]
	t.Logf("%s, of %d: median %v, p99 %v, worst %v", what, len(times), times[len(times)/2].Round(time.Millisecond), p99.Round(time.Millisecond), times[len(times)-1].Round(time.Millisecond))
	if p99 > limit {
		t.Errorf("the limit is %v", limit)
	}
}

// muteAtRandom gives the time from each request, on any relay, until the mute is in force on the speaker's, which is any other.
func (w *world) muteAtRandom(count int, gap time.Duration) (times []time.Duration) {
	waiting := map[string]func(*relay){}
	w.learnt = func(r *relay, meeting, _ string) {
		if arrived := waiting[meeting]; arrived != nil && r.store.ledger.Lookup(ledger.Question{Meeting: meeting, Participant: "bo", Topic: ledger.MicrophoneMuted}).Yes {
			arrived(r)
		}
	}
	for i := range count {
		host, speaker, asked, mute := w.any(), w.any(), w.now, on(protocol.Mute, "bo")
		mute.Meeting, mute.Arrived = fmt.Sprint("meeting-", i), w.now
		waiting[mute.Meeting] = func(r *relay) {
			if r == speaker {
				times = append(times, w.now.Sub(asked))
				delete(waiting, mute.Meeting)
			}
		}
		if err := host.store.Submit(mute, func(Outcome) {}); err != nil {
			w.t.Fatal(err)
		}
		w.run(w.within(2 * gap))
	}
	if w.run(5 * time.Second); len(waiting) > 0 {
		w.t.Errorf("%d mutes were not made", len(waiting))
	}
	return times
}

func TestAMuteCrossesEightRegionsInTime(t *testing.T) {
	t.Parallel()
	for _, perSecond := range []int{1, 20, 100} {
		t.Run(fmt.Sprint(perSecond, " a second"), func(t *testing.T) {
			t.Parallel()
			var times []time.Duration
			for i := range *samples {
				w := harborline(t, uint64(i), 1)
				w.leadFrom(i % 5)
				times = append(times, w.muteAtRandom(300, time.Second/time.Duration(perSecond))...)
			}
			wantP99(t, "until it is in force", times, 600*time.Millisecond)
		})
	}
}

func TestDecisionsAreBackSoonAfterTheLeadersRegionIsLost(t *testing.T) {
	t.Parallel()
	var times []time.Duration
	for i := range *samples {
		w := harborline(t, uint64(i), 2)
		lost := i % 5
		w.leadFrom(lost)
		w.run(w.within(time.Second))
		began := w.now
		for _, r := range w.relays {
			if r.Region == lost {
				r.crash()
			}
		}
		host, mute, committed := w.relays[(2*lost+2+w.IntN(14))%16], on(protocol.Mute, "bo"), false
		mute.Sequence, mute.Committed = "host:1", func() { committed = true }
		for !committed && w.now.Sub(began) < time.Minute {
			_, over := host.call(mute)
			w.runUntil(time.Minute, func() bool { return *over || committed })
		}
		times = append(times, w.now.Sub(began))
	}
	wantP99(t, "until a host's relay has a commit", times, 5*time.Second)
}
