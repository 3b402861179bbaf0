// Package server is the thin driver of package signalling, on WebSockets.
//
// It has no goroutine for a connection or a write. The Node is a task of the relay's first loop. Each loop that runs a shard also
// has a worker, which reads, decodes and writes for that shard's clients, so a notice for everybody goes out on every core.
// Any loop may queue a message under its socket's lock, and a worker's turn gives each client one write.
package server

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/edge/shard"
	"trunkline/internal/hold"
	holds "trunkline/internal/hold/service"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/session"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/polledws"
	"trunkline/internal/sys/schedule"
	"trunkline/protocol"
)

// Server serves protocol.Path. Any goroutine may call its methods. All but SetStranded, HandlePlacement and the Watcher's wait for the loop.
type Server struct {
	config signalling.Config
	first  *worker
	// These are closed when the Node has drained, and when the last socket of a closing Server has gone.
	drained, empty         chan struct{}
	noteDrained, noteEmpty func()

	mu       sync.Mutex
	posted   []func(mono.Time)
	left     []reading
	closed   bool
	closedMu sync.Mutex

	// The first loop's goroutine owns the rest.
	node     *signalling.Node
	workers  map[*schedule.Loop]*worker
	sockets  map[*socket]struct{}
	readings fifo[reading]
	joins    joinQueue
	tasks    fifo[func(mono.Time)]
	closing  bool
}

// Start serves on a loop until Close. It fills in config's stores, shards, clock, randomness and Post.
func Start(config signalling.Config, loop *schedule.Loop, sessions *session.Store, shards *shard.Pool, rulings *holds.Rulings) (*Server, error) {
	limits := config.Cluster().Limits
	if err := polledws.ReserveDescriptors(2*limits.MaxAttendees + limits.MaxHandshakes); err != nil {
		return nil, err
	}
	s := &Server{sockets: map[*socket]struct{}{}, drained: make(chan struct{}), empty: make(chan struct{})}
	first, err := s.newWorker(loop)
	if err != nil {
		return nil, err
	}
	s.first, s.workers = first, map[*schedule.Loop]*worker{loop: first}
	s.noteDrained, s.noteEmpty = sync.OnceFunc(func() { close(s.drained) }), sync.OnceFunc(func() { close(s.empty) })
	config.Sessions, config.Shards, config.Rulings = sessionStore{sessions}, shardPool{shards}, freshRulings{rulings, &first.stops}
	config.Post, config.Date = s.post, func(mono.Time) time.Time { return time.Now() }
	config.Random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	s.config, s.node = config, signalling.New(config)
	first.remove = loop.Add(schedule.Task{Sockets: first.poller, Run: s.run})
	rulings.SetWatcher(s)
	go func() {
		select {
		case <-rulings.Current():
			s.post(s.node.SetRulingsCurrent)
		case <-s.empty:
		}
	}()
	return s, nil
}

// Ruled implements moderation.Watcher.
func (s *Server) Ruled(meeting, participant string) {
	s.post(func(mono.Time) { s.node.Ruled(meeting, participant) })
}

// NewVersion implements moderation.Watcher.
func (s *Server) NewVersion(meeting string) { s.post(func(mono.Time) { s.node.NewVersion(meeting) }) }

// Retry implements moderation.Watcher.
func (s *Server) Retry() { s.post(s.node.Retry) }

// ListChanged implements moderation.Watcher.
func (s *Server) ListChanged(meeting string, list moderation.HostList) {
	s.post(func(mono.Time) { s.node.ListChanged(meeting, list) })
}

// HoldEnded implements holds.Watcher.
func (s *Server) HoldEnded(end hold.End) { s.post(func(mono.Time) { s.node.HoldEnded(end) }) }

// SetSeat is the Node's. It does not block.
func (s *Server) SetSeat(meeting string, seat protocol.Seat, taken bool) {
	s.post(func(mono.Time) { s.node.SetSeat(meeting, seat, taken) })
}

// HandlePlacement takes what another relay gave to SendPlacement. It does not block, nor keep payload.
func (s *Server) HandlePlacement(from cluster.RelayID, payload []byte) {
	payload = bytes.Clone(payload)
	s.post(func(now mono.Time) { s.node.ReceivePlacement(now, from, payload) })
}

