package rtmp

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/bluenviron/gortmplib/pkg/message"
)

// Message is a whole message. Its Timestamp is in milliseconds.
type Message struct {
	Kind      message.Type
	Timestamp uint32
	Body      []byte
}

// chunkReader joins RTMP's chunks into messages, as in section 5.3 of its specification. The library's takes only some of their forms.
type chunkReader struct {
	from    *bufio.Reader
	size    uint32
	streams map[uint32]*chunkStream
	held    int  // bytes of unfinished messages
	terse   bool // the encoder has been seen not to repeat an extended timestamp
}

// chunkStream is the last header under one id, and the message so far.
type chunkStream struct {
	kind                     message.Type
	timestamp, delta, length uint32
	extended                 bool
	body                     bytes.Buffer
}

func newChunkReader(from io.Reader) *chunkReader {
	return &chunkReader{from: bufio.NewReader(from), size: 128, streams: map[uint32]*chunkStream{}}
}

func (r *chunkReader) next() (Message, error) {
	const mostHeld = 64 << 20 // four of the largest
	for r.held <= mostHeld {
		s, err := r.header()
		if err != nil {
			return Message{}, err
		}
		n, err := io.CopyN(&s.body, r.from, int64(min(r.size, s.length-uint32(s.body.Len()))))
		r.held += int(n)
		if err != nil || s.body.Len() == int(s.length) {
			return Message{s.kind, s.timestamp, r.take(s)}, err
		}
	}
	return Message{}, errors.New("too many RTMP messages are unfinished")
}

// take ends a stream's message.
func (r *chunkReader) take(s *chunkStream) []byte {
	body := s.body.Bytes()
	r.held, s.body = r.held-len(body), bytes.Buffer{}
	return body
}

func (r *chunkReader) header() (*chunkStream, error) {
	const isExtended = 0xffffff
	first, err := r.from.ReadByte()
	if err != nil {
		return nil, err
	}
	format, id := first>>6, uint32(first&63)
	var more [2]byte
	if id < 2 {
		_, err = io.ReadFull(r.from, more[:id+1])
		id = 64 + uint32(binary.LittleEndian.Uint16(more[:]))
	}
	var fields [11]byte
	if err == nil {
		_, err = io.ReadFull(r.from, fields[:[...]int{11, 7, 3, 0}[format]])
	}
	s := r.streams[id]
	switch {
	case err != nil:
		return nil, err
	case s == nil && format > 1, s != nil && s.body.Len() > 0 && format < 3:
		return nil, errors.New("an RTMP chunk does not follow from the last")
	case s == nil:
		s = new(chunkStream)
		r.streams[id] = s
	}
	if format < 2 {
		s.length, s.kind = binary.BigEndian.Uint32(fields[3:])>>8, message.Type(fields[6])
	}
	if format < 3 {
		s.delta = binary.BigEndian.Uint32(fields[:]) >> 8
		s.extended = s.delta == isExtended
		if s.extended {
			err = binary.Read(r.from, binary.BigEndian, &s.delta)
		}
	} else if s.extended {
		err = r.skipRepeated(s.delta)
	}
	if format == 0 {
		s.timestamp = s.delta
	} else if s.body.Len() == 0 {
		s.timestamp += s.delta
	}
	return s, err
}

// skipRepeated is for an extended timestamp in a later chunk. The text of 2012 has it there, that of 2009 does not, and gortmplib sends zeros.
func (r *chunkReader) skipRepeated(timestamp uint32) (err error) {
	again, _ := r.from.Peek(4)
	if len(again) < 4 {
		return nil
	}
	if next := binary.BigEndian.Uint32(again); next == timestamp || next == 0 && !r.terse {
		_, err = r.from.Discard(4)
	} else {
		r.terse = true
	}
	return err
}

// Parts are the messages of an aggregate, which has them as FLV's tags (section 7.1.6).
func (m Message) Parts() (parts []Message, err error) {
	const head, tail = 11, 4
	var offset uint32
	for rest := m.Body; len(rest) >= head; {
		end, stamp := head+int(binary.BigEndian.Uint32(rest)&0xffffff), binary.BigEndian.Uint32(rest[4:])
		if end > len(rest) {
			return nil, errors.New("an RTMP aggregate is cut short")
		}
		stamp = stamp>>8 | stamp<<24
		if parts == nil {
			offset = m.Timestamp - stamp
		}
		parts = append(parts, Message{message.Type(rest[0]), stamp + offset, rest[head:end]})
		rest = rest[min(end+tail, len(rest)):]
	}
	return parts, nil
}
