package persist

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"trunkline/internal/store/quorum"
)

var errHung = errors.New("the disk does not answer")

// Writer is the goroutine that waits for a log's disk.
type Writer struct {
	log     Log
	commits chan quorum.Commit
	done    chan struct{}
	failure atomic.Pointer[error]
}

// StartWriter calls saved with the outcome of each Save, on its own goroutine. contents is what the log
// holds, as a plural noun for the operator.
func StartWriter(log Log, logger *slog.Logger, contents string, saved func(error)) *Writer {
	w := &Writer{log: log, commits: make(chan quorum.Commit, 1), done: make(chan struct{})}
	w.failure.Store(new(error))
	report := func(err error) {
		if was := *w.failure.Swap(&err) != nil; err != nil && !was {
			logger.Error(contents+" cannot be saved on this relay", "error", err)
		} else if err == nil && was {
			logger.Info(contents + " are being saved on this relay again")
		}
	}
	go func() {
		defer close(w.done)
		for commit := range w.commits {
			reported := make(chan struct{})
			hangs := time.AfterFunc(quorum.Timeout, func() {
				report(errHung)
				close(reported)
			})
			err := log.Save(commit.Data, commit.Snapshot)
			if !hangs.Stop() {
				<-reported
			}
			saved(err)
			report(err)
		}
	}()
	return w
}

// Save writes a commit to the log. Do not call it again until that is saved.
func (w *Writer) Save(commit quorum.Commit) { w.commits <- commit }

// Failure is the error of the last Save, or says that the present one hangs.
func (w *Writer) Failure() error { return *w.failure.Load() }

// Close finishes the write that is under way, and closes the log. No Save may follow.
func (w *Writer) Close() error {
	close(w.commits)
	<-w.done
	return w.log.Close()
}
