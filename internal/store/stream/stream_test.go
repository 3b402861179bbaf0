package stream

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
)

var ocean = netem.Shape{Delay: 40 * time.Millisecond}

// catchUp has a region miss 10,000 records, and returns how long its last relay takes to have them.
func catchUp(t *testing.T, shape netem.Shape) (*world, time.Duration) {
	w := newWorld(shape, 5, 5)
	writer, reader := w.hosts[4], w.hosts[9]
	reader.node.Follow("chat", true)
	w.relink(betweenRegions)
	want := map[ID][]string{writer.stream("chat"): writer.write("chat", 10_000)}
	w.run(5 * time.Second)
	w.relink(never)
	took := w.await(func() bool { return reader.node.Size() == writer.node.Size() })
	if !reader.has("chat", want) {
		t.Errorf("it has %d of %d bytes", reader.node.Size(), writer.node.Size())
	}
	return w, took
}

func TestARegionCatchesUpTenThousandRecordsInTwoSeconds(t *testing.T) {
	for _, shape := range []netem.Shape{ocean, {Delay: 75 * time.Millisecond}, {Delay: 40 * time.Millisecond, Loss: 0.02, Jitter: 4 * time.Millisecond, Capacity: 50 * units.Mbps, Queue: time.Second}} {
		w, took := catchUp(t, shape)
		crossed := w.trunks[[2]int{0, 1}].bytes
		if t.Logf("%+v: %v, %d bytes", shape, took, crossed); took >= 2*time.Second || crossed > 1_100_000 {
			t.Error("that is too long, or too much")
		}
	}
}

// This is the window alone. It hears of a queue a round trip late, and has doubled by then. A link that knows its trunk's limit lets none form.
func TestCatchingUpQueuesForTwoRoundTripsAtMost(t *testing.T) {
	for _, rate := range []units.Rate{500 * units.Kbps, 2 * units.Mbps, 8 * units.Mbps} {
		w, took := catchUp(t, netem.Shape{Delay: ocean.Delay, Capacity: rate, Queue: time.Second})
		queue, least := w.trunks[[2]int{0, 1}].longestTrip-ocean.Delay, time.Duration(8e6/float64(rate)*float64(time.Second))
		// A datagram takes an 800th of the least time.
		if t.Logf("%v: %v, with a queue of up to %v", rate, took, queue); queue > 4*ocean.Delay+least/800 || took > 2*least+time.Second {
			t.Error("that is too long")
		}
	}
}

func TestARecordEntersEachRegionOnce(t *testing.T) {
	w := newWorld(ocean, slices.Repeat([]int{6}, 8)...)
	want := map[ID][]string{}
	for _, h := range w.hosts {
		h.node.Follow("chat", true)
	}
	for range 10 {
		for _, h := range w.hosts {
			want[h.stream("chat")] = append(want[h.stream("chat")], h.write("chat", 10)...)
		}
		w.run(time.Second)
	}
	w.run(2 * time.Second)
	entered := make([]int, 8)
	for way, trunk := range w.trunks {
		entered[way[1]] += trunk.replyBytes
	}
	for _, h := range w.hosts {
		if foreign := h.node.Size() * 7 / 8; !h.has("chat", want) || entered[h.Region] > foreign*21/20 {
			t.Fatalf("relay %d has %d bytes, and %d have entered its region", h.ID, h.node.Size(), entered[h.Region])
		}
	}
}

func TestAThousandRelaysHaveFewPeersAndFewCopies(t *testing.T) {
	w := newWorld(ocean, slices.Repeat([]int{50}, 20)...)
	reader, want := w.hosts[999], map[ID][]string{}
	reader.node.Follow("facts", true)
	w.run(time.Second)
	for _, h := range w.hosts {
		want[h.stream("facts")] = h.write("facts", 1)
	}
	took := w.await(func() bool { return reader.has("facts", want) })
	w.run(3 * time.Second)
	var holders, peers int
	for _, h := range w.hosts {
		if peers += h.node.peers.Len(); h.node.Size() == reader.node.Size() {
			holders++
		}
	}
	if t.Logf("all had come after %v; %d peers in all", took, peers); took > 2*time.Second || holders != 20*replicas+1 || peers > 5000 {
		t.Errorf("%d relays hold all", holders)
	}
}

