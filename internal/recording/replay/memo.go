package replay

import (
	"context"
	"sync"
	"time"
)

// fetchTimeout bounds a fetch that others wait for. It is long, since a piece waits behind live media.
const fetchTimeout = time.Minute

// memo has all who want one value share one fetch, and keeps the value for a while. It keeps no error.
type memo[V any] struct {
	life time.Duration
	// With a size, values are kept only while they add up to less than the budget.
	size   func(V) int
	budget int

	mu      sync.Mutex
	entries map[string]*entry[V]
	used    int
}

type entry[V any] struct {
	done  chan struct{}
	value V
	err   error
}

// get goes on fetching when the caller's context ends, so that no half of a transfer is wasted.
func (m *memo[V]) get(caller, lasting context.Context, key string, fetch func(context.Context) (V, error)) (none V, _ error) {
	m.mu.Lock()
	e := m.entries[key]
	if e == nil {
		if m.entries == nil {
			m.entries = map[string]*entry[V]{}
		}
		e = &entry[V]{done: make(chan struct{})}
		m.entries[key] = e
		go m.fill(lasting, key, e, fetch)
	}
	m.mu.Unlock()
	select {
	case <-e.done:
		return e.value, e.err
	case <-caller.Done():
		return none, caller.Err()
	}
}

// forget has the next get fetch anew.
func (m *memo[V]) forget(key string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.entries, key)
}

func (m *memo[V]) fill(ctx context.Context, key string, e *entry[V], fetch func(context.Context) (V, error)) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	defer close(e.done)
	e.value, e.err = fetch(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	size := 0
	if m.size != nil {
		size = m.size(e.value)
	}
	if e.err != nil || m.used+size > m.budget {
		delete(m.entries, key)
		return
	}
	m.used += size
	time.AfterFunc(m.life, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.entries, key)
		m.used -= size
	})
}
