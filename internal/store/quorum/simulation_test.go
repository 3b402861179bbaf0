package quorum

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first simulation to run")
	seedCount = flag.Uint64("seeds", 36, "how many simulations to run")
)

var shapes = [][]int{{3}, {5}, {6}, {4}, {1, 1, 1}, {2, 3}, {3, 1, 2}, {2}, {1}}

const (
	stormLength = 30 * time.Second
	clientCount = 4
	answerLimit = 2500 * time.Millisecond
)

// simulation is a world with random faults, and clients that record what they see.
type simulation struct {
	*world
	storm
	storming bool
	whole    map[*relay]bool                     // see loseDisk
	sources  map[*relay]map[cluster.RelayID]bool // as on its disk
	sessions []*session
	counter  int // for values and for the order of calls
	backups  map[*relay][][][]byte
	lostDisk *relay // until it has recovered, no other disk is lost
	late     error
}

type session struct {
	key     Key
	cell    Cell
	holders []*hold // the last is the client's; it goes on using some of the others, to test fencing
	calls   []*call
	doomed  bool // see loseDisk
}

type hold struct {
	relay   *relay
	node    *Node
	holder  *Holder
	counter uint32
}

var ignore = Events{Found: func(Value) {}, Fenced: func(error) {}, Lost: func() {}}

func (s *simulation) next() int {
	s.counter++
	return s.counter
}

func (s *simulation) anyRelay() *relay { return s.relays[s.random.IntN(len(s.relays))] }

// begin records a call, and returns the callback that completes it.
func (s *simulation) begin(se *session, h *hold, verb verb) (*call, Done) {
	c := &call{verb: verb, counter: h.counter, began: s.next(), beganAt: s.now}
	se.calls = append(se.calls, c)
	s.after(answerLimit, func() {
		if c.done == 0 && h.relay.node == h.node && h.relay.pausedUntil < c.beganAt {
			s.late = fmt.Errorf("a call at %v had no answer in time", c.beganAt)
		}
	})
	return c, func(value Value, err error) {
		if c.done != 0 {
			s.t.Fatal("a call was answered twice")
		}
		if c.done, c.err = s.next(), err; verb == read && err == nil {
			c.value, _ = strconv.Atoi(strings.TrimSpace(string(value.Data)))
		}
	}
}

// valueFor numbers a write. Some values need several packets.
func (s *simulation) valueFor(c *call) Value {
	width := 40
	if c.value = s.next(); s.chance(0.03) {
		width = s.random.IntN(MaxValue + 1)
	}
	return Value{Data: fmt.Appendf(nil, "%*d", width, c.value)}
}

func (s *simulation) awake(r *relay) bool { return r.node != nil && r.pausedUntil <= s.now }

func (s *simulation) create(r *relay) *session {
	h := &hold{relay: r, node: r.node, counter: 1}
	se := &session{key: s.newKey(), cell: r.node.Cell(), holders: []*hold{h}}
	s.sessions = append(s.sessions, se)
	s.on(r, r.node, func(now mono.Time) {
		c, done := s.begin(se, h, write)
		value := s.valueFor(c)
		h.holder = h.node.Create(now, se.key, se.cell, value, s.eventsOf(se, h))
		h.node.Write(now, h.holder, value, done)
	})
	return se
}

func (s *simulation) resume(se *session, r *relay) *call {
	last := se.holders[len(se.holders)-1]
	h := &hold{relay: r, node: r.node, counter: last.counter + 1}
	if s.givenUp && s.storming {
		for range s.random.IntN(3) {
			s.giveUp(se, h.counter)
		}
	} else if s.storming && last.counter > 1 && se.cell.size > 2 && s.chance(0.2) {
		h.counter-- // the last Answer never reached the client
	}
	if se.cell.size == 2 || s.chance(0.6) {
		s.detach(last)
	}
	se.holders = append(se.holders, h)
	c, done := s.begin(se, h, read)
	s.on(r, r.node, func(now mono.Time) {
		h.holder = h.node.Resume(now, se.key, se.cell, h.counter, s.eventsOf(se, h), done)
	})
	if s.givenUp {
		s.after(s.upTo(time.Second), func() { s.on(r, h.node, func(now mono.Time) { h.node.InUse(now, h.holder) }) })
	} else if s.chance(0.7) { // even if the token is then used again
		s.on(r, r.node, func(now mono.Time) { h.node.InUse(now, h.holder) })
	}
	return c
}

