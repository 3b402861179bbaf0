//go:build !goexperiment.simd || !amd64 || race || go1.27

package gcm

import "crypto/cipher"

func supported() bool { return false }

func newWide([]byte, int) cipher.AEAD { panic("gcm: this build has no wide code") }
