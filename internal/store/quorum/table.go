package quorum

import (
	"encoding/binary"
	"iter"
	"slices"
	"sort"
)

// table is a map that iterates in key order, and gives its memory back when it empties.
type table[T any] struct {
	buckets [256][]slot[T] // by the key's first byte, each sorted
	size    int
}

type slot[T any] struct {
	key  Key
	item *T
}

func (t *table[T]) search(key Key) (int, bool) {
	bucket, high, low := t.buckets[key[0]], binary.BigEndian.Uint64(key[:]), binary.BigEndian.Uint64(key[8:])
	i := sort.Search(len(bucket), func(i int) bool {
		other := binary.BigEndian.Uint64(bucket[i].key[:])
		return other > high || other == high && binary.BigEndian.Uint64(bucket[i].key[8:]) >= low
	})
	return i, i < len(bucket) && bucket[i].key == key
}

func (t *table[T]) get(key Key) *T {
	if i, found := t.search(key); found {
		return t.buckets[key[0]][i].item
	}
	return nil
}

// insert adds a key that is not in the table.
func (t *table[T]) insert(key Key, item *T) {
	i, _ := t.search(key)
	t.buckets[key[0]] = slices.Insert(t.buckets[key[0]], i, slot[T]{key, item})
	t.size++
}

func (t *table[T]) remove(key Key) {
	i, found := t.search(key)
	if !found {
		return
	}
	bucket := slices.Delete(t.buckets[key[0]], i, i+1)
	if len(bucket) <= cap(bucket)/4 {
		bucket = append([]slot[T](nil), bucket...)
	}
	t.buckets[key[0]] = bucket
	t.size--
}

// from yields the items at or after start. The table must not change meanwhile.
func (t *table[T]) from(start Key) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		skip, _ := t.search(start)
		for _, bucket := range t.buckets[start[0]:] {
			for _, s := range bucket[skip:] {
				if !yield(s.item) {
					return
				}
			}
			skip = 0
		}
	}
}

func (t *table[T]) all() iter.Seq[*T] { return t.from(Key{}) }
