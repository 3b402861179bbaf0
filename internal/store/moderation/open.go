package moderation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"trunkline/internal/store/disklog"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/store/persist"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// These are within a relay's data directory.
const logPath, decisionsPath = "moderation/rulings.log", "decisions/decisions.log"

var errStopping = fmt.Errorf("this relay is stopping, so ask another: %w", ErrUnknown)

// Open runs a Store on the machine's clocks and disk. It reads the relay's rulings, and starts to catch up with the other relays.
func Open(config Config) (*Store, error) {
	log, contents, err := disklog.Open(filepath.Join(config.Dir, logPath))
	if err != nil {
		return nil, err
	}
	log.KeepSpare()
	decisions, decided, err := disklog.Open(filepath.Join(config.Dir, decisionsPath))
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	decisions.KeepSpare()
	logger := cmp.Or(config.Log, slog.Default())
	if contents.Corrupt {
		logger.Warn("the log of hosts' rulings is damaged, so it is fetched again from other relays", "dir", config.Dir)
	}
	var s *Store
	k := persist.New(persist.Config{
		Log: log, Logger: logger, Contents: "hosts' rulings", Turn: func() mono.Time { return s.Turn() }, Saved: func(err error) { s.Saved(err) },
	})
	writer := persist.StartWriter(decisions, logger, "decisions", func(err error) { s.LogSaved(err) })
	driver := Driver{Now: mono.Now, Date: date, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Save: k.Save, Wake: k.Wake}
	driver.FirstStartAt, driver.Discard = mono.Now().Add(FirstStartWait), log.Discard
	driver.SaveLog = func(frame []byte) { writer.Save(quorum.Commit{Data: frame, Snapshot: true}) }
	s, err = New(config, driver, contents, decided)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("rulings in %s: %w", config.Dir, err), k.Close(), writer.Close())
	}
	s.runner, s.writer = k, writer
	s.close = sync.OnceValue(func() error { return errors.Join(k.Close(), writer.Close()) })
	k.Start()
	return s, nil
}

// date is the wall clock's at an instant, however long the relay has been stopped since.
func date(at mono.Time) ledger.Date {
	now := time.Now()
	return ledger.DateOf(now.Add(at.Sub(mono.Of(now))))
}

// Close stops a store that was opened. No callback runs after it.
func (s *Store) Close() error { return s.close() }

// Do is Call, and waits for the outcome.
func (s *Store) Do(r Request) Outcome {
	result := make(chan Outcome, 1)
	s.Call(r, func(o Outcome) { result <- o })
	select {
	case o := <-result:
		return o
	case <-s.runner.Stopping():
		return Outcome{Err: errStopping}
	}
}

// Rule is Do for a request that arrives now and names no version. It is begun by ctx's deadline.
func (s *Store) Rule(ctx context.Context, meeting string, request *protocol.Message) (unreached []string, err error) {
	r := Request{Meeting: meeting, Message: request, Arrived: mono.Now()}
	if deadline, set := ctx.Deadline(); set {
		r.By = mono.Of(deadline)
	}
	o := s.Do(r)
	return o.Unreached, o.Err
}

// Await returns once the store Knows a meeting.
func (s *Store) Await(ctx context.Context, meeting string) error {
	result := make(chan error, 1)
	s.do(func(now mono.Time) { s.whenKnown(now, meeting, func(_ mono.Time, err error) { result <- err }) })
	return s.await(ctx, result, errUnfetched)
}

// Sync is Refresh, and waits for it.
func (s *Store) Sync(ctx context.Context, meeting string) error {
	result := make(chan error, 1)
	s.Refresh(meeting, func(err error) { result <- err })
	return s.await(ctx, result, ErrUnavailable)
}

func (s *Store) await(ctx context.Context, result <-chan error, otherwise error) error {
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return otherwise
	case <-s.runner.Stopping():
		return otherwise
	}
}
