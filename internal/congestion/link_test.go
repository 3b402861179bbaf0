package congestion

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	ms      = time.Millisecond
	tick    = 500 * time.Microsecond
	simZero = mono.Time(time.Hour + 11*time.Minute + 30*time.Second) // microseconds wrap 5 s later
	header  = 60
)

var (
	layerRates = [protocol.LayerCount]units.Rate{150 * units.Kbps, 500 * units.Kbps, 1500 * units.Kbps}
	layerFPS   = [protocol.LayerCount]int{15, 30, 30}
)

// setup is a sender, a path and a receiver.
type setup struct {
	mode     Mode
	wanted   []media.LayerSet // one for each source, by rank
	shape    netem.Shape
	changes  []change
	duration time.Duration
	pauses   time.Duration // mean time between pauses of each of the sender, the path and the receiver
	stops    time.Duration // the least length of a pause; the longest is four times that. Zero gives 10 to 80 ms
	other    controller
	drift    float64 // of the far clock
}

// controller is what a sender needs of an estimator.
type controller interface {
	Sent(now mono.Time, seq uint16, bytes int)
	Arrived(seq uint16, at time.Duration)
	Lost(seq uint16)
	Update(now mono.Time) bool
	Budget() Budget
	SetDemand(demand Demand)
	PacingRate() units.Rate
	Queue() time.Duration
	Probe(now mono.Time) (packets, bytes int)
}

type change struct {
	at    time.Duration
	shape netem.Shape
}

// moment is what happened in a tenth of a second.
type moment struct {
	base, baseOverflowed int // packets
	overflowed           int // of any layer
	media, padding       int // bytes
	higher, shedBase     bool
	used, full           units.Rate
	next                 units.Rate    // what the cheapest step up would need
	queue                time.Duration // the least wait in the link
	held                 time.Duration // the longest wait for the pacer
	switches             int
	paced                bool
	surveying            bool
	competing            bool // a download is sure
}

const (
	momentLength  = 100 * ms
	longestSurvey = 1500 * ms
)

type queued struct {
	at     mono.Time
	source int
	layer  protocol.Layer
	bytes  int
}

type arrival struct {
	seq int
	at  mono.Time
}

type feedback struct {
	due      mono.Time
	from     int
	arrivals []arrival
}

// pauser stops a process now and then.
type pauser struct {
	random       *rand.Rand
	every, least time.Duration
	from, to     mono.Time
}

// after is when something due at t happens. t must not fall by much.
func (p *pauser) after(t mono.Time) mono.Time {
	for p.every > 0 && t >= p.to {
		p.from = max(p.to, simZero).Add(ms + time.Duration(p.random.ExpFloat64()*float64(p.every)))
		p.to = p.from.Add(cmp.Or(p.least, 10*ms) + time.Duration(p.random.Int64N(int64(cmp.Or(3*p.least, 70*ms)))))
	}
	if t >= p.from && t < p.to {
		return p.to
	}
	return t
}

// simulation drives an estimator, Allocate and a Pacer as a relay does, on virtual time.
type simulation struct {
	setup
	random        *rand.Rand
	now           mono.Time
	forward, back *netem.Link
	sender, path  pauser
	receiver      pauser

	access    AccessEstimator
	trunk     TrunkEstimator
	control   controller // one of those, unless the setup has another
	pacer     Pacer
	demand    Demand
	wants     []Want
	nextFrame [][protocol.LayerCount]mono.Time
	keyDue    []media.LayerSet
	queues    [2][]queued // base, higher
	seq       int

	flying   []arrival
	reported int
	reports  []feedback
	moments  []moment
}

func simulate(s setup, seed uint64) *simulation {
	random := rand.New(rand.NewPCG(seed, 1))
	back := netem.Shape{Delay: s.shape.Delay, Jitter: s.shape.Jitter, Loss: s.shape.Loss}
	sim := &simulation{
		setup: s, random: random, now: simZero, seq: 65000, reported: 65000,
		forward: netem.NewLink(s.shape, seed, 1), back: netem.NewLink(back, seed, 2),
		sender: pauser{random: random, every: s.pauses, least: s.stops}, path: pauser{random: random, every: s.pauses, least: s.stops},
		receiver: pauser{random: random, every: s.pauses, least: s.stops},
		keyDue:   make([]media.LayerSet, len(s.wanted)), moments: make([]moment, s.duration/momentLength),
	}
	for rank, wanted := range s.wanted {
		var phases [protocol.LayerCount]mono.Time
		phase := simZero.Add(time.Duration(random.Int64N(int64(67 * ms))))
		for layer := range phases {
			phases[layer] = phase
		}
		sim.nextFrame = append(sim.nextFrame, phases)
		sim.wants = append(sim.wants, Want{Rank: rank, Wanted: wanted})
	}
	if sim.control = cmp.Or(s.other, controller(&sim.access)); s.mode == Trunk {
		sim.control = &sim.trunk
		sim.trunk.ProbeAtStartup()
	}
	sim.run()
	return sim
}

func (s *simulation) moment() *moment { return &s.moments[s.now.Sub(simZero)/momentLength] }