// NoteDeath is the Node's. It does not block.
func (s *Server) NoteDeath(process uint64) {
	by := mono.Now() // a turn's own time may be from before the news
	s.post(func(mono.Time) { s.node.NoteDeath(process, by) })
}

// CallClientsOf is the Node's. It does not block.
func (s *Server) CallClientsOf(relay, region string) {
	s.post(func(now mono.Time) { s.node.CallClientsOf(now, relay, region) })
}

// mostToldAtOnce bounds the writes of one SetStranded. Later turns make the rest.
const mostToldAtOnce = 512

// SetStranded is the Node's. It does not block. Clients are told before the loop's next task, since a relay that stutters may take seconds over a turn.
func (s *Server) SetStranded(stranded bool) {
	s.first.loop.Interject(func() {
		s.mu.Lock()
		closed := s.closed
		s.mu.Unlock()
		if closed {
			return
		}
		s.node.SetStranded(mono.Now(), stranded)
		for told := 0; told < mostToldAtOnce && s.first.serveOne(&s.first.urgent, mono.Now(), (*socket).writeUrgent); {
			told++
		}
	})
}

// Reload is the Node's.
func (s *Server) Reload() { s.call(func(mono.Time) { s.node.Reload() }) }

// Drain refuses joins from now on and asks every client to move. It returns when they have gone or ctx ends.
// A Close that follows waits for the replies to rulings only until just after ctx's deadline.
func (s *Server) Drain(ctx context.Context) {
	if deadline, ok := ctx.Deadline(); ok {
		time.AfterFunc(time.Until(deadline)+2*lastGrace, func() { s.post(s.dropIfClosing) })
	}
	s.call(func(mono.Time) { s.node.Drain() })
	select {
	case <-s.drained:
	case <-ctx.Done():
	}
}

func (s *Server) dropIfClosing(mono.Time) {
	for k := range s.sockets {
		if s.closing {
			k.Drop()
		}
	}
}

// Close ends every connection, and waits until each has had its last messages or its time for them.
// Sessions stay resumable. Call it once.
func (s *Server) Close() error {
	s.post(func(now mono.Time) {
		s.closing = true
		s.node.Close()
		for k := range s.sockets {
			k.DropBy(now.Add(lastGrace))
		}
	})
	<-s.empty
	s.first.remove(s.finish)
	var err error
	for _, w := range s.workers {
		if w != s.first {
			w.remove(func() {})
		}
		err = errors.Join(err, w.poller.Close())
	}
	return err
}

// URL is the one by which clients reach this relay.
func (s *Server) URL() string {
	self, _ := s.config.Cluster().Relay(s.config.Name)
	return self.HTTP.URL
}

// Unfit is the Node's.
func (s *Server) Unfit() (reason protocol.Reason) {
	s.call(func(mono.Time) { reason = s.node.Unfit() })
	return reason
}

// Counts is the Node's.
func (s *Server) Counts() (watchers, senders, connecting int) {
	s.call(func(mono.Time) { watchers, senders, connecting = s.node.Counts() })
	return watchers, senders, connecting
}

// Encoders is the Node's.
func (s *Server) Encoders() (count int) {
	s.call(func(mono.Time) { count = s.node.Encoders() })
	return count
}

// Attendees is the Node's.
func (s *Server) Attendees(meeting string, match func(participant string) bool, participants int) (attendees []signalling.Attendee) {
	s.call(func(mono.Time) { attendees = s.node.Attendees(meeting, match, participants) })
	return attendees
}

// Refusals is the Node's.
func (s *Server) Refusals() (refusals map[protocol.Reason]int) {
	s.call(func(mono.Time) { refusals = s.node.Refusals() })
	return refusals
}

type sessionStore struct{ *session.Store }

func (s sessionStore) Create(meeting string, events session.Events) signalling.Session {
	return s.Store.Create(meeting, events)
}

func (s sessionStore) Resume(token, meeting string, events session.Events, done func(session.State, error)) (signalling.Session, error) {
	return s.Store.Resume(token, meeting, events, done)
}

type shardPool struct{ *shard.Pool }

func (p shardPool) Attach(a shard.Attachment) signalling.Media { return p.Pool.Attach(a) }
