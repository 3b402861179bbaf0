package congestion

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/known"
	"trunkline/internal/lab/netem"
)

// probe sends the next train when it is due, and a packet that shows its losses.
func (s *script) probe(link *netem.Link) {
	s.now = max(s.now, s.NextProbe())
	s.through(link)
	s.flow(ms, ms, 1, 100, steady(0))
}

// Taking its share for the capacity does that on 17 to 20 of these lines.
func TestADownloadUnderJitterShedsNoBaseLayerForLong(t *testing.T) { shedsBasesOnAtMost(t, 12) }

func TestADownloadUnderJitterNeverShedsABaseLayerForLong(t *testing.T) {
	known.Bug(t, "bug-higher-layers-beside-a-download", "is shed for", func(t *testing.T) { shedsBasesOnAtMost(t, 0) })
}

func shedsBasesOnAtMost(t *testing.T, most int) {
	s, lines := home(), 0
	s.shape = netem.Shape{Capacity: 4 * units.Mbps, Delay: 20 * ms, Jitter: 20 * ms, Queue: 36 * ms, Download: true}
	s.wanted, s.duration = watching(3), 16*time.Second
	for seed := range uint64(300) {
		if share(simulate(s, seed).between(time.Second, s.duration), func(m moment) bool { return m.shedBase }) > 0.1 {
			lines++
		}
	}
	if lines > most {
		t.Errorf("a base layer is shed for over 1.5 s on %d lines", lines)
	}
}

func TestALineProvesItsRoomAfterCrossTraffic(t *testing.T) {
	provesItsRoom(t, func(s *script) { s.yield(s.now) })
}

func TestALineProvesItsRoomAfterAProbation(t *testing.T) {
	provesItsRoom(t, func(s *script) { s.download.until = s.now.Add(downloadMemory) })
}

func TestALineProvesItsRoomIfOnlyABurstHasMeasuredIt(t *testing.T) {
	provesItsRoom(t, func(s *script) {
		s.access.bursts.spread, s.access.bursts.proved = true, s.needed()-1
		s.access.onBursts(s.now)
		s.download.until = s.now.Add(downloadMemory)
	})
}

func provesItsRoom(t *testing.T, hold func(*script)) {
	t.Helper()
	for capacity, roomy := range map[units.Rate]bool{1200 * units.Kbps: false, 20 * units.Mbps: true} {
		s, link := quietLink(0), netem.NewLink(netem.Shape{Capacity: capacity, Policer: 50_000}, 1, 1)
		hold(s)
		s.flow(downloadMemory+20*ms, 20*ms, 1, 100, steady(0))
		if raise := s.Budget().Higher().Raise; raise >= 2*units.Mbps {
			t.Fatalf("higher layers have %v before any train", raise)
		}
		for range clearTails {
			s.probe(link)
		}
		if raise := s.Budget().Higher().Raise; raise >= 2*units.Mbps != roomy {
			t.Errorf("higher layers have %v of %v", raise, capacity)
		}
	}
}

func TestAnEstimateThatIsALittleHighComesDown(t *testing.T) {
	const capacity, runs = 1500 * units.Kbps, 100
	for name, shape := range map[string]netem.Shape{
		"a policer":       {Capacity: capacity, Policer: 20_000},
		"a shallow queue": {Capacity: capacity, Queue: 55 * ms, Jitter: 8 * ms},
	} {
		high := 0
		for seed := range uint64(runs) {
			s, link := quietLink(capacity.Times(1.14)), netem.NewLink(shape, seed, 1)
			s.bucket = bucket{known: shape.Policer != 0, depth: int(shape.Policer)}
			for range 4 {
				s.probe(link)
			}
			if s.usable() > capacity.Times(1.05) {
				high++
			}
		}
		if high > runs/10 {
			t.Errorf("%s: %d of %d lines are still paced above their capacity", name, high, runs)
		}
	}
}
