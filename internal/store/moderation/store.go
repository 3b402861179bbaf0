// Package moderation holds what hosts have decided, and who is on stage or has a hand raised, for the whole cluster.
// It is the thin driver of packages ledger and attendance. docs/moderation.md says what holds when.
//
// Every method may be called from any goroutine. Callbacks run one at a time on the store's
// goroutine, and may call the store.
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

	"trunkline/internal/base/media"
	"trunkline/internal/config/cluster"
	"trunkline/internal/store/disklog"
	"trunkline/internal/store/keeper"
	"trunkline/internal/store/moderation/attendance"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

// logPath is where rulings are kept, within a relay's data directory.
const logPath = "moderation/rulings.log"

// awaitStep is about a round trip within a region.
const awaitStep = 2 * time.Millisecond

var errUnfetched = errors.New("no relay that keeps this meeting's rulings is in reach, so nothing was done")

// Config is what a Store needs.
type Config struct {
	Layout *cluster.Layout
	Self   cluster.RelayID
	Dir    string // this relay's data directory
	// SendRulings and SendAttendance offer datagrams to HandleRulings and HandleAttendance on another relay. They must not block.
	SendRulings, SendAttendance func(to cluster.RelayID, payload []byte)
	// Listen leads to SetListener on the relays that serve a meeting. It must not block.
	Listen func(meeting string, listens bool)
	// Forbid, if set, is told of each ruling on a participant, under each name that they may go by, and must not block.
	// stops says whether that stops one of their sources. It calls the store, so call it only afterwards.
	Forbid func(meeting, participant string, stops func(kind media.Kind, host bool) bool)
	// Ended, if set, is told of each ending of a meeting, and its date. It must not block.
	Ended func(meeting string, unixMs uint64)
	// Issuers, if set, lists the identity providers, whose users have two names.
	Issuers func() []string
	Log     *slog.Logger
}

// Watcher is told of changes.
type Watcher interface {
	// Ruled says that a participant's standing may have changed, or everybody's if participant is empty.
	Ruled(meeting, participant string)
	// Retry says that Knows may now have another answer.
	Retry()
	// ListChanged gives the list of a meeting that has a host here.
	ListChanged(meeting string, list HostList)
}

// Store is one relay's part.
type Store struct {
	logger   *slog.Logger
	keeper   *keeper.Keeper
	current  chan struct{}
	announce func()          // closes current, once
	issuers  func() []string // or nil

	mu      sync.Mutex
	ledger  *ledger.Node
	board   *attendance.Board
	shown   shownTokens
	watcher Watcher
	calls   []func() // to make without the lock
	lastKey uint64
}

// Open reads the relay's rulings, and starts to catch up with the other relays.
func Open(config Config) (*Store, error) {
	log, contents, err := disklog.Open(filepath.Join(config.Dir, logPath))
	if err != nil {
		return nil, err
	}
	s := &Store{logger: cmp.Or(config.Log, slog.Default()), current: make(chan struct{}), shown: shownTokens{newest: map[string][]shownToken{}}}
	s.issuers = config.Issuers
	s.announce = sync.OnceFunc(func() { close(s.current) })
	s.keeper = keeper.New(keeper.Config{
		Log: log, Logger: s.logger, Contents: "hosts' rulings", Turn: s.turn,
		Saved: func(err error) { s.do(func(now mono.Time) { s.ledger.Saved(now, err) }) },
	})
	if contents.Corrupt {
		s.logger.Warn("the log of hosts' rulings is damaged, so it is fetched again from other relays", "dir", config.Dir)
	}
	s.board = attendance.New(attendance.Config{
		Listen: config.Listen, Send: config.SendAttendance, Date: func(now mono.Time) uint64 { return uint64(date(now)) },
		Changed: func(meeting string, roll attendance.Roll) {
			s.tell(func(w Watcher) { w.ListChanged(meeting, s.hostList(meeting, roll)) })
		},
	})
	s.ledger, err = ledger.New(ledger.Config{
		Layout: config.Layout, Self: config.Self, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Date: date,
		Send: config.SendRulings, Save: s.keeper.Save, Past: pastOf(contents),
		Fetched: func() { s.tell(Watcher.Retry) },
		Changed: func(r ledger.Ruling) {
			s.board.Touch(r.Meeting)
			if r.Topic == ledger.Ended {
				s.completeEnding(r)
				if config.Ended != nil {
					config.Ended(r.Meeting, uint64(r.At))
				}
			}
			if r.Participant != "" && config.Forbid != nil {
				others := s.subsOf(func() []ledger.Ruling { return nil }).otherNames(r.Participant)
				for _, name := range append(others, r.Participant) {
					config.Forbid(r.Meeting, name, func(kind media.Kind, host bool) bool { return s.stops(r, name, kind, host) })
				}
			}
			s.tell(func(w Watcher) { w.Ruled(r.Meeting, r.Participant) })
		},
	}, contents.Frames)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("rulings in %s: %w", config.Dir, err), s.keeper.Close())
	}
	s.keeper.Start()
	return s, nil
}

