package ledger

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

func ending(meeting int) Question { return Question{Meeting: fmt.Sprint("m-", meeting), Topic: Ended} }

func (w *world) handedOver() bool {
	return !slices.ContainsFunc(w.relays, func(r *relay) bool {
		return r.node != nil && (r.node.current != r.node.assigned[r.ID] || r.node.held != r.node.current || !r.node.disk.idle())
	})
}

// check has a relay begin to serve a meeting, and fails if it would ever admit without the ruling.
func (w *world) check(r *relay, q Question, limit time.Duration) (known bool) {
	w.t.Helper()
	known = w.until(limit, func() bool { return r.node.Knows(w.now, q.Meeting) }) >= 0
	if known && !r.node.Lookup(q).Yes {
		w.t.Fatalf("%s would admit to %s without its ruling", r.Name, q.Meeting)
	}
	return known
}

// withFullLogs starts a cluster in which every log has every ruling, and names no partitions.
func withFullLogs(t *testing.T, seed uint64, regions, size, meetings int) *world {
	w := newWorld(t, seed, regions, size)
	w.stopAll()
	var log []byte
	for i := range meetings {
		log = appendSaved(log, &Ruling{Question: ending(i), Yes: true, At: someDay + Date(i)})
	}
	for _, r := range w.relays {
		r.disk = [][]byte{log}
		w.start(r)
	}
	w.within(20*time.Second, "handing over", w.handedOver)
	return w
}

func TestARegionKeepsFiveCopiesWhateverItsSize(t *testing.T) {
	const meetings = 640
	for _, size := range []int{5, 12, 25, 64} {
		w, most := withFullLogs(t, 1, 2, size, meetings), 0
		copies := map[Question]int{}
		for _, r := range w.relays {
			w.start(r) // what counts is on its disk
			most = max(most, len(r.node.table.lines))
			for q := range r.node.table.byQuestion {
				copies[q]++
			}
		}
		for i := range meetings {
			if copies[ending(i)] != 10 {
				t.Fatalf("two regions of %d have %d copies of a ruling", size, copies[ending(i)])
			}
		}
		t.Logf("in regions of %d, a relay keeps at most %d of %d", size, most, meetings)
		w.within(time.Second, "a restart", w.allCurrent)
	}
}

func TestARelayAdmitsOnlyOnAReplicasWord(t *testing.T) {
	w := withFullLogs(t, 2, 2, 12, 64)
	q, partition := ending(7), partitionOf(ending(7).Meeting)
	var strangers []*relay
	for _, r := range w.relays {
		if r.cut = r.node.held.has(partition); !r.cut && r.Region == 0 {
			strangers = append(strangers, r)
		}
	}
	if w.check(strangers[0], q, 2*time.Minute) {
		t.Error("it knows the meeting with every replica cut off")
	}
	for region := range 2 { // one replica is enough, in its own region or another
		replica := w.relays[slices.IndexFunc(w.relays, func(r *relay) bool { return r.cut && r.Region == region })]
		if replica.cut = false; !w.check(strangers[region], q, time.Second) {
			t.Errorf("it does not learn from a replica in region %d", region)
		}
		replica.cut = true
	}
	strangers[0].node.Use(w.now, q.Meeting, +1)
	if w.wait(2 * linger); !w.check(strangers[0], q, 0) || len(strangers[1].node.Rulings(q.Meeting)) > 0 {
		t.Error("a meeting must be remembered while it is served, and only then")
	}
}

func TestAFetchThatOvertakesAPushMissesNothing(t *testing.T) {
	w := withFullLogs(t, 3, 2, 12, 1)
	q := removal("ada")
	keeps := func(r *relay) bool { return r.node.held.has(partitionOf(q.Meeting)) }
	far := w.relays[12:]
	for _, r := range far {
		r.cut = keeps(r)
	}
	if err := w.rule(w.relays[0], q, true); err != nil {
		t.Fatal(err)
	}
	for _, r := range w.relays {
		r.cut = r.Region == 0
	}
	if !w.check(far[slices.IndexFunc(far, func(r *relay) bool { return !keeps(r) })], q, time.Second) {
		t.Error("a region that is cut off cannot begin a meeting")
	}
}

func TestNoRelaysMemoryCountsTowardsAMajority(t *testing.T) {
	w := withFullLogs(t, 4, 1, 12, 1)
	for _, replica := range w.relays[0].node.replicas[partitionOf("all-hands")].Members()[:3] {
		w.relays[replica-1].full = true
	}
	err := w.rule(w.relays[0], removal("ada"), true)
	disks := 0
	for _, r := range w.relays {
		disks += count(bytes.Contains(slices.Concat(r.disk...), []byte("ada")))
	}
	if err != nil || disks < 3 {
		t.Errorf("it is on %d disks, and gives %v", disks, err)
	}
}

