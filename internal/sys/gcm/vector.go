//go:build goexperiment.simd && amd64 && !race && !go1.27

package gcm

import (
	"encoding/binary"
	"simd/archsimd"
	"slices"
	"unsafe"
)

// No branch or address here depends on a key or a text, only on sizes and the header, which is sent in the clear.
//
// GHASH is worked out as POLYVAL of reversed blocks (RFC 8452, appendix A). The blocks of a chunk are
// multiplied by falling powers of H, and the sum of those products is reduced once.
//
// The compiler must emit neither AVX-512, which would crash a Zen 3, nor the old SSE encodings, which are
// slow among AVX. archsimd promises neither, so TestTheVectorCodeIsPlainAVX reads the binary.

const (
	blockSize  = 16
	vectorSize = 2 * blockSize
	chunkSize  = 8 * vectorSize          // as much as the registers hold
	maxPower   = chunkSize/blockSize + 1 // the last chunk has the block of sizes too

	maxText = 2048
)

type (
	vector = archsimd.Uint8x32
	stored = [vectorSize]byte // a vector in memory
	chunk  [chunkSize / vectorSize]stored
)

var (
	reversal = [vectorSize]int8(slices.Repeat([]int8{15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0}, 2))
	// modulus is what POLYVAL's polynomial has between x^64 and x^127.
	modulus = [4]uint64{0: 0xc2 << 56, 2: 0xc2 << 56}
	// leading, read from n bytes before its middle, keeps the first n bytes of a vector.
	leading = [2 * vectorSize]byte(append(slices.Repeat([]byte{0xff}, vectorSize), make([]byte, vectorSize)...))
	// counts has the counter blocks without their nonce. The first masks the tag, and the rest the text.
	counts = func() (blocks [blockSize + maxText + vectorSize]byte) {
		for i := range len(blocks) / blockSize {
			binary.BigEndian.PutUint32(blocks[i*blockSize+nonceSize:], uint32(i+1))
		}
		return blocks
	}()
)

// schedule is what a key expands to.
type schedule struct {
	rounds [11][8]uint32                    // each twice, as archsimd cannot load one block into both halves
	powers [(maxPower + 1) * blockSize]byte // of H, falling to the first, and then zero
}

// ends has the parts of a message that fill no whole vector, padded with zeros.
type ends struct {
	header, text, tag stored
}

// A copy that a profile had inlined would escape the test of its instructions.
//
//go:noinline
func (s *schedule) expand(key []byte) {
	round := archsimd.LoadUint8x16Slice(key).AsUint32x4()
	for r, constant := range [...]uint32{1, 2, 4, 8, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36, 0} {
		twice(round).AsUint32x8().Store(&s.rounds[r])
		a := round.AESRoundKeyGenAssist(0).GetElem(3) ^ constant ^ round.GetElem(0)
		b := a ^ round.GetElem(1)
		c := b ^ round.GetElem(2)
		round = round.SetElem(0, a).SetElem(1, b).SetElem(2, c).SetElem(3, c^round.GetElem(3))
	}
	h := reverse(s.encrypt(archsimd.LoadUint32x8(&s.rounds[0]).AsUint8x32())).GetLo()
	low, high := h.GetElem(0), h.GetElem(1)
	carry := -(high >> 63)
	h = h.SetElem(0, low<<1^carry&1).SetElem(1, (high<<1|low>>63)^carry&modulus[0]) // H times x
	power := archsimd.Uint64x4{}.SetLo(h)
	for n := 1; n <= maxPower; n++ {
		power.GetLo().AsUint8x16().StoreSlice(s.powersFrom(n)[:])
		power = reduce(multiply(power, s.powersFrom(1)))
	}
}

