// Package persist runs a state machine that has a log on disk. A Writer waits for the disk, and a Runner
// adds a goroutine that gives the state machine its turns.
package persist

import (
	"log/slog"
	"sync"
	"time"

	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

// Log is what a Runner uses of a disklog.Log.
type Log interface {
	Save(data []byte, snapshot bool) error
	Close() error
}

// Config is what a Runner needs.
type Config struct {
	Log      Log
	Logger   *slog.Logger
	Contents string // what the log holds, as a plural noun for the operator
	// Turn is called at the start, after each Wake, and at the instant that it last returned.
	Turn func() mono.Time
	// Saved gives the outcome of each Save. It is called on the disk's goroutine.
	Saved func(error)
}

// Runner owns the two goroutines and the log.
type Runner struct {
	config     Config
	wake, stop chan struct{}
	writer     *Writer
	running    sync.WaitGroup
	close      func() error
	alarm      *time.Timer // of WakeAt
}

// New returns a Runner that does nothing until Start.
func New(config Config) *Runner {
	k := &Runner{config: config, wake: make(chan struct{}, 1), stop: make(chan struct{})}
	k.alarm = time.NewTimer(0)
	k.alarm.Stop()
	k.writer = StartWriter(config.Log, config.Logger, config.Contents, config.Saved)
	k.close = sync.OnceValue(func() error {
		close(k.stop)
		k.running.Wait()
		return k.writer.Close()
	})
	return k
}

// Start begins the turns.
func (k *Runner) Start() {
	k.running.Go(k.run)
}

// Wake asks for a turn. It does not block.
func (k *Runner) Wake() {
	select {
	case k.wake <- struct{}{}:
	default:
	}
}

// WakeAt asks for a turn at an instant, in place of the last that it asked for.
func (k *Runner) WakeAt(at mono.Time) { k.alarm.Reset(at.Sub(mono.Now())) }

// Save writes a commit to the log. Call it during a turn, and not again until Saved.
func (k *Runner) Save(commit quorum.Commit) { k.writer.Save(commit) }

// Failure is its Writer's.
func (k *Runner) Failure() error { return k.writer.Failure() }

// Stopping is closed when Close is called.
func (k *Runner) Stopping() <-chan struct{} { return k.stop }

// Close finishes the turn and the write that are under way, and closes the log. It may be called again.
func (k *Runner) Close() error { return k.close() }

func (k *Runner) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-k.stop:
			return
		case <-k.wake:
		case <-timer.C:
		case <-k.alarm.C:
		}
		next := k.config.Turn()
		timer.Reset(next.Sub(mono.Now()))
	}
}