func TestATrimReachesEveryDiskAndOutlivesAStaleReplica(t *testing.T) {
	w := newWorld(ocean, 5, 5)
	writer, reader, stale := w.hosts[4], w.hosts[9], w.hosts[1]
	reader.node.Follow("facts", true)
	writer.write("facts", 50)
	w.run(2 * time.Second)
	stale.node = nil
	w.relink(never)
	w.run(time.Second)
	reader.node.Trim(writer.stream("facts"), reader.node.Heads("facts")[0].End)
	reader.advance()
	w.run(2 * time.Second)
	stale.start()
	w.relink(never)
	w.run(3 * time.Second)
	for _, h := range w.hosts {
		if h.node.Size() > 0 || bytes.Contains(bytes.Join(h.disk, nil), []byte("    ")) {
			t.Errorf("relay %d still has records", h.ID)
		}
	}
	later := map[ID][]string{writer.stream("facts"): writer.write("facts", 1)}
	if w.run(2 * time.Second); !reader.has("facts", later) {
		t.Error("the stream does not go on")
	}
}

func TestAReplicaThatHangsIsPassedOver(t *testing.T) {
	w := newWorld(ocean, 5, 5)
	writer, reader := w.hosts[4], w.hosts[9]
	reader.node.Follow("facts", true)
	w.run(time.Second)
	w.hosts[0].node, w.hosts[5].node = nil, nil // and they still seem to be in reach
	want := map[ID][]string{writer.stream("facts"): writer.write("facts", 1)}
	if took := w.await(func() bool { return reader.has("facts", want) }); took > 3*silentAfter {
		t.Error("it took", took)
	}
}

func TestATerminalRegionPassesNothingOn(t *testing.T) {
	w := newWorld(ocean, 1, 1, 1)
	w.layout.Regions[1].Terminal = true
	w.relink(func(a, b *host) bool { return a.Region == 0 && b.Region == 2 })
	for _, h := range w.hosts {
		h.write("chat", 1)
	}
	w.run(3 * time.Second)
	for i, want := range []int{2, 3, 2} {
		if got := len(w.hosts[i].read("chat")); got != want {
			t.Errorf("region %d has %d streams, want %d", i, got, want)
		}
	}
}

// A record may be lost only with the last disk that has it. So each fault comes after the writers' have been synced.
func TestReplicasAgreeAfterRandomFaults(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(netem.Shape{Delay: 30 * time.Millisecond, Jitter: 20 * time.Millisecond, Loss: 0.1, Duplicate: 0.05, Reorder: 0.1}, 4, 5, 1)
		want, olds := map[ID][]string{}, map[*host][][]byte{}
		for range 40 {
			h, sides := w.hosts[random.IntN(len(w.hosts))], random.Uint64()&random.Uint64()
			switch writes := h.ID%2 == 0; {
			case h.node == nil:
				h.start()
			case writes && random.IntN(3) > 0:
				want[h.stream("t")] = append(want[h.stream("t")], h.write("t", 1+random.IntN(300))...)
			case writes:
				h.node = nil
			default: // its disk is rolled back, at first to nothing
				h.node, h.disk, olds[h] = nil, olds[h], h.disk
			}
			w.relink(func(a, b *host) bool { return sides>>a.ID&1 != sides>>b.ID&1 })
			w.run(time.Duration(20+random.IntN(1000)) * time.Millisecond)
		}
		for _, h := range w.hosts {
			if h.node == nil {
				h.start()
			}
			h.node.Follow("t", true)
		}
		w.relink(never)
		w.run(40 * time.Second)
		for _, h := range w.hosts {
			if !h.has("t", want) {
				t.Errorf("seed %d: relay %d has %+v", seed, h.ID, h.node.Heads("t"))
			}
		}
	}
}

