// Package fec is a sliding-window erasure code over the media packets of one link.
//
// An FEC packet is a sum, in GF(256), of a run of consecutive packets, each multiplied by a
// coefficient from a Cauchy matrix. Any n rows over one run rebuild any n of its packets, and rows
// over overlapping runs combine too. So fresh FEC can be made at any time, before a loss or
// after it, and no packet ever has to be sent twice.
package fec

import (
	"github.com/klauspost/reedsolomon"

	"trunkline/internal/base/wire"
)

// MaxRun is the most packets that one row combines. It is also the number of distinct rows.
const MaxRun = 128

// Symbol is a media packet as the code sees it. In a sum it is its header, its payload and a
// byte 1, which marks its end among the zeros that pad it.
type Symbol struct {
	Header  [wire.MediaHeaderSize]byte
	Payload []byte
}

// Size is how many bytes s takes in a sum.
func (s *Symbol) Size() int { return len(s.Header) + len(s.Payload) + 1 }

var field reedsolomon.LowLevel

func coefficient(row uint8, seq int64) byte {
	return reedsolomon.Inv((row | MaxRun) ^ byte(seq%MaxRun))
}

// Add adds the packet numbered seq to a row's sum, which grows as needed, and returns the sum.
func Add(sum []byte, row uint8, seq int64, symbol *Symbol) []byte {
	return addScaled(sum, coefficient(row, seq), symbol)
}

func addScaled(sum []byte, factor byte, symbol *Symbol) []byte {
	sum = grow(sum, symbol.Size())
	field.GalMulSliceXor(factor, symbol.Header[:], sum)
	field.GalMulSliceXor(factor, symbol.Payload, sum[len(symbol.Header):])
	sum[symbol.Size()-1] ^= factor
	return sum
}

func grow(b []byte, size int) []byte { return append(b, make([]byte, max(0, size-len(b)))...) }

// symbolOf undoes the padding of a sum of one symbol.
func symbolOf(sum []byte) (symbol Symbol, ok bool) {
	end := len(sum) - 1
	for end >= 0 && sum[end] == 0 {
		end--
	}
	if end < len(symbol.Header) || sum[end] != 1 {
		return symbol, false
	}
	symbol.Payload = sum[copy(symbol.Header[:], sum):end:end]
	return symbol, true
}