func (s *simulation) detach(h *hold) {
	s.on(h.relay, h.node, func(mono.Time) { h.node.Detach(h.holder) })
}

func (s *simulation) use(se *session, h *hold, verb verb) {
	s.on(h.relay, h.node, func(now mono.Time) {
		if h.holder.closed != nil || s.removal && h.holder.Lost() { // which would go on in a copy
			return
		}
		switch c, done := s.begin(se, h, verb); verb {
		case write:
			h.node.Write(now, h.holder, s.valueFor(c), done)
		case read:
			h.node.Recall(now, h.holder, done)
		case end:
			h.node.End(now, h.holder, done)
		}
	})
}

// client makes one random move with its session, which may be nil, and schedules the next.
func (s *simulation) client(se *session) {
	if !s.storming {
		return
	}
	switch r, dice := s.anyRelay(), s.random.IntN(100); {
	case !s.awake(r):
	case se == nil || dice < 2:
		se = s.create(r)
	case dice < 3:
		s.use(se, se.holders[len(se.holders)-1], end)
	case dice < 20:
		s.resume(se, r)
	case dice < 30 && se.cell.size != 2:
		s.use(se, se.holders[max(0, len(se.holders)-2-s.random.IntN(2))], verb(s.random.IntN(2)))
	case dice < 40:
		s.use(se, se.holders[len(se.holders)-1], read)
	default:
		s.use(se, se.holders[len(se.holders)-1], write)
	}
	s.after(s.upTo(400*time.Millisecond), func() { s.client(se) })
}

// fault does one random harm, and schedules its end and the next.
func (s *simulation) fault() {
	if !s.storming {
		return
	}
	r, length := s.anyRelay(), s.upTo(3*time.Second)
	s.backups[r] = append(s.backups[r], r.disk)
	switch s.random.IntN(12) {
	case 0, 1, 2, 3:
		s.crashFor(r, length/time.Duration(1+s.random.IntN(2)*200))
	case 4:
		for _, r := range s.relays {
			s.crashFor(r, s.upTo(length/4))
		}
	case 5:
		r.pausedUntil = max(r.pausedUntil, s.now+length)
	case 6:
		r.diskFull = true
		s.after(length, func() { r.diskFull = false })
	case 7:
		r.diskDelay = s.upTo(300 * time.Millisecond)
		s.after(length, func() { r.diskDelay = 2 * time.Millisecond })
	case 8, 9:
		s.isolate(r, s.anyRelay())
	case 10:
		other := s.anyRelay()
		s.cut = func(from, to *relay) bool { return from == r || to == other }
	default:
		s.cut = nil
	}
	s.after(s.upTo(2*time.Second), s.fault)
}

func (s *simulation) crashFor(r *relay, length time.Duration) {
	if r.node == nil {
		return
	}
	if lost := s.lostDisk; lost != nil && lost.node != nil && lost.node.Recovered() {
		s.lostDisk = nil
	}
	s.noteRecoveries()
	s.crash(r)
	if (s.lostDisk == nil || s.lostDisk == r) && len(s.relays) > 1 && !s.disasters && s.chance(0.6) {
		disks := append(slices.Clip(s.backups[r]), nil, nil)
		s.lostDisk, r.disk = r, disks[s.random.IntN(len(disks))]
		s.loseDisk(r)
	}
	s.after(length, func() { s.start(r) })
}

// simulate runs a storm and its aftermath, and returns the first broken promise.
func simulate(t testing.TB, seed uint64, sabotage func(*Node)) (*simulation, error) {
	return simulateStorm(t, seed, storm{sabotage: sabotage})
}

func simulateStorm(t testing.TB, seed uint64, kind storm) (*simulation, error) {
	s := &simulation{storm: kind, whole: map[*relay]bool{}, sources: map[*relay]map[cluster.RelayID]bool{}, world: newWorld(t, seed, shapes[seed%uint64(len(shapes))]...), storming: true, backups: map[*relay][][][]byte{}}
	s.world.sabotage, s.jitter, s.trunkDelay = kind.sabotage, s.upTo(20*time.Millisecond), s.upTo(250*time.Millisecond)
	s.loss, s.duplication, s.stragglers = s.random.Float64()/5, s.random.Float64()/10, s.random.Float64()/20
	for _, r := range s.relays {
		s.after(s.upTo(time.Second), func() { s.start(r) })
	}
	for range clientCount {
		s.client(nil)
	}
	s.after(time.Second, s.fault)
	s.watchRecoveries()
	if s.disasters {
		s.after(s.upTo(10*time.Second), s.disaster)
	}
	if s.routed = s.outages; s.outages {
		s.after(s.upTo(10*time.Second), s.outage)
	}
	if s.removal {
		s.scheduleRemoval()
	}
	s.run(stormLength)

	s.storming, s.cut, s.loss, s.stragglers = false, nil, 0, 0
	s.run(10 * time.Second)
	err := s.resumeAll(func(c *call) bool { return c.acknowledged() || errors.Is(c.err, ErrEnded) || s.removal && c.done != 0 })
	for _, se := range s.sessions {
		if se.cell.size == 2 {
			err = errors.Join(err, checkPairs(se.calls, survives))
		} else {
			err = errors.Join(err, checkLinearizable(se.calls), checkPairs(se.calls, fenced))
		}
	}
	if err = errors.Join(err, s.late); err != nil || s.removal {
		return s, err
	}
	return s, s.aftermath()
}

