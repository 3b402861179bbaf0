package pack

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed is what Reader.Err returns.
var ErrMalformed = errors.New("a field is cut short or out of range")

// Uint64 appends eight bytes.
func (w Writer) Uint64(v uint64) Writer { return binary.BigEndian.AppendUint64(w, v) }

// Fixed appends v with no length.
func (w Writer) Fixed(v []byte) Writer { return append(w, v...) }

// Err is nil while OK is true.
func (r *Reader) Err() error {
	if r.broken {
		return ErrMalformed
	}
	return nil
}

// More reports whether anything is left to read.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Fail rejects the message, as reading past its end would.
func (r *Reader) Fail() { r.take(-1) }

// Fixed reads exactly n bytes, without copying them.
func (r *Reader) Fixed(n int) []byte {
	if field := r.take(n); !r.broken {
		return field
	}
	return make([]byte, n)
}

// Uint64 reads eight bytes.
func (r *Reader) Uint64() uint64 { return binary.BigEndian.Uint64(r.Fixed(8)) }

// UintUpTo is Uint, but fails above limit.
func (r *Reader) UintUpTo(limit uint64) uint64 {
	v := r.Uint()
	if v > limit {
		r.Fail()
		return 0
	}
	return v
}

// BytesUpTo is Bytes, but fails above limit.
func (r *Reader) BytesUpTo(limit int) []byte { return r.Fixed(int(r.UintUpTo(uint64(limit)))) }
