// Package gcm is AES-GCM for packets. Built with GOEXPERIMENT=simd, on an amd64 processor with VAES
// and VPCLMULQDQ, it works on two blocks with each instruction. Otherwise it is crypto/cipher's.
// So it is under the race detector, which would make a call of each load, and with a later Go than
// 1.26, since archsimd is experimental and may change.
package gcm

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/fips140"
	"crypto/sha3"
	"log/slog"
	"sync"
)

const (
	keySize    = 16
	nonceSize  = 12
	minTagSize = 12
	maxTagSize = 16
)

// New returns the AEAD for a key, with tags of 12 to 16 bytes.
func New(key []byte, tagSize int) (cipher.AEAD, error) {
	if len(key) == keySize && tagSize >= minTagSize && tagSize <= maxTagSize && Wide() {
		return newWide(key, tagSize), nil
	}
	return newStandard(key, tagSize)
}

// Wide reports whether this build and processor have the wide code, and it has passed its check.
var Wide = sync.OnceValue(func() bool {
	if !supported() || fips140.Enabled() {
		return false
	}
	right := agreesWithStandard(newWide)
	if !right {
		slog.Error("the wide AES-GCM gives wrong answers here, so crypto/cipher is used")
	}
	return right
})

func newStandard(key []byte, tagSize int) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithTagSize(block, tagSize)
}

// agreesWithStandard guards against a compiler or processor that the tests have not met.
// Its sizes take every path through the wide code.
func agreesWithStandard(newAEAD func(key []byte, tagSize int) cipher.AEAD) bool {
	noise := sha3.SumSHAKE128(nil, 2200)
	for i, size := range []int{0, 1, 16, 31, 32, 100, 128, 255, 256, 400, 870, 1200, 2048} {
		key, nonce, header, text := noise[i:][:keySize], noise[30+i:][:nonceSize], noise[60:][:5*i*i], noise[150:][:size]
		tagSize := minTagSize + i%5
		standard, err := newStandard(key, tagSize)
		if err != nil {
			return false
		}
		tested, sealed := newAEAD(key, tagSize), standard.Seal(nil, nonce, text, header)
		opened, err := tested.Open(nil, nonce, sealed, header)
		if err != nil || !bytes.Equal(opened, text) || !bytes.Equal(tested.Seal(nil, nonce, text, header), sealed) {
			return false
		}
		sealed[len(sealed)-1] ^= 1
		if _, err := tested.Open(nil, nonce, sealed, header); err == nil {
			return false
		}
	}
	return true
}
