package recording

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"trunkline/internal/base/media"
	"trunkline/internal/base/pack"
	"trunkline/protocol"
)

// A piece of format 1 is a header, a table and the samples' data. Fixed numbers are big-endian, and the rest are varints.
// A text follows its length. A reader skips the rest of a table, as those that know of no colours do.
//
//	header  "TLRP", the format (1 byte), the table's length (4), the table's XXH3 (8)
//	table   the data's XXH3 (8), a count and the streams, a count and the samples in order of time, and if there are any a count and the colours
//	stream  track, codec, layer, source, incarnation, text, language
//	sample  its stream's place, microseconds, Seq, Previous, flags, level, the length of its data
//	flags   1 for a keyframe, plus twice the turns, plus eight times the vantage
//	colour  its sample's place, a [protocol.ColourSpace] (4)
const (
	magic  = "TLRP"
	format = 1
	// HeaderSize is in bytes.
	HeaderSize = len(magic) + 1 + 4 + 8
)

// ErrDamaged says that bytes are not a whole piece.
var ErrDamaged = errors.New("a piece of the recording is damaged")

// Encode makes a piece of the samples of one window, which it sorts.
func Encode(samples []Sample) []byte {
	slices.SortStableFunc(samples, inOrder)
	var streams, rows pack.Writer
	places, sum, size := map[Stream]int{}, xxh3.New(), 0
	for _, s := range samples {
		place, known := places[s.Stream]
		if !known {
			place = len(places)
			places[s.Stream], streams = place, appendStream(streams, s.Stream)
		}
		flags := s.Turns&3<<1 | uint8(s.Vantage)<<3
		if s.Key {
			flags |= 1
		}
		rows = rows.Uint(uint64(place)).Uint(uint64(s.At.Microseconds())).Uint(uint64(s.Seq)).Uint(uint64(s.Previous)).
			Byte(flags).Byte(byte(s.Level)).Uint(uint64(len(s.Data)))
		_, _ = sum.Write(s.Data) // a hash never fails
		size += len(s.Data)
	}
	table := pack.Writer{}.Uint64(sum.Sum64()).Uint(uint64(len(places))).Fixed(streams).Uint(uint64(len(samples))).Fixed(rows)
	table = appendColours(table, samples)
	piece := make(pack.Writer, 0, HeaderSize+len(table)+size).Fixed([]byte(magic)).Byte(format).Uint32(uint32(len(table))).Uint64(xxh3.Hash(table)).Fixed(table)
	for _, s := range samples {
		piece = piece.Fixed(s.Data)
	}
	return piece
}

// Parse reads a piece. The samples' Data shares its memory.
func Parse(piece []byte) ([]Sample, error) {
	t, err := readTable(piece)
	if err != nil {
		return nil, err
	}
	data := piece[t.end:]
	if len(data) != t.dataSize || xxh3.Hash(data) != t.dataHash {
		return nil, ErrDamaged
	}
	for i, size := range t.sizes {
		if size > 0 {
			t.samples[i].Data, data = data[:size:size], data[size:]
		}
	}
	return t.samples, nil
}

// HeadSize reads a piece's header, and says how many of its first bytes Summarize needs.
func HeadSize(header []byte) (int, error) {
	size, _, err := readHeader(header)
	return size, err
}

func readHeader(piece []byte) (end int, hash uint64, err error) {
	r := pack.NewReader(piece)
	mark, version, size, hash := r.Fixed(len(magic)), r.Byte(), r.Uint32(), r.Uint64()
	switch {
	case !r.OK() || !bytes.Equal(mark, []byte(magic)):
		return 0, 0, ErrDamaged
	case version != format:
		return 0, 0, fmt.Errorf("a piece of the recording has format %d, which needs a later release", version)
	}
	return HeaderSize + int(size), hash, nil
}

type table struct {
	samples        []Sample
	sizes          []int
	end, dataSize  int
	hash, dataHash uint64
}

func readTable(piece []byte) (t table, err error) {
	t.end, t.hash, err = readHeader(piece)
	if err != nil {
		return t, err
	}
	if t.end > len(piece) || xxh3.Hash(piece[HeaderSize:t.end]) != t.hash {
		return t, ErrDamaged
	}
	r := pack.NewReader(piece[HeaderSize:t.end])
	t.dataHash = r.Uint64()
	streams := make([]Stream, r.Count())
	for i := range streams {
		streams[i] = readStream(&r)
	}
	for range r.Count() {
		place := r.Uint()
		if place >= uint64(len(streams)) {
			return t, ErrDamaged
		}
		s := Sample{Stream: streams[place], At: readTime(&r), Seq: readSeq(&r), Previous: readSeq(&r)}
		flags := r.Byte()
		s.Key, s.Turns, s.Vantage, s.Level = flags&1 != 0, flags>>1&3, Vantage(flags>>3&3), media.Level(r.Byte())
		size := int(r.UintUpTo(math.MaxInt32))
		t.samples, t.sizes, t.dataSize = append(t.samples, s), append(t.sizes, size), t.dataSize+size
	}
	if r.More() {
		readColours(&r, t.samples)
	}
	if !r.OK() {
		return t, ErrDamaged
	}
	return t, nil
}

func appendColours(w pack.Writer, samples []Sample) pack.Writer {
	var colours pack.Writer
	var count uint64
	for place, s := range samples {
		if s.Colour != (protocol.ColourSpace{}) {
			colours, count = colours.Uint(uint64(place)).Fixed(s.Colour[:]), count+1
		}
	}
	if count == 0 {
		return w
	}
	return w.Uint(count).Fixed(colours)
}

func readColours(r *pack.Reader, samples []Sample) {
	for range r.Count() {
		if place := r.Uint(); place < uint64(len(samples)) {
			copy(samples[place].Colour[:], r.Fixed(len(protocol.ColourSpace{})))
		} else {
			r.Fail()
		}
	}
}

func appendStream(w pack.Writer, s Stream) pack.Writer {
	return w.Byte(byte(s.Track)).Byte(byte(s.Codec)).Byte(byte(s.Layer)).Uint(uint64(s.Source)).Uint(uint64(s.Incarnation)).Text(s.Text).Text(s.Language)
}

func readStream(r *pack.Reader) Stream {
	return Stream{
		Track: Track(r.Byte()), Codec: media.Codec(r.Byte()), Layer: protocol.Layer(r.Byte()),
		Source: protocol.SourceID(r.UintUpTo(math.MaxUint32)), Incarnation: uint32(r.UintUpTo(math.MaxUint32)), Text: r.Text(), Language: r.Text(),
	}
}

func readSeq(r *pack.Reader) media.Seq { return media.Seq(r.UintUpTo(math.MaxUint32)) }

func readTime(r *pack.Reader) time.Duration {
	return time.Duration(r.UintUpTo(uint64(PieceSpan.Microseconds()))) * time.Microsecond
}
