package congestion

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

var seeds = flag.Uint64("seeds", 2, "how many seeds each emulated link is run with")

// watching is a speaker at the high layer, and others at the low one.
func watching(others int) []media.LayerSet {
	return append([]media.LayerSet{media.Only(protocol.High)}, slices.Repeat([]media.LayerSet{media.Only(protocol.Low)}, others)...)
}

// trunk carries 30 sources in about 20 Mbps.
func trunk() setup {
	wanted := watching(29)
	for i := range 22 {
		wanted[i] |= media.Only(protocol.Medium)
	}
	wanted[1] |= media.Only(protocol.High)
	return setup{mode: Trunk, wanted: wanted, duration: 12 * time.Second, drift: 200e-6,
		shape: netem.Shape{Capacity: 400 * units.Mbps, Queue: 50 * ms, Delay: 50 * ms, Jitter: ms, Loss: 0.01}}
}

func home() setup {
	return setup{mode: LastMile, wanted: watching(8), duration: 12 * time.Second, drift: -200e-6,
		shape: netem.Shape{Capacity: 25 * units.Mbps, Queue: 50 * ms, Delay: 12 * ms, Jitter: 2 * ms, Loss: 0.003}}
}

func phone() setup {
	return setup{mode: LastMile, wanted: watching(3), duration: 12 * time.Second, drift: 200e-6,
		shape: netem.Shape{Capacity: 1400 * units.Kbps, Queue: 150 * ms, Delay: 30 * ms, Jitter: 5 * ms, Loss: 0.01}}
}

// condition changes a setup in one way.
type condition struct {
	name  string
	apply func(*setup)
}

var noise = []condition{
	{"plain", func(*setup) {}},
	{"no jitter", func(s *setup) { s.shape.Jitter = 0 }},
	{"jitter 10ms", func(s *setup) { s.shape.Jitter = 10 * ms }},
	{"loss 10%", func(s *setup) { s.shape.Loss = 0.1 }},
	{"bursts of 8", func(s *setup) { s.shape.Loss, s.shape.Burst = 0.1, 8 }},
	{"reordering", func(s *setup) { s.shape.Reorder, s.shape.Duplicate = 0.05, 0.05 }},
	{"pauses", func(s *setup) { s.pauses = time.Second }},
}

var queues = []condition{
	{"queue 5ms", func(s *setup) { s.shape.Queue = 5 * ms }},
	{"queue 20ms", func(s *setup) { s.shape.Queue = 20 * ms }},
	{"queue 300ms", func(s *setup) { s.shape.Queue = 300 * ms }},
	{"queue 1s", func(s *setup) { s.shape.Queue = time.Second }},
}

// figures collects a test's measurements over its seeds, and holds each against its limit.
type figures struct {
	t      *testing.T
	seed   uint64
	names  []string
	values map[string][]float64
}

func (f *figures) atMost(name string, value, limit float64) {
	if f.values[name] == nil {
		f.names = append(f.names, name)
	}
	f.values[name] = append(f.values[name], value)
	if value > limit {
		f.t.Errorf("seed %d: %s is %.3g, above %.3g", f.seed, name, value, limit)
	}
}

// each runs check under every condition and seed, and logs the median and the worst of each figure.
func each(t *testing.T, name string, base setup, conditions []condition, check func(*figures, setup)) {
	for _, condition := range conditions {
		t.Run(name+", "+condition.name, func(t *testing.T) {
			t.Parallel()
			f := &figures{t: t, values: map[string][]float64{}}
			for f.seed = range *seeds {
				s := base
				condition.apply(&s)
				check(f, s)
			}
			summary := t.Name() + ":"
			for _, name := range f.names {
				values := slices.Sorted(slices.Values(f.values[name]))
				summary += fmt.Sprintf(" %s %.3g/%.3g;", name, values[len(values)/2], values[len(values)-1])
			}
			t.Log(summary)
		})
	}
}

func (s *simulation) between(from, to time.Duration) []moment {
	return s.moments[from/momentLength : to/momentLength]
}

