// Package service is the thin driver of package activity. It gives that a disk and a goroutine of its own,
// so that folding and encoding take no time from the loop that forwards media.
package service

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"trunkline/internal/activity"
	"trunkline/internal/base/cluster"
	"trunkline/internal/store/disklog"
	"trunkline/internal/store/persist"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

const (
	// logPath is within a relay's data directory.
	logPath = "activity/streams.log"
	// maxInbox bounds the datagrams that wait for a turn.
	maxInbox = 8192
	// To wake costs more than most inputs, so they gather for pace after each turn. Only a fetch, the disk and a Call do not wait.
	pace = 40 * time.Millisecond
)

// ErrClosed is the outcome of a Call that comes too late to be run.
var ErrClosed = errors.New("this relay is shutting down, so nothing was done: ask another")

// Service runs one relay's activity. Any goroutine may call its methods.
type Service struct {
	runner *persist.Runner
	closed chan struct{}

	turning sync.Mutex
	node    *activity.Node // nil once it is closed

	mu        sync.Mutex
	inbox     []func(mono.Time, *activity.Node)
	restUntil mono.Time
}

// Open reads the log in a data directory. It fills in config's Save and Random.
func Open(config activity.Config, dir string, logger *slog.Logger) (*Service, error) {
	log, contents, err := disklog.Open(filepath.Join(dir, logPath))
	if err != nil {
		return nil, err
	}
	log.KeepSpare()
	if contents.Corrupt {
		logger.Error("the log of meetings' activity is damaged, so this relay fetches it from the others")
	}
	s := &Service{closed: make(chan struct{})}
	s.runner = persist.New(persist.Config{
		Log: log, Logger: logger, Contents: "chat, questions and votes", Turn: s.turn,
		Saved: func(err error) { s.doNow(func(now mono.Time, n *activity.Node) { n.Saved(now, err) }) },
	})
	config.Random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	config.Save = func(frame []byte, snapshot bool) { s.runner.Save(quorum.Commit{Data: frame, Snapshot: snapshot}) }
	config.Discard = log.Discard
	s.node = activity.New(config, contents.Frames)
	return s, nil
}

// Start begins the turns.
func (s *Service) Start() { s.runner.Start() }

// Do runs a task in the next turn, after those before it. It does not block.
func (s *Service) Do(task func(mono.Time, *activity.Node)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inbox = append(s.inbox, task)
	if len(s.inbox) == 1 {
		s.runner.WakeAt(s.restUntil)
	}
}

func (s *Service) doNow(task func(mono.Time, *activity.Node)) {
	s.Do(task)
	s.runner.Wake()
}

// Call runs a task, and waits for the result that it gives to done, then or later.
func Call[T any](ctx context.Context, s *Service, task func(now mono.Time, n *activity.Node, done func(T))) (result T, err error) {
	results := make(chan T, 1)
	s.doNow(func(now mono.Time, n *activity.Node) { task(now, n, func(result T) { results <- result }) })
	select {
	case result = <-results:
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-s.closed:
		if len(results) == 0 {
			return result, ErrClosed
		}
		result = <-results
	}
	return result, err
}

// HandleDatagram takes what another relay gave to Config.Send. It does not keep payload.
func (s *Service) HandleDatagram(from cluster.RelayID, payload []byte) {
	s.mu.Lock()
	room := len(s.inbox) < maxInbox
	s.mu.Unlock()
	if room {
		payload = slices.Clone(payload)
		s.Do(func(now mono.Time, n *activity.Node) { n.Receive(now, from, payload) })
	}
	if activity.Fetches(payload) {
		s.runner.Wake()
	}
}

func (s *Service) turn() mono.Time {
	s.turning.Lock()
	defer s.turning.Unlock()
	if s.node == nil {
		return mono.Never
	}
	s.mu.Lock()
	now, tasks := mono.Now(), s.inbox
	s.inbox, s.restUntil = nil, now.Add(pace)
	s.runner.WakeAt(mono.Never)
	s.mu.Unlock()
	for _, task := range tasks {
		task(now, s.node)
	}
	next := s.node.Advance(now)
	if s.node.Fetching() {
		return next
	}
	return max(next, now.Add(pace))
}

// Close stops it, and answers the Calls that wait. All that has been acknowledged is on disk.
func (s *Service) Close() error {
	s.turning.Lock()
	if s.node != nil {
		s.node.Stop()
		s.node = nil
		close(s.closed)
	}
	s.turning.Unlock()
	return s.runner.Close()
}
