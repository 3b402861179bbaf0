package sharedlink

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	relays   = 3
	baseRate = 160 * units.Kbps
	pictures = 9
)

var office = KeyOf(netip.MustParseAddr("198.51.100.2"))

// region is relays of one shard each, whose viewers are behind one policer. Traffic is a fluid.
type region struct {
	now       mono.Time
	random    *rand.Rand
	tables    [relays]*Table // nil while a relay is down
	grants    [relays]Grant
	viewers   int // on each relay
	capacity  units.Rate
	chance    float64 // the share of media that is lost at random
	dropped   float64 // and of datagrams
	datagrams int
	offered   units.Rate
}

func newRegion(viewers int, capacity units.Rate) *region {
	r := &region{now: mono.Time(time.Hour), random: rand.New(rand.NewPCG(1, 2)), viewers: viewers, capacity: capacity}
	for i := range relays {
		r.start(i)
	}
	return r
}

func (r *region) start(i int) {
	self := cluster.RelayID(i + 1)
	layout := &cluster.Layout{Regions: []cluster.Region{{Relays: []cluster.Relay{{ID: 1}, {ID: 2}, {ID: 3}}}}}
	r.grants[i], r.tables[i] = Grant{}, NewTable(Config{Self: self, Layout: func() *cluster.Layout { return layout }, Send: func(to cluster.RelayID, payload []byte) {
		r.datagrams++
		if table := r.tables[to-1]; table != nil && r.random.Float64() >= r.dropped {
			table.Receive(r.now, self, payload)
		}
	}})
}

func (r *region) load(i int) (load units.Rate) {
	for place := range r.viewers {
		rungs := pictures
		if r.grants[i].State.Budgeted() {
			rungs = min(rungs, r.grants[i].Levels(place))
		}
		load += usualOverhead + units.Rate(rungs)*baseRate
	}
	return load
}

func (r *region) usage(i int, loss float64) []Usage {
	g := r.grants[i]
	u := Usage{Key: office, Viewers: r.viewers, Sent: r.load(i), Delivered: r.load(i).Times(1 - loss), Cuts: g.Cuts}
	u.Signs = Signs{Heard: r.viewers, Lossy: int(min(1, 10*loss) * float64(r.viewers)), Loss: loss * float64(r.viewers), Spaced: 100, SpacedLost: int(100 * loss)}
	for priority := range pictures {
		u.Demand[priority] = baseRate * units.Rate(r.viewers)
	}
	if loss > 0 && !g.State.Budgeted() {
		u.Strained = r.viewers
	}
	if g.Key != office && !u.Alarming() {
		return nil
	}
	return []Usage{u}
}

// run returns the mean and the highest share of the capacity that was offered.
func (r *region) run(span time.Duration) (mean, most float64) {
	for range span / Tick {
		r.now, r.offered = r.now.Add(Tick), 0
		for i, table := range r.tables {
			if table != nil {
				r.offered += r.load(i)
			}
		}
		share := float64(r.offered) / float64(r.capacity)
		mean, most = mean+share/float64(span/Tick), max(most, share)
		for i, table := range r.tables {
			if table != nil {
				r.grants[i] = append(table.Exchange(r.now, 0, r.usage(i, max(r.chance, 1-1/share))), Grant{})[0]
			}
		}
	}
	return mean, most
}

func (r *region) expectFull(t *testing.T, when string) {
	t.Helper()
	if mean, most := r.run(30 * time.Second); mean < 0.85 || mean > 1 || most > 1.15 {
		t.Errorf("%s the line was offered %.2f of its capacity, and at most %.2f", when, mean, most)
	}
}

func TestTheRateFollowsALineThatNarrowsAndWidens(t *testing.T) {
	for _, dropped := range []float64{0, 0.2} {
		r := newRegion(30, 60*units.Mbps)
		r.dropped = dropped
		r.run(3 * time.Second)
		r.expectFull(t, "at first")
		r.capacity = 35 * units.Mbps
		r.run(2 * time.Second)
		r.expectFull(t, "once narrower")
		r.capacity = 90 * units.Mbps
		r.run(25 * time.Second)
		r.expectFull(t, "once wider")
	}
}

