//go:build goexperiment.simd && amd64 && !race && !go1.27

package gcm

import (
	"encoding/binary"
	"simd/archsimd"
	"slices"
)

// No branch or address here depends on a key or a text, only on sizes.
//
// GHASH is worked out as POLYVAL of reversed blocks (RFC 8452, appendix A). The blocks of a chunk are
// multiplied by falling powers of H, and the sum of those products is reduced once.
//
// The compiler must emit neither AVX-512, which would crash a Zen 3, nor the old SSE encodings, which are
// slow among AVX. archsimd promises neither, so TestTheVectorCodeIsPlainAVX reads the binary.

const (
	blockSize  = 16
	vectorSize = 2 * blockSize
	stepSize   = 4 * vectorSize // as much as the registers hold
	chunkSize  = 2 * stepSize
	maxPower   = chunkSize/blockSize + 1 // the last chunk has the block of sizes too

	maxText = 2048
)

type vector = archsimd.Uint8x32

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
	header, text, tag [vectorSize]byte
}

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
		power.GetLo().AsUint8x16().StoreSlice(s.powersFrom(n))
		power = reduce(multiply(power, s.powersFrom(1)))
	}
}

// pass encrypts or decrypts, and hashes the ciphertext meanwhile: the two use different parts of a core.
// What fills no vector is read from e, and written there.
//
//go:noinline
func (s *schedule) pass(e *ends, nonce *[nonceSize]byte, out, in, header []byte, sealing bool) {
	var (
		sum              archsimd.Uint64x4 // of the chunks so far. It joins the next block.
		low, mixed, high archsimd.Uint64x4 // this chunk's products
	)
	add := func(blocks archsimd.Uint64x4, powers []byte) {
		l, m, h := multiply(blocks, powers)
		low, mixed, high = low.Xor(l), mixed.Xor(m), high.Xor(h)
	}
	var none archsimd.Uint64x4

	// The last block to hash, reversed.
	sizes := archsimd.Uint64x4{}.SetLo(archsimd.Uint64x2{}.SetElem(0, 8*uint64(len(in))).SetElem(1, 8*uint64(len(header))))
	le := binary.LittleEndian
	// The nonce, with the first round's key.
	start := twice(archsimd.Uint32x4{}.SetElem(0, le.Uint32(nonce[:])).SetElem(1, le.Uint32(nonce[4:])).SetElem(2, le.Uint32(nonce[8:]))).Xor(archsimd.LoadUint32x8(&s.rounds[0]).AsUint8x32())

	for ; len(header) >= chunkSize; header = header[chunkSize:] {
		powers := s.powersFrom(chunkSize / blockSize)
		low, mixed, high = multiply(reverse(load(header)).Xor(sum), powers)
		add(reverse(load(header[32:64])), powers[32:])
		add(reverse(load(header[64:96])), powers[64:])
		add(reverse(load(header[96:128])), powers[96:])
		add(reverse(load(header[128:160])), powers[128:])
		add(reverse(load(header[160:192])), powers[160:])
		add(reverse(load(header[192:224])), powers[192:])
		add(reverse(load(header[224:256])), powers[224:])
		sum, low, mixed, high = reduce(low, mixed, high), none, none, none
	}
	if len(header) > 0 {
		for at, n := 0, blocksIn(len(header)); n > 0; at, n = at+vectorSize, n-2 {
			from := &e.header
			if at+vectorSize <= len(header) {
				from = (*[vectorSize]byte)(header[at : at+vectorSize])
			}
			add(reverse(load(from[:])).Xor(sum), s.powersFrom(n))
			sum = none
		}
		sum, low, mixed, high = reduce(low, mixed, high), none, none, none
	}

	// n is the power for the next block. Each chunk but the last is whole.
	at, n := 0, min(blocksIn(len(in))+1, maxPower)
	if len(in) >= chunkSize {
		n = chunkSize / blockSize
	}
	for ; at+stepSize <= len(in); at += stepSize {
		count := (*[stepSize]byte)(counts[blockSize+at : blockSize+at+stepSize])
		a, b, c, d := start.Xor(load(count[:])), start.Xor(load(count[32:])), start.Xor(load(count[64:])), start.Xor(load(count[96:]))
		round := func(r int) {
			key := archsimd.LoadUint32x8(&s.rounds[r])
			a, b, c, d = a.AESEncryptOneRound(key), b.AESEncryptOneRound(key), c.AESEncryptOneRound(key), d.AESEncryptOneRound(key)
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
		from, to := (*[stepSize]byte)(in[at:at+stepSize]), (*[stepSize]byte)(out[at:at+stepSize])
		w, x, y, z := load(from[:]), load(from[32:]), load(from[64:]), load(from[96:])
		a, b = a.AESEncryptLastRound(key).Xor(w), b.AESEncryptLastRound(key).Xor(x)
		c, d = c.AESEncryptLastRound(key).Xor(y), d.AESEncryptLastRound(key).Xor(z)
		a.StoreSlice(to[:])
		b.StoreSlice(to[32:])
		c.StoreSlice(to[64:])
		d.StoreSlice(to[96:])
		if sealing {
			w, x, y, z = a, b, c, d
		}
		powers := (*[stepSize]byte)(s.powersFrom(n))
		add(reverse(w).Xor(sum), powers[:])
		add(reverse(x), powers[32:])
		add(reverse(y), powers[64:])
		add(reverse(z), powers[96:])
		sum = none
		n -= stepSize / blockSize
		if n == 0 {
			sum, low, mixed, high = reduce(low, mixed, high), none, none, none
			n = chunkSize / blockSize
			if left := len(in) - at - stepSize; left < chunkSize {
				n = blocksIn(left) + 1
			}
		}
	}
	for ; at < len(in); at, n = at+vectorSize, n-2 {
		size, from, to := len(in)-at, &e.text, &e.text
		if size >= vectorSize {
			size, from, to = vectorSize, (*[vectorSize]byte)(in[at:at+vectorSize]), (*[vectorSize]byte)(out[at:at+vectorSize])
		}
		v, count := archsimd.LoadUint8x32(from), load(counts[blockSize+at:blockSize+at+vectorSize])
		crypted := s.encrypt(start.Xor(count)).And(load(leading[vectorSize-size : 2*vectorSize-size])).Xor(v)
		crypted.Store(to)
		if sealing {
			v = crypted
		}
		add(reverse(v).Xor(sum), s.powersFrom(n))
		sum = none
	}
	add(sizes.Xor(sum), s.powersFrom(1))
	mask := s.encrypt(start.Xor(load(counts[:])))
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
func (s *schedule) powersFrom(n int) []byte { return s.powers[(maxPower-n)*blockSize:] }

// multiply returns Karatsuba's three products, for each block and its power.
func multiply(a archsimd.Uint64x4, powers []byte) (low, mixed, high archsimd.Uint64x4) {
	b := load(powers).AsUint64x4()
	halves := a.InterleaveLoGrouped(b).Xor(a.InterleaveHiGrouped(b))
	return a.CarrylessMultiplyGrouped(0, 0, b), halves.CarrylessMultiplyGrouped(0, 1, halves), a.CarrylessMultiplyGrouped(1, 1, b)
}

// reduce takes such products to one block, by two Montgomery steps. The second block is zero.
func reduce(low, mixed, high archsimd.Uint64x4) archsimd.Uint64x4 {
	m := archsimd.LoadUint64x4(&modulus)
	middle := mixed.Xor(low).Xor(high).Xor(swap(low)).Xor(low.CarrylessMultiplyGrouped(0, 0, m))
	both := high.Xor(swap(middle)).Xor(middle.CarrylessMultiplyGrouped(0, 0, m))
	return archsimd.Uint64x4{}.SetLo(both.GetLo().Xor(both.GetHi()))
}

func blocksIn(size int) int { return int(uint(size+blockSize-1) / blockSize) }

func load(b []byte) vector { return archsimd.LoadUint8x32((*[vectorSize]byte)(b)) }

func twice(v archsimd.Uint32x4) vector { return archsimd.Uint32x8{}.SetLo(v).SetHi(v).AsUint8x32() }

// swap exchanges the halves of each block.
func swap(v archsimd.Uint64x4) archsimd.Uint64x4 {
	return v.AsUint32x8().PermuteScalarsGrouped(2, 3, 0, 1).AsUint64x4()
}

// reverse turns each block around.
func reverse(v vector) archsimd.Uint64x4 {
	return v.PermuteOrZeroGrouped(archsimd.LoadInt8x32(&reversal)).AsUint64x4()
}
