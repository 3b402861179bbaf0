package congestion

import (
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
)

// lostOnTheWay is the delay of a packet that does not arrive.
const lostOnTheWay = -time.Hour

// flow sends a burst of packets at an interval, for a time. Each is reported at once with the delay that it is
// given, from how long the flow has run and its place in the burst.
func (s *script) flow(length, every time.Duration, packets, bytes int, delay func(elapsed time.Duration, place int) time.Duration) {
	for elapsed := time.Duration(0); elapsed < length; elapsed += every {
		for place := range packets {
			s.Sent(s.now, s.seq, bytes)
			if d := delay(elapsed, place); d == lostOnTheWay {
				s.Lost(s.seq)
			} else {
				s.Arrived(s.seq, time.Duration(s.now)+d)
			}
			s.seq++
		}
		s.now = s.now.Add(every)
		s.Update(s.now)
	}
}

func steady(delay time.Duration) func(time.Duration, int) time.Duration {
	return func(time.Duration, int) time.Duration { return delay }
}

// quietLink has carried small packets with no jitter, and has an estimate unless that is zero.
func quietLink(capacity units.Rate) *script { return newScript().quiet(capacity) }

func (s *script) quiet(capacity units.Rate) *script {
	s.SetDemand(Demand{Used: units.Mbps, Full: 2 * units.Mbps, Next: 2 * units.Mbps})
	s.flow(3*time.Second, 20*ms, 1, 100, steady(0))
	s.capacity = capacity
	return s
}

// through gives a train's packets to an emulated link.
func (s *script) through(link *netem.Link) {
	s.train(func(_, bytes int, _ time.Duration) {
		if fate := link.Send(s.now, bytes-netem.HeaderBytes); fate.Outcome == netem.Delivered {
			s.Arrived(s.seq, time.Duration(fate.At))
		} else {
			s.Lost(s.seq)
		}
	})
}