func TestAnotherRelayGoesOnFromTheLastDecision(t *testing.T) {
	r := newRegion(30, 50*units.Mbps)
	r.run(5 * time.Second)
	r.tables[0] = nil
	r.expectFull(t, "after a crash")
	r.start(0)
	r.tables[0].Receive(r.now, 2, encode(&Usage{Key: office, Viewers: 1}, &r.tables[1].lines[0].decision))
	if grants := r.tables[0].Exchange(r.now, 0, nil); len(grants) != 1 || grants[0].State != Shared {
		t.Fatalf("a relay with no viewer on the line grants %+v", grants)
	}
	r.run(3 * time.Second)
	r.expectFull(t, "after a restart")
}

func TestRelaysThatCannotHearEachOtherStayUnderTheLine(t *testing.T) {
	r := newRegion(30, 50*units.Mbps)
	r.run(5 * time.Second)
	r.dropped = 1
	r.run(5 * time.Second)
	r.expectFull(t, "in a partition")
	r.dropped = 0
	r.run(25 * time.Second)
	r.expectFull(t, "after it")
}

func TestEverybodyGetsARungBeforeAnybodyGetsTheNext(t *testing.T) {
	r := newRegion(30, 50*units.Mbps)
	r.run(5 * time.Second)
	var rungs []int
	for _, grant := range r.grants {
		for place := range r.viewers {
			rungs = append(rungs, -grant.Levels(place))
		}
	}
	if !slices.IsSorted(rungs) || rungs[len(rungs)-1]-rungs[0] != 1 {
		t.Errorf("the viewers' rungs are %v", rungs)
	}
}

func TestRandomLossIsTestedOnce(t *testing.T) {
	r := newRegion(30, units.Gbps)
	r.chance = 0.1
	r.run(5 * time.Second)
	for range time.Minute / Tick {
		r.run(Tick)
		if r.grants[1].State != Separate {
			t.Fatalf("the state is %d", r.grants[1].State)
		}
	}
	r.capacity = 50 * units.Mbps
	r.run(5 * time.Second)
	if r.grants[1].State != Shared {
		t.Errorf("the state is %d on a line that has become full", r.grants[1].State)
	}
}

func TestALineThatHasBecomeWideIsForgotten(t *testing.T) {
	r := newRegion(30, 50*units.Mbps)
	r.run(5 * time.Second)
	r.capacity = units.Gbps
	r.run(time.Minute)
	r.datagrams = 0
	r.run(time.Second)
	if r.datagrams != 0 || slices.ContainsFunc(r.tables[:], func(t *Table) bool { return len(t.lines) > 0 }) {
		t.Errorf("the relays still know it, and sent %d datagrams", r.datagrams)
	}
}

func TestAKeyIsAnIPv4AddressOrAnIPv6Network(t *testing.T) {
	for address, want := range map[string]string{"192.0.2.7": "192.0.2.7/32", "::ffff:192.0.2.7": "192.0.2.7/32", "2001:db8:1:2:3::4": "2001:db8:1:2::/64"} {
		if got := KeyOf(netip.MustParseAddr(address)).String(); got != want {
			t.Errorf("%s has the key %s, want %s", address, got, want)
		}
	}
}

func FuzzNoDatagramStopsATable(f *testing.F) {
	f.Add(encode(&Usage{Key: office, Viewers: 3, Strained: 3}, &decision{version: 1 << 40, state: Shared}))
	f.Fuzz(func(_ *testing.T, payload []byte) {
		r := newRegion(2, units.Mbps)
		r.tables[0].Receive(r.now, 2, payload)
		r.run(3 * time.Second)
	})
}

func TestThePacesAddUpToTheLinesWhileViewersRushIn(t *testing.T) {
	r := newRegion(30, 50*units.Mbps)
	r.run(5 * time.Second)
	for range 10 {
		r.viewers += 6
		var sum units.Rate
		for i := range r.grants {
			sum += r.grants[i].ShardPace(r.viewers, r.load(i)-units.Rate(r.viewers)*usualOverhead)
		}
		if pace := r.tables[0].lines[0].pace; sum > pace.Times(1.07) || sum < pace.Times(0.85) {
			t.Errorf("with %d viewers on each relay they add up to %v of %v", r.viewers, sum, pace)
		}
		r.run(Tick)
	}
}
