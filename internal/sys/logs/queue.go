package logs

import (
	"errors"
	"io"
	"sync"
	"syscall"
	"time"
)

const (
	// Beyond maxBacklog unwritten bytes only visits' records are taken, and beyond fullBacklog no new visit should begin.
	maxBacklog  = 4 << 20
	fullBacklog = 64 << 20
	// retryEvery is for a write that fails.
	retryEvery = time.Second
	// lastWait is how long a relay that stops waits for lines that may be dropped.
	lastWait = 500 * time.Millisecond
)

// queue writes on a goroutine of its own, so that nobody who logs waits for a pipe or a disk.
type queue struct {
	out io.Writer

	mu      sync.Mutex
	changed sync.Cond
	lines   [][]byte
	// These count bytes from the start. kept is the end of the last line that must not be dropped.
	taken, written, kept int
	// broken is set while writes fail for more than want of space, as when a pipe has no reader.
	broken bool
}

func newQueue(out io.Writer) *queue {
	q := &queue{out: out}
	q.changed.L = &q.mu
	return q
}

func (q *queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.taken == q.written {
		go q.run()
	}
	q.lines, q.taken = append(q.lines, append([]byte(nil), line...)), q.taken+len(line)
	return len(line), nil
}

func (q *queue) run() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 {
		line := q.lines[0]
		q.lines[0], q.lines = nil, q.lines[1:]
		q.mu.Unlock()
		q.write(line)
		q.mu.Lock()
		q.written += len(line)
		q.changed.Broadcast()
	}
}

// write never gives a line up, since a disk can get room and a named pipe another reader.
func (q *queue) write(line []byte) {
	for {
		count, err := q.out.Write(line)
		q.mu.Lock()
		q.broken = err != nil && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT)
		q.changed.Broadcast()
		q.mu.Unlock()
		if err == nil {
			return
		}
		line = line[count:]
		time.Sleep(retryEvery)
	}
}

func (q *queue) backlog() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.taken - q.written
}

// keep makes flush wait for all that has been taken.
func (q *queue) keep() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.kept = q.taken
}

func (q *queue) flush() (written bool) {
	late := false
	defer time.AfterFunc(lastWait, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		late = true
		q.changed.Broadcast()
	}).Stop()
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.written < q.kept && !q.broken || q.written < q.taken && !late {
		q.changed.Wait()
	}
	return q.written >= q.kept
}
