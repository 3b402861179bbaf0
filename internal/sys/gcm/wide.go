//go:build goexperiment.simd && amd64 && !race && !go1.27

package gcm

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"simd/archsimd"
	"slices"
	"unsafe"

	"github.com/klauspost/cpuid/v2"
)

var errOpen = errors.New("gcm: message is not authentic")

// archsimd reports VPCLMULQDQ only together with AVX-512, which Zen 3 lacks.
func supported() bool {
	return archsimd.X86.AVX2() && archsimd.X86.AVXAES() && archsimd.X86.VAES() && cpuid.CPU.Supports(cpuid.VPCLMULQDQ)
}

// wide is the cipher.AEAD around a schedule.
type wide struct {
	tagSize int
	schedule
}

func newWide(key []byte, tagSize int) cipher.AEAD {
	w := &wide{tagSize: tagSize}
	w.expand(key)
	archsimd.ClearAVXUpperBits()
	return w
}

func (*wide) NonceSize() int  { return nonceSize }
func (w *wide) Overhead() int { return w.tagSize }

func (w *wide) Seal(dst, nonce, text, header []byte) []byte {
	if len(text) > maxText {
		return w.standard().Seal(dst, nonce, text, header)
	}
	all, out := extend(dst, len(text)+w.tagSize, text)
	var e ends
	w.crypt(&e, out, nonce, text, header, true)
	tag := out[len(text):]
	*(*[minTagSize]byte)(tag) = [minTagSize]byte(e.tag[:])
	*(*[4]byte)(tag[w.tagSize-4:]) = [4]byte(e.tag[w.tagSize-4:])
	return all
}

// Open wipes what it wrote if the message is not authentic, as crypto/cipher does.
func (w *wide) Open(dst, nonce, sealed, header []byte) ([]byte, error) {
	size := len(sealed) - w.tagSize
	if size < 0 || size > maxText {
		return w.standard().Open(dst, nonce, sealed, header)
	}
	all, out := extend(dst, size, sealed)
	var e ends
	w.crypt(&e, out, nonce, sealed[:size], header, false)
	// Two words cover a tag of any size.
	le, tag, last := binary.LittleEndian, sealed[size:], w.tagSize-8
	if (le.Uint64(tag)^le.Uint64(e.tag[:]))|(le.Uint64(tag[last:])^le.Uint64(e.tag[last:])) != 0 {
		clear(out)
		return nil, errOpen
	}
	return all, nil
}

// crypt turns in into out, and leaves the tag in e.
func (w *wide) crypt(e *ends, out, nonce, in, header []byte, sealing bool) {
	if len(nonce) != nonceSize {
		panic("gcm: incorrect nonce length")
	}
	whole := len(in) &^ (vectorSize - 1)
	copy(e.header[:], header[len(header)&^(vectorSize-1):])
	copy(e.text[:], in[whole:])
	w.pass(e, (*[nonceSize]byte)(nonce), out, in, header, sealing)
	// Not in pass, where the compiler could move vector code behind it.
	archsimd.ClearAVXUpperBits()
	copy(out[whole:len(in)], e.text[:])
}

// standard serves the sizes that no packet has.
func (w *wide) standard() cipher.AEAD {
	key, _ := binary.Append(nil, binary.LittleEndian, w.rounds[0][:keySize/4])
	aead, err := newStandard(key, w.tagSize)
	if err != nil {
		panic(err) // New has checked the sizes
	}
	return aead
}

// extend appends room for size bytes to dst. The room may start where in does, or must not overlap it.
func extend(dst []byte, size int, in []byte) (all, room []byte) {
	all = slices.Grow(dst, size)[:len(dst)+size]
	room = all[len(dst):]
	to, from := uintptr(unsafe.Pointer(unsafe.SliceData(room))), uintptr(unsafe.Pointer(unsafe.SliceData(in))) //nolint:gosec // only compared
	if to != from && size > 0 && len(in) > 0 && to < from+uintptr(len(in)) && from < to+uintptr(size) {
		panic("gcm: invalid buffer overlap")
	}
	return all, room
}
