package session

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/custody"
	"trunkline/internal/store/disklog"
	"trunkline/internal/store/persist"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
)

// logName is where sessions are kept, within a relay's data directory.
const logName = "sessions.log"

// Open reads the relay's log, and runs a store as a task of a loop. Only syncs wait on another goroutine.
func Open(config Config, loop *schedule.Loop) (*Store, error) {
	log, contents, err := disklog.Open(filepath.Join(config.Dir, logName))
	if err != nil {
		return nil, err
	}
	logger := cmp.Or(config.Logger, slog.Default())
	if contents.Corrupt {
		logger.Warn("the session log is damaged, so it is discarded", "dir", config.Dir)
	} else if contents.Copied {
		logger.Warn("the session log is a copy, which may be old, so it is discarded", "dir", config.Dir)
		contents.Frames = nil
	}
	var s *Store
	writer := persist.StartWriter(log, logger, "sessions", func(err error) { s.Saved(err) })
	s, err = New(config, Driver{
		Now: mono.Now, Random: rand.Reader, Wake: loop.Wake, Save: writer.Save,
		Malformed: func(from cluster.RelayID, err error) {
			logger.Debug("bad session datagram", "from", from, "error", err)
		},
	}, contents.Frames)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("sessions in %s: %w", config.Dir, err), writer.Close())
	}
	remove := loop.Add(schedule.Task{Patient: true, Run: func(mono.Time) mono.Time { return s.Turn() }})
	s.failure = writer.Failure
	s.close = sync.OnceValue(func() error {
		remove(func() {})
		return writer.Close()
	})
	return s, nil
}

// Custody is for a store that Open has started.
func (s *Store) Custody() custody.State {
	select {
	case <-s.ready:
		return custody.State{Failure: s.failure()}
	default:
		return custody.State{Behind: true, Failure: s.failure()}
	}
}
