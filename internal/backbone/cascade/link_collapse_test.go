package cascade_test

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/backbone/cascade"
	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/wire"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

// contendedRelay shares one core with the rest of its region. What a turn sends leaves when its work is done.
type contendedRelay struct {
	*cascade.Node
	in, out     []contendedPacket
	work        time.Duration
	due, tickAt mono.Time
}

type contendedPacket struct {
	to   cluster.RelayID
	at   mono.Time
	data []byte
}

// cost is that of reading a packet, and sending takes half. Fixed prices keep the test repeatable.
func (p contendedPacket) cost() time.Duration {
	if wire.TypeOf(p.data) == wire.Hello {
		return 30 * time.Microsecond
	}
	return 7*time.Microsecond + time.Duration(len(p.data))*10
}

// turn is one of package schedule's, on a contended machine.
func (r *contendedRelay) turn(now mono.Time) {
	batch := r.in[:min(256, len(r.in))]
	r.in, r.work = r.in[len(batch):], 30*time.Microsecond
	for _, p := range batch {
		r.work += p.cost()
		r.Mesh.Receive(now, p.at, p.data)
	}
	r.due = r.Advance(now)
	for _, p := range r.out {
		r.work += p.cost() / 2
	}
	if r.tickAt = now; len(r.in) == 0 {
		r.tickAt = now.Add(12 * time.Millisecond)
	}
}

// A region of 64 uses about half of its CPU. It gets none for 500 ms, once, and so loses its links. The work
// of making them again must not lose them again.
func TestARegionGetsItsLinksBackAfterOneStop(t *testing.T) {
	const size, step = 64, time.Millisecond
	const started, stopsAt, stopsFor, recovery = 2 * time.Second, 4 * time.Second, 500 * time.Millisecond, 10 * time.Second
	layout := cluster.Layout{Regions: []cluster.Region{{Name: "a"}}}
	for i := range size {
		name := fmt.Sprint("a", i)
		layout.Regions[0].Relays = append(layout.Regions[0].Relays, cluster.Relay{ID: cluster.IDOf(name), Name: name})
	}
	began := mono.Time(time.Hour)
	var relays []*contendedRelay
	byID := map[cluster.RelayID]*contendedRelay{}
	for i, member := range layout.Relays() {
		r := new(contendedRelay)
		r.Node = cascade.New(began, mesh.Config{
			Layout: &layout, Self: member.ID, Keys: []cluster.Key{{1}}, Log: slog.New(slog.DiscardHandler),
			Random: rand.NewChaCha8([32]byte{byte(i)}), Datagram: func(cluster.RelayID, []byte) {},
			Transmit: func(to cluster.RelayID, packet []byte) {
				r.out = append(r.out, contendedPacket{to: to, data: slices.Clone(packet)})
			},
		}, func(cascade.Tap, feed.Event) {})
		relays, byID[member.ID] = append(relays, r), r
	}
	var links []int
	for at := time.Duration(0); at <= stopsAt+recovery; at += step {
		now, core := began.Add(at), step
		if at < started {
			core *= size
		}
		if at%time.Second == 0 && at >= stopsAt {
			up := 0
			for _, r := range relays {
				up += r.Census().Neighbours
			}
			links = append(links, up/2)
		}
		if at >= stopsAt && at < stopsAt+stopsFor {
			continue
		}
		var busy []*contendedRelay
		for _, r := range relays {
			if r.work == 0 && now >= r.tickAt && (len(r.in) > 0 || now >= r.due) {
				r.turn(now)
			}
			if r.work > 0 {
				busy = append(busy, r)
			}
		}
		slices.SortStableFunc(busy, func(a, b *contendedRelay) int { return cmp.Compare(a.work, b.work) })
		for i, r := range busy {
			share := min(r.work, step, core/time.Duration(len(busy)-i))
			if r.work, core = r.work-share, core-share; r.work > 0 {
				continue
			}
			for _, p := range r.out {
				p.at = now
				byID[p.to].in = append(byID[p.to].in, p)
			}
			r.out = nil
		}
	}
	const all = size * (size - 1) / 2
	if links[0] != all {
		t.Fatalf("the region had only %d links of %d before the stop", links[0], all)
	}
	if slices.Min(links[len(links)-3:]) < all {
		t.Errorf("of %d links it had, in each second from the stop on: %v", all, links)
	}
}
