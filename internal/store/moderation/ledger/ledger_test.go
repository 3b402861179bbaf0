package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

const (
	step     = 5 * time.Millisecond
	syncTime = 10 * time.Millisecond
	someDay  = Date(1_800_000_000_000)
)

// world is regions in a chain, 40 ms apart, on a network that loses and reorders.
type world struct {
	t      *testing.T
	random *rand.Rand
	layout *cluster.Layout
	relays []*relay
	now    mono.Time
	events []event
	loss   float64
	sent   int // bytes
	across int // datagrams from one region to another
}

type event struct {
	at mono.Time
	do func()
}

type relay struct {
	cluster.Relay
	node       *Node // nil while it is down
	disk       [][]byte
	cut, full  bool
	copied     bool // its disk is a backup
	clockAhead Date
	lag        time.Duration // of what it sends to other regions
	changes    []Ruling      // what Changed has told of
}

func newWorld(t *testing.T, seed uint64, regions, size int) *world {
	w := &world{t: t, random: rand.New(rand.NewPCG(seed, 0)), layout: &cluster.Layout{}, now: 1, loss: 0.02}
	for region := range regions {
		w.layout.Regions = append(w.layout.Regions, cluster.Region{})
		for range size {
			member := cluster.Relay{ID: cluster.RelayID(len(w.relays) + 1), Name: fmt.Sprint("relay-", len(w.relays)), Region: region}
			w.layout.Regions[region].Relays, w.relays = append(w.layout.Regions[region].Relays, member), append(w.relays, &relay{Relay: member})
		}
		if region > 0 {
			w.layout.Trunks = append(w.layout.Trunks, cluster.Trunk{Between: [2]int{region - 1, region}})
		}
	}
	for _, r := range w.relays {
		w.start(r)
	}
	return w
}

func (w *world) start(r *relay) {
	var node *Node
	past := Kept
	if r.copied {
		past = Lost
	} else if len(r.disk) == 0 {
		past = Blank
	}
	node, err := New(Config{
		Past:   past,
		Layout: w.layout, Self: r.ID, Random: w.random, Changed: func(ruling Ruling) { r.changes = append(r.changes, ruling) }, Fetched: func() {},
		Date: func(now mono.Time) Date { return someDay + r.clockAhead + Date(time.Duration(now).Milliseconds()) },
		Send: func(to cluster.RelayID, packet []byte) { w.send(r, w.relays[to-1], packet) },
		Discard: func(error) bool {
			r.disk = nil
			return true
		},
		Save: func(commit quorum.Commit) {
			w.after(syncTime, func() {
				switch {
				case r.node != node:
				case r.full:
					node.Saved(w.now, errors.New("the disk is full"))
				default:
					if commit.Snapshot {
						r.disk, r.copied = nil, false
					}
					r.disk = append(r.disk, commit.Data)
					node.Saved(w.now, nil)
				}
			})
		},
	}, r.disk)
	if r.node = node; err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) send(from, to *relay, packet []byte) {
	if w.sent += len(packet); len(packet) > quorum.MaxPacket {
		w.t.Fatalf("a datagram of %d bytes", len(packet))
	}
	var lag time.Duration
	if from.Region != to.Region {
		w.across++
		lag = from.lag
	}
	if from.cut || to.cut || w.random.Float64() < w.loss {
		return
	}
	w.after(lag+time.Duration(40*max(from.Region-to.Region, to.Region-from.Region)+w.random.IntN(8))*time.Millisecond, func() {
		if to.node != nil {
			if err := to.node.Receive(w.now, from.ID, packet); err != nil {
				w.t.Fatal(err)
			}
		}
	})
}

func (w *world) after(delay time.Duration, do func()) {
	w.events = append(w.events, event{w.now.Add(delay), do})
}

// until runs for at most limit, and returns how long done took to be true, or -1.
func (w *world) until(limit time.Duration, done func() bool) time.Duration {
	for began := w.now; w.now.Sub(began) <= limit; w.now = w.now.Add(step) {
		if done() {
			return w.now.Sub(began)
		}
		events := w.events
		w.events = nil
		for _, e := range events {
			if e.at <= w.now {
				e.do()
			} else {
				w.events = append(w.events, e)
			}
		}
		for _, r := range w.relays {
			if r.node != nil {
				r.node.Poll(w.now)
			}
		}
	}
	return -1
}