// until is how many seconds pass until no later moment is bad.
func until(moments []moment, bad func(moment) bool) float64 {
	for i, m := range slices.Backward(moments) {
		if bad(m) {
			return float64(i+1) * momentLength.Seconds()
		}
	}
	return 0
}

// overflowEnds is how many seconds pass until no later second has higher layers on offer while
// more than 2% of base packets, and more than 3, overflow.
func overflowEnds(moments []moment) float64 {
	for i := len(moments) - 1; i >= 0; i-- {
		var second moment
		for _, m := range moments[i:min(i+10, len(moments))] {
			second.base += m.base
			second.baseOverflowed += m.baseOverflowed
			second.higher = second.higher || m.higher
		}
		if second.higher && second.baseOverflowed > max(3, second.base/50) {
			return float64(i+1) * momentLength.Seconds()
		}
	}
	return 0
}

// lowered leaves out a new trunk's survey, which TestANewTrunkCarriesOnlyBaseLayersUntilItIsSurveyed bounds.
func lowered(m moment) bool { return m.used < m.full && !m.surveying }

func share(moments []moment, holds func(moment) bool) float64 {
	return float64(len(moments)-len(slices.DeleteFunc(slices.Clone(moments), holds))) / float64(len(moments))
}

// checkThin judges the moments from when a link became too thin.
func checkThin(f *figures, moments []moment, capacity units.Rate) {
	f.atMost("overflow ends", overflowEnds(moments), 1)
	f.atMost("queue short", until(moments, func(m moment) bool { return m.queue > 100*ms }), 2)
	settled := moments[3*time.Second/momentLength:]
	var padding, switches int
	for _, m := range settled {
		padding += m.padding
		switches += m.switches
	}
	length := time.Duration(len(settled)) * momentLength
	f.atMost("padding", float64(padding)/float64(capacity.Bytes(length)), 0.05)
	f.atMost("switches/s", float64(switches)/length.Seconds(), 1)
	f.atMost("needlessly low", until(moments, func(m moment) bool { return m.next != 0 && m.next < capacity.Times(0.8) }), 5)
}

func TestNoiseLowersNobody(t *testing.T) {
	conditions := append(slices.Clone(noise),
		condition{"jitter 30ms", func(s *setup) { s.shape.Jitter = 30 * ms }},
		condition{"many pauses", func(s *setup) { s.pauses, s.shape.Loss = 200*ms, 0.05 }},
		condition{"long stops", func(s *setup) { s.pauses, s.stops = 2*time.Second, 100*ms }},
		condition{"everything", func(s *setup) {
			s.shape.Loss, s.shape.Burst, s.shape.Jitter, s.shape.Reorder, s.shape.Duplicate = 0.1, 3, 5*ms, 0.05, 0.05
			s.pauses = time.Second
		}},
		condition{"longer route", func(s *setup) {
			s.changes = []change{{3 * time.Second, s.shape}}
			s.changes[0].shape.Delay += 100 * ms
		}},
		condition{"a busy machine stalls", func(s *setup) {
			for at := 2 * time.Second; at < s.duration; at += 1010 * ms {
				for i, extra := range []time.Duration{60 * ms, 200 * ms, 340 * ms, 0} {
					s.changes = append(s.changes, change{at + time.Duration(i)*20*ms, s.shape})
					s.changes[len(s.changes)-1].shape.Delay += extra
				}
			}
		}},
		condition{"cut", func(s *setup) {
			s.changes = []change{{3 * time.Second, s.shape}, {5 * time.Second, s.shape}}
			s.changes[0].shape.Loss = 1
		}})
	check := func(f *figures, s setup) {
		moments := simulate(s, f.seed).moments
		f.atMost("lowered", share(moments, lowered), 0)
		f.atMost("paced", share(moments, func(m moment) bool { return m.paced }), 1)
	}
	each(t, "trunk", trunk(), conditions, check)
	each(t, "home", home(), conditions, check)
}