func (s *simulation) resumeAll(good func(*call) bool) error {
	var calls []*call
	for _, se := range s.sessions {
		calls = append(calls, s.resume(se, s.anyRelay()))
	}
	s.run(answerLimit)
	for _, c := range calls {
		if !good(c) {
			return errors.Join(fmt.Errorf("in the calm at %v, a resume went wrong with value %d", c.beganAt, c.value), c.err)
		}
	}
	return nil
}

// aftermath lets everybody go. All must be forgotten, and an old disk must bring nothing back.
func (s *simulation) aftermath() error {
	victim := s.anyRelay()
	backup := victim.disk
	for _, se := range s.sessions {
		if s.chance(0.5) {
			s.use(se, se.holders[len(se.holders)-1], end)
		}
		for _, h := range se.holders {
			s.detach(h)
		}
	}
	s.run(Lease + Retention + 2*sweepInterval)
	for _, r := range s.relays {
		if held, stored := r.node.Size(); held+stored+len(r.node.active) > 0 || r.savedRecords() > 0 {
			return fmt.Errorf("%s still has %d holders, %d records and %d commits", r.Name, held, stored, len(r.disk))
		}
		if size := len(slices.Concat(r.disk...)); size > 8+(len(s.sessions)+3)*blockSize { // each key has a block here, and there are three other notes
			return fmt.Errorf("%s still has %d bytes for %d sessions", r.Name, size, len(s.sessions))
		}
	}
	if len(s.relays) > 1 {
		s.restart(victim, backup)
		s.run(2 * time.Second)
	}
	return s.resumeAll(func(c *call) bool { return errors.Is(c.err, ErrEnded) })
}

// savedRecords counts what is on the disk, but for notes.
func (r *relay) savedRecords() (count int) {
	for _, commit := range r.disk {
		data := pack.NewReader(commit)
		for data.Uint(); data.More(); {
			if rec := readRecord(&data); !rec.entry.isNote() {
				count++
			}
		}
	}
	return count
}

func TestSimulation(t *testing.T) {
	t.Parallel()
	calls, acknowledged := 0, 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		s, err := simulate(t, seed, nil)
		if err != nil {
			t.Errorf("-seed %d -seeds 1: %v", seed, err)
		}
		for _, se := range s.sessions {
			for _, c := range se.calls {
				if calls++; c.acknowledged() {
					acknowledged++
				}
			}
		}
	}
	t.Logf("%d calls, %d acknowledged", calls, acknowledged)
	if acknowledged == 0 {
		t.Error("nothing was acknowledged, so nothing was checked")
	}
}

func TestSimulationReplays(t *testing.T) {
	t.Parallel()
	first, _ := simulate(t, 2, nil)
	second, _ := simulate(t, 2, nil)
	if first.serial != second.serial || first.random.Uint64() != second.random.Uint64() {
		t.Error("one seed gave two runs")
	}
}

func TestSimulationCatchesSabotage(t *testing.T) {
	for name, sabotage := range map[string]func(*Node){
		"no quorum":               func(n *Node) { n.votesNeeded = func(*Cell) int { return 1 } },
		"counts before its merge": func(n *Node) { n.sourcesNeeded = func(*Cell) int { return 0 } },
		"no recovery merge": func(n *Node) {
			for _, p := range n.peers.all {
				p.merge = &merge{}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(200) {
				if _, err := simulate(t, seed, sabotage); err != nil && strings.Contains(err.Error(), "not linearizable") {
					t.Logf("caught by seed %d", seed)
					return
				}
			}
			t.Error("every history passed")
		})
	}
}