func TestAFullNodeRefusesAndDropsNothing(t *testing.T) {
	n, record := New(Config{Self: 1, Boot: 1}, nil), make([]byte, MaxRecord)
	if err := n.Append("t", append(record, 0)); !errors.Is(err, ErrTooLong) {
		t.Error("a long record gets", err)
	}
	for topic := 0; n.Size() < usualBytes; topic++ {
		count, before := 0, n.Size()
		for n.Append(fmt.Sprint(topic), record) == nil {
			count++
		}
		if grown := n.Size() - before; count == 0 || grown < count*MaxRecord || grown > usualBytes/topicShare+2*MaxRecord {
			t.Fatalf("%d records made %d bytes", count, grown)
		}
	}
	if err := n.Append("other", nil); !errors.Is(err, ErrFull) {
		t.Error("a full node says", err)
	}
	if n.Trim(ID{"0", 1, 1}, n.Heads("0")[0].End); n.Append("0", record) != nil {
		t.Error("a trim makes no room")
	}
}

func TestAForgottenStreamReusesNoCursor(t *testing.T) {
	h := newWorld(ocean, 1).hosts[0]
	for topic := range 2 * maxSpent {
		h.write(fmt.Sprint(topic), 1)
		h.node.Trim(h.stream(fmt.Sprint(topic)), h.node.written)
	}
	h.w.run(2 * pollEvery)
	if h.write("0", 1); len(h.node.streams) > maxSpent+1 || h.node.Heads("0")[0].First == 0 {
		t.Errorf("it remembers %d streams, and the first is %+v", len(h.node.streams), h.node.Heads("0"))
	}
}

func TestTheFirstFormatOpens(t *testing.T) {
	const id = "\x01t\x00\x00\x00\x07\x09"
	n := New(Config{}, [][]byte{[]byte("\x01" + id + "\x00\x00\x04\x01a\x01b"), []byte("\x01" + id + "\x02\x04\x02\x01c")})
	if got := fmt.Sprint((&host{node: n}).read("t")); got != "map[{t 7 9}:[b c]]" {
		t.Error("it has", got)
	}
}

func FuzzReceive(f *testing.F) {
	id := ID{"t", 2, 9}
	f.Add([]byte(appendID(pack.Writer{kindHeads, 9, 0, 1, 1, 1}, id).Uint(0).Uint(4).Text("")), []byte{kindReply, 2, 0, 4, 1, 'a', 1, 'b'})
	f.Add([]byte(appendID(pack.Writer{kindCommit}, id).Uint(0).Uint(4).Text("\x01b")), []byte(appendID(pack.Writer{kindSynced}, id).Uint(2)))
	f.Add([]byte(appendID(pack.Writer{kindRequest, 1}, ID{"t", 1, 1}).Uint(0).Uint(2)), []byte{kindPoll, 1, 0})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		layout := &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{ID: 1}, {ID: 2}}}}}
		n := New(Config{Self: 1, Boot: 1, Send: func(cluster.RelayID, []byte) {}, Save: func([]byte, bool) {}}, [][]byte{second})
		n.SetNeighbours(1, layout, layout.Relays())
		_ = n.Append("t", []byte("a"))
		for _, datagram := range [][]byte{first, second} {
			n.Receive(1, 2, datagram)
			n.Advance(1)
		}
		if (&host{node: n}).read("t"); n.Size() > 2+len(first)+2*len(second) {
			t.Errorf("it holds %d bytes", n.Size())
		}
	})
}

// The middle relay hears of the trim while it knows no such stream, and only then meets the stale copy.
func TestATrimPassesARelayThatHadForgottenItsStream(t *testing.T) {
	w := newWorld(ocean, 1, 1, 1)
	first, middle, stale := w.hosts[0], w.hosts[1], w.hosts[2]
	first.write("facts", 1)
	w.run(2 * time.Second)
	middle.disk = nil
	middle.start()
	w.relink(func(a, _ *host) bool { return a == stale })
	first.node.Trim(first.stream("facts"), first.node.written)
	w.run(3 * time.Second)
	w.relink(func(a, b *host) bool { return a == first && b == stale })
	if w.run(3 * time.Second); middle.node.Size()+stale.node.Size() > 0 {
		t.Error("the record has come back for good")
	}
}

func TestALostHeadIsMadeUpForBeforeTheNextPoll(t *testing.T) {
	w := newWorld(ocean, 1, 1)
	w.run(2*pollEvery + 400*time.Millisecond)
	w.apart = betweenRegions
	w.hosts[0].write("chat", 1)
	w.apart = never
	if took := w.await(func() bool { return w.hosts[1].node.Size() > 0 }); took > pollEvery/2 {
		t.Error("it took", took)
	}
}