// pass encrypts or decrypts, and hashes the ciphertext meanwhile: the two use different parts of a core.
// What fills no vector is read from e, and written there. out is at least as long as in.
//
// On a core that two threads share, its time follows the count of instructions. So it steps pointers,
// whose offsets the compiler folds, and checks no bounds.
//
//go:noinline
func (s *schedule) pass(e *ends, nonce *[nonceSize]byte, out, in, header []byte, sealing bool) {
	var (
		sum              archsimd.Uint64x4 // of the chunks so far. It joins the next block.
		low, mixed, high archsimd.Uint64x4 // this chunk's products
		none             archsimd.Uint64x4
	)
	add := func(blocks archsimd.Uint64x4, powers *stored) {
		l, m, h := multiply(blocks, powers)
		low, mixed, high = low.Xor(l), mixed.Xor(m), high.Xor(h)
	}

	for at := 0; at < len(header); {
		low, mixed, high = none, none, none
		for n := blocksIn(min(len(header)-at, chunkSize)); n > 0; at, n = at+vectorSize, n-2 {
			from := &e.header
			if at+vectorSize <= len(header) {
				from = vectorAt(header, at)
			}
			if v := archsimd.LoadUint8x32(from); at%chunkSize == 0 || !v.IsZero() { // a padded RTP header is mostly zeros
				add(reverse(v).Xor(sum), s.powersFrom(n))
				sum = none
			}
		}
		sum = reduce(low, mixed, high)
	}

	le := binary.LittleEndian
	// The nonce, with the first round's key.
	start := twice(archsimd.Uint32x4{}.SetElem(0, le.Uint32(nonce[:])).SetElem(1, le.Uint32(nonce[4:])).SetElem(2, le.Uint32(nonce[8:]))).Xor(archsimd.LoadUint32x8(&s.rounds[0]).AsUint8x32())

	// A chunk is hashed before it is decrypted, or a turn after it was encrypted. So neither waits for the other.
	whole := len(in) &^ (chunkSize - 1)
	if whole > 0 {
		count, from, to := (*chunk)(unsafe.Pointer(&counts[blockSize])), (*chunk)(unsafe.Pointer(&in[0])), (*chunk)(unsafe.Pointer(&out[0]))
		var ciphertext *chunk
		for left := whole; ; left -= chunkSize {
			if !sealing {
				ciphertext = from
			}
			if ciphertext != nil {
				powers := (*chunk)(unsafe.Pointer(&s.powers[blockSize]))
				v, p, halves := reversedOperands(&ciphertext[1], &powers[1])
				low, mixed, high = v.CarrylessMultiplyGrouped(0, 0, p), halves.CarrylessMultiplyGrouped(0, 1, halves), v.CarrylessMultiplyGrouped(1, 1, p)
				v, p, halves = reversedOperands(&ciphertext[2], &powers[2])
				low, mixed, high = low.Xor(v.CarrylessMultiplyGrouped(0, 0, p)), mixed.Xor(halves.CarrylessMultiplyGrouped(0, 1, halves)), high.Xor(v.CarrylessMultiplyGrouped(1, 1, p))
				v, p, halves = reversedOperands(&ciphertext[3], &powers[3])
				low, mixed, high = low.Xor(v.CarrylessMultiplyGrouped(0, 0, p)), mixed.Xor(halves.CarrylessMultiplyGrouped(0, 1, halves)), high.Xor(v.CarrylessMultiplyGrouped(1, 1, p))
				v, p, halves = reversedOperands(&ciphertext[4], &powers[4])
				low, mixed, high = low.Xor(v.CarrylessMultiplyGrouped(0, 0, p)), mixed.Xor(halves.CarrylessMultiplyGrouped(0, 1, halves)), high.Xor(v.CarrylessMultiplyGrouped(1, 1, p))
				v, p, halves = reversedOperands(&ciphertext[5], &powers[5])
				low, mixed, high = low.Xor(v.CarrylessMultiplyGrouped(0, 0, p)), mixed.Xor(halves.CarrylessMultiplyGrouped(0, 1, halves)), high.Xor(v.CarrylessMultiplyGrouped(1, 1, p))
				v, p, halves = reversedOperands(&ciphertext[6], &powers[6])
				low, mixed, high = low.Xor(v.CarrylessMultiplyGrouped(0, 0, p)), mixed.Xor(halves.CarrylessMultiplyGrouped(0, 1, halves)), high.Xor(v.CarrylessMultiplyGrouped(1, 1, p))
				v, p, halves = reversedOperands(&ciphertext[7], &powers[7])
				low, mixed, high = low.Xor(v.CarrylessMultiplyGrouped(0, 0, p)), mixed.Xor(halves.CarrylessMultiplyGrouped(0, 1, halves)), high.Xor(v.CarrylessMultiplyGrouped(1, 1, p))
				add(reverse(archsimd.LoadUint8x32(&ciphertext[0])).Xor(sum), &powers[0])
				sum = reduce(low, mixed, high)
			}
			if left == 0 {
				break
			}
			a, b := start.Xor(archsimd.LoadUint8x32(&count[0])), start.Xor(archsimd.LoadUint8x32(&count[1]))
			c, d := start.Xor(archsimd.LoadUint8x32(&count[2])), start.Xor(archsimd.LoadUint8x32(&count[3]))
			w, x := start.Xor(archsimd.LoadUint8x32(&count[4])), start.Xor(archsimd.LoadUint8x32(&count[5]))
			y, z := start.Xor(archsimd.LoadUint8x32(&count[6])), start.Xor(archsimd.LoadUint8x32(&count[7]))
			round := func(r int) {
				key := archsimd.LoadUint32x8(&s.rounds[r])
				a, b, c, d = a.AESEncryptOneRound(key), b.AESEncryptOneRound(key), c.AESEncryptOneRound(key), d.AESEncryptOneRound(key)
				w, x, y, z = w.AESEncryptOneRound(key), x.AESEncryptOneRound(key), y.AESEncryptOneRound(key), z.AESEncryptOneRound(key)
			}
			round(1)
			round(2)
			round(3)
			round(4)
			round(5)
			round(6)
			round(7)
			round(8)
			round(9)
			key := archsimd.LoadUint32x8(&s.rounds[10])
			a.AESEncryptLastRound(key).Xor(archsimd.LoadUint8x32(&from[0])).Store(&to[0])
			b.AESEncryptLastRound(key).Xor(archsimd.LoadUint8x32(&from[1])).Store(&to[1])
			c.AESEncryptLastRound(key).Xor(archsimd.LoadUint8x32(&from[2])).Store(&to[2])
			d.AESEncryptLastRound(key).Xor(archsimd.LoadUint8x32(&from[3])).Store(&to[3])
			w.AESEncryptLastRound(key).Xor(archsimd.LoadUint8x32(&from[4])).Store(&to[4])
			x.AESEncryptLastRound(key).Xor(archsimd.LoadUint8x32(&from[5])).Store(&to[5])
			y.AESEncryptLastRound(key).Xor(archsimd.LoadUint8x32(&from[6])).Store(&to[6])
			z.AESEncryptLastRound(key).Xor(archsimd.LoadUint8x32(&from[7])).Store(&to[7])
			ciphertext = to
			if left > chunkSize {
				count, from, to = count.next(), from.next(), to.next()
			} else if !sealing {
				break
			}
		}
	}

	low, mixed, high = none, none, none
	for at, n := whole, blocksIn(len(in)-whole)+1; at < len(in); at, n = at+vectorSize, n-2 {
		keys := s.encrypt(start.Xor(archsimd.LoadUint8x32(vectorAt(counts[blockSize:], at))))
		from, to := &e.text, &e.text
		if size := len(in) - at; size >= vectorSize {
			from, to = vectorAt(in, at), vectorAt(out, at)
		} else {
			keys = keys.And(archsimd.LoadUint8x32(vectorAt(leading[:], vectorSize-size)))
		}
		v := archsimd.LoadUint8x32(from)
		crypted := keys.Xor(v)
		crypted.Store(to)
		if sealing {
			v = crypted
		}
		add(reverse(v).Xor(sum), s.powersFrom(n))
		sum = none
	}
	// The last block to hash, reversed.
	sizes := archsimd.Uint64x4{}.SetLo(archsimd.Uint64x2{}.SetElem(0, 8*uint64(len(in))).SetElem(1, 8*uint64(len(header))))
	add(sizes.Xor(sum), s.powersFrom(1))
	mask := s.encrypt(start.Xor(archsimd.LoadUint8x32((*stored)(counts[:]))))
	reverse(reduce(low, mixed, high).AsUint8x32()).AsUint8x32().Xor(mask).Store(&e.tag)
}

