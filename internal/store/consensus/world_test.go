package consensus

import (
	"bytes"
	"cmp"
	"crypto/sha3"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"trunkline/internal/base/cluster"
	"trunkline/internal/lab/agenda"
	"trunkline/internal/sys/mono"
)

// stateSize takes two datagrams.
const stateSize = 1500

// world is some relays on virtual time, with a network and disks that fail.
type world struct {
	random *rand.Rand
	now    mono.Time
	agenda agenda.Agenda[func()]
	relays []*relay
	omits  omission
	// delay is how long a datagram takes, or negative if it is lost.
	delay func(from, to *relay, datagram []byte) time.Duration

	lists   map[string][]byte // the commands so far, by their hash, which is the state
	states  map[uint64][]byte // by index
	history []porcupine.Operation
	open    map[uint64]*proposal
	wrong   error
}

type relay struct {
	*world
	id        cluster.RelayID
	node      *Node // nil while it is down
	disk      []byte
	backups   [][]byte
	badDisk   bool // and it has not recovered since
	kept      bool // as far as it can tell
	diskFails bool
	side      int
	wakeAt    mono.Time
	observed  Version
}

type proposal struct {
	by *Node
	at mono.Time
}

func newWorld(seed uint64, relays, voters int, omits omission) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), now: mono.Time(time.Hour), omits: omits, open: map[uint64]*proposal{}}
	w.lists, w.states = map[string][]byte{}, map[uint64][]byte{}
	w.delay = func(*relay, *relay, []byte) time.Duration { return 10 * time.Millisecond }
	for i := range relays {
		w.relays = append(w.relays, &relay{world: w, id: cluster.RelayID(i + 1)})
	}
	for _, r := range w.relays {
		r.start()
	}
	w.relays[0].do(func(n *Node) { n.Found(w.now, ids(w.relays[:voters]), nil) })
	w.run(5 * time.Second)
	return w
}

func ids(relays []*relay) (all []cluster.RelayID) {
	for _, r := range relays {
		all = append(all, r.id)
	}
	return all
}

func (w *world) within(span time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(span)))
}

func (w *world) after(wait time.Duration, task func()) { w.agenda.Add(w.now.Add(wait), task) }

func (w *world) run(span time.Duration) {
	for end := w.now.Add(span); w.now < end; {
		if w.agenda.Next() > end {
			w.now = end
			break
		}
		w.now = w.agenda.Next()
		w.agenda.Take()()
	}
}

func (r *relay) start() {
	var node *Node
	node, _ = New(Config{
		Self: r.id, Random: r.random, Send: r.send, Apply: r.apply, Kept: r.kept,
		Save: func(frame []byte) {
			r.after(time.Millisecond+r.within(20*time.Millisecond), func() {
				if r.node == node {
					r.finishSave(frame)
				}
			})
		},
	}, r.disk)
	r.node, r.wakeAt, node.omits = node, mono.Never, r.omits
	r.do(func(n *Node) {
		n.SetNeighbours(slices.DeleteFunc(ids(r.relays), func(id cluster.RelayID) bool { return id == r.id }))
	})
}

func (w *world) apply(state []byte, _ uint64, command []byte) []byte {
	hash := sha3.SumSHAKE128(slices.Concat(state, command), stateSize)
	w.lists[string(hash)] = slices.Concat(w.lists[string(state)], command)
	return hash
}

func (r *relay) finishSave(frame []byte) {
	err := errors.New("the disk is full")
	if !r.diskFails {
		r.disk, r.backups, err = frame, append(r.backups, frame), nil
	}
	r.do(func(n *Node) { n.Saved(r.now, err) })
}

func (r *relay) send(to cluster.RelayID, datagram []byte) {
	if len(datagram) > 1190 {
		r.wrong = fmt.Errorf("a datagram has %d bytes", len(datagram))
	}
	peer, datagram := r.relays[to-1], slices.Clone(datagram)
	for range 1 + r.random.IntN(51)/50 {
		if delay := r.delay(r, peer, datagram); delay >= 0 && peer.side == r.side {
			r.after(delay, func() { peer.do(func(n *Node) { n.Receive(r.now, r.id, datagram) }) })
		}
	}
}

// do gives a running relay an input and a turn.
func (r *relay) do(input func(*Node)) {
	node := r.node
	if node == nil {
		return
	}
	input(node)
	if next := max(node.Advance(r.now), r.now+1); next < r.wakeAt {
		r.wakeAt = next
		r.agenda.Add(next, func() {
			if r.node == node && r.wakeAt == next {
				r.wakeAt = mono.Never
				r.do(func(*Node) {})
			}
		})
	}
	if node.raft != nil && !node.disk.dirty && !node.disk.saving {
		r.badDisk = false
	}
	if version := node.Snapshot().Version; version != r.observed {
		r.observed = version
		r.observe(node)
	}
}

// observe checks that no index has two states, and acknowledges the node's proposals.
func (w *world) observe(node *Node) {
	s := node.Snapshot()
	if earlier, seen := w.states[s.Index]; seen && !bytes.Equal(earlier, s.State) {
		w.wrong = cmp.Or(w.wrong, fmt.Errorf("index %d has two states", s.Index))
	}
	w.states[s.Index] = s.State
	for command, p := range w.open {
		if p.by == node {
			w.finish(command, s)
		}
	}
}

// finish enters a proposal in the history, if a snapshot has it.
func (w *world) finish(command uint64, s Snapshot) {
	if before, _, found := bytes.Cut(w.lists[string(s.State)], binary.BigEndian.AppendUint64(nil, command)); found {
		w.history = append(w.history, porcupine.Operation{Input: command, Call: int64(w.open[command].at), Output: before, Return: int64(w.now)})
		delete(w.open, command)
	}
}

// propose has each relay that believes that it leads append a command.
func (w *world) propose() {
	for _, r := range w.relays {
		r.do(func(n *Node) {
			if command := w.random.Uint64(); n.Propose(w.now, binary.BigEndian.AppendUint64(nil, command)) {
				w.open[command] = &proposal{n, w.now}
			}
		})
	}
}

func (w *world) leader() *relay {
	for _, r := range w.relays {
		if r.node != nil && r.node.Leader() == r.id {
			return r
		}
	}
	return nil
}

// list is the model: an append returns all that came before it.
var list = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, output any) (bool, any) {
		before := state.(string)
		return before == string(output.([]byte)), string(binary.BigEndian.AppendUint64([]byte(before), input.(uint64)))
	},
}

// judge wants one more command committed, the same snapshot everywhere, and a linearizable history.
func (w *world) judge() error {
	acknowledged := len(w.history)
	w.propose()
	w.run(5 * time.Second)
	if w.wrong != nil {
		return w.wrong
	}
	if len(w.history) == acknowledged {
		return errors.New("nothing is committed after the faults")
	}
	final := w.leader().node.Snapshot()
	for _, r := range w.relays {
		if r.node != nil && r.node.Snapshot().Version != final.Version {
			return fmt.Errorf("relay %d ends at %v, and the leader at %v", r.id, r.node.Snapshot().Version, final.Version)
		}
	}
	for command := range w.open { // those that had no answer may have taken effect
		w.finish(command, final)
	}
	if !porcupine.CheckOperations(list, w.history) {
		return errors.New("the history is not linearizable")
	}
	return nil
}
