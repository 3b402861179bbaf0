package congestion

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
)

var lines = flag.Uint64("lines", 12, "how many lines of each kind TestDrawnLines draws")

// drawLine is a last mile of 0.8 to 30 Mbps that has room for its base layers.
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

// TestDrawnLines runs lines that are drawn at random, so that no constant has been fitted to them.
func TestDrawnLines(t *testing.T) {
	for name, kind := range map[string]func(*netem.Shape, *rand.Rand){
		"plain": func(*netem.Shape, *rand.Rand) {},
		"outages": func(s *netem.Shape, r *rand.Rand) {
			s.Loss, s.Outage = 0.05*r.Float64(), time.Duration(20+r.IntN(200))*ms
		},
		"stalls": func(s *netem.Shape, r *rand.Rand) {
			s.Stall, s.StallEvery = time.Duration(50+r.IntN(350))*ms, 2*time.Second
		},
		"download": func(s *netem.Shape, _ *rand.Rand) { s.Download = true },
		"policer":  func(s *netem.Shape, r *rand.Rand) { s.Policer = units.Size(10_000 + r.IntN(150_000)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var shed, overflowing, used, padding float64
			for seed := range *lines {
				random := rand.New(rand.NewPCG(seed, 3))
				s := drawLine(random)
				kind(&s.shape, random)
				moments := simulate(s, seed).between(3*time.Second, s.duration)
				shed += share(moments, func(m moment) bool { return m.shedBase })
				overflowing += min(1, overflowEnds(moments)*10)
				for _, m := range moments {
					used += min(1, float64(m.used)/float64(min(m.full, s.shape.Capacity))) / float64(len(moments))
					padding += float64(m.padding) / float64(s.shape.Capacity.Bytes(momentLength)) / float64(len(moments))
				}
			}
			n := float64(*lines)
			t.Logf("base shed %.3f of the time; base packets overflow on %.3f of the lines; %.2f used; padding %.3f", shed/n, overflowing/n, used/n, padding/n)
			mostShed, mostOverflowing, leastUsed := 0.005, 0.02, 0.8
			if name == "download" { // it overflows the queue by itself, and takes its share
				mostShed, mostOverflowing, leastUsed = 0.2, 1, 0.5
			}
			if shed/n > mostShed || overflowing/n > mostOverflowing || used/n < leastUsed || padding/n > 0.1 {
				t.Fail()
			}
		})
	}
}
