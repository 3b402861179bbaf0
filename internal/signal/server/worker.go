package server

import (
	"sync"
	"sync/atomic"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/polledws"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/sys/udp"
)

// worker reads and writes some of the WebSockets, as a task of one loop. It decodes what it reads, and leaves that for the Node.
type worker struct {
	server *Server
	loop   *schedule.Loop
	poller *udp.Waiter
	remove func(last func())
	// running says that it has yet to look at its queues in this turn.
	running  atomic.Bool
	patience atomic.Int64 // of its loop's Timing

	// A socket's lock is taken before this one.
	mu      sync.Mutex
	sockets map[int]*socket // by descriptor
	// These are in order of time: sockets to write in this turn, to catch up, and that may need a heartbeat.
	urgent, waiting, quiet fifo[dueSocket]

	// The loop's goroutine owns the rest.
	readable []int
	buffers  polledws.Buffers
	stops    stops
	hasRead  bool // in this turn
}

// dueSocket is a socket in a queue.
type dueSocket struct {
	socket *socket
	at     mono.Time
}

func (s *Server) newWorker(loop *schedule.Loop) (*worker, error) {
	poller, err := loop.Host().NewWaiter()
	w := &worker{server: s, loop: loop, poller: poller, sockets: map[int]*socket{}}
	w.stops.beatAt.Store(int64(mono.Now()))
	return w, err
}

// workerOn starts a loop's worker if it has none yet.
func (s *Server) workerOn(loop *schedule.Loop) (*worker, error) {
	if s.workers[loop] == nil {
		w, err := s.newWorker(loop)
		if err != nil {
			return nil, err
		}
		s.workers[loop], w.remove = w, loop.Add(schedule.Task{Sockets: w.poller, Run: w.run})
	}
	return s.workers[loop], nil
}

// run is one turn of any worker but the first, whose turn is the Server's.
func (w *worker) run(mono.Time) mono.Time {
	w.read()
	next := w.write()
	if w.hasRead {
		w.server.first.loop.Wake()
	}
	return min(next, w.stops.watch(mono.Now(), len(w.readable) > 0))
}

func (w *worker) read() {
	w.hasRead = false
	w.running.Store(true)
	w.patience.Store(int64(w.loop.Timing().Patience))
	if len(w.readable) == 0 {
		w.readable = w.poller.Ready()
	}
	if len(w.readable) > 0 {
		forSlice(w.loop, w.readOne)
	}
}

func (w *worker) readOne(now mono.Time) bool {
	w.mu.Lock()
	k := w.sockets[w.readable[0]]
	w.mu.Unlock()
	w.readable = w.readable[1:]
	if k != nil {
		w.serve(k, now, (*socket).read)
	}
	return len(w.readable) > 0
}

// write does what is due, and returns when the worker must next run.
func (w *worker) write() mono.Time {
	if w.deadline() <= mono.Now() {
		w.serveDue(&w.urgent, (*socket).writeUrgent)
		w.serveDue(&w.waiting, (*socket).catchUp)
		w.serveDue(&w.quiet, (*socket).beat)
	}
	w.running.Store(false)
	return w.deadline()
}

// wake follows a plan.
func (w *worker) wake() {
	if !w.running.Load() {
		w.loop.Wake()
	}
}

func (w *worker) deadline() mono.Time {
	if len(w.readable) > 0 {
		return 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	next := mono.Never
	for _, queue := range [...]*fifo[dueSocket]{&w.urgent, &w.waiting, &w.quiet} {
		if !queue.empty() {
			next = min(next, w.dueAt(queue))
		}
	}
	return next
}

// dueAt is when a queue's first is served. What may wait also sits out a change of speaker, though not a long storm.
func (w *worker) dueAt(queue *fifo[dueSocket]) mono.Time {
	at := queue.peek().at
	if queue == &w.waiting {
		return max(at, min(w.loop.HurriedUntil(), at.Add(time.Duration(w.patience.Load()))))
	}
	return at
}

func (w *worker) serveDue(queue *fifo[dueSocket], do func(*socket, mono.Time)) {
	forSlice(w.loop, func(now mono.Time) bool { return w.serveOne(queue, now, do) })
}

func (w *worker) serveOne(queue *fifo[dueSocket], now mono.Time, do func(*socket, mono.Time)) bool {
	w.mu.Lock()
	if queue.empty() || now < w.dueAt(queue) {
		w.mu.Unlock()
		return false
	}
	k := queue.pop().socket
	w.mu.Unlock()
	w.serve(k, now, do)
	return true
}

// serve skips a socket that has gone, or has moved to another worker.
func (w *worker) serve(k *socket, now mono.Time, do func(*socket, mono.Time)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.worker == w {
		do(k, now)
	}
}

// plan reports whether the queue was empty.
func (w *worker) plan(queue *fifo[dueSocket], k *socket, at mono.Time) (first bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	first = queue.empty()
	queue.push(dueSocket{k, at})
	return first
}

// watch has the worker read a socket from now on.
func (w *worker) watch(k *socket) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	fd := k.wire.Descriptor()
	w.sockets[fd] = k
	return w.poller.AddDescriptor(fd, fd)
}

func (w *worker) unwatch(k *socket) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.sockets, k.wire.Descriptor())
	w.poller.RemoveDescriptor(k.wire.Descriptor())
}