// encrypt does the rounds of AES that follow the first key.
func (s *schedule) encrypt(v vector) vector {
	k := &s.rounds
	return v.AESEncryptOneRound(archsimd.LoadUint32x8(&k[1])).AESEncryptOneRound(archsimd.LoadUint32x8(&k[2])).
		AESEncryptOneRound(archsimd.LoadUint32x8(&k[3])).AESEncryptOneRound(archsimd.LoadUint32x8(&k[4])).
		AESEncryptOneRound(archsimd.LoadUint32x8(&k[5])).AESEncryptOneRound(archsimd.LoadUint32x8(&k[6])).
		AESEncryptOneRound(archsimd.LoadUint32x8(&k[7])).AESEncryptOneRound(archsimd.LoadUint32x8(&k[8])).
		AESEncryptOneRound(archsimd.LoadUint32x8(&k[9])).AESEncryptLastRound(archsimd.LoadUint32x8(&k[10]))
}

// powersFrom returns the powers of H from the nth down.
func (s *schedule) powersFrom(n int) *stored { return vectorAt(s.powers[:], (maxPower-n)*blockSize) }

// multiply returns Karatsuba's three products, for each block and its power.
func multiply(a archsimd.Uint64x4, powers *stored) (low, mixed, high archsimd.Uint64x4) {
	b := archsimd.LoadUint8x32(powers).AsUint64x4()
	halves := a.InterleaveLoGrouped(b).Xor(a.InterleaveHiGrouped(b))
	return a.CarrylessMultiplyGrouped(0, 0, b), halves.CarrylessMultiplyGrouped(0, 1, halves), a.CarrylessMultiplyGrouped(1, 1, b)
}

