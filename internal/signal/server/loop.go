package server

import (
	"slices"

	"trunkline/internal/sys/mono"
)

// visit is when a socket is due.
type visit struct {
	socket *socket
	at     mono.Time
}

// fifo is a queue that reuses its memory.
type fifo[T any] struct {
	items []T
	next  int
}

func (q *fifo[T]) empty() bool { return q.next == len(q.items) }
func (q *fifo[T]) peek() T     { return q.items[q.next] }
func (q *fifo[T]) push(item T) { q.items = append(q.items, item) }

func (q *fifo[T]) pop() T {
	item := q.peek()
	q.next++
	if 2*q.next >= len(q.items) {
		q.items, q.next = slices.Delete(q.items, 0, q.next), 0
	}
	return item
}

// forSlice takes steps until one finds nothing to do, or the slice is used up. It reports whether there may be more.
func (s *Server) forSlice(step func(now mono.Time) bool) bool {
	now := mono.Now()
	for end := now.Add(s.loop.Timing().Slice); now < end; now = mono.Now() {
		if !step(now) {
			return false
		}
	}
	return true
}

// run is one turn: clients' requests, what the stores and shards have answered, and then the writes.
func (s *Server) run(now mono.Time) mono.Time {
	if len(s.readable) == 0 {
		s.readable = s.poller.Ready()
	}
	s.mu.Lock()
	s.tasks.items, s.posted = append(s.tasks.items, s.posted...), slices.Delete(s.posted, 0, len(s.posted))
	s.mu.Unlock()
	more := len(s.readable) > 0 && s.forSlice(s.readOne)
	more = !s.tasks.empty() && s.forSlice(s.runTask) || more
	s.node.Poll(now)
	more = !s.urgent.empty() && s.forSlice(s.writeOne) || more
	more = !s.waiting.empty() && s.forSlice(s.visitOne) || more
	if s.node.Drained() {
		s.noteDrained()
	}
	if s.closing && len(s.sockets) == 0 {
		s.noteEmpty()
	}
	switch {
	case more || !s.urgent.empty():
		return now
	case s.waiting.empty():
		return s.node.Deadline()
	}
	return min(s.node.Deadline(), s.waiting.peek().at)
}

func (s *Server) readOne(now mono.Time) bool {
	if len(s.readable) == 0 {
		return false
	}
	k := s.sockets[s.readable[0]]
	s.readable = s.readable[1:]
	if k != nil && k.readAt == 0 {
		k.read(now)
	}
	return true
}

func (s *Server) runTask(now mono.Time) bool {
	if s.tasks.empty() {
		return false
	}
	s.tasks.pop()(now)
	return true
}

func (s *Server) writeOne(mono.Time) bool {
	if s.urgent.empty() {
		return false
	}
	k := s.urgent.pop()
	k.urgent = false
	k.flush()
	return true
}

func (s *Server) visitOne(now mono.Time) bool {
	if s.waiting.empty() || now < s.waiting.peek().at {
		return false
	}
	s.waiting.pop().socket.visit(now)
	return true
}

// offer has the loop run a task soon, after those offered before it. It reports false once the Server is closed.
func (s *Server) offer(task func(mono.Time)) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		s.posted = append(s.posted, task)
		s.loop.Wake()
	}
	return !s.closed
}

func (s *Server) post(task func(mono.Time)) { s.offer(task) }

// call runs a task on the Node and waits for it. The loop's goroutine must not be the caller.
func (s *Server) call(task func(mono.Time)) {
	ran := make(chan struct{})
	taken := s.offer(func(now mono.Time) {
		task(now)
		close(ran)
	})
	if taken {
		s.loop.Wake()
		<-ran
		return
	}
	s.closedMu.Lock()
	defer s.closedMu.Unlock()
	task(mono.Now())
}

// finish is the loop's last turn. From then on callers take turns by closedMu.
func (s *Server) finish() {
	s.closedMu.Lock()
	defer s.closedMu.Unlock()
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	for _, task := range slices.Concat(s.tasks.items[s.tasks.next:], s.posted) {
		task(mono.Now())
	}
}
