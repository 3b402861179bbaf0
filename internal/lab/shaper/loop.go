package shaper

import (
	"sync"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/netem"
	"trunkline/internal/mono"
	"trunkline/internal/udp"
)

const (
	// tick is the grid that deadlines are rounded up to, so that packets due together share a wake-up.
	tick = mono.Time(100 * time.Microsecond)
	// readBatch bounds how long reading one socket can keep due packets waiting.
	readBatch = 32
)

// loop receives for some regions, and owns the paths into them. A packet enters its path at the
// kernel's receive time, so a late read costs nothing on a path that has some delay.
type loop struct {
	shaper *Shaper
	waiter *udp.Waiter
	reader *udp.Reader
	writer *udp.Writer

	paths    []*path // by pair of relays, made at first use
	trunks   map[[2]int]*path
	inFlight delayLine
	due      []mono.Time // of the packets in the writer
	seen     []linkaudit.Crossing

	mutex     sync.Mutex // guards what follows
	collected []linkaudit.Crossing
	lag       audit.Distribution
	noTrunk   int64
}

// path is one way of a trunk, shared by all pairs of relays, or one way between two relays of a region.
type path struct {
	link  *netem.Link // nil where regions have no trunk
	trunk int         // -1 for none
}

func newLoop(shaper *Shaper) (*loop, error) {
	waiter, err := udp.NewWaiter()
	if err != nil {
		return nil, err
	}
	return &loop{
		shaper: shaper, waiter: waiter, reader: udp.NewReader(readBatch), writer: udp.NewWriter(),
		paths: make([]*path, len(shaper.relays)*len(shaper.relays)), trunks: map[[2]int]*path{},
	}, nil
}

func (l *loop) run() {
	for !l.shaper.stopping.Load() {
		deadline := l.inFlight.next()
		if deadline != mono.Never {
			deadline += tick - 1 - (deadline+tick-1)%tick
		}
		for _, to := range l.waiter.Wait(deadline) {
			conditions := l.shaper.conditions.Load()
			packets := l.reader.Read(l.shaper.sockets[to])
			for i := range packets {
				l.receive(&packets[i], to, conditions)
			}
		}
		l.release()
	}
}

func (l *loop) receive(packet *udp.Packet, to int, conditions *Conditions) {
	from, known := l.shaper.byAddress[packet.Remote]
	if !known {
		return
	}
	path := l.path(from, to)
	if path.link == nil {
		l.mutex.Lock()
		l.noTrunk++
		l.mutex.Unlock()
		return
	}
	if path.trunk >= 0 {
		path.link.SetShape(conditions.Trunks[path.trunk])
		l.shaper.trunkBytes[from].Add(int64(len(packet.Data)))
		l.shaper.trunkBytes[to].Add(int64(len(packet.Data)))
	}
	shape := path.link.Shape()
	crossing := linkaudit.Crossing{At: audit.FromMono(packet.At), From: uint16(from), To: uint16(to), Outcome: linkaudit.Cut}
	crossing.Arrives = crossing.At.Add(shape.Delay)
	if shape.Loss < 1 && !conditions.Cut[[2]int{from, to}] {
		l.carry(packet, path.link.Send(packet.At, len(packet.Data)), &crossing)
	}
	if crossing.Read(packet.Data); path.trunk >= 0 || crossing.Class == linkaudit.Media || crossing.Outcome == linkaudit.Cut {
		l.seen = append(l.seen, crossing)
	}
}

// carry does to a packet what its fate says, and notes it in crossing.
func (l *loop) carry(packet *udp.Packet, fate netem.Fate, crossing *linkaudit.Crossing) {
	switch fate.Outcome {
	case netem.Lost:
		crossing.Outcome = linkaudit.Lost
	case netem.Overflowed:
		crossing.Outcome = linkaudit.Overflowed
	case netem.Delivered:
		crossing.Outcome, crossing.Arrives = linkaudit.Delivered, audit.FromMono(fate.At)
		l.inFlight.add(fate.At, crossing.From, crossing.To, packet.Data)
		if fate.Twice {
			l.inFlight.add(fate.At, crossing.From, crossing.To, packet.Data)
		}
	}
}

func (l *loop) path(from, to int) *path {
	s := l.shaper
	pair := from*len(s.relays) + to
	if l.paths[pair] != nil {
		return l.paths[pair]
	}
	regions := [2]int{s.relays[from].Region, s.relays[to].Region}
	found := &path{trunk: s.scenario.TrunkBetween(regions[0], regions[1])}
	switch {
	case regions[0] == regions[1]:
		found.link = netem.NewLink(s.scenario.LAN, s.scenario.Seed, uint64(pair))
	case l.trunks[regions] != nil:
		found = l.trunks[regions]
	case found.trunk >= 0:
		stream := len(l.paths) + regions[0]*len(s.scenario.Regions) + regions[1]
		found.link = netem.NewLink(netem.Shape{}, s.scenario.Seed, uint64(stream))
		l.trunks[regions] = found
	}
	l.paths[pair] = found
	return found
}

// release sends what is due, and publishes what the loop has seen.
func (l *loop) release() {
	for now := mono.Now(); l.inFlight.next() <= now; {
		held := l.inFlight.take()
		l.writer.Send(l.shaper.sockets[held.from], udp.Path{Remote: l.shaper.listen[held.to]}, held.packet())
		l.due = append(l.due, held.due)
	}
	l.writer.Flush()
	sent := mono.Now()

	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, due := range l.due {
		l.lag.AddDuration(sent.Sub(due))
	}
	l.collected = append(l.collected, l.seen...)
	l.due, l.seen = l.due[:0], l.seen[:0]
}

func (l *loop) collect(crossings []linkaudit.Crossing) []linkaudit.Crossing {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	crossings = append(crossings, l.collected...)
	l.collected = l.collected[:0]
	return crossings
}

func (l *loop) addHealth(health *Health) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	health.Lag.Merge(&l.lag)
	health.NoTrunk += l.noTrunk
}

func (l *loop) reset() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.collected, l.lag, l.noTrunk = nil, audit.Distribution{}, 0
}
