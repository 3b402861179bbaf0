// Package server is the thin driver of package signalling, on WebSockets.
//
// One lock guards the state machine. A connection's goroutine reads and decodes a message, and then
// hands it over under the lock. What the stores and shards answer is queued, and one goroutine takes
// all of that in a turn. After a turn, each client gets what is due to it in one write.
package server

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"trunkline/internal/edge/shard"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/session"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Server serves protocol.Path. Any goroutine may call its methods.
type Server struct {
	config        signalling.Config
	readers, loop sync.WaitGroup
	// These are closed when the Node has the rulings, when it has drained, and by Close.
	current, drained, done chan struct{}
	noteDrained, stop      func()

	mu     sync.Mutex
	node   *signalling.Node
	closed bool
	filled []*outbox // those that this turn has sent to
	timer  *time.Timer
	due    mono.Time // when timer fires

	wake    chan struct{}
	queueMu sync.Mutex
	queue   []func(mono.Time)
}

// Start serves until Close. It fills in config's stores, shards, clock, randomness and Post.
func Start(config signalling.Config, sessions *session.Store, shards *shard.Pool, rulings *moderation.Store) *Server {
	s := &Server{
		current: make(chan struct{}), drained: make(chan struct{}), done: make(chan struct{}),
		wake: make(chan struct{}, 1), timer: time.NewTimer(0),
	}
	s.noteDrained, s.stop = sync.OnceFunc(func() { close(s.drained) }), sync.OnceFunc(func() { close(s.done) })
	config.Sessions, config.Shards, config.Rulings = sessionStore{sessions}, shardPool{shards}, rulings
	config.Post, config.Date = s.post, func(mono.Time) time.Time { return time.Now() }
	config.Random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	s.config, s.node = config, signalling.New(config)
	rulings.SetWatcher(s)
	s.loop.Go(func() { s.run(rulings.Current()) })
	return s
}

// run takes the turns that no client's message begins.
func (s *Server) run(rulingsCurrent <-chan struct{}) {
	var tasks []func(mono.Time) // trades places with queue
	for {
		select {
		case <-s.done:
			return
		case <-rulingsCurrent:
			rulingsCurrent = nil
			s.turn(s.node.SetRulingsCurrent)
			close(s.current)
		case <-s.wake:
		case <-s.timer.C:
		}
		s.turn(func(now mono.Time) {
			s.queueMu.Lock()
			tasks, s.queue = s.queue, tasks[:0]
			s.queueMu.Unlock()
			for _, task := range tasks {
				task(now)
			}
			clear(tasks)
			s.node.Poll(now)
		})
	}
}

// turn calls the Node, and starts to write what that has sent.
func (s *Server) turn(call func(now mono.Time)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := mono.Now()
	call(now)
	for _, o := range s.filled {
		go o.write()
	}
	clear(s.filled)
	s.filled = s.filled[:0]
	if due := s.node.Deadline(); due != s.due {
		s.due = due
		s.timer.Reset(due.Sub(now))
	}
	if s.node.Drained() {
		s.noteDrained()
	}
}

// post never waits for a turn, so the shards and the backbone may call it.
func (s *Server) post(task func(mono.Time)) {
	s.queueMu.Lock()
	s.queue = append(s.queue, task)
	s.queueMu.Unlock()
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Ruled implements moderation.Watcher.
func (s *Server) Ruled(meeting, participant string) {
	s.post(func(mono.Time) { s.node.Ruled(meeting, participant) })
}

// ListChanged implements moderation.Watcher.
func (s *Server) ListChanged(meeting string, list moderation.HostList) {
	s.post(func(mono.Time) { s.node.ListChanged(meeting, list) })
}

// SetStranded is the Node's. It does not block.
func (s *Server) SetStranded(stranded bool) { s.post(func(mono.Time) { s.node.SetStranded(stranded) }) }

// Reload is the Node's.
func (s *Server) Reload() { s.turn(func(mono.Time) { s.node.Reload() }) }

// Drain refuses joins from now on and asks every client to move. It returns when they have gone or ctx ends.
func (s *Server) Drain(ctx context.Context) {
	s.turn(func(mono.Time) { s.node.Drain() })
	select {
	case <-s.drained:
	case <-ctx.Done():
	}
}

// Close ends every connection, and waits for their goroutines. Sessions stay resumable.
func (s *Server) Close() {
	s.turn(func(mono.Time) {
		s.node.Close()
		s.closed = true
	})
	s.readers.Wait()
	s.stop()
	s.loop.Wait()
}

// URL is the one by which clients reach this relay.
func (s *Server) URL() string {
	self, _ := s.config.Cluster().Relay(s.config.Name)
	return self.HTTP.URL
}

// Obstacle is the Node's.
func (s *Server) Obstacle() (reason protocol.Reason) {
	s.turn(func(mono.Time) { reason = s.node.Obstacle() })
	return reason
}

// Counts is the Node's.
func (s *Server) Counts() (watchers, senders, connecting int) {
	s.turn(func(mono.Time) { watchers, senders, connecting = s.node.Counts() })
	return watchers, senders, connecting
}

// Encoders is the Node's.
func (s *Server) Encoders() (count int) {
	s.turn(func(mono.Time) { count = s.node.Encoders() })
	return count
}

// Attendees is the Node's.
func (s *Server) Attendees(meeting string, match func(participant string) bool, participants int) (attendees []signalling.Attendee) {
	s.turn(func(mono.Time) { attendees = s.node.Attendees(meeting, match, participants) })
	return attendees
}

// Refusals is the Node's.
func (s *Server) Refusals() (refusals map[protocol.Reason]int) {
	s.turn(func(mono.Time) { refusals = s.node.Refusals() })
	return refusals
}

type sessionStore struct{ store *session.Store }

func (s sessionStore) Create(meeting string, events session.Events) signalling.Session {
	return s.store.Create(meeting, events)
}

func (s sessionStore) Resume(token, meeting string, events session.Events, done func(session.State, error)) (signalling.Session, error) {
	return s.store.Resume(token, meeting, events, done)
}

type shardPool struct{ *shard.Pool }

func (p shardPool) Attach(a shard.Attachment) signalling.Media { return p.Pool.Attach(a) }
