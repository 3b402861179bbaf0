package shaper

import (
	"slices"
	"sync"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

const (
	// tick is the grid that deadlines are rounded up to, so that packets due together share a wake-up.
	tick = mono.Time(100 * time.Microsecond)
	// readBatch bounds how long reading one socket can keep due packets waiting.
	readBatch = 32
	// lanPoll is how often a loop looks at other hosts' sockets when their network is the LAN. A packet
	// counts as having come at the last look that found none, so any doubt is the lab's own lag.
	lanPoll = 200 * time.Microsecond
	// restingTurn is the least that a turn with packets lasts, if the shaper rests. It counts as lag.
	restingTurn = 300 * time.Microsecond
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
	uplinks  Uplinks
	inFlight delayLine
	readAt   mono.Time   // of the packets in hand
	due      []mono.Time // of the packets in the writer
	seen     []linkaudit.Crossing
	fed      []*peer // that have parcels of this loop waiting
	watched  []*peer // whose sockets this loop reads
	parcels  []byte  // the inbox before this one

	handed []linkaudit.Crossing // only collect uses it

	mutex     sync.Mutex // guards what follows
	inbox     []byte     // parcels from other hosts
	collected []linkaudit.Crossing
	lag       audit.Distribution
	lanDelay  audit.Distribution
	worstAt   mono.Time
	noTrunk   int64
}

// path is one way of a trunk, shared by all pairs of relays, or one way between two relays of a region.
type path struct {
	link    *netem.Link // nil where regions have no trunk
	trunk   int         // -1 for none
	entered mono.Time   // by its latest packet
	owner   int         // the host that shapes it
}

func newLoop(shaper *Shaper) (*loop, error) {
	waiter, err := udp.NewWaiter()
	if err != nil {
		return nil, err
	}
	return &loop{
		shaper: shaper, waiter: waiter, reader: udp.NewReader(readBatch), writer: udp.NewWriter(),
		paths: make([]*path, len(shaper.relays)*len(shaper.relays)), trunks: map[[2]int]*path{}, uplinks: Uplinks{Seed: shaper.scenario.Seed},
	}, nil
}

func (l *loop) run() {
	for rested := false; !l.shaper.stopping.Load(); {
		deadline, before := min(l.inFlight.next(), l.flushPeers()), audit.Now()
		if l.shaper.scenario.RealLAN && len(l.watched) > 0 {
			deadline = min(deadline, before.Add(lanPoll))
		}
		if rested {
			deadline = 0
		} else if deadline != mono.Never {
			deadline = audit.ToMono(deadline + tick - 1 - (deadline+tick-1)%tick)
		}
		ready, woke := l.waiter.Wait(deadline), audit.Now()
		for _, p := range l.watched {
			if !slices.Contains(ready, len(l.shaper.relays)+p.host) {
				p.emptyAt = before
			}
		}
		slices.Sort(ready)
		for _, id := range slices.Compact(ready) {
			if relays := len(l.shaper.relays); id < relays {
				l.readRelays(id)
			} else {
				l.readPeer(l.shaper.peers[id-relays])
			}
		}
		l.unpack()
		l.release()
		rested = l.shaper.rests && len(ready) > 0
		if rested {
			rest(restingTurn - audit.Now().Sub(woke))
		}
	}
}

// readRelays takes what this host's relays have sent to one relay.
func (l *loop) readRelays(to int) {
	l.shaper.eachSocket(to, func(socket *udp.Socket) {
		packets := l.reader.Read(socket)
		l.readAt = audit.Now()
		l.sendDue(l.readAt)
		for i := range packets {
			if from, known := l.shaper.byAddress[packets[i].Remote]; known {
				l.shaper.heardAt[from].Store(int64(l.readAt))
				l.enter(parcel{at: audit.FromMono(packets[i].At), from: uint16(from), to: uint16(to), packet: packets[i].Data})
			}
		}
	})
}

func (l *loop) readPeer(from *peer) {
	err := from.read(len(l.shaper.relays), func(p parcel) {
		p.at = p.at.Add(l.noteLANDelay(p, from.emptyAt))
		switch owner := l.shaper.loopInto(int(p.to)); {
		case p.shaped:
			l.deliver(p)
		case owner == l:
			l.enter(p)
		default:
			owner.post(p)
		}
	})
	if err != nil {
		l.waiter.RemoveDescriptor(from.socket)
		from.lose(from.host, err)
	}
}

// noteLANDelay returns what the hosts' own network is known to have added to a packet, if that network is its LAN.
// One that is not yet shaped is still inside its region, on the way to the host that keeps its trunk.
func (l *loop) noteLANDelay(p parcel, cameAfter mono.Time) time.Duration {
	if s := l.shaper; !s.scenario.RealLAN || p.shaped && s.relays[p.from].Region != s.relays[p.to].Region {
		return 0
	}
	delay := max(0, cameAfter.Sub(p.written))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lanDelay.AddDuration(delay)
	return delay
}

// post has the loop enter a parcel that another has read.
func (l *loop) post(p parcel) {
	l.mutex.Lock()
	l.inbox = p.append(l.inbox)
	l.mutex.Unlock()
	l.waiter.Wake()
}

func (l *loop) unpack() {
	l.mutex.Lock()
	l.parcels, l.inbox = l.inbox, l.parcels[:0]
	l.mutex.Unlock()
	for stream := l.parcels; len(stream) > 0; {
		p, size, _ := parseParcel(stream, len(l.shaper.relays)) // post wrote it
		l.enter(p)
		stream = stream[size:]
	}
}

// enter takes a packet through the model of its path, or hands it to the host that has that.
func (l *loop) enter(p parcel) {
	from, to, conditions := int(p.from), int(p.to), l.shaper.conditions.Load()
	path := l.path(from, to)
	switch {
	case path.link == nil:
		l.mutex.Lock()
		l.noTrunk++
		l.mutex.Unlock()
		return
	case path.owner != l.shaper.placement.Self:
		l.forward(path.owner, p)
		return
	case path.trunk >= 0:
		path.link.SetShape(conditions.Trunks[path.trunk])
		l.shaper.trunkBytes[from].Add(int64(len(p.packet)))
		l.shaper.trunkBytes[to].Add(int64(len(p.packet)))
	default:
		path.link.SetShape(conditions.LAN(l.shaper.scenario.LAN, from, to))
	}
	shape := path.link.Shape()
	crossing := linkaudit.Crossing{At: p.at, Arrives: p.at.Add(shape.Delay), From: p.from, To: p.to, Outcome: linkaudit.Cut}
	if shape.Loss < 1 && !conditions.Cut[[2]int{from, to}] {
		// A packet that the lab is late with joins the queue now. At its own instant it would seem to
		// wait for all that has entered since, and overflow an empty queue.
		path.entered = max(path.entered, p.at)
		p.late = path.entered.Sub(p.at)
		fate := path.link.Send(path.entered, len(p.packet))
		if path.trunk >= 0 {
			fate = l.uplinks.Pass(conditions, from, to, fate, len(p.packet))
		}
		l.carry(p, fate, &crossing)
	}
	crossing.Read(p.packet)
	if path.trunk >= 0 || crossing.Class == linkaudit.Media || crossing.Outcome == linkaudit.Cut {
		l.seen = append(l.seen, crossing)
	}
}

// carry does to a packet what its fate says, and notes it in crossing.
func (l *loop) carry(p parcel, fate netem.Fate, crossing *linkaudit.Crossing) {
	switch fate.Outcome {
	case netem.Lost:
		crossing.Outcome = linkaudit.Lost
	case netem.Overflowed:
		crossing.Outcome = linkaudit.Overflowed
	case netem.Delivered:
		crossing.Outcome, crossing.Arrives = linkaudit.Delivered, fate.At
		p.at, p.shaped = fate.At, true
		l.deliver(p)
		if fate.Twice {
			l.deliver(p)
		}
	}
}

// deliver has a packet held until it is due, on the host that it goes to.
func (l *loop) deliver(p parcel) {
	switch to := int(p.to); {
	case !l.shaper.placement.Here(to):
		l.forward(l.shaper.placement.Of(to), p)
	case p.at <= l.readAt && p.at < l.inFlight.next(): // as on most LANs, so it needs no copy
		l.send(p.from, p.to, p.packet, p.at.Add(-p.late))
	default:
		l.inFlight.add(p)
	}
}

func (l *loop) send(from, to uint16, packet []byte, due mono.Time) {
	l.writer.Send(l.shaper.sockets[from], udp.Path{Remote: l.shaper.listen[to]}, packet)
	l.due = append(l.due, due)
}

func (l *loop) sendDue(now mono.Time) {
	for l.inFlight.next() <= now {
		held := l.inFlight.take()
		l.send(held.from, held.to, held.packet(), held.due.Add(-held.late))
	}
}

func (l *loop) forward(host int, p parcel) {
	peer := l.shaper.peers[host]
	peer.queue(p)
	if !slices.Contains(l.fed, peer) {
		l.fed = append(l.fed, peer)
	}
}

// flushPeers returns when some must be flushed again.
func (l *loop) flushPeers() mono.Time {
	now, next := audit.Now(), mono.Never
	l.fed = slices.DeleteFunc(l.fed, func(p *peer) bool {
		again := p.flush(now)
		next = min(next, again)
		return again == mono.Never
	})
	return next
}

func (l *loop) path(from, to int) *path {
	s := l.shaper
	pair := from*len(s.relays) + to
	if l.paths[pair] != nil {
		return l.paths[pair]
	}
	regions := [2]int{s.relays[from].Region, s.relays[to].Region}
	found := &path{trunk: s.scenario.TrunkBetween(regions[0], regions[1])}
	found.owner = s.owner(from, found.trunk)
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
	l.sendDue(audit.Now())
	l.writer.Flush()
	sent := audit.Now()

	l.mutex.Lock()
	defer l.mutex.Unlock()
	worst := l.lag.Max
	for _, due := range l.due {
		l.lag.AddDuration(sent.Sub(due))
	}
	if l.lag.Max > worst {
		l.worstAt = sent
	}
	l.collected = append(l.collected, l.seen...)
	l.due, l.seen = l.due[:0], l.seen[:0]
}

func (l *loop) collect(crossings []linkaudit.Crossing) []linkaudit.Crossing {
	l.mutex.Lock()
	l.collected, l.handed = l.handed[:0], l.collected
	l.mutex.Unlock()
	return append(crossings, l.handed...) // which may wait for the collector, and the loop must not
}

func (l *loop) addHealth(health *Health) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	health.Merge(&Health{Lag: l.lag, LANDelay: l.lanDelay, WorstAt: l.worstAt, NoTrunk: l.noTrunk})
}

func (l *loop) reset() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.collected, l.lag, l.lanDelay, l.noTrunk = nil, audit.Distribution{}, audit.Distribution{}, 0
}
