// Package pack writes and reads the fields of binary messages.
package pack

import "encoding/binary"

// Writer is a message being built.
type Writer []byte

// Byte appends one byte.
func (w Writer) Byte(v byte) Writer { return append(w, v) }

// Bool appends one byte.
func (w Writer) Bool(v bool) Writer {
	if v {
		return append(w, 1)
	}
	return append(w, 0)
}

// Uint16 appends two bytes.
func (w Writer) Uint16(v uint16) Writer { return binary.BigEndian.AppendUint16(w, v) }

// Uint32 appends four bytes.
func (w Writer) Uint32(v uint32) Writer { return binary.BigEndian.AppendUint32(w, v) }

// Uint appends as few bytes as v needs.
func (w Writer) Uint(v uint64) Writer { return binary.AppendUvarint(w, v) }

// Int appends as few bytes as v needs.
func (w Writer) Int(v int64) Writer { return binary.AppendVarint(w, v) }

// Bytes appends v after its length.
func (w Writer) Bytes(v []byte) Writer { return append(w.Uint(uint64(len(v))), v...) }

// Text appends v after its length.
func (w Writer) Text(v string) Writer { return append(w.Uint(uint64(len(v))), v...) }

// Reader reads what a Writer wrote. Past the end it returns zeros, and OK turns false.
type Reader struct {
	rest   []byte
	broken bool
}

// NewReader reads b.
func NewReader(b []byte) Reader { return Reader{rest: b} }

// OK reports whether every field so far was whole.
func (r *Reader) OK() bool { return !r.broken }

// Rest is what has not been read.
func (r *Reader) Rest() []byte { return r.rest }

var zeros [4]byte

func (r *Reader) take(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.rest, r.broken = nil, true
		return zeros[:]
	}
	field := r.rest[:n]
	r.rest = r.rest[n:]
	return field
}

// Byte reads one byte.
func (r *Reader) Byte() byte { return r.take(1)[0] }

// Bool reads one byte.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Uint16 reads two bytes.
func (r *Reader) Uint16() uint16 { return binary.BigEndian.Uint16(r.take(2)) }

// Uint32 reads four bytes.
func (r *Reader) Uint32() uint32 { return binary.BigEndian.Uint32(r.take(4)) }

// Uint reads what Writer.Uint wrote.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n == 0 {
		n = -1
	}
	r.take(n)
	return v
}

// Int reads what Writer.Int wrote.
func (r *Reader) Int() int64 {
	v := r.Uint()
	return int64(v>>1) ^ -int64(v&1)
}

// Count reads the length of a list whose items take a byte or more each, so it is safe to loop to.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(len(r.rest)) {
		r.take(-1)
		return 0
	}
	return int(n)
}

// Bytes reads what Writer.Bytes wrote, without copying it.
func (r *Reader) Bytes() []byte { return r.take(r.Count()) }

// Text reads what Writer.Text wrote.
func (r *Reader) Text() string { return string(r.Bytes()) }