func (s *simulation) run() {
	reportEvery := map[Mode]time.Duration{Trunk: 50 * ms, LastMile: 100 * ms}[s.mode]
	for elapsed := time.Duration(0); elapsed < s.duration; elapsed += tick {
		s.now = simZero.Add(elapsed)
		if len(s.changes) > 0 && elapsed >= s.changes[0].at {
			s.forward.SetShape(s.changes[0].shape)
			s.changes = s.changes[1:]
		}
		if elapsed%(250*ms) == 0 {
			s.allocate()
		}
		if elapsed%(2*time.Second) == time.Second { // the speaker changes
			s.keyDue[0] = media.AllLayers
		}
		if elapsed%reportEvery == 0 {
			s.report()
		}
		// A pause catches the sender after it has read the clock, so its next packets leave late.
		if awake := s.sender.after(s.now); awake == s.now || s.sender.from > s.now.Add(-tick) {
			s.hear()
			s.capture()
			s.send(awake)
		}
		m := s.moment()
		m.used, m.full, m.next, m.shedBase = s.demand.Used, s.demand.Full, s.demand.Next, s.demand.ShedBase
		m.surveying = elapsed < longestSurvey && s.trunk.updated < s.trunk.basesUntil
		m.competing = m.competing || s.access.download.sure
		m.paced = m.paced || s.control.PacingRate() < units.Unlimited
	}
}

func (s *simulation) allocate() {
	for i := range s.wants {
		for layer, rate := range layerRates {
			s.wants[i].Rates[layer] = rate.Times(1.03 + 0.06*s.random.Float64())
		}
	}
	s.demand = Allocate(s.control.Budget(), s.mode, s.wants)
	s.control.SetDemand(s.demand)
	for i := range s.wants {
		if want := &s.wants[i]; want.Granted != want.Flowing {
			s.keyDue[i] |= want.Granted &^ want.Flowing
			want.Flowing = want.Granted
			s.moment().switches++
		}
	}
}

func (s *simulation) capture() {
	for source := range s.wants {
		for layer := range protocol.Layer(protocol.LayerCount) {
			period := time.Second / time.Duration(layerFPS[layer])
			for due := &s.nextFrame[source][layer]; *due <= s.now; *due = due.Add(period) {
				if !s.wants[source].Flowing.Has(layer) {
					continue
				}
				size := float64(layerRates[layer].Bytes(period)) * (0.67 + 0.6*s.random.Float64())
				if s.keyDue[source].Has(layer) {
					size *= 6
					s.keyDue[source] &^= media.Only(layer)
				}
				count := int(size)/1140 + 1
				for range count {
					queue := &s.queues[min(layer, 1)]
					*queue = append(*queue, queued{s.now, source, layer, int(size)/count + header})
				}
			}
		}
	}
}

func (s *simulation) send(leaves mono.Time) {
	m := s.moment()
	packets, bytes := s.control.Probe(s.now)
	for range packets {
		s.transmit(leaves, bytes)
		m.padding += bytes
	}
	for i := range s.queues {
		for queue := &s.queues[i]; len(*queue) > 0 && s.pacer.Ready(s.now); *queue = (*queue)[1:] {
			packet := (*queue)[0]
			if !s.wants[packet.source].Flowing.Has(packet.layer) {
				continue
			}
			overflowed := s.transmit(leaves, packet.bytes)
			if m.media += packet.bytes; overflowed {
				m.overflowed++
			}
			m.held = max(m.held, s.now.Sub(packet.at))
			if packet.layer != protocol.Low {
				m.higher = true
			} else if m.base++; overflowed {
				m.baseOverflowed++
			}
		}
	}
}

func (s *simulation) transmit(leaves mono.Time, bytes int) (overflowed bool) {
	s.control.Sent(s.now, uint16(s.seq), bytes)
	s.pacer.Spend(s.now, bytes)
	fate := s.forward.Send(leaves, bytes-netem.HeaderBytes)
	if m := s.moment(); m.media+m.padding == 0 || fate.Queued < m.queue {
		m.queue = fate.Queued
	}
	if fate.Outcome == netem.Delivered {
		s.flying = append(s.flying, arrival{s.seq, fate.At})
		if fate.Twice {
			s.flying = append(s.flying, arrival{s.seq, fate.At})
		}
	}
	s.seq++
	return fate.Outcome == netem.Overflowed
}

// report is the receiver's side. The path hands packets over once a millisecond.
func (s *simulation) report() {
	slices.SortStableFunc(s.flying, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	report := feedback{from: s.reported}
	for ; len(s.flying) > 0 && s.flying[0].at <= s.now; s.flying = s.flying[1:] {
		packet := s.flying[0]
		at := s.receiver.after(s.path.after(packet.at + mono.Time(ms) - packet.at%mono.Time(ms)))
		if at > s.now {
			break
		}
		report.arrivals = append(report.arrivals, arrival{packet.seq, at})
		s.reported = max(s.reported, packet.seq+1)
	}
	slices.SortStableFunc(report.arrivals, func(a, b arrival) int { return cmp.Compare(a.seq, b.seq) })
	if fate := s.back.Send(s.now, 100); fate.Outcome == netem.Delivered {
		report.due = fate.At
		s.reports = append(s.reports, report)
	}
}

func (s *simulation) hear() {
	for ; len(s.reports) > 0 && s.reports[0].due <= s.now; s.reports = s.reports[1:] {
		next := s.reports[0].from
		for _, packet := range s.reports[0].arrivals {
			for ; next < packet.seq; next++ {
				s.control.Lost(uint16(next))
			}
			next = max(next, packet.seq+1)
			far := 1000*time.Hour + time.Duration(float64(packet.at.Sub(simZero))*(1+s.drift))
			s.control.Arrived(uint16(packet.seq), far.Truncate(250*time.Microsecond))
		}
		if s.control.Update(s.now) {
			s.allocate()
		}
		s.pacer.SetRate(s.control.PacingRate())
		s.pacer.SetQueue(s.control.Queue())
	}
}