func TestSqueezeAndRecovery(t *testing.T) {
	squeeze := func(capacity units.Rate) func(*figures, setup) {
		return func(f *figures, s setup) {
			const from, to = 2 * time.Second, 10 * time.Second
			s.duration = to + 6*time.Second
			s.changes = []change{{from, s.shape}, {to, s.shape}}
			s.changes[0].shape.Capacity = capacity
			sim := simulate(s, f.seed)
			checkThin(f, sim.between(from, to), capacity)
			f.atMost("recovery", until(sim.between(to, s.duration), lowered), 5)
		}
	}
	all := slices.Concat(noise, queues)
	each(t, "trunk to 6Mbps", trunk(), all, squeeze(6*units.Mbps))
	each(t, "trunk to 17Mbps", trunk(), all, squeeze(17*units.Mbps))
	each(t, "trunk below its base layers", trunk(), all, squeeze(units.Mbps))
	each(t, "home to 2500kbps", home(), all, squeeze(2500*units.Kbps))
	each(t, "home below its base layers", home(), all, squeeze(400*units.Kbps))
}

var buckets = []condition{
	{"bucket 3kB", func(s *setup) { s.shape.Policer = 3000 }},
	{"bucket 30kB", func(s *setup) { s.shape.Policer = 30_000 }},
	{"bucket 200kB", func(s *setup) { s.shape.Policer = 200_000 }},
}

func TestAPolicerIsFoundAndOutlived(t *testing.T) {
	police := func(capacity units.Rate, depth units.Size, within float64) func(*figures, setup) {
		return func(f *figures, s setup) {
			const from, to = 2 * time.Second, 14 * time.Second
			s.duration = to + maxBucketGap + 5*time.Second
			s.changes = []change{{from, s.shape}, {to, s.shape}}
			s.changes[0].shape.Capacity, s.changes[0].shape.Policer, s.changes[1].shape.Policer = capacity, cmp.Or(s.shape.Policer, depth), 0
			s.shape.Policer = 0
			sim := simulate(s, f.seed)
			moments := sim.between(from, to)
			moments = moments[max(0, slices.IndexFunc(moments, func(m moment) bool { return m.overflowed > 0 })):]
			f.atMost("overflow ends", overflowEnds(moments), within)
			f.atMost("found", until(moments, func(m moment) bool { return m.used > capacity.Times(1/(1-s.shape.Loss)) }), within)
			f.atMost("needlessly low", until(moments, func(m moment) bool { return m.next != 0 && m.next < capacity.Times(0.7) }), 5)
			f.atMost("recovery", until(sim.between(to, s.duration), lowered), maxBucketGap.Seconds()+2)
		}
	}
	// A loss of 10% hides a policer for longer: for seconds, if it drops little more than that.
	light := slices.Concat(noise[:3], noise[5:], buckets)
	each(t, "trunk to 2Mbps", trunk(), light, police(2*units.Mbps, 60_000, 1))
	each(t, "home to 800kbps", home(), light, police(800*units.Kbps, 30_000, 1))
	each(t, "trunk to 17Mbps", trunk(), light, police(17*units.Mbps, 60_000, 1.5))
	each(t, "home to 2500kbps", home(), light, police(2500*units.Kbps, 30_000, 1.5))
	each(t, "lossy trunk to 2Mbps", trunk(), noise[3:5], police(2*units.Mbps, 60_000, 2))
	each(t, "lossy home to 800kbps", home(), noise[3:5], police(800*units.Kbps, 30_000, 2))
}

func TestJoiningOnAThinLink(t *testing.T) {
	each(t, "phone", phone(), slices.Concat(noise, queues), func(f *figures, s setup) {
		checkThin(f, simulate(s, f.seed).moments, s.shape.Capacity)
	})
}

func TestAShallowQueueGivesBaseLayersBackSoon(t *testing.T) {
	t.Parallel()
	const runs = 60
	s := trunk()
	s.shape.Capacity, s.shape.Queue, s.wanted = 450*units.Kbps, 10*ms, watching(2)
	var mean float64
	for run := range runs {
		to := 4*time.Second + time.Duration(run%30)*momentLength
		s.changes = []change{{to, trunk().shape}}
		mean += until(simulate(s, uint64(run)).between(to, s.duration), func(m moment) bool { return m.shedBase }) / runs
	}
	if t.Logf("%.2f s", mean); mean > 0.6 {
		t.Error("base layers come back too late on average")
	}
}

