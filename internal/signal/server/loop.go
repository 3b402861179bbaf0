package server

import (
	"slices"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
)

// fifo is a queue that reuses its memory.
type fifo[T any] struct {
	items []T
	next  int
}

func (q *fifo[T]) empty() bool { return q.next == len(q.items) }
func (q *fifo[T]) peek() T     { return q.items[q.next] }
func (q *fifo[T]) push(item T) { q.items = append(q.items, item) }

// takeAll empties a slice into the queue.
func (q *fifo[T]) takeAll(items *[]T) {
	q.items, *items = append(q.items, *items...), slices.Delete(*items, 0, len(*items))
}

func (q *fifo[T]) pop() T {
	item := q.peek()
	q.next++
	if 2*q.next >= len(q.items) {
		q.items, q.next = slices.Delete(q.items, 0, q.next), 0
	}
	return item
}

// forSlice takes steps until one reports that there is no more to do, or a loop's slice is used up.
func forSlice(loop *schedule.Loop, step func(now mono.Time) bool) {
	now := mono.Now()
	for least, end := now.Add(schedule.Usual.Slice), now.Add(loop.Timing().Slice); now < end && step(now); {
		now = mono.Now()
		if least <= now && now < end && loop.Called(now) {
			return
		}
	}
}

// run is one turn of the first loop: clients' requests, what the stores and shards have answered, and then its own worker's writes.
func (s *Server) run(now mono.Time) mono.Time {
	w := s.first
	w.read()
	s.mu.Lock()
	s.tasks.takeAll(&s.posted)
	s.readings.takeAll(&s.left)
	s.mu.Unlock()
	w.hasRead = false
	if !s.readings.empty() {
		forSlice(w.loop, s.handleOne)
	}
	// Each worker adds to the rest of a turn, so with one slice a large relay's joins would starve.
	for taken := 0; taken < len(s.workers) && !s.joins.empty(); taken++ {
		forSlice(w.loop, s.joinOne)
	}
	if !s.tasks.empty() {
		forSlice(w.loop, s.runTask)
	}
	s.node.Poll(now)
	next := min(w.write(), s.node.Deadline(), w.stops.watch(mono.Now(), len(w.readable) > 0 || !s.readings.empty()))
	if s.node.Drained() {
		s.noteDrained()
	}
	if s.closing && len(s.sockets) == 0 {
		s.noteEmpty()
	}
	if w.hasRead || !s.readings.empty() || !s.joins.empty() || !s.tasks.empty() {
		return now
	}
	return next
}

func (s *Server) runTask(now mono.Time) bool {
	s.tasks.pop()(now)
	return !s.tasks.empty()
}

// offer has the loop run a task soon, after those offered before it. It reports false once the Server is closed.
func (s *Server) offer(task func(mono.Time)) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed {
		s.posted = append(s.posted, task)
		s.first.loop.Wake()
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
		s.first.loop.Wake()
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