// Relays come and go, take the changed layout at different times, and crash meanwhile.
func TestRulingsFollowAChangingLayout(t *testing.T) {
	const meetings = 128
	for seed := range uint64(6) {
		w := withFullLogs(t, seed, 1, 14, meetings)
		w.loss = 0.1
		for round := range 4 {
			layout := &cluster.Layout{Regions: make([]cluster.Region, 1)}
			out := w.random.IntN(len(w.relays))
			for i, r := range w.relays {
				if i == out || i == (out+round)%len(w.relays) {
					r.node, r.disk = nil, nil
				} else {
					layout.Regions[0].Relays = append(layout.Regions[0].Relays, r.Relay)
				}
			}
			w.layout = layout
			for _, member := range layout.Regions[0].Relays {
				if r := w.relays[member.ID-1]; r.node == nil || w.random.IntN(4) == 0 {
					w.start(r)
				} else {
					r.node.Reload(layout)
				}
				if r := w.relays[w.random.IntN(len(w.relays))]; r.node != nil {
					w.check(r, ending(w.random.IntN(meetings)), 200*time.Millisecond)
				}
			}
			w.within(20*time.Second, "handing over", w.handedOver)
		}
		copies := 0
		for _, r := range w.relays {
			if r.node != nil {
				w.start(r)
				copies += len(r.node.table.lines)
			}
		}
		if copies != 5*meetings {
			t.Errorf("seed %d: %d copies of %d rulings are on disk", seed, copies, meetings)
		}
	}
}

func TestAPartitionStaysUntilEveryReplicaHasIt(t *testing.T) {
	w := newWorld(t, 5, 1, 8)
	w.stopAll()
	for _, r := range w.relays {
		r.disk, r.full = [][]byte{nil}, r.ID == 3
	}
	var log []byte
	for i := range 256 {
		log = appendSaved(log, &Ruling{Question: ending(i), Yes: true, At: someDay})
	}
	w.relays[0].disk = [][]byte{log}
	for _, r := range w.relays {
		w.start(r)
	}
	w.wait(20 * time.Second)
	first := w.relays[0].node
	if want := first.assigned[1] | first.assigned[3]; first.held != want {
		t.Errorf("beside a replica with a full disk it holds %d partitions, not %d", bits.OnesCount64(uint64(first.held)), bits.OnesCount64(uint64(want)))
	}
	w.relays[2].full = false
	w.within(10*time.Second, "handing over", w.handedOver)
}

func TestMutesAreForgottenAfterTheirDay(t *testing.T) {
	w, mute := newWorld(t, 1, 1, 1), Question{"all-hands", "ada", CameraMuted}
	if err := w.rule(w.relays[0], mute, true); err != nil {
		t.Fatal(err)
	}
	for days, kept := range []bool{true, true, false} {
		w.now = w.now.Add(time.Duration(min(days, 1)) * StageSpan)
		if w.wait(2 * time.Second); !w.allSay(mute, kept)() {
			t.Errorf("after %d days, kept is not %v", days, kept)
		}
	}
}

func TestALeaverKeepsItsProofsWhileTheReplicasStayTheSame(t *testing.T) {
	w := withFullLogs(t, 1, 1, 6, 64)
	w.relays[5].full = true // so the leavers keep their partitions, and only most replicas confirm
	reload := func(gone ...cluster.RelayID) {
		w.layout = w.layout.Only(func(relay cluster.Relay) bool { return !slices.Contains(gone, relay.ID) })
		for i, relay := range w.layout.Regions[0].Relays {
			if relay.ID <= 3 {
				w.layout.Regions[0].Relays[i].Stage = cluster.Leaving
			}
		}
		for _, relay := range w.layout.Relays() {
			w.relays[relay.ID-1].node.Reload(w.layout)
		}
	}
	reload()
	leaver := w.relays[0].node
	w.within(10*time.Second, "handing over", leaver.HandedOver)
	if reload(2); !leaver.HandedOver() {
		t.Error("it begins again when another leaver has gone")
	}
	if reload(4); leaver.HandedOver() {
		t.Error("it counts a replica that has gone")
	}
}

func TestARelayThatHasLeftCatchesUpOnlyOnceItIsCountedAgain(t *testing.T) {
	w := withFullLogs(t, 1, 1, 4, 1)
	back, all := w.relays[3], w.layout
	for _, r := range w.relays[:3] {
		r.node.Reload(all.Only(func(relay cluster.Relay) bool { return relay.ID != back.ID }))
	}
	w.layout = new(*all)
	w.layout.Unadmitted = true
	w.start(back)
	w.wait(1500 * time.Millisecond)
	if err := w.rule(w.relays[0], removal("heckler"), true); err != nil {
		t.Fatal(err)
	}
	for _, r := range w.relays {
		r.node.Reload(all)
	}
	if !w.check(back, removal("heckler"), 3*time.Second) {
		t.Error("it does not catch up")
	}
}
