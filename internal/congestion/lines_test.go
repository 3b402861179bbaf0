package congestion

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/known"
	"trunkline/internal/lab/netem"
)

var (
	lines     = flag.Uint64("lines", 12, "how many lines of each kind are drawn")
	firstLine = flag.Uint64("first-line", 0, "the seed of the first of them")
)

// drawLine is an access link of 0.8 to 30 Mbps that has room for its base layers.
func drawLine(random *rand.Rand) setup {
	within := func(most time.Duration) time.Duration { return time.Duration(random.Float64() * float64(most)) }
	s := home()
	s.shape = netem.Shape{
		Capacity: units.Kbps.Times(800 * math.Pow(30/0.8, random.Float64())), Queue: 30*ms + within(500*ms),
		Delay: 5*ms + within(60*ms), Jitter: within(15 * ms), Loss: 0.02 * random.Float64(),
	}
	s.wanted, s.duration = watching(min(8, int(s.shape.Capacity/(400*units.Kbps)))), 20*time.Second
	return s
}

// lineKinds each add one kind of trouble to a drawn line.
var lineKinds = map[string]func(*setup, *rand.Rand){
	"plain": func(*setup, *rand.Rand) {},
	"outages": func(s *setup, r *rand.Rand) {
		s.shape.Loss, s.shape.Outage = 0.05*r.Float64(), time.Duration(20+r.IntN(200))*ms
	},
	"stalls": func(s *setup, r *rand.Rand) {
		s.shape.Stall, s.shape.StallEvery = time.Duration(50+r.IntN(350))*ms, 2*time.Second
	},
	"download": func(s *setup, _ *rand.Rand) { s.shape.Download = true },
	"policer":  func(s *setup, r *rand.Rand) { s.shape.Policer = units.Size(10_000 + r.IntN(150_000)) },
}

// score holds the means over some lines.
type score struct{ shed, overflowing, used, padding, queued float64 }

func (s score) String() string {
	return fmt.Sprintf("base shed %.3f of the time; base packets overflow on %.3f of the lines; %.2f used; padding %.3f; a long queue %.3f of the time",
		s.shed, s.overflowing, s.used, s.padding, s.queued)
}

// scoreLines draws lines of a kind. It leaves out the first 3 s of each.
func scoreLines(kind string, lines uint64, run func(setup, uint64) *simulation) (total score) {
	n := float64(lines)
	for seed := *firstLine; seed < *firstLine+lines; seed++ {
		random := rand.New(rand.NewPCG(seed, 3))
		s := drawLine(random)
		lineKinds[kind](&s, random)
		moments := run(s, seed).between(3*time.Second, s.duration)
		total.shed += share(moments, func(m moment) bool { return m.shedBase }) / n
		total.queued += share(moments, func(m moment) bool { return m.queue > 100*ms }) / n
		total.overflowing += min(1, overflowEnds(moments)*10) / n
		for _, m := range moments {
			total.used += min(1, float64(m.used)/float64(min(m.full, s.shape.Capacity))) / float64(len(moments)) / n
			total.padding += float64(m.padding) / float64(s.shape.Capacity.Bytes(momentLength)) / float64(len(moments)) / n
		}
	}
	return total
}

func TestNoDrawnLineOverflowsBesideADownload(t *testing.T) {
	known.Bug(t, "bug-higher-layers-beside-a-download", "base packets overflow", neverOverflows("download"))
}

func TestNoDrawnLineOverflowsItsPolicer(t *testing.T) {
	known.Bug(t, "bug-a-jittery-policer-drops-base-packets", "base packets overflow", neverOverflows("policer"))
}

// neverOverflows has enough lines to show a bug that one in 300 has.
func neverOverflows(kind string) func(*testing.T) {
	return func(t *testing.T) {
		scoreLines(kind, 3000, func(s setup, seed uint64) *simulation {
			run := simulate(s, seed)
			if overflowEnds(run.between(3*time.Second, s.duration)) > 0 {
				t.Fatalf("base packets overflow on line %d", seed)
			}
			return run
		})
	}
}

// TestDrawnLines runs lines that are drawn at random.
func TestDrawnLines(t *testing.T) {
	for kind := range lineKinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			got := scoreLines(kind, *lines, simulate)
			t.Log(got)
			mostShed, leastUsed := 0.005, 0.8
			if kind == "download" { // it leaves room for base layers only
				mostShed, leastUsed = 0.01, 0.45
			}
			if got.shed > mostShed || got.overflowing > 0 || got.used < leastUsed || got.padding > 0.1 {
				t.Fail()
			}
		})
	}
}
