package session

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"trunkline/internal/config/cluster"
	"trunkline/internal/store/disklog"
	"trunkline/internal/store/keeper"
	"trunkline/internal/sys/mono"
)

// logName is where sessions are kept, within a relay's data directory.
const logName = "sessions.log"

// Open reads the relay's log, and runs a store on the real clock and disk.
func Open(config Config) (*Store, error) {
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
	k := keeper.New(keeper.Config{
		Log: log, Logger: logger, Contents: "sessions",
		Turn: func() mono.Time { return s.Turn() }, Saved: func(err error) { s.Saved(err) },
	})
	s, err = New(config, Driver{
		Now: mono.Now, Random: rand.Reader, Wake: k.Wake, Save: k.Save, Close: k.Close,
		Malformed: func(from cluster.RelayID, err error) {
			logger.Debug("bad session datagram", "from", from, "error", err)
		},
	}, contents.Frames)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("sessions in %s: %w", config.Dir, err), log.Close())
	}
	k.Start()
	return s, nil
}