func (w *world) within(limit time.Duration, what string, done func() bool) {
	w.t.Helper()
	took := w.until(limit, done)
	if took < 0 {
		w.t.Fatalf("%s took over %v", what, limit)
	}
	w.t.Logf("%s: %v", what, took)
}

func (w *world) wait(span time.Duration) { w.until(span, func() bool { return false }) }

func removal(who any) Question { return Question{"all-hands", fmt.Sprint(who), Removed} }

func (w *world) rule(r *relay, question Question, yes bool) error {
	w.t.Helper()
	return w.write(r, Write{Question: question, Yes: yes})
}

func (w *world) write(r *relay, write Write) (outcome error) {
	w.t.Helper()
	answered := false
	done, err := func(_ []string, err error) { answered, outcome = true, err }, error(nil)
	if write.Topic == Ended {
		err = w.end(r, write, done)
	} else {
		_, err = r.node.Write(w.now, write, done)
	}
	if err != nil {
		return err
	}
	if w.until(quorum.Timeout+2*quickRepeat, func() bool { return answered }) < 0 {
		w.t.Fatal("a ruling had no answer")
	}
	return outcome
}

// end and put issue a draft at once, as a relay does while the log is idle.
func (w *world) end(r *relay, write Write, done func([]string, error)) error {
	d, err := r.node.DraftEnding(w.now, write, 0, 0)
	if err == nil {
		r.node.Spread(w.now, r.node.ToIssue(write, d), done)
	}
	return err
}

func (w *world) put(r *relay, write Write, text string, done func([]string, error)) error {
	write.Value = r.node.NameDocument(write.Stamp, []byte(text))
	d, err := r.node.DraftDocument(w.now, write, []byte(text))
	if err == nil {
		r.node.Spread(w.now, r.node.ToIssue(write, d), done)
	}
	return err
}

func (w *world) allSay(question Question, yes bool) func() bool {
	return func() bool {
		return !slices.ContainsFunc(w.relays, func(r *relay) bool { return r.node != nil && !r.cut && r.node.Lookup(question).Yes != yes })
	}
}

func TestAnAcknowledgedRulingIsEverywhereInReach(t *testing.T) {
	w := newWorld(t, 1, 4, 12)
	w.wait(2 * time.Second)
	before := w.sent
	w.wait(10 * time.Second)
	t.Logf("idle: %d bytes a second for each relay", (w.sent-before)/10/len(w.relays))
	for i, absent := range []*relay{{}, w.relays[30]} {
		absent.cut = true
		began := w.now
		if err := w.rule(w.relays[0], removal(i), true); err != nil || !w.allSay(removal(i), true)() {
			t.Errorf("acknowledged with %v, and not on every relay", err)
		}
		if got := w.relays[0].node.Unreached(removal(i)); len(got) != i || i == 1 && got[0] != absent.Name {
			t.Errorf("with %d out of reach, the host is told of %v", i, got)
		}
		t.Logf("acknowledged with %d out of reach: %v", i, w.now.Sub(began))
	}
	w.relays[30].cut = false
	w.within(time.Second, "reaching a relay that is back", w.allSay(removal(1), true))
	w.within(2*time.Second, "knowing that", func() bool { return w.relays[0].node.Unreached(removal(1)) == nil })
}

func TestARulingOutlivesItsIssuer(t *testing.T) {
	w := newWorld(t, 2, 4, 12)
	w.within(time.Second, "the first start", w.allCurrent)
	w.within(10*time.Second, "handing over", w.handedOver)
	for _, r := range w.relays[12:] {
		r.node.Use(w.now, "all-hands", +1)
		w.within(time.Second, "fetching the meeting", func() bool { return r.node.Knows(w.now, "all-hands") })
		r.cut = true
	}
	if err := w.rule(w.relays[0], removal("ada"), true); err != nil {
		t.Fatal(err)
	}
	w.relays[0].node = nil
	for _, r := range w.relays {
		r.cut = false
	}
	w.within(10*time.Second, "gossip alone, to 36 relays", w.allSay(removal("ada"), true))
}