func TestKeyframesArePacedIntoASmallQueue(t *testing.T) {
	s := home()
	s.shape.Capacity = 4 * units.Mbps
	each(t, "4Mbps", s, slices.Concat(noise[:2], queues[:2]), func(f *figures, s setup) {
		moments := simulate(s, f.seed).moments
		f.atMost("overflow ends", overflowEnds(moments), 1)
		f.atMost("lowered until", until(moments, lowered), 5)
	})
}

func TestSwingingCapacity(t *testing.T) {
	each(t, "trunk", trunk(), slices.Concat(noise[:1], noise[6:], queues[:3]), swing(units.Mbps, 30*time.Second))
	each(t, "trunk for a minute", trunk(), noise[:1], swing(units.Mbps, time.Minute))
	each(t, "home", home(), slices.Concat(noise[:1], queues[1:3]), swing(150*units.Kbps, time.Minute))
}

// swing changes a link's capacity every 1 to 3 s, to 4 to 400 times unit.
func swing(unit units.Rate, duration time.Duration) func(*figures, setup) {
	return func(f *figures, s setup) {
		random := rand.New(rand.NewPCG(f.seed, 2))
		s.duration = duration
		for at := time.Second; at < s.duration-time.Second; at += time.Duration(10+random.IntN(21)) * momentLength {
			s.changes = append(s.changes, change{at, s.shape})
			s.changes[len(s.changes)-1].shape.Capacity = []units.Rate{4, 6, 9, 14, 25, 400}[random.IntN(6)] * unit
		}
		sim := simulate(s, f.seed)
		var worst, used, usable float64
		for i, change := range s.changes[:len(s.changes)-1] {
			moments := sim.between(change.at, s.changes[i+1].at)
			worst = max(worst, overflowEnds(moments))
			for _, m := range moments {
				used += float64(min(m.used, change.shape.Capacity))
				usable += float64(min(m.full, change.shape.Capacity))
			}
		}
		f.atMost("overflow ends", worst, 1)
		f.atMost("unused", 1-used/usable, 0.5)
	}
}

func TestATrunkIsMeasuredBeforeItsFirstLoad(t *testing.T) {
	for _, capacity := range []units.Rate{2 * units.Mbps, 20 * units.Mbps, 400 * units.Mbps} {
		s := trunk()
		s.wanted, s.duration, s.shape.Capacity = watching(0), time.Second, capacity
		s.wanted[0] = media.Only(protocol.Low)
		got := simulate(s, 1).trunk.PacingRate()
		if got < capacity.Times(0.8) || got > capacity.Times(1.05) {
			t.Errorf("a trunk of %v is paced at %v", capacity, got)
		}
	}
}

func TestLossIsMeasured(t *testing.T) {
	for _, loss := range []float64{0, 0.01, 0.1} {
		s := trunk()
		s.shape.Loss, s.shape.Reorder = loss, 0.05
		if got := simulate(s, 1).trunk.Loss(); math.Abs(got-loss) > 0.002+loss/5 {
			t.Errorf("a loss of %v is measured as %v", loss, got)
		}
	}
}

func TestALinkThatRecoversIsUnconstrainedAgain(t *testing.T) {
	s := home()
	s.shape.Capacity, s.shape.Jitter = 0, 0
	s.changes = []change{{time.Second, phone().shape}, {4 * time.Second, s.shape}}
	sim := simulate(s, 1)
	if !sim.moments[30].paced || sim.access.Budget() != Unconstrained || sim.access.NextProbe() != mono.Never {
		t.Errorf("paced while thin: %v; budget at the end: %v", sim.moments[30].paced, sim.access.Budget())
	}
}

