package session

import (
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

// maxBacklog is how many bytes of datagrams may wait. More are dropped, and their senders repeat them.
const maxBacklog = 4 << 20

// Config is what a Store needs.
type Config struct {
	Layout *cluster.Layout
	Self   cluster.RelayID
	Keys   []cluster.Key // the first signs resume tokens, and any verifies them
	Dir    string        // this relay's data directory
	// Send offers a datagram to another relay. It is called during a Turn, and must not block or keep payload.
	Send func(to cluster.RelayID, payload []byte)
	// Reaches reports whether a path leads to a relay. It is called during a Turn. If it is nil, all are in reach.
	Reaches func(cluster.RelayID) bool
	// MayBeRemoved is quorum.Config's.
	MayBeRemoved func(now mono.Time) bool
	Logger       *slog.Logger // nil for the default
}

// Driver runs a Store. Open gives it the real one, and the simulator one on virtual time.
type Driver struct {
	Now    func() mono.Time
	Random io.Reader // which cannot fail
	// Wake asks for a Turn soon.
	Wake func()
	// Save starts a commit. There is no other, and its data stays as it is, until Store.Saved reports on it.
	Save func(quorum.Commit)
	// Malformed is told of a datagram that could not be read.
	Malformed func(from cluster.RelayID, err error)
}

// Store is one relay's share of the cluster's sessions.
type Store struct {
	keys      atomic.Pointer[tokenKeys]
	cell      atomic.Pointer[quorum.Cell] // for new sessions
	close     func() error                // set by Open
	failure   func() error                // likewise
	driver    Driver
	ready     chan struct{}
	drained   chan struct{}
	canSave   atomic.Bool
	handedOff atomic.Uint32

	// These belong to the protocol's goroutine.
	node               *quorum.Node
	held               map[*Session]struct{}
	taken              work // trades places with queued
	reviewAt, dueAt    mono.Time
	isReady, isDrained bool

	mu     sync.Mutex
	queued work
	batch  quorum.Batch
}

// work is what waits for a turn. The two things that a change of speaker brings by the thousand need no allocation.
type work struct {
	tasks     []task
	datagrams []byte
}

// task is a function to run, or a session's write, or else the next size bytes of the datagrams.
type task struct {
	run func(mono.Time)

	session *Session
	value   quorum.Value
	done    quorum.Done

	from cluster.RelayID
	size int
}

// New starts a store from the commits on its disk, oldest first.
func New(config Config, driver Driver, saved [][]byte) (*Store, error) {
	if len(config.Keys) == 0 {
		return nil, errors.New("sessions need a cluster key")
	}
	s := &Store{
		held:    map[*Session]struct{}{},
		driver:  driver,
		ready:   make(chan struct{}),
		drained: make(chan struct{}),
	}
	s.keys.Store(new(deriveTokenKeys(config.Keys)))
	s.cell.Store(new(quorum.CellOf(config.Layout, config.Self)))
	seed := s.newKey()
	var err error
	s.node, err = quorum.New(driver.Now(), quorum.Config{
		Layout:       config.Layout,
		Self:         config.Self,
		Random:       rand.New(rand.NewPCG(binary.BigEndian.Uint64(seed[:]), binary.BigEndian.Uint64(seed[8:]))),
		Send:         config.Send,
		Save:         driver.Save,
		Reaches:      config.Reaches,
		MayBeRemoved: config.MayBeRemoved,
	}, saved)
	return s, err
}

func (s *Store) newKey() (key quorum.Key) {
	_, _ = io.ReadFull(s.driver.Random, key[:])
	return key
}

func (s *Store) recordKey() quorum.Key {
	random := s.newKey()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.batch.Next(random)
}

// Saved takes the outcome of the last Driver.Save.
func (s *Store) Saved(err error) {
	s.do(func(now mono.Time) { s.node.Saved(now, err) })
}

// Size counts the records that this relay holds for clients, and those that it stores. Only the Driver may ask, between turns.
func (s *Store) Size() (held, stored int) { return s.node.Size() }

// HeldCells is quorum.Node's, and may be called when Size may.
func (s *Store) HeldCells() []quorum.Cell { return s.node.HeldCells() }

// Ready is closed once the store has been refilled after its start, and can save a new session.
func (s *Store) Ready() <-chan struct{} { return s.ready }

// Drain hands on what the relay knows of leaves. The channel is closed once others have saved that.
func (s *Store) Drain() <-chan struct{} {
	s.do(s.node.Drain)
	return s.drained
}

// CanSave reports whether most of the relays that would save a new session are in reach, with disks that work.
func (s *Store) CanSave() bool { return s.canSave.Load() }

// HandleDatagram takes what another relay's store has sent. It does not keep payload.
func (s *Store) HandleDatagram(from cluster.RelayID, payload []byte) {
	s.mu.Lock()
	if q := &s.queued; len(q.datagrams) < maxBacklog {
		q.tasks, q.datagrams = append(q.tasks, task{from: from, size: len(payload)}), append(q.datagrams, payload...)
	}
	s.mu.Unlock()
	s.driver.Wake()
}

// HandleUndeliverable says that no path leads to a relay.
func (s *Store) HandleUndeliverable(to cluster.RelayID) {
	s.do(func(now mono.Time) { s.node.Undeliverable(now, to) })
}

// Close stops a store that Open has started. What it has acknowledged is on disk already, and no callback runs after it.
func (s *Store) Close() error { return s.close() }

// do has a task done after all that were asked for before it.
func (s *Store) do(run func(mono.Time)) { s.enqueue(task{run: run}) }

func (s *Store) enqueue(t task) {
	s.mu.Lock()
	s.queued.tasks = append(s.queued.tasks, t)
	s.mu.Unlock()
	s.driver.Wake()
}

// Turn does what is queued or due, and returns when the next turn is due. It is for the Driver.
func (s *Store) Turn() mono.Time {
	s.mu.Lock()
	s.taken, s.queued = s.queued, work{s.taken.tasks[:0], s.taken.datagrams[:0]}
	s.mu.Unlock()
	now := s.driver.Now() // after all that was taken
	if len(s.taken.tasks) == 0 && now < s.dueAt {
		return s.dueAt
	}
	datagrams := s.taken.datagrams
	for i := range s.taken.tasks {
		switch t := &s.taken.tasks[i]; {
		case t.run != nil:
			t.run(now)
		case t.session != nil:
			s.node.Write(now, t.session.holder, t.value, t.done)
		default:
			if err := s.node.Receive(now, t.from, datagrams[:t.size]); err != nil {
				s.driver.Malformed(t.from, err)
			}
			datagrams = datagrams[t.size:]
		}
	}
	clear(s.taken.tasks)
	if now >= s.reviewAt {
		s.reviewAt = now.Add(reviewEvery)
		s.review(now)
	}
	s.dueAt = min(s.node.Poll(s.driver.Now()), s.reviewAt)
	if cell := s.node.Cell(); cell != *s.cell.Load() {
		s.cell.Store(new(cell))
		s.reviewAt, s.dueAt = now, now
	}
	s.canSave.Store(s.node.CanSave())
	if !s.isReady && s.node.Ready() {
		s.isReady = true
		close(s.ready)
	}
	if !s.isDrained && s.node.Drained() {
		s.isDrained = true
		close(s.drained)
	}
	return s.dueAt
}