func TestOnlyDisksCountTowardsAMajority(t *testing.T) {
	w := newWorld(t, 3, 1, 3)
	w.within(time.Second, "the first start", w.allCurrent)
	w.relays[1].full, w.relays[2].cut = true, true
	if err := w.rule(w.relays[0], removal("ada"), true); !errors.Is(err, ErrNoQuorum) {
		t.Errorf("with one disk of three: %v", err)
	}
	w.relays[1].full = false
	if err := w.rule(w.relays[0], removal("ada"), true); err != nil {
		t.Errorf("with two disks of three: %v", err)
	}
}

func TestAnEmptyDiskIsFilledBeforeItsRelayIsCurrent(t *testing.T) {
	const count = 3000
	w := newWorld(t, 4, 1, 3)
	for i := range count {
		for _, r := range w.relays[1:] {
			r.node.learn(Ruling{Question: removal(i), Yes: true, At: someDay + Date(i/7)})
		}
	}
	w.start(w.relays[0])
	w.within(10*time.Second, "fetching 3,000 rulings", w.relays[0].node.Current)
	if got := len(w.relays[0].node.table.lines); got != count {
		t.Errorf("current with %d rulings of %d", got, count)
	}
}

func TestALaterRulingWinsWhateverTheClocks(t *testing.T) {
	w := newWorld(t, 5, 1, 3)
	w.relays[0].clockAhead = Date(time.Hour.Milliseconds())
	if err := errors.Join(w.rule(w.relays[0], removal("ada"), false), w.rule(w.relays[1], removal("ada"), true)); err != nil || !w.allSay(removal("ada"), true)() {
		t.Errorf("a removal lost to the readmission before it; %v", err)
	}
	w.now = w.now.Add(88 * 24 * time.Hour)
	for days, kept := range []bool{89: true, 90: true, 92: false}[89:] {
		w.now = w.now.Add(24 * time.Hour)
		if w.wait(2 * time.Second); !w.allSay(removal("ada"), kept)() {
			t.Errorf("after %d days, kept is not %v", 89+days, kept)
		}
	}
}

// Each round has rulings under faults. Then every relay crashes at the last acknowledgement, and one disk is lost.
func TestNoAcknowledgedRulingIsLost(t *testing.T) {
	for seed := range uint64(30) {
		w := newWorld(t, seed, 3, 3)
		w.loss = 0.1
		pick := func() *relay { return w.relays[w.random.IntN(len(w.relays))] }
		var safe []Question
		for round := range 4 {
			for i := range 4 {
				pick().cut, pick().full = true, true
				if question := removal(round*10 + i); w.rule(pick(), question, true) == nil {
					safe = append(safe, question)
				}
			}
			pick().disk = nil
			for _, r := range w.relays {
				r.cut, r.full = false, false
				w.start(r)
			}
			if w.until(20*time.Second, func() bool {
				return !slices.ContainsFunc(safe, func(q Question) bool { return !w.allSay(q, true)() })
			}) < 0 {
				t.Fatalf("seed %d, round %d: a ruling was lost", seed, round)
			}
			w.wait(time.Second)
		}
		if len(safe) == 0 {
			t.Errorf("seed %d acknowledged nothing", seed)
		}
	}
}

func FuzzReceive(f *testing.F) {
	for _, golden := range goldens {
		f.Add(golden.message.encode())
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		w := newWorld(t, 0, 1, 2)
		_ = w.relays[0].node.Receive(w.now, 2, packet)
		w.wait(100 * time.Millisecond)
		w.start(w.relays[0]) // what it saved must load
	})
}

func TestComparingTablesLoadsTrunksNoMoreInLargerRegions(t *testing.T) {
	across := func(size int) int {
		w := newWorld(t, 1, 3, size)
		w.until(2*time.Second, func() bool { return false })
		w.across = 0
		w.until(30*time.Second, func() bool { return false })
		return w.across
	}
	if small, large := across(farGossips), across(25); small == 0 || large < small/2 || large > small*3/2 {
		t.Errorf("%d datagrams crossed with small regions, and %d with large ones", small, large)
	}
}
