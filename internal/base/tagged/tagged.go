// Package tagged writes and reads the messages between relays, in the wire format of Protocol Buffers.
//
// Every field has a tag. A reader skips the tags that it does not know, and reads one that is absent as
// zero, so relays of different releases understand each other as long as these rules are kept:
//
//   - A tag keeps its meaning and its type for good. One that is dropped is never used again.
//   - A new field's zero means what was done before it existed, since a zero is not written.
//   - A new field or kind of message is safe to ignore.
package tagged

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// Tag numbers a field within one kind of message, from 1 to MaxTag. Up to 15 it takes one byte.
type Tag = protowire.Number

// MaxTag is the greatest tag that can be read.
const MaxTag = 31

// Writer is a message being built.
type Writer []byte

// Uint adds a number, in as few bytes as it needs.
func (w Writer) Uint(tag Tag, v uint64) Writer {
	if v == 0 {
		return w
	}
	return protowire.AppendVarint(protowire.AppendTag(w, tag, protowire.VarintType), v)
}

// Int adds a number that may be negative.
func (w Writer) Int(tag Tag, v int64) Writer { return w.Uint(tag, protowire.EncodeZigZag(v)) }

// Bool adds a flag.
func (w Writer) Bool(tag Tag, v bool) Writer { return w.Uint(tag, protowire.EncodeBool(v)) }

// Uint32 adds four bytes, which suits ids and hashes.
func (w Writer) Uint32(tag Tag, v uint32) Writer {
	if v == 0 {
		return w
	}
	return protowire.AppendFixed32(protowire.AppendTag(w, tag, protowire.Fixed32Type), v)
}

// Uint64 adds eight bytes.
func (w Writer) Uint64(tag Tag, v uint64) Writer {
	if v == 0 {
		return w
	}
	return protowire.AppendFixed64(protowire.AppendTag(w, tag, protowire.Fixed64Type), v)
}

// Bytes adds a copy of v.
func (w Writer) Bytes(tag Tag, v []byte) Writer {
	if len(v) == 0 {
		return w
	}
	return w.Item(tag, v)
}

// Text adds a string.
func (w Writer) Text(tag Tag, v string) Writer {
	if v == "" {
		return w
	}
	return protowire.AppendString(protowire.AppendTag(w, tag, protowire.BytesType), v)
}

// Item adds the next of a list, even if it is empty. An item is usually a message itself.
func (w Writer) Item(tag Tag, v []byte) Writer {
	return protowire.AppendBytes(protowire.AppendTag(w, tag, protowire.BytesType), v)
}

// Fields is a message that has been found whole. It refers to the bytes that it was parsed from.
// A field of another type than the one asked for reads as zero.
type Fields struct {
	message []byte
	starts  [MaxTag + 1]uint32 // where each tag's first value begins, or zero
	types   [MaxTag + 1]protowire.Type
}

// Parse reports false, and gives no fields, if the message is cut short or malformed.
func Parse(message []byte) (Fields, bool) {
	f := Fields{message: message}
	for rest := message; len(rest) > 0; {
		tag, kind, tagSize := protowire.ConsumeTag(rest)
		if tagSize < 0 || kind == protowire.StartGroupType {
			return Fields{}, false
		}
		rest = rest[tagSize:]
		size := protowire.ConsumeFieldValue(tag, kind, rest)
		if size < 0 {
			return Fields{}, false
		}
		if tag <= MaxTag && f.starts[tag] == 0 {
			f.starts[tag], f.types[tag] = uint32(len(message)-len(rest)), kind
		}
		rest = rest[size:]
	}
	return f, true
}

// from is the message from a field's value on. It is empty without that field, and protowire then reads zero.
func (f *Fields) from(tag Tag, kind protowire.Type) []byte {
	if !f.Has(tag) || f.types[tag] != kind {
		return nil
	}
	return f.message[f.starts[tag]:]
}

// Has reports whether a field was written.
func (f *Fields) Has(tag Tag) bool { return f.starts[tag] != 0 }

// Uint reads what Writer.Uint wrote.
func (f *Fields) Uint(tag Tag) uint64 {
	v, _ := protowire.ConsumeVarint(f.from(tag, protowire.VarintType))
	return v
}

// Int reads what Writer.Int wrote.
func (f *Fields) Int(tag Tag) int64 { return protowire.DecodeZigZag(f.Uint(tag)) }

// Bool reads what Writer.Bool wrote.
func (f *Fields) Bool(tag Tag) bool { return f.Uint(tag) != 0 }

// Uint32 reads what Writer.Uint32 wrote.
func (f *Fields) Uint32(tag Tag) uint32 {
	v, _ := protowire.ConsumeFixed32(f.from(tag, protowire.Fixed32Type))
	return v
}

// Uint64 reads what Writer.Uint64 wrote.
func (f *Fields) Uint64(tag Tag) uint64 {
	v, _ := protowire.ConsumeFixed64(f.from(tag, protowire.Fixed64Type))
	return v
}

// Bytes reads what Writer.Bytes wrote, without copying it.
func (f *Fields) Bytes(tag Tag) []byte {
	v, _ := protowire.ConsumeBytes(f.from(tag, protowire.BytesType))
	return v
}

// Text reads what Writer.Text wrote.
func (f *Fields) Text(tag Tag) string { return string(f.Bytes(tag)) }

// Items yields what Writer.Item wrote, in order and without copying it.
func (f *Fields) Items(tag Tag) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := f.message; len(rest) > 0; {
			found, kind, size := protowire.ConsumeField(rest)
			if found == tag && kind == protowire.BytesType {
				item, _ := protowire.ConsumeBytes(rest[tagSize(rest):])
				if !yield(item) {
					return
				}
			}
			rest = rest[size:]
		}
	}
}

// Messages yields the items of a list of messages. One that is malformed has no fields.
func (f *Fields) Messages(tag Tag) iter.Seq[Fields] {
	return func(yield func(Fields) bool) {
		for item := range f.Items(tag) {
			if fields, _ := Parse(item); !yield(fields) {
				return
			}
		}
	}
}

func tagSize(field []byte) int {
	_, size := protowire.ConsumeVarint(field)
	return size
}
