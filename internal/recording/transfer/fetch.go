package transfer

import (
	"cmp"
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
	firstRound = 16
	// A round is over when no chunk has come for askAgain, which is above the round trip of most paths.
	askAgain = 400 * time.Millisecond
	// Chunks that come further apart than mostSpread have stood in a queue.
	mostSpread = 200 * time.Millisecond
	// chunkTime holds a fetch to 37 Mbps, since nothing else does inside a region.
	chunkTime = 250 * time.Microsecond
	// The chunks of a Get that has run out of time are kept for pauseFor, in case it is repeated.
	pauseFor = time.Minute
)

type subject struct {
	peer     cluster.RelayID
	question string
}

// fetch is a Get that is under way. The Exchange's lock guards it.
type fetch struct {
	sum     uint32
	chunks  [][]byte // nil until one has come
	missing int
	expiry  *time.Timer // while it is paused
	// Of the present round.
	wanted                   []int
	askedAt, firstAt, lastAt time.Time
	movedAt                  time.Time // when a chunk of it came, or of an earlier one on its path
	ended                    chan struct{}
}

// Get returns a relay's answer, and keeps trying until ctx ends. After a deadline, a repeat goes on where it was.
func (e *Exchange) Get(ctx context.Context, from cluster.RelayID, question []byte) ([]byte, error) {
	if len(question) > MaxQuestion {
		return nil, fmt.Errorf("a question has at most %d bytes", MaxQuestion)
	}
	about := subject{from, string(question)}
	c, f := call{from, rand.Uint64()}, e.resume(about)
	defer func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.fetches, c)
		e.send(from, pack.Writer{kindDone}.Uint64(c.id))
	}()
	for whole := false; !whole; whole = e.round(ctx, c, f, question) {
		if ctx.Err() != nil {
			if errors.Is(ctx.Err(), context.DeadlineExceeded) {
				e.pause(about, c)
			}
			return nil, ctx.Err()
		}
	}
	bytes := slices.Concat(f.chunks...)
	bytes, code := bytes[:len(bytes)-1], int(bytes[len(bytes)-1])
	if code >= len(passed) {
		return nil, errors.New(string(bytes))
	}
	return bytes, passed[code]
}

func (e *Exchange) pause(about subject, c call) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if f := e.fetches[c]; f != nil && f.chunks != nil && len(e.paused) < maxKept {
		e.paused[about], f.expiry = f, time.AfterFunc(pauseFor, func() { e.resume(about) })
	}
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

func (e *Exchange) round(ctx context.Context, c call, f *fetch, question []byte) (whole bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	size := cmp.Or(e.rounds[c.peer], firstRound)
	urgent := e.urgent(question) && len(f.chunks) <= maxUrgent
	if urgent {
		size = maxUrgent
	}
	e.fetches[c] = f
	e.sender(urgent)(c.peer, f.pull(pack.Writer{kindPull}.Uint64(c.id).Bytes(question), size))
	for over := false; !over && time.Since(f.movedAt) < askAgain; {
		silence := time.After(askAgain - time.Since(f.movedAt))
		e.mu.Unlock()
		select {
		case <-silence:
		case <-ctx.Done():
			over = true
		case <-f.ended:
			over = true
			time.Sleep(time.Duration(len(f.wanted))*chunkTime - time.Since(f.askedAt))
		}
		e.mu.Lock()
	}
	if !urgent {
		e.rounds[c.peer] = f.nextSize(size)
	}
	return f.whole()
}

func (f *fetch) whole() bool { return f.chunks != nil && f.missing == 0 }

func (f *fetch) lacks(i int) bool { return f.chunks == nil || i < len(f.chunks) && f.chunks[i] == nil }

// pull begins a round.
func (f *fetch) pull(w pack.Writer, size int) []byte {
	f.wanted, f.firstAt, f.lastAt, f.ended = f.wanted[:0], time.Time{}, time.Now(), make(chan struct{}, 1)
	f.askedAt, f.movedAt = f.lastAt, f.lastAt
	for i := 0; len(f.wanted) < size && i < max(size, len(f.chunks)); i++ {
		if f.lacks(i) {
			f.wanted = append(f.wanted, i)
		}
	}
	w = w.Uint(uint64(len(f.wanted)))
	for _, i := range f.wanted {
		w = w.Uint(uint64(i))
	}
	return w
}

func (f *fetch) nextSize(size int) int {
	lost := len(slices.DeleteFunc(slices.Clone(f.wanted), func(i int) bool { return !f.lacks(i) }))
	switch {
	case 4*lost > len(f.wanted) || f.lastAt.Sub(f.firstAt) > mostSpread:
		return max(size/2, 1)
	case len(f.wanted) == size && len(f.chunks) >= size:
		return min(2*size, maxRound)
	}
	return size
}

// receive keeps the rounds that are queued behind a chunk from being asked for twice.
func (e *Exchange) receive(peer cluster.RelayID, f *fetch, r *pack.Reader) {
	f.receive(r)
	for c, other := range e.fetches {
		if c.peer == peer && !other.askedAt.Before(f.askedAt) && other.movedAt.Before(f.lastAt) {
			other.movedAt = f.lastAt
		}
	}
}

func (f *fetch) receive(r *pack.Reader) {
	sum, count, i := r.Uint32(), int(r.UintUpTo(maxChunks)), int(r.UintUpTo(maxChunks))
	if !r.OK() || i >= count || !r.More() || f.whole() {
		return
	}
	if sum != f.sum || count != len(f.chunks) { // it is the first, or the answer has been made again
		f.sum, f.chunks, f.missing = sum, make([][]byte, count), count
	}
	if f.chunks[i] != nil {
		return
	}
	f.chunks[i], f.missing, f.lastAt = slices.Clone(r.Rest()), f.missing-1, time.Now()
	f.firstAt = cmp.Or(f.firstAt, f.lastAt)
	if f.missing == 0 || i == min(f.wanted[len(f.wanted)-1], count-1) {
		select {
		case f.ended <- struct{}{}:
		default:
		}
	}
}
