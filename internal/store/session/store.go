package session

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

// maxBacklog is the queue length beyond which datagrams are dropped. Their senders repeat them.
const maxBacklog = 8192

// Config is what a Store needs.
type Config struct {
	Layout *cluster.Layout
	Self   cluster.RelayID
	Keys   []cluster.Key // the first signs resume tokens, and any verifies them
	Dir    string        // this relay's data directory
	// Send offers a datagram to another relay. It must not block, and may keep payload.
	Send func(to cluster.RelayID, payload []byte)
	// Postpone, if set, says how long a write may wait for more urgent work, which must be under a second.
	Postpone func() time.Duration
	Logger   *slog.Logger // nil for the default
}

// Driver runs a Store. Open gives it the real one, and the simulator one on virtual time.
type Driver struct {
	Now    func() mono.Time
	Random io.Reader // which cannot fail
	// Wake asks for a Turn soon.
	Wake func()
	// Save starts a commit. There is no other until Store.Saved reports on it.
	Save func(quorum.Commit)
	// Malformed is told of a datagram that could not be read.
	Malformed func(from cluster.RelayID, err error)
	Close     func() error
}

// Store is one relay's share of the cluster's sessions.
type Store struct {
	keys     atomic.Pointer[tokenKeys]
	cell     atomic.Pointer[quorum.Cell] // for new sessions
	postpone func() time.Duration
	driver   Driver
	ready    chan struct{}

	// These belong to the protocol's goroutine.
	node     *quorum.Node
	held     map[*Session]struct{}
	tasks    []func(mono.Time) // trades places with queue
	reviewAt mono.Time
	isReady  bool

	mu    sync.Mutex
	queue []func(mono.Time) // what is to be done on the protocol's goroutine
	later postponed
}

// New starts a store from the commits on its disk, oldest first.
func New(config Config, driver Driver, saved [][]byte) (*Store, error) {
	if len(config.Keys) == 0 {
		return nil, errors.New("sessions need a cluster key")
	}
	s := &Store{
		held:     map[*Session]struct{}{},
		postpone: config.Postpone,
		driver:   driver,
		ready:    make(chan struct{}),
	}
	s.keys.Store(new(deriveTokenKeys(config.Keys)))
	s.cell.Store(new(quorum.CellOf(config.Layout, config.Self)))
	seed := s.newKey()
	var err error
	s.node, err = quorum.New(driver.Now(), quorum.Config{
		Layout: config.Layout,
		Self:   config.Self,
		Random: rand.New(rand.NewPCG(binary.BigEndian.Uint64(seed[:]), binary.BigEndian.Uint64(seed[8:]))),
		Send:   config.Send,
		Save:   driver.Save,
	}, saved)
	return s, err
}

func (s *Store) newKey() (key quorum.Key) {
	_, _ = io.ReadFull(s.driver.Random, key[:])
	return key
}

// Saved takes the outcome of the last Driver.Save.
func (s *Store) Saved(err error) {
	s.enqueue(false, func(now mono.Time) { s.node.Saved(now, err) })
}

// Size counts the records that this relay holds for clients, and those that it stores. Only the Driver may ask, between turns.
func (s *Store) Size() (held, stored int) { return s.node.Size() }

// Ready is closed once enough relays have been heard for a new session to be saved.
func (s *Store) Ready() <-chan struct{} { return s.ready }

// HandleDatagram takes what another relay's store has sent. It does not keep payload.
func (s *Store) HandleDatagram(from cluster.RelayID, payload []byte) {
	packet := bytes.Clone(payload)
	s.enqueue(true, func(now mono.Time) {
		if err := s.node.Receive(now, from, packet); err != nil {
			s.driver.Malformed(from, err)
		}
	})
}

// HandleUndeliverable says that no path leads to a relay.
func (s *Store) HandleUndeliverable(to cluster.RelayID) {
	s.enqueue(true, func(now mono.Time) { s.node.Undeliverable(now, to) })
}

// Close stops the store. What it has acknowledged is on disk already, and no callback runs after it.
func (s *Store) Close() error { return s.driver.Close() }

// do has a task done after all that were asked for before it.
func (s *Store) do(task func(mono.Time)) {
	s.queuePostponed()
	s.enqueue(false, task)
}

func (s *Store) enqueue(droppable bool, task func(mono.Time)) {
	s.mu.Lock()
	if !droppable || len(s.queue) < maxBacklog {
		s.queue = append(s.queue, task)
	}
	s.mu.Unlock()
	s.driver.Wake()
}

// Turn does what is queued, and returns when the next turn is due. It is for the Driver.
func (s *Store) Turn() mono.Time {
	s.mu.Lock()
	s.tasks, s.queue = s.queue, s.tasks[:0]
	s.mu.Unlock()
	now := s.driver.Now()
	for _, task := range s.tasks {
		task(now)
	}
	clear(s.tasks)
	if now >= s.reviewAt {
		s.reviewAt = now.Add(reviewEvery)
		s.review(now)
	}
	next := min(s.node.Poll(s.driver.Now()), s.reviewAt)
	if cell := s.node.Cell(); cell != *s.cell.Load() {
		s.cell.Store(new(cell))
	}
	if !s.isReady && s.node.Ready() {
		s.isReady = true
		close(s.ready)
	}
	return next
}
