// Package service drives package membership. It gives that a disk and a goroutine, and carries
// the applications of relays that have no link yet over HTTP (apply.go).
package service

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"trunkline/internal/base/cluster"
	"trunkline/internal/membership"
	"trunkline/internal/store/consensus"
	"trunkline/internal/store/custody"
	"trunkline/internal/store/disklog"
	"trunkline/internal/store/persist"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

const (
	// LogPath is within a relay's data directory.
	LogPath = "members/members.log"
	// maxInbox bounds the datagrams that wait for a turn.
	maxInbox = 8192
)

var errClosed = errors.New("this relay is shutting down")

// View is what a relay knew of the cluster's members at its last turn.
type View struct {
	consensus.Snapshot
	Roster                    *membership.Roster // with each member where it is now
	Stage                     cluster.Stage
	IsMember, Admitted, Leads bool
	Leaderless                bool
	SureUntil                 mono.Time
	moves                     []membership.Member
}

// Service runs one relay's membership. Any goroutine may call its methods.
type Service struct {
	self     membership.Member
	log      *slog.Logger
	node     *membership.Node // only the runner's turns use it
	runner   *persist.Runner
	view     atomic.Pointer[View]
	changed  chan struct{}
	stopped  chan struct{}
	stop     func()
	inbox    chan func(mono.Time)
	openedAt mono.Time
	// unadmitted is why the last try of Join failed.
	unadmitted atomic.Pointer[error]
	// unanswered is the list of members of which none has answered the last application, or zero. Only the runner's turns use it.
	unanswered consensus.Version
	waiting    map[membership.Member]mono.Time // when each other relay that is no member was last heard; likewise
}

// Open reads the log in a data directory, and begins the turns. It fills in config's Kept, Save and Random.
// spare is what OpenSpare gave.
func Open(config membership.Config, dir string, spare []byte) (*Service, error) {
	log, contents, err := disklog.Open(filepath.Join(dir, LogPath))
	if err != nil {
		return nil, err
	}
	s := &Service{self: config.Self, log: config.Log, changed: make(chan struct{}, 1), stopped: make(chan struct{}), inbox: make(chan func(mono.Time), maxInbox)}
	s.openedAt, s.waiting = mono.Now(), map[membership.Member]mono.Time{}
	s.stop = sync.OnceFunc(func() { close(s.stopped) })
	s.runner = persist.New(persist.Config{
		Log: log, Logger: config.Log, Contents: "the cluster's members", Turn: s.turn,
		Saved: func(err error) { s.later(func(now mono.Time) { s.node.Saved(now, err) }) },
	})
	config.Kept = !contents.Copied
	config.Random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	config.Save = func(frame []byte) { s.runner.Save(quorum.Commit{Data: frame, Snapshot: true}) }
	s.node, err = membership.New(config, slices.Concat(contents.Frames...)) // there is one at most
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s in %s: %w", LogPath, dir, err), s.runner.Close())
	}
	if snapshot, err := consensus.ParseSnapshot(spare); err == nil {
		s.node.FoundFromSpare(s.openedAt, snapshot)
	}
	s.publish()
	s.runner.Start()
	return s, nil
}

// View is never nil.
func (s *Service) View() *View { return s.view.Load() }

// Custody tells only of the disk. A relay is Active only by a roster that it has.
func (s *Service) Custody() custody.State { return custody.State{Failure: s.runner.Failure()} }

// Changed has a value when the View has a new Roster.
func (s *Service) Changed() <-chan struct{} { return s.changed }

func (s *Service) later(task func(mono.Time)) {
	select {
	case s.inbox <- task:
		s.runner.Wake()
	case <-s.runner.Stopping():
	}
}

// call returns once the View shows what a task has done.
func (s *Service) call(task func(mono.Time) error) error {
	result := make(chan error, 1)
	s.later(func(now mono.Time) {
		err := task(now)
		s.publish()
		result <- err
	})
	select {
	case err := <-result:
		return err
	case <-s.runner.Stopping():
		return errClosed
	}
}

// HandleDatagram takes what another relay gave to Config.Send. It neither blocks nor keeps payload.
func (s *Service) HandleDatagram(from cluster.RelayID, payload []byte) {
	payload = slices.Clone(payload)
	select {
	case s.inbox <- func(now mono.Time) { s.node.Receive(now, from, payload) }:
		s.runner.Wake()
	default:
	}
}

func (s *Service) turn() mono.Time {
	for range len(s.inbox) {
		(<-s.inbox)(mono.Now())
	}
	next := s.node.Advance(mono.Now())
	s.publish()
	if s.node.Stopped() {
		s.stop()
	}
	return next
}

func (s *Service) publish() {
	view := &View{s.node.Snapshot(), s.node.Placed(), s.node.Stage(), s.node.IsMember(), s.node.Admitted(), s.node.Leads(), s.node.Leaderless(), s.node.SureUntil(), s.node.Moves()}
	if old := s.view.Swap(view); old != nil && old.Roster != view.Roster {
		select {
		case s.changed <- struct{}{}:
		default:
		}
	}
}

// Stop returns when the relay may exit. The steps run on the service's goroutine, and must not block.
func (s *Service) Stop(steps membership.Departure) {
	s.later(func(now mono.Time) { s.node.Stop(now, steps) })
	select {
	case <-s.stopped:
	case <-s.runner.Stopping():
	}
}

// Recover is membership.Node's. A relay that is no member does it only for a cluster that it knows, and of which none answers.
func (s *Service) Recover() ([]string, error) {
	removed := make(chan []string, 1)
	err := s.call(func(now mono.Time) error {
		if !s.node.IsMember() && !s.node.Founded() {
			return fmt.Errorf("%s knows of no cluster to recover, and is %s", s.self.Name, s.Joining())
		} else if !s.node.IsMember() && s.unanswered != s.node.Snapshot().Version {
			return fmt.Errorf("%s has not joined the cluster: ask a member", s.self.Name)
		}
		maps.DeleteFunc(s.waiting, func(_ membership.Member, heard mono.Time) bool { return now.Sub(heard) > 2*patience })
		names, err := s.node.Recover(now, slices.Collect(maps.Keys(s.waiting)))
		removed <- names
		return err
	})
	if err != nil {
		return nil, err
	}
	return <-removed, nil
}

func (s *Service) noteWaiting(now mono.Time, other membership.Member) {
	if !s.node.IsMember() {
		s.waiting[other] = now
	}
}

// Close stops it.
func (s *Service) Close() error { return s.runner.Close() }
