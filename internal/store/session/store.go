package session

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/store/disklog"
	"trunkline/internal/store/keeper"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

// logName is where sessions are kept, within a relay's data directory.
const logName = "sessions.log"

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

// Store is one relay's share of the cluster's sessions. It is the thin driver of package quorum.
type Store struct {
	keys     atomic.Pointer[tokenKeys]
	cell     atomic.Pointer[quorum.Cell] // for new sessions
	logger   *slog.Logger
	postpone func() time.Duration
	keeper   *keeper.Keeper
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

// Open reads the relay's log and starts serving.
func Open(config Config) (*Store, error) {
	if len(config.Keys) == 0 {
		return nil, errors.New("sessions need a cluster key")
	}
	log, contents, err := disklog.Open(filepath.Join(config.Dir, logName))
	if err != nil {
		return nil, err
	}
	s := &Store{
		held:     map[*Session]struct{}{},
		logger:   cmp.Or(config.Logger, slog.Default()),
		postpone: config.Postpone,
		ready:    make(chan struct{}),
	}
	s.keeper = keeper.New(keeper.Config{
		Log: log, Logger: s.logger, Contents: "sessions", Turn: s.turn,
		Saved: func(err error) { s.enqueue(false, func(now mono.Time) { s.node.Saved(now, err) }) },
	})
	s.keys.Store(new(deriveTokenKeys(config.Keys)))
	s.cell.Store(new(quorum.CellOf(config.Layout, config.Self)))
	if contents.Corrupt {
		s.logger.Warn("the session log is damaged, so it is discarded", "dir", config.Dir)
	} else if contents.Copied && len(s.cell.Load().Members()) == 1 {
		s.logger.Warn("the session log is a copy and no other relay can bring it up to date, so it is discarded", "dir", config.Dir)
		contents.Frames = nil
	}
	s.node, err = quorum.New(mono.Now(), quorum.Config{
		Layout: config.Layout,
		Self:   config.Self,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Send:   config.Send,
		Save:   s.keeper.Save,
	}, contents.Frames)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("sessions in %s: %w", config.Dir, err), log.Close())
	}
	s.keeper.Start()
	return s, nil
}

// Ready is closed once enough relays have been heard for a new session to be saved.
func (s *Store) Ready() <-chan struct{} { return s.ready }

// HandleDatagram takes what another relay's store has sent. It does not keep payload.
func (s *Store) HandleDatagram(from cluster.RelayID, payload []byte) {
	packet := bytes.Clone(payload)
	s.enqueue(true, func(now mono.Time) {
		if err := s.node.Receive(now, from, packet); err != nil {
			s.logger.Debug("bad session datagram", "from", from, "error", err)
		}
	})
}

// HandleUndeliverable says that no path leads to a relay.
func (s *Store) HandleUndeliverable(to cluster.RelayID) {
	s.enqueue(true, func(now mono.Time) { s.node.Undeliverable(now, to) })
}

// Close stops the store. What it has acknowledged is on disk already, and no callback runs after it.
func (s *Store) Close() error { return s.keeper.Close() }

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
	s.keeper.Wake()
}

// turn does what is queued, and returns when the next turn is due.
func (s *Store) turn() mono.Time {
	s.mu.Lock()
	s.tasks, s.queue = s.queue, s.tasks[:0]
	s.mu.Unlock()
	now := mono.Now()
	for _, task := range s.tasks {
		task(now)
	}
	clear(s.tasks)
	if now >= s.reviewAt {
		s.reviewAt = now.Add(reviewEvery)
		s.review(now)
	}
	next := min(s.node.Poll(mono.Now()), s.reviewAt)
	if cell := s.node.Cell(); cell != *s.cell.Load() {
		s.cell.Store(new(cell))
	}
	if !s.isReady && s.node.Ready() {
		s.isReady = true
		close(s.ready)
	}
	return next
}