// Feedback comes from clients, who may say anything.
func FuzzFeedback(f *testing.F) {
	random := rand.NewChaCha8([32]byte{})
	for range 20 {
		script := make([]byte, 30000)
		_, _ = random.Read(script)
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		var e AccessEstimator
		now, seq, far := simZero, uint16(0), time.Duration(0)
		e.SetDemand(Demand{Used: units.Mbps, Next: 2 * units.Mbps, Full: 3 * units.Mbps})
		for ; len(script) >= 2; script = script[2:] {
			switch op, n := script[0], script[1]; {
			case op < 100:
				seq++
				e.Sent(now, seq, 5*int(n))
			case op < 170:
				far += time.Duration(n) * 100 * time.Microsecond
				e.Arrived(seq-uint16(n%8), far)
			case op < 200:
				e.Lost(seq - uint16(n%8))
			case op < 230:
				now = now.Add(time.Duration(n) * 100 * time.Microsecond)
				e.Probe(now)
			case op < 254:
				e.Update(now)
			case op == 254:
				far += time.Duration(int8(n)) * 17 * time.Second
			default:
				seq += uint16(n) << (n % 8)
			}
			if b := e.Budget(); b.Raise <= 0 || b.Raise > b.Keep || e.PacingRate() <= 0 || !(e.Loss() >= 0 && e.Loss() <= 1) {
				t.Fatalf("budget %v, pacing %v, loss %v", b, e.PacingRate(), e.Loss())
			}
		}
	})
}

// steadyReports returns a function that sends and reports 32 packets of a 3 Mbps flow.
func steadyReports() func() {
	var e AccessEstimator
	now, seq := simZero, uint16(0)
	return func() {
		for i := range uint16(32) {
			e.Sent(now.Add(time.Duration(i)*3*ms), seq+i, 1100)
		}
		for i := range uint16(32) {
			if (seq+i)%256 == 5 {
				e.Lost(seq + i)
			} else {
				e.Arrived(seq+i, time.Duration(now)+time.Duration(i)*3*ms)
			}
		}
		now, seq = now.Add(96*ms), seq+32
		e.Update(now)
	}
}

func TestSteadyFeedbackDoesNotAllocate(t *testing.T) {
	report := steadyReports()
	if count := testing.AllocsPerRun(1, func() {
		for range 100 {
			report()
		}
	}); count != 0 {
		t.Errorf("%v allocations", count)
	}
}

func BenchmarkPacket(b *testing.B) {
	report := steadyReports()
	for b.Loop() {
		report()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/32, "ns/packet")
}

func TestNoiseDoesNotLowerALightlyLoadedTrunk(t *testing.T) {
	light := trunk()
	light.wanted, light.duration = []media.LayerSet{media.Only(protocol.Low)}, 20*time.Second
	each(t, "trunk", light, noise, func(f *figures, s setup) {
		f.atMost("lowered", share(simulate(s, f.seed).moments, lowered), 0)
	})
}

func TestBurstsProveNoMoreThanTheCapacity(t *testing.T) {
	s := home()
	s.shape.Capacity, s.shape.Queue, s.shape.Jitter = 10*units.Mbps, 100*ms, 15*ms
	if got := simulate(s, 1).access.BurstRate(); got < 6*units.Mbps || got > 10*units.Mbps {
		t.Errorf("bursts prove %v of 10 Mbps", got)
	}
}

func TestCautionEndsIfItsTrainIsNeverSent(t *testing.T) {
	var e AccessEstimator
	now := simZero
	for seq := range uint16(30) {
		e.Sent(now, seq, 100)
		e.Arrived(seq, time.Duration(now))
		if e.Update(now); seq == 0 {
			if e.doubt(now, search{cause: slowPackets, guess: units.Mbps, pace: units.Mbps}); e.PacingRate() != units.Mbps {
				t.Fatalf("paced at %v while in doubt", e.PacingRate())
			}
		}
		now = now.Add(100 * ms)
	}
	if e.PacingRate() != units.Unlimited || e.NextProbe() != mono.Never {
		t.Errorf("still paced at %v", e.PacingRate())
	}
}
