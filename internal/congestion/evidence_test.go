package congestion

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// script drives an estimator by hand.
type script struct {
	prompted
	state
	now mono.Time
	seq uint16
}

type prompted interface {
	controller
	NextProbe() mono.Time
}

// state is one level down, so that the controller's methods hide its own.
type state struct {
	*estimator
	access *AccessEstimator
	trunk  *TrunkEstimator
}

func newScript() *script {
	e := new(AccessEstimator)
	return &script{prompted: e, state: state{estimator: &e.estimator, access: e}, now: simZero}
}

func newTrunkScript() *script {
	e := new(TrunkEstimator)
	return &script{prompted: e, state: state{estimator: &e.estimator, trunk: e}, now: simZero}
}

// beat sends a small packet, which is reported with a delay.
func (s *script) beat(delay time.Duration) {
	s.Sent(s.now, s.seq, 100)
	s.Arrived(s.seq, time.Duration(s.now)+delay)
	s.seq, s.now = s.seq+1, s.now.Add(100*ms)
	s.Update(s.now)
}

// train sends the padding that is due, a tail included. each is told of every packet as it leaves, and of how long after the first.
func (s *script) train(each func(i, bytes int, after time.Duration)) {
	start := s.now
	for i := 0; i == 0 || s.prober.sending(); {
		packets, bytes := s.Probe(s.now)
		if packets == 0 {
			break
		}
		for range packets {
			s.Sent(s.now, s.seq, bytes)
			each(i, bytes, s.now.Sub(start))
			s.seq, i = s.seq+1, i+1
		}
		if s.prober.sending() {
			s.now = s.NextProbe()
		}
	}
	s.now = s.now.Add(100 * ms)
}

// send sends a train. fate gives each packet's arrival after the train's start, and whether it arrives.
func (s *script) send(fate func(i, bytes int) (time.Duration, bool)) {
	s.train(func(i, bytes int, after time.Duration) {
		if delay, arrives := fate(i, bytes); arrives {
			s.Arrived(s.seq, time.Duration(s.now)-after+delay)
		} else {
			s.Lost(s.seq)
		}
	})
	s.Update(s.now)
}

func TestABurstIsTimedAgainWhenTheBaselineFalls(t *testing.T) {
	const capacity = 10 * units.Mbps
	s := newScript()
	s.beat(30 * ms) // it met a queue
	for i := range 20 {
		s.Sent(s.now, s.seq, 1200)
		s.Arrived(s.seq, time.Duration(s.now)+capacity.Time(1200*(i+1)))
		s.seq++
	}
	s.now = s.now.Add(100 * ms)
	s.Update(s.now)
	if s.beat(0); s.access.BurstRate() > capacity || s.access.BurstRate() < capacity.Times(0.9) {
		t.Errorf("bursts prove %v of %v", s.access.BurstRate(), capacity)
	}
}

func TestATrainThatIsNeverReportedClearsNoLink(t *testing.T) {
	const capacity = 600 * units.Kbps
	s := newScript()
	s.beat(0)
	s.suspect(capacity)
	for range 2 * (searchTrains) {
		s.train(func(i, bytes int, _ time.Duration) {
			if i < 3 { // a full queue on the way back drops the rest of the report
				s.Arrived(s.seq, time.Duration(s.now)+capacity.Time(bytes*(i+1)))
			}
		})
		if s.beat(0); s.PacingRate() > capacity.Times(1/apart) {
			t.Fatalf("paced at %v", s.PacingRate())
		}
	}
	if s.Budget().Keep > capacity {
		t.Errorf("the budget is %v", s.Budget().Keep)
	}
}

func TestATrainThatLostItsFirstPacketIsTimedFromItsSecond(t *testing.T) {
	const capacity, farClock = 300 * units.Kbps, -time.Duration(simZero) - time.Minute
	s := newScript()
	s.beat(farClock)
	s.suspect(capacity)
	s.send(func(i, bytes int) (time.Duration, bool) { return farClock + capacity.Time(bytes*i), i > 0 })
	if keep := s.Budget().Keep; keep > capacity || keep < capacity.Times(0.8) {
		t.Errorf("the budget is %v of %v", keep, capacity)
	}
}

