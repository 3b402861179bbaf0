package moderation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"time"

	"trunkline/internal/store/disklog"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/store/persist"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// logPath is where rulings are kept, within a relay's data directory.
const logPath = "moderation/rulings.log"

var errStopping = errors.New("this relay is stopping, so it cannot say whether that was done: repeat it through another")

// Open runs a Store on the machine's clocks and disk. It reads the relay's rulings, and starts to catch up with the other relays.
func Open(config Config) (*Store, error) {
	log, contents, err := disklog.Open(filepath.Join(config.Dir, logPath))
	if err != nil {
		return nil, err
	}
	log.KeepSpare()
	logger := cmp.Or(config.Log, slog.Default())
	if contents.Corrupt {
		logger.Warn("the log of hosts' rulings is damaged, so it is fetched again from other relays", "dir", config.Dir)
	}
	var s *Store
	k := persist.New(persist.Config{
		Log: log, Logger: logger, Contents: "hosts' rulings", Turn: func() mono.Time { return s.Turn() }, Saved: func(err error) { s.Saved(err) },
	})
	driver := Driver{Now: mono.Now, Date: date, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Save: k.Save, Wake: k.Wake}
	driver.FirstStartAt, driver.Discard = mono.Now().Add(FirstStartWait), log.Discard
	s, err = New(config, driver, contents)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("rulings in %s: %w", config.Dir, err), k.Close())
	}
	s.runner = k
	k.Start()
	return s, nil
}

// date is the wall clock's at an instant, however long the relay has been stopped since.
func date(at mono.Time) ledger.Date {
	now := time.Now()
	return ledger.DateOf(now.Add(at.Sub(mono.Of(now))))
}

// Close stops a store that was opened. No callback runs after it.
func (s *Store) Close() error { return s.runner.Close() }

// Do is Call, and waits for the outcome.
func (s *Store) Do(r Request) Outcome {
	result := make(chan Outcome, 1)
	var issued atomic.Bool
	r.issued = func() { issued.Store(true) }
	s.Call(r, func(o Outcome) { result <- o })
	select {
	case o := <-result:
		return o
	case <-s.runner.Stopping():
		if issued.Load() {
			return Outcome{Err: fmt.Errorf("this relay is stopping, so repeat it through another: %w", ErrNoQuorum)}
		}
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
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return errUnfetched
	case <-s.runner.Stopping():
		return errUnfetched
	}
}
