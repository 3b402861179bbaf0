// Package ordered has a map whose order depends only on what was done to it, so that a simulation
// replays from its seed.
package ordered

import "iter"

// Map is a map with a repeatable order. The zero value is empty.
type Map[K comparable, V any] struct {
	index  map[K]int
	keys   []K
	values []V
}

// Len is the number of keys.
func (m *Map[K, V]) Len() int { return len(m.keys) }

// Get returns the value of key, or the zero value.
func (m *Map[K, V]) Get(key K) (value V) {
	if i, ok := m.index[key]; ok {
		value = m.values[i]
	}
	return value
}

// Set adds or replaces a key.
func (m *Map[K, V]) Set(key K, value V) {
	if i, ok := m.index[key]; ok {
		m.values[i] = value
		return
	}
	if m.index == nil {
		m.index = map[K]int{}
	}
	m.index[key] = len(m.keys)
	m.keys, m.values = append(m.keys, key), append(m.values, value)
}

// Delete removes key, if it is there.
func (m *Map[K, V]) Delete(key K) {
	i, ok := m.index[key]
	if !ok {
		return
	}
	last := len(m.keys) - 1
	m.keys[i], m.values[i] = m.keys[last], m.values[last]
	m.index[m.keys[i]] = i
	delete(m.index, key)
	clear(m.keys[last:])
	clear(m.values[last:])
	m.keys, m.values = m.keys[:last], m.values[:last]
}

// All visits each entry. The loop may delete the entry that it is at, and add entries, which it does not visit.
func (m *Map[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for i := len(m.keys) - 1; i >= 0; i-- {
			if !yield(m.keys[i], m.values[i]) {
				return
			}
		}
	}
}

// Drain removes and visits entries until none is left, those that the loop adds included.
func (m *Map[K, V]) Drain() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for len(m.keys) > 0 {
			key, value := m.keys[len(m.keys)-1], m.values[len(m.keys)-1]
			m.Delete(key)
			if !yield(key, value) {
				return
			}
		}
	}
}