func TestOneLatePacketDoesNotRaiseACheckedRate(t *testing.T) {
	const capacity, held, jitter = 6 * units.Mbps, 10, 8 * ms
	s := newScript()
	s.SetDemand(Demand{Used: capacity, Full: capacity})
	s.beat(0)
	s.suspect(capacity)
	s.send(func(i, bytes int) (time.Duration, bool) {
		if i < held {
			return capacity.Time(bytes * (i + 1)), true
		}
		return max(capacity.Time(bytes*(i+1)), capacity.Time(bytes*(held+1))+jitter), true
	})
	if s.capacity > capacity || s.capacity < capacity.Times(0.9) {
		t.Errorf("the estimate is %v of %v", s.capacity, capacity)
	}
}

func TestATrainThatAFullQueueCutsToOnePacketClearsNoLink(t *testing.T) {
	const capacity = 300 * units.Kbps
	s := newScript()
	s.Sent(s.now, s.seq, 1200) // the baseline's own bytes leave one small packet nothing to prove
	s.Arrived(s.seq, time.Duration(s.now))
	s.seq++
	for range leadIn {
		s.beat(ms)
	}
	s.suspect(capacity)
	for range searchTrains {
		s.send(func(i, _ int) (time.Duration, bool) { return 50 * ms, i == 0 })
		s.beat(ms)
	}
	if s.Budget().Keep > capacity {
		t.Errorf("the budget is %v", s.Budget().Keep)
	}
}

func TestARunOfRandomLossesSpoilsNoCheck(t *testing.T) {
	const capacity = units.Mbps
	s := newScript()
	s.beat(0)
	s.suspect(capacity)
	s.send(func(i, bytes int) (time.Duration, bool) { return capacity.Time(bytes * (i + 1)), i < 4 || i > 6 })
	if keep := s.Budget().Keep; keep > capacity || keep < capacity.Times(0.8) {
		t.Errorf("the budget is %v of %v", keep, capacity)
	}
}

func TestATrainThatIsLostButForOneReportClearsNoLink(t *testing.T) {
	const capacity = 300 * units.Kbps
	s := newScript()
	s.beat(0)
	s.suspect(capacity)
	for range searchTrains {
		s.train(func(i, _ int, _ time.Duration) {
			if i > 0 {
				s.Lost(s.seq)
			}
		})
		s.beat(0)
	}
	if s.Budget().Keep > capacity {
		t.Errorf("the budget is %v", s.Budget().Keep)
	}
}

func TestASurveyRepeatsACutTrainWhoseRatesDisagree(t *testing.T) {
	s := newTrunkScript()
	s.trunk.ProbeAtStartup()
	s.beat(0)
	s.send(func(i, _ int) (time.Duration, bool) { return time.Duration(6+2*i) * ms, i < 4 })
	if s.trunk.InheritedEstimate().Measured {
		t.Errorf("four packets gave an estimate of %v", s.capacity)
	}
}

func TestJitterInAShortHeadDoesNotLowerTheEstimate(t *testing.T) {
	const estimate, path, jitter = 750 * units.Kbps, 25 * ms, 8 * ms
	for _, line := range []units.Rate{estimate, 500 * units.Kbps} {
		s := newScript()
		for range 20 {
			s.beat(path + line.Time(100))
		}
		s.capacity = estimate
		s.suspect(450 * units.Kbps)
		s.send(func(i, bytes int) (time.Duration, bool) {
			return path + line.Time((i+1)*bytes) + min(time.Duration(i)*ms, jitter), true
		})
		if s.InDoubt() || s.capacity < line.Times(apart) || s.capacity > line {
			t.Errorf("a line of %v is taken for %v; still in doubt: %v", line, s.capacity, s.InDoubt())
		}
	}
}

// suspect raises the doubt that slow packets do.
func (s *script) suspect(rate units.Rate) {
	s.doubt(s.now, search{cause: slowPackets, guess: rate, pace: rate})
}
