package quorum

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/lab/agenda"
	"trunkline/internal/sys/mono"
)

// world runs nodes on virtual time, over a network and disks that misbehave as told.
type world struct {
	t      testing.TB
	random *rand.Rand
	layout *cluster.Layout
	relays []*relay
	now    time.Duration
	events agenda.Agenda[func()]
	serial int

	delay, jitter, trunkDelay time.Duration // one way
	loss, duplication         float64
	stragglers                float64 // share of packets that are held up for seconds
	cut                       func(from, to *relay) bool
	routed                    bool // relays know to which others a path leads
	sabotage                  func(*Node)
	packets, commits          int
}

type relay struct {
	cluster.Relay
	node        *Node // nil while down
	disk        [][]byte
	unsynced    *Commit
	file        *cluster.Layout // if it is not the world's
	diskDelay   time.Duration
	diskFull    bool
	pausedUntil time.Duration
	pollAt      time.Duration
	clockZero   mono.Time // every start has its own, as after any jump of the machine's clock
}

// chain lays out regions of these sizes, each joined to the next.
func chain(sizes ...int) *cluster.Layout {
	layout := &cluster.Layout{Epoch: 1}
	for i, size := range sizes {
		region := cluster.Region{Name: fmt.Sprint("region", i)}
		for j := range size {
			name := fmt.Sprint(region.Name, "-", j+1)
			region.Relays = append(region.Relays, cluster.Relay{ID: cluster.IDOf(name), Name: name, Region: i})
		}
		layout.Regions = append(layout.Regions, region)
		if i > 0 {
			layout.Trunks = append(layout.Trunks, cluster.Trunk{Between: [2]int{i - 1, i}})
		}
	}
	return layout
}

// newWorld makes a calm world whose relays are all down.
func newWorld(t testing.TB, seed uint64, sizes ...int) *world {
	w := &world{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), layout: chain(sizes...),
		delay: 100 * time.Microsecond, trunkDelay: 30 * time.Millisecond,
	}
	for _, member := range w.layout.Relays() {
		w.relays = append(w.relays, &relay{Relay: member, diskDelay: 2 * time.Millisecond})
	}
	return w
}

// runningWorld makes a calm world that has finished starting.
func runningWorld(t testing.TB, sizes ...int) *world {
	w := newWorld(t, 1, sizes...)
	for _, r := range w.relays {
		w.start(r)
	}
	w.run(time.Second)
	return w
}

func (w *world) upTo(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func (w *world) chance(p float64) bool { return w.random.Float64() < p }

func (w *world) after(d time.Duration, run func()) {
	w.serial++
	w.events.Add(mono.Time(w.now+d), run)
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for w.events.Next() <= mono.Time(end) {
		w.now = time.Duration(w.events.Next())
		w.events.Take()()
	}
	w.now = end
}

// on runs a step in one of a relay's processes once it is awake, unless it has died.
func (w *world) on(r *relay, node *Node, step func(now mono.Time)) {
	if node == nil || r.node != node {
		return
	}
	if w.now < r.pausedUntil {
		w.after(r.pausedUntil-w.now, func() { w.on(r, node, step) })
		return
	}
	now := r.clockZero.Add(w.now)
	step(now)
	if at := max(node.Poll(now).Sub(r.clockZero), w.now); r.pollAt <= w.now || at < r.pollAt {
		r.pollAt = at
		w.after(at-w.now, func() {
			if r.pollAt == at {
				w.on(r, node, func(mono.Time) {})
			}
		})
	}
}

func (w *world) start(r *relay) {
	r.clockZero, r.pausedUntil, r.pollAt = mono.Time(time.Hour+w.upTo(1000*time.Hour)), 0, 0
	node, err := New(r.clockZero.Add(w.now), Config{
		Layout: cmp.Or(r.file, w.layout), Self: r.ID, Random: w.random,
		Send:    func(to cluster.RelayID, packet []byte) { w.send(r, to, slices.Clone(packet)) },
		Save:    func(commit Commit) { w.save(r, commit) },
		Reaches: func(id cluster.RelayID) bool { return !w.routed || w.links(r, w.relay(id)) && w.relay(id).node != nil },
	}, r.disk)
	if err != nil {
		w.t.Fatal(err)
	}
	if r.node = node; w.sabotage != nil {
		w.sabotage(node)
	}
	w.on(r, node, func(mono.Time) {})
}

// crash kills a relay. A commit that was not synced may or may not have reached the disk.
func (w *world) crash(r *relay) {
	if r.unsynced != nil && w.chance(0.3) {
		r.write(r.unsynced)
	}
	r.node, r.unsynced = nil, nil
}

func (w *world) restart(r *relay, disk [][]byte) {
	w.crash(r)
	r.disk = disk
	w.start(r)
}

func (r *relay) write(commit *Commit) {
	if commit.Snapshot {
		r.disk = nil
	}
	r.disk = append(slices.Clip(r.disk), commit.Data)
}

func (w *world) save(r *relay, commit Commit) {
	if r.unsynced != nil {
		w.t.Fatal("a commit began before the last was done")
	}
	w.commits++
	commit.Data = slices.Clone(commit.Data)
	node := r.node
	r.unsynced = &commit
	w.after(r.diskDelay/2+w.upTo(r.diskDelay), func() {
		w.on(r, node, func(now mono.Time) {
			var err error
			if r.diskFull {
				err = errors.New("disk full")
			}
			if err == nil || w.chance(0.2) {
				r.write(&commit)
			}
			r.unsynced = nil
			node.Saved(now, err)
		})
	})
}

func (w *world) send(from *relay, id cluster.RelayID, packet []byte) {
	if w.packets++; len(packet) > MaxPacket {
		w.t.Fatalf("a packet has %d bytes", len(packet))
	}
	to := w.relay(id)
	for more := true; more; more = w.chance(w.duplication) {
		if w.chance(w.loss) || !w.links(from, to) {
			continue
		}
		delay := w.delay + w.upTo(w.jitter)
		if from.Region != to.Region {
			delay += w.trunkDelay
		}
		if w.chance(w.stragglers) {
			delay += w.upTo(4 * time.Second)
		}
		w.after(delay, func() {
			w.on(to, to.node, func(now mono.Time) {
				if err := to.node.Receive(now, from.ID, packet); err != nil {
					w.t.Fatal(err)
				}
			})
		})
	}
}

func (w *world) relay(id cluster.RelayID) *relay {
	return w.relays[slices.IndexFunc(w.relays, func(r *relay) bool { return r.ID == id })]
}

func (w *world) links(from, to *relay) bool {
	return (w.cut == nil || !w.cut(from, to)) && from.lists(to) && to.lists(from)
}

// lists reports whether a relay's file lets it link with another.
func (r *relay) lists(other *relay) bool {
	if r.file == nil {
		return true
	}
	_, found := r.file.Find(other.ID)
	return found
}

// isolate cuts these relays off from the others, and heals any earlier cut.
func (w *world) isolate(relays ...*relay) {
	w.cut = func(from, to *relay) bool { return slices.Contains(relays, from) != slices.Contains(relays, to) }
}

func (w *world) newKey() (key Key) {
	for i := range key {
		key[i] = byte(w.random.Uint32())
	}
	return key
}