// date is the wall clock's at an instant, however long the relay has been stopped since.
func date(at mono.Time) ledger.Date {
	now := time.Now()
	return ledger.DateOf(now.Add(at.Sub(mono.Of(now))))
}

func pastOf(log disklog.Contents) ledger.Past {
	switch {
	case log.Corrupt || log.Copied:
		return ledger.Lost
	case len(log.Frames) == 0:
		return ledger.Blank
	}
	return ledger.Kept
}

// Reload takes a changed layout.
func (s *Store) Reload(layout *cluster.Layout) {
	s.do(func(mono.Time) { s.ledger.Reload(layout) })
}

// SetWatcher names the one Watcher.
func (s *Store) SetWatcher(watcher Watcher) { s.do(func(mono.Time) { s.watcher = watcher }) }

func (s *Store) tell(call func(Watcher)) {
	if watcher := s.watcher; watcher != nil {
		s.calls = append(s.calls, func() { call(watcher) })
	}
}

// Current is closed once the relay has caught up with the others after its start, however long that takes.
// Admit nobody before that.
func (s *Store) Current() <-chan struct{} { return s.current }

// Knows reports whether this relay has a meeting's rulings, and keeps them for a minute. If not, it fetches them.
func (s *Store) Knows(meeting string) bool {
	s.mu.Lock()
	known := s.ledger.Knows(mono.Now(), meeting)
	s.mu.Unlock()
	if !known {
		s.keeper.Wake()
	}
	return known
}

// Use counts a client of a known meeting in, with +1, or out. The meeting stays known while it has one.
func (s *Store) Use(meeting string, change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ledger.Use(mono.Now(), meeting, change)
}

// await returns once the store Knows a meeting.
func (s *Store) await(ctx context.Context, meeting string) error {
	ctx, cancel := context.WithTimeout(ctx, quorum.Timeout)
	defer cancel()
	for !s.Knows(meeting) {
		select {
		case <-ctx.Done():
			return errUnfetched
		case <-time.After(awaitStep):
		}
	}
	return nil
}

// HandleRulings takes what another relay gave to SendRulings. It does not keep payload.
func (s *Store) HandleRulings(from cluster.RelayID, payload []byte) {
	s.do(func(now mono.Time) { s.noteBad(from, s.ledger.Receive(now, from, payload)) })
}

// HandleAttendance takes what another relay gave to SendAttendance. It does not keep payload.
func (s *Store) HandleAttendance(from cluster.RelayID, payload []byte) {
	s.do(func(now mono.Time) { s.noteBad(from, s.board.Receive(now, from, payload)) })
}

// SetListener takes what another relay gave to Listen.
func (s *Store) SetListener(meeting string, relay cluster.RelayID, listens bool) {
	s.do(func(mono.Time) { s.board.SetListener(meeting, relay, listens) })
}

func (s *Store) noteBad(from cluster.RelayID, err error) {
	if err != nil {
		s.logger.Debug("bad moderation datagram", "from", from, "error", err)
	}
}

// Close stops the store. No callback runs after it.
func (s *Store) Close() error { return s.keeper.Close() }

func (s *Store) do(task func(mono.Time)) {
	s.mu.Lock()
	task(mono.Now())
	s.mu.Unlock()
	s.keeper.Wake()
}

// turn polls both state machines, makes the calls that they have left, and returns when the next turn is due.
func (s *Store) turn() mono.Time {
	s.mu.Lock()
	now := mono.Now()
	next := min(s.ledger.Poll(now), s.board.Poll(now))
	calls, current := s.calls, s.ledger.Current()
	s.calls = nil
	s.mu.Unlock()
	for _, call := range calls {
		call()
	}
	if current {
		s.announce()
	}
	return next
}