func TestTrainsAreReadRightly(t *testing.T) {
	const rate, head, tail, bytes = 2 * units.Mbps, 16, 20, 500
	own := rate.Time(bytes) // the tail's packets are half of that apart
	ifEven := func(i int, delay time.Duration) time.Duration { return []time.Duration{delay, lostOnTheWay}[i%2] }
	for name, c := range map[string]struct {
		head, tail func(i int) time.Duration
		want       train
	}{
		"a pause near the end": {
			head: func(i int) time.Duration { return time.Duration(i)*ms/2 + time.Duration(i/12)*40*ms },
			want: train{outcome: passed},
		},
		"jitter in steps at the start": {
			head: func(i int) time.Duration { return time.Duration(min(i, 5)) * 5 * ms },
			want: train{outcome: passed},
		},
		"random losses after a whole head": {
			head: func(int) time.Duration { return 0 },
			tail: func(i int) time.Duration { return []time.Duration{0, 0, lostOnTheWay}[i%3] },
			want: train{outcome: thinned},
		},
		"a policer whose tail is a little late": {
			head: func(i int) time.Duration { return []time.Duration{0, lostOnTheWay}[i/10] },
			tail: func(i int) time.Duration { return ifEven(i, 8*ms) },
			want: train{outcome: overflowed},
		},
		"a policer behind a wider queue": {
			head: func(i int) time.Duration { return time.Duration(i) * (own/3 + ms/2) },
			tail: func(i int) time.Duration {
				return []time.Duration{18 * ms, lostOnTheWay, lostOnTheWay, lostOnTheWay}[i%4]
			},
			want: train{outcome: overflowed},
		},
		"a queue that others share": {
			head: func(i int) time.Duration { return []time.Duration{25*ms + time.Duration(i)*own/3, lostOnTheWay}[i/10] },
			tail: func(i int) time.Duration { return ifEven(i, 31*ms) },
			want: train{outcome: overflowed, waited: 31 * millisecond},
		},
	} {
		s := quietLink(0)
		first := s.history.next
		send := func(packets int, gap time.Duration, delay func(int) time.Duration) {
			for i := 0; i < packets && delay != nil; i++ {
				s.now = s.now.Add(gap)
				if s.Sent(s.now, s.seq, bytes); delay(i) == lostOnTheWay {
					s.Lost(s.seq)
				} else {
					s.Arrived(s.seq, time.Duration(s.now)+delay(i))
				}
				s.seq++
			}
		}
		send(head, 0, c.head)
		send(tail, own/2, c.tail)
		got := s.readTrain(first, first+head-1, s.history.next-1)
		if got.outcome != c.want.outcome || got.waited != c.want.waited {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestOneStallIsNoQueue(t *testing.T) {
	s := quietLink(400 * units.Kbps)
	s.flow(160*ms, 20*ms, 1, 1000, steady(150*ms))
	s.flow(20*ms, 20*ms, 1, 1000, steady(550*ms))
	if s.capacity != 400*units.Kbps || s.queue.drain != 0 {
		t.Errorf("the estimate is %v, and %.2f of it is left free", s.capacity, s.queue.drain)
	}
}

func TestAPacketsOwnTimeIsNoQueue(t *testing.T) {
	const capacity = 300 * units.Kbps
	s := quietLink(capacity)
	if s.flow(time.Second, 34*ms, 1, 1200, steady(capacity.Time(1200))); s.queue.drain != 0 {
		t.Errorf("%.2f is left free", s.queue.drain)
	}
}

func TestALongerRouteSoonHidesNoCapacity(t *testing.T) {
	s := quietLink(units.Mbps)
	s.flow(500*ms, 20*ms, 1, 100, steady(100*ms))
	if s.send(func(int, int) (time.Duration, bool) { return 100 * ms, true }); s.Budget().Raise < 2*units.Mbps {
		t.Errorf("the budget is %v", s.Budget())
	}
}

func TestJitterMakesNoCrossTrafficOfAQueueThatIsOurs(t *testing.T) {
	s := quietLink(units.Mbps)
	s.queue = queue{drain: 0.2, found: units.Mbps}
	s.flow(time.Second, 33*ms, 4, 1000, func(elapsed time.Duration, _ int) time.Duration { return 200*ms + elapsed/25 })
	if s.download.sure || s.capacity > units.Mbps.Times(1.05) {
		t.Errorf("cross traffic: %v; the estimate is %v", s.download.sure, s.capacity)
	}
}

func TestAWaitOnALinkWithTimeToSpareIsNotOurs(t *testing.T) {
	s := quietLink(units.Mbps)
	s.SetDemand(Demand{Used: units.Mbps, Full: 2 * units.Mbps, ShedBase: true})
	s.flow(time.Second, 33*ms, 4, 1000, func(elapsed time.Duration, place int) time.Duration {
		return 30*ms + elapsed/25 + time.Duration(place)*ms
	})
	if !s.download.sure || s.capacity < 2*units.Mbps {
		t.Errorf("cross traffic: %v; the estimate is %v", s.download.sure, s.capacity)
	}
}

func TestADelayThatClimbsIsNoCrossTrafficOnATrunk(t *testing.T) {
	s := newTrunkScript().quiet(0)
	s.trunk.Inherit(s.now)
	s.flow(time.Second, 33*ms, 4, 1000, func(elapsed time.Duration, _ int) time.Duration { return 30*ms + elapsed/25 })
	if s.Budget() != Unconstrained {
		t.Errorf("the budget is %v", s.Budget())
	}
}

func TestAQueueThatEmptiesLowersNothingAndShedsNoBaseLayer(t *testing.T) {
	s := quietLink(units.Mbps)
	s.flow(300*ms, 10*ms, 1, 1050, func(elapsed time.Duration, _ int) time.Duration { return 400*ms - elapsed/10 })
	if b := s.Budget(); s.capacity != units.Mbps || b.Keep < 800*units.Kbps || b.Higher().Keep > 700*units.Kbps {
		t.Errorf("the estimate is %v, and the budget %v", s.capacity, b)
	}
}

func TestCrossTrafficLastsWhileTheDelayKeepsClimbing(t *testing.T) {
	s := quietLink(0)
	s.yield(s.now)
	for range 10 {
		s.flow(2*time.Second, 20*ms, 1, 100, func(elapsed time.Duration, _ int) time.Duration { return elapsed / 90 })
		if !s.download.sure {
			t.Fatal("it has ended")
		}
	}
	if s.flow(downloadMemory, 20*ms, 1, 100, steady(0)); s.download.sure || s.Climbing() {
		t.Error("it outlasts the download")
	}
}

func TestBehindCrossTrafficATrainShowsTheRateOfTheLine(t *testing.T) {
	const line = 12 * units.Mbps
	s := quietLink(100 * units.Kbps)
	s.SetDemand(Demand{Used: 400 * units.Kbps, Full: 2 * units.Mbps, ShedBase: true})
	s.yield(s.now)
	if s.send(func(i, bytes int) (time.Duration, bool) { return 500*ms + line.Time(i*bytes)*3/2, true }); s.capacity < line/4 {
		t.Errorf("the estimate is %v", s.capacity)
	}
}

func TestBehindCrossTrafficAWaitAloneShedsNoBaseLayer(t *testing.T) {
	s := quietLink(units.Mbps)
	s.yield(s.now)
	if s.flow(time.Second, 20*ms, 1, 1000, func(elapsed time.Duration, _ int) time.Duration { return elapsed / 2 }); s.Budget().Keep < 900*units.Kbps {
		t.Errorf("the budget is %v", s.Budget())
	}
}

func TestOneSlowTrainRaisesADoubt(t *testing.T) {
	const line = 2 * units.Mbps
	s := quietLink(3 * units.Mbps)
	if s.send(func(i, bytes int) (time.Duration, bool) { return line.Time((i + 1) * bytes), true }); s.PacingRate() > line.Times(1.05) {
		t.Errorf("paced at %v", s.PacingRate())
	}
}

func TestJitterThatHasJustBegunRaisesAnEstimateLittle(t *testing.T) {
	const capacity = 3 * units.Mbps
	s := quietLink(capacity)
	if s.send(func(i, bytes int) (time.Duration, bool) { return 14*ms + capacity.Time((i+1)*bytes)*6/10, true }); s.capacity > capacity.Times(1/apart) {
		t.Errorf("the estimate is %v", s.capacity)
	}
}

func TestAPauseInATrainRaisesNoEstimate(t *testing.T) {
	const capacity = 4 * units.Mbps
	s := quietLink(capacity)
	if s.send(func(i, bytes int) (time.Duration, bool) { return max(12*ms, capacity.Time((i+1)*bytes)), true }); s.capacity > capacity.Times(1.05) {
		t.Errorf("the estimate is %v", s.capacity)
	}
}

func TestATrainThatShowsNothingOrGoodNewsIsSoonFollowed(t *testing.T) {
	s := quietLink(units.Mbps)
	s.train(func(int, int, time.Duration) {})
	if s.beat(0); s.NextProbe().Sub(s.now) > maxProbeGap/2 {
		t.Errorf("after a lost report, in %v", s.NextProbe().Sub(s.now))
	}
	s.suspect(800 * units.Kbps)
	if s.send(func(int, int) (time.Duration, bool) { return 0, true }); s.InDoubt() || s.NextProbe() > s.now {
		t.Errorf("after a false alarm, in %v", s.NextProbe().Sub(s.now))
	}
}

func TestALateDriverStillSendsATailInParts(t *testing.T) {
	s := quietLink(0)
	s.suspect(units.Mbps)
	parts := 0
	for s.Probe(s.now); s.prober.sending(); parts++ {
		s.now = s.now.Add(15 * ms)
		s.Probe(s.now)
	}
	if parts < 2*tailHoles {
		t.Errorf("%d parts leave too few holes", parts)
	}
}

func TestAFewScatteredLossesRaiseNoDoubt(t *testing.T) {
	s := quietLink(0)
	s.flow(250*ms, 4*ms, 1, 100, func(elapsed time.Duration, _ int) time.Duration {
		return []time.Duration{lostOnTheWay, 0}[min(1, elapsed%(48*ms))]
	})
	if s.InDoubt() {
		t.Error("six losses in 63 packets have")
	}
}

func TestJitterLengthensTrainsOnlyWhileABaseLayerIsShed(t *testing.T) {
	s := quietLink(units.Mbps)
	s.jitter.mean, s.holds = 12*millisecond, 300*millisecond
	usual, _ := s.shapeTrain(s.now)
	s.SetDemand(Demand{Used: units.Mbps, Full: 2 * units.Mbps, ShedBase: true})
	if longer, _ := s.shapeTrain(s.now); longer < 3*usual {
		t.Errorf("%d bytes, against %d", longer, usual)
	}
}

func TestADeepBucketIsEmptiedBeforeItIsTakenForGone(t *testing.T) {
	const capacity = 500 * units.Kbps
	s, link := quietLink(capacity), netem.NewLink(netem.Shape{Capacity: capacity, Policer: 200_000}, 1, 1)
	s.bucket = bucket{known: true, depth: 2000, fullAt: s.now}
	for range 2 * clearTails {
		s.now = max(s.now, s.NextProbe())
		s.through(link)
		if s.beat(0); s.Budget().Keep > capacity {
			t.Fatalf("the budget is %v", s.Budget())
		}
	}
}

func TestASearchUnderJitterDoesNotWearTheEstimateDown(t *testing.T) {
	const line = 2 * units.Mbps
	s := quietLink(3 * units.Mbps)
	s.jitter.mean = 8 * millisecond
	s.suspect(line)
	s.adopt(s.now, &train{outcome: spread, least: line.Times(0.8), most: line.Times(1.15)})
	if s.capacity < line.Times(0.95) || s.capacity > line {
		t.Errorf("the estimate is %v", s.capacity)
	}
}

func TestAFloodIsMeasuredFromItsFirstReport(t *testing.T) {
	const capacity = units.Mbps
	s := quietLink(0)
	for i := range uint16(60) {
		s.Sent(s.now, s.seq+i, 1200)
	}
	for i := range 10 {
		s.Arrived(s.seq+uint16(i), time.Duration(s.now)+capacity.Time(1200*(i+1)))
	}
	if s.Update(s.now.Add(100 * ms)); s.capacity < capacity.Times(0.9) || s.capacity > capacity.Times(1.02) {
		t.Errorf("the estimate is %v", s.capacity)
	}
}

func TestAFirstBurstThatAPauseHidesAndAQueueCutsOffProvesNothing(t *testing.T) {
	s := newScript()
	s.SetDemand(Demand{Used: 2 * units.Mbps, Full: 2 * units.Mbps})
	s.flow(10*ms, 10*ms, 30, 1200, func(_ time.Duration, place int) time.Duration {
		return []time.Duration{300 * ms, lostOnTheWay}[place/23]
	})
	if s.beat(290 * ms); s.access.Fast() || s.access.BurstRate() != 0 || s.PacingRate() > units.Mbps {
		t.Errorf("fast: %v; it has proved %v, and is paced at %v", s.access.Fast(), s.access.BurstRate(), s.PacingRate())
	}
}

func TestALoadThatGrowsIsHeldToWhatBurstsHaveShown(t *testing.T) {
	const capacity = 8 * units.Mbps
	s := quietLink(0)
	s.flow(100*ms, 100*ms, 30, 1200, func(_ time.Duration, place int) time.Duration { return capacity.Time(1200 * (place + 1)) })
	before := s.PacingRate()
	if s.SetDemand(Demand{Used: capacity, Full: capacity}); before != units.Unlimited || s.PacingRate() > capacity {
		t.Errorf("paced at %v, and then at %v", before, s.PacingRate())
	}
}

func TestAnIdleTrunkFindsThatItHasBecomeThin(t *testing.T) {
	s := newTrunkScript().quiet(0)
	s.trunk.Inherit(s.now.Add(-time.Minute))
	link := netem.NewLink(netem.Shape{Capacity: 600 * units.Kbps, Queue: 50 * ms}, 1, 1)
	for ends := s.now.Add(1500 * ms); s.now < ends; s.beat(ms) {
		if s.NextProbe() != mono.Never {
			s.through(link)
		}
	}
	if s.PacingRate() > 600*units.Kbps {
		t.Errorf("paced at %v", s.PacingRate())
	}
}
