// Package places finds a key among a few, such as an SSRC among a connection's. A search would mispredict
// a branch at each change of stream, and a map takes more cache lines.
package places

import (
	"math"
	"slices"
)

// Index numbers keys in the order in which they are added. The zero value is empty.
type Index struct {
	keys []uint32
	// hints has, by a key's low bits, the place of the last such key that was found.
	hints [32]uint8
}

// Add gives a key the next place, and returns that. A key that is added again keeps its first.
func (x *Index) Add(key uint32) int {
	x.keys = append(x.keys, key)
	return len(x.keys) - 1
}

// Find returns a key's place, or -1.
func (x *Index) Find(key uint32) int {
	hint := &x.hints[key%uint32(len(x.hints))]
	if place := int(*hint); place < len(x.keys) && x.keys[place] == key {
		return place
	}
	place := slices.Index(x.keys, key)
	if uint(place) <= math.MaxUint8 {
		*hint = uint8(place)
	}
	return place
}

// Keys are in the order of their places. The caller must not change them.
func (x *Index) Keys() []uint32 { return x.keys }
