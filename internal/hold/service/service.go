// Package service is the thin driver of package hold. It stands in front of a moderation.Store for those who take hosts' requests or
// admit clients. Recorders use the store itself.
package service

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/hold"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/moderation/attendance"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Config is what a Rulings needs.
type Config struct {
	Self   cluster.RelayID
	Relays func() []cluster.Relay
	// Send offers a datagram to HandleDatagram on another relay. It must not block.
	Send func(to cluster.RelayID, payload []byte)
	Log  *slog.Logger
}

// Watcher is told of changes, and must neither block nor call back.
type Watcher interface {
	moderation.Watcher
	HoldEnded(hold.End)
}

// Rulings is a store with holds. Any goroutine may call its methods.
type Rulings struct {
	*moderation.Store
	log    *slog.Logger
	closed chan struct{}

	mu      sync.Mutex
	node    *hold.Node
	watcher Watcher
	timer   *time.Timer
}

// New returns the store with no holds.
func New(store *moderation.Store, config Config) *Rulings {
	s := &Rulings{Store: store, log: config.Log, closed: make(chan struct{})}
	s.node = hold.New(hold.Config{
		Self: config.Self, Relays: config.Relays, Send: config.Send, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Register: s.register, Superseded: store.Superseded, Changed: s.changed, Ended: s.ended,
		Retry: func(id hold.ID, r moderation.Request) { store.Call(r, s.settler(&id)) },
	})
	s.timer = time.AfterFunc(0, func() { s.step(func(mono.Time) {}) })
	return s
}

// step gives the node an input.
func (s *Rulings) step(input func(now mono.Time)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := mono.Now()
	input(now)
	select {
	case <-s.closed:
	default:
		if next := s.node.Poll(now); next != mono.Never {
			s.timer.Reset(next.Sub(now))
		}
	}
}

// Stop ends the renewals and retries. The store stays open.
func (s *Rulings) Stop() {
	s.step(func(mono.Time) {
		close(s.closed)
		s.timer.Stop()
	})
}

func (s *Rulings) settler(id *hold.ID) func(moderation.Outcome) {
	return func(o moderation.Outcome) { s.step(func(now mono.Time) { s.node.Settle(now, *id, o) }) }
}

func (s *Rulings) register(m hold.Matter) (version uint64, stops bool) {
	reading, _ := s.Read(m.Meeting, &protocol.Message{Type: m.Type, Participant: m.Participant, Kind: m.Kind, Role: protocol.Audience})
	return reading.Version, reading.Role == protocol.Audience || reading.Yes && m.Type != protocol.SetRole
}

func (s *Rulings) changed(m hold.Matter) {
	s.Relist(m.Meeting)
	if s.watcher != nil {
		s.watcher.Ruled(m.Meeting, m.Participant)
	}
}

func (s *Rulings) ended(end hold.End) {
	if end.Reason != "" {
		s.log.Warn("a hold has ended with no ruling", "meeting", end.Meeting, "participant", end.Participant, "to", end.Type, "which", end.Kind, "why", end.Detail)
	}
	if s.watcher != nil {
		s.watcher.HoldEnded(end)
	}
}

// HandleDatagram takes what another relay gave to Send. It does not keep payload.
func (s *Rulings) HandleDatagram(from cluster.RelayID, payload []byte) {
	s.step(func(now mono.Time) {
		if err := s.node.Receive(now, from, payload); err != nil {
			s.log.Debug("bad hold datagram", "from", from, "error", err)
		}
	})
}

// Submit is the store's. The outcome may be hold.ErrHeld or hold.ErrLifted. done must not call back.
func (s *Rulings) Submit(r moderation.Request, done func(moderation.Outcome)) error {
	if !concernsHolds(r) {
		return s.Store.Submit(r, done)
	}
	return s.begin(r, done, s.Store.Submit)
}

