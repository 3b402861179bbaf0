package schedule

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"sync"
	"time"

	"trunkline/internal/sys/mono"
)

// queuedLife is how long one reading of the threads serves.
const queuedLife = 50 * time.Millisecond

var space = []byte(" ")

var processQueue = runQueue{tasks: "/proc/self/task", started: pprof.Lookup("threadcreate").Count, threads: map[string]*thread{}}

// QueuedTime is how long this process's threads have waited for a core, added up. Only Linux tells: elsewhere it is zero.
func QueuedTime() time.Duration { return processQueue.time(mono.Now()) }

// runQueue follows the schedstat files in a folder of threads.
type runQueue struct {
	tasks string
	// started counts the threads. To list them costs more than to read them all, and wakes the runtime's monitor thread.
	started func() int

	mu      sync.Mutex
	threads map[string]*thread
	listed  int // of those started
	readAt  mono.Time
	total   time.Duration
	text    [64]byte
}

type thread struct {
	schedstat *os.File
	queued    time.Duration
}

func (q *runQueue) time(now mono.Time) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if now.Sub(q.readAt) < queuedLife {
		return q.total
	}
	q.readAt = now
	q.list()
	for id, t := range q.threads {
		_, rest, _ := bytes.Cut(readStart(int(t.schedstat.Fd()), q.text[:]), space)
		second, _, _ := bytes.Cut(rest, space)
		nanos, err := strconv.ParseInt(string(second), 10, 64)
		if err != nil { // the thread has ended
			_ = t.schedstat.Close()
			delete(q.threads, id)
			continue
		}
		queued := time.Duration(nanos)
		q.total, t.queued = q.total+queued-t.queued, queued
	}
	return q.total
}

// list adds the threads that are new.
func (q *runQueue) list() {
	started := q.started()
	if started == q.listed {
		return
	}
	q.listed = started
	entries, _ := os.ReadDir(q.tasks) // those that are known go on counting
	for _, entry := range entries {
		if id := entry.Name(); q.threads[id] == nil {
			if file, err := os.Open(filepath.Join(q.tasks, id, "schedstat")); err == nil {
				q.threads[id] = &thread{schedstat: file}
			}
		}
	}
}