// reversedOperands is reverse and the start of multiply. The compiler orders inlined code by its depth, so with those
// it would load a whole chunk first, and spill it.
func reversedOperands(blocks, powers *stored) (a, b, halves archsimd.Uint64x4) {
	a = archsimd.LoadUint8x32(blocks).PermuteOrZeroGrouped(archsimd.LoadInt8x32(&reversal)).AsUint64x4()
	b = archsimd.LoadUint8x32(powers).AsUint64x4()
	return a, b, a.InterleaveLoGrouped(b).Xor(a.InterleaveHiGrouped(b))
}

// reduce takes such products to one block, by two Montgomery steps. The second block is zero.
func reduce(low, mixed, high archsimd.Uint64x4) archsimd.Uint64x4 {
	m := archsimd.LoadUint64x4(&modulus)
	middle := mixed.Xor(low).Xor(high).Xor(swap(low)).Xor(low.CarrylessMultiplyGrouped(0, 0, m))
	both := high.Xor(swap(middle)).Xor(middle.CarrylessMultiplyGrouped(0, 0, m))
	return archsimd.Uint64x4{}.SetLo(both.GetLo().Xor(both.GetHi()))
}

func blocksIn(size int) int { return int(uint(size+blockSize-1) / blockSize) }

// vectorAt is for a vector that lies wholly in b.
func vectorAt(b []byte, at int) *stored {
	return (*stored)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(b)), at))
}

// next is for a chunk that has another behind it.
func (c *chunk) next() *chunk { return (*chunk)(unsafe.Add(unsafe.Pointer(c), chunkSize)) }

func twice(v archsimd.Uint32x4) vector { return archsimd.Uint32x8{}.SetLo(v).SetHi(v).AsUint8x32() }

// swap exchanges the halves of each block.
func swap(v archsimd.Uint64x4) archsimd.Uint64x4 {
	return v.AsUint32x8().PermuteScalarsGrouped(2, 3, 0, 1).AsUint64x4()
}

// reverse turns each block around.
func reverse(v vector) archsimd.Uint64x4 {
	return v.PermuteOrZeroGrouped(archsimd.LoadInt8x32(&reversal)).AsUint64x4()
}
