package transfer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
)

const (
	// mostOpening is how many chunks a fetch asks for before it knows of any.
	mostOpening = 16
	// The chunks of a Get that has run out of time are kept for pauseFor, in case it is repeated.
	pauseFor = time.Minute
)

type subject struct {
	peer     cluster.RelayID
	question string
}

// fetch is a Get that is under way. The Exchange's lock guards it.
type fetch struct {
	call
	question []byte
	sum      uint32
	chunks   [][]byte // nil until one has come
	missing  int
	whole    chan struct{}
	expiry   *time.Timer // while it is paused

	// An answer can take long to make, so a fetch is outside its path's window until a chunk has come.
	opening          []int // nil from then on
	askedAt, movedAt time.Time

	requests []*request // the last for each chunk
	unasked  int        // no chunk before it is yet to be asked for
}

// Get returns a relay's answer, and keeps trying until ctx ends. After a deadline, a repeat goes on where it was.
func (e *Exchange) Get(ctx context.Context, from cluster.RelayID, question []byte) ([]byte, error) {
	if len(question) > MaxQuestion {
		return nil, fmt.Errorf("a question has at most %d bytes", MaxQuestion)
	}
	about := subject{from, string(question)}
	f := e.resume(about)
	f.call, f.question, f.whole, f.opening, f.movedAt = call{from, rand.Uint64()}, question, make(chan struct{}), []int{}, time.Time{}
	for whole := false; !whole && ctx.Err() == nil; {
		select {
		case <-f.whole:
			whole = true
		case <-ctx.Done():
		case <-time.After(e.open(f)):
		}
	}
	if !e.finish(f, about, errors.Is(ctx.Err(), context.DeadlineExceeded)) {
		return nil, ctx.Err()
	}
	bytes := slices.Concat(f.chunks...)
	bytes, code := bytes[:len(bytes)-1], int(bytes[len(bytes)-1])
	if code >= len(passed) {
		return nil, errors.New(string(bytes))
	}
	return bytes, passed[code]
}

// open asks for a fetch's first chunks, if that is due. It returns when to call it again.
func (e *Exchange) open(f *fetch) time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	if f.opening == nil {
		return askAgain // it opens anew if the answer is made again
	} else if wait := askAgain - time.Since(f.movedAt); wait > 0 {
		return wait
	}
	size := min(mostOpening, max(1, e.pathFrom(f.peer).window))
	if e.hastens(f) {
		size = maxUrgent
	}
	e.fetches[f.call], f.opening, f.askedAt, f.movedAt = f, f.opening[:0], time.Now(), time.Now()
	for i := 0; len(f.opening) < size && i < max(size, len(f.chunks)); i++ {
		if f.chunks == nil || f.lacks(i) {
			f.opening = append(f.opening, i)
		}
	}
	e.pull(f, f.opening)
	return askAgain
}

func (e *Exchange) hastens(f *fetch) bool { return len(f.chunks) <= maxUrgent && e.urgent(f.question) }

func (e *Exchange) pull(f *fetch, wanted []int) {
	w := pack.Writer{kindPull}.Uint64(f.id).Bytes(f.question).Uint(uint64(len(wanted)))
	for _, i := range wanted {
		w = w.Uint(uint64(i))
	}
	e.sender(e.hastens(f))(f.peer, w)
}

// finish reports whether the fetch is whole.
func (e *Exchange) finish(f *fetch, about subject, pauses bool) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.fetches, f.call)
	e.pathFrom(f.peer).leave(f)
	e.fill(e.pathFrom(f.peer))
	e.send(f.peer, pack.Writer{kindDone}.Uint64(f.id))
	if pauses && f.missing > 0 && len(e.paused) < maxKept {
		e.paused[about], f.expiry = f, time.AfterFunc(pauseFor, func() { e.resume(about) })
	}
	return f.chunks != nil && f.missing == 0
}

func (e *Exchange) resume(about subject) *fetch {
	e.mu.Lock()
	defer e.mu.Unlock()
	f := e.paused[about]
	if f == nil {
		return new(fetch)
	}
	f.expiry.Stop()
	delete(e.paused, about)
	return f
}

func (e *Exchange) pathFrom(peer cluster.RelayID) *path {
	if e.paths[peer] == nil {
		p := &path{window: firstWindow}
		e.paths[peer], p.timer = p, time.AfterFunc(time.Hour, func() {
			e.mu.Lock()
			defer e.mu.Unlock()
			e.fill(p)
		})
		p.timer.Stop()
	}
	return e.paths[peer]
}

func (e *Exchange) fill(p *path) {
	if next := p.fill(time.Now(), e.pull); len(p.fetches) > 0 {
		p.timer.Reset(time.Until(next))
	}
}

func (f *fetch) lacks(i int) bool { return i < len(f.chunks) && f.chunks[i] == nil }

func (e *Exchange) receive(f *fetch, r *pack.Reader) {
	sum, count, i := r.Uint32(), int(r.UintUpTo(maxChunks)), int(r.UintUpTo(maxChunks))
	if !r.OK() || i >= count || !r.More() || f.chunks != nil && f.missing == 0 {
		return
	}
	now, p := time.Now(), e.pathFrom(f.peer)
	if sum != f.sum || count != len(f.chunks) { // it is the first, or the answer has been made again
		p.leave(f)
		f.sum, f.chunks, f.missing, f.opening = sum, make([][]byte, count), count, append([]int{}, f.opening...)
	}
	if !f.lacks(i) {
		return
	}
	f.chunks[i], f.missing = slices.Clone(r.Rest()), f.missing-1
	askedAt := f.askedAt
	switch {
	case f.opening == nil:
		if request := f.requests[i]; request != nil {
			askedAt = request.at
		}
		p.arrive(now, f.requests[i])
	case f.missing > 0 && !e.hastens(f):
		f.requests, f.unasked = make([]*request, count), 0
		p.join(now, f, f.opening)
		f.opening = nil
	}
	for _, other := range e.fetches { // an opening that is queued behind this chunk is not asked for twice
		if other.peer == f.peer && !other.askedAt.Before(askedAt) {
			other.movedAt = now
		}
	}
	if f.missing == 0 {
		p.leave(f)
		close(f.whole)
	}
	e.fill(p)
}
