// Package places finds a key among a few, such as an SSRC among a connection's. A search would mispredict
// a branch at each change of stream, and a map takes more cache lines.
package places

import "slices"

const hintCount = 32

// Index numbers keys in the order in which they are added. The zero value is empty.
type Index struct {
	keys []uint32
	// hints has, by a key's low bits, the last such key that was found. Those bits then hold its place, counted from 1.
	hints [hintCount]uint32
}

// Add gives a key the next place, and returns that. A key that is added again keeps its first.
func (x *Index) Add(key uint32) int {
	x.keys = append(x.keys, key)
	return len(x.keys) - 1
}

// Find returns a key's place, or -1.
func (x *Index) Find(key uint32) int {
	hint, high := &x.hints[key%hintCount], key&^(hintCount-1)
	if place := (*hint ^ high) - 1; place < hintCount-1 {
		return int(place)
	}
	place := slices.Index(x.keys, key)
	if uint(place) < hintCount-1 {
		*hint = high | uint32(place+1)
	}
	return place
}

// Keys are in the order of their places. The caller must not change them.
func (x *Index) Keys() []uint32 { return x.keys }