// Do is the store's, with the outcomes of Submit.
func (s *Rulings) Do(r moderation.Request) moderation.Outcome {
	if !concernsHolds(r) {
		return s.Store.Do(r)
	}
	result := make(chan moderation.Outcome, 1)
	_ = s.begin(r, func(o moderation.Outcome) { result <- o }, func(r moderation.Request, settle func(moderation.Outcome)) error {
		go func() { settle(s.Store.Do(r)) }()
		return nil
	}) // it fails only if try does
	select {
	case o := <-result:
		return o
	case <-s.closed:
		return moderation.Outcome{Err: moderation.ErrUnknown}
	}
}

func concernsHolds(r moderation.Request) bool {
	what, _ := protocol.HoldOf(r.Message)
	return what != (protocol.Hold{}) && r.Check() == nil
}

// begin has try start a request.
func (s *Rulings) begin(r moderation.Request, done func(moderation.Outcome), try func(moderation.Request, func(moderation.Outcome)) error) (err error) {
	_, lifts := protocol.HoldOf(r.Message)
	s.step(func(now mono.Time) { // an outcome waits for the end of this step
		if !lifts {
			id := new(hold.ID)
			r.Committed = func() { s.step(func(mono.Time) { s.node.Committed(*id) }) }
			err = try(r, s.settler(id))
			if err == nil {
				*id = s.node.Begin(now, r, done)
			}
			return
		}
		var lifted bool
		err = try(r, func(o moderation.Outcome) {
			s.step(func(mono.Time) {
				if lifted && o.MayPass() {
					o.Err = fmt.Errorf("%w, though that is no decision: %w", hold.ErrLifted, o.Err)
				}
				done(o)
			})
		})
		lifted = err == nil && s.node.Lift(now, r, s.OtherNames(r.Meeting, r.Participant))
	})
	return err
}

func (s *Rulings) holdsIn(meeting string) []hold.Hold {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.node.In(meeting)
}

// Standing is the store's, under the holds on the token's holder.
func (s *Rulings) Standing(claims token.Claims) moderation.Standing {
	var on []protocol.Hold
	for _, h := range s.holdsIn(claims.Meeting) { // first, since a hold is released only after its ruling has come
		if slices.Contains(claims.Names(), h.Participant) {
			on = append(on, h.Hold)
		}
	}
	return s.Store.Standing(claims).Under(on)
}

// HostList is the store's, with the holds.
func (s *Rulings) HostList(ctx context.Context, meeting string, statements []attendance.Statement) (moderation.HostList, error) {
	list, err := s.Store.HostList(ctx, meeting, statements)
	return s.withHolds(meeting, list), err
}

func (s *Rulings) withHolds(meeting string, list moderation.HostList) moderation.HostList {
	for _, h := range s.holdsIn(meeting) {
		names := append(s.OtherNames(meeting, h.Participant), h.Participant)
		named := func(p protocol.Person) bool { return slices.Contains(names, p.Participant) }
		if !slices.ContainsFunc(list.People, named) {
			list.People = append(list.People, protocol.Person{Participant: h.Participant, Name: h.Name})
		}
		for i, p := range list.People {
			if named(p) && !slices.Contains(p.Holds, h.Hold) {
				list.People[i] = under(p, h.Hold)
			}
		}
	}
	return list
}

func under(p protocol.Person, h protocol.Hold) protocol.Person {
	standing := moderation.Standing{Role: p.Role, Muted: p.Muted}.Under([]protocol.Hold{h})
	p.Role, p.Muted, p.Holds, p.Unconfirmed = standing.Role, standing.Muted, append(p.Holds, h), true
	if standing.Barred != "" {
		p.Removed, p.Present, p.Raised = true, false, false
	}
	return p
}

// SetWatcher names the one Watcher.
func (s *Rulings) SetWatcher(watcher Watcher) {
	s.step(func(mono.Time) { s.watcher = watcher })
	s.Store.SetWatcher(lister{watcher, s})
}

// lister adds the holds to the lists that a Watcher is told of.
type lister struct {
	Watcher
	rulings *Rulings
}

func (l lister) ListChanged(meeting string, list moderation.HostList) {
	l.Watcher.ListChanged(meeting, l.rulings.withHolds(meeting, list))
}
