package polledws

import (
	"bytes"
	"errors"
	"io"

	"github.com/gobwas/ws"
)

// ErrTooLong says that a message is over its limit.
var ErrTooLong = errors.New("a WebSocket message is too long")

// frames cuts the other side's bytes into messages. Between messages it holds no memory.
type frames struct {
	side    ws.State // this one
	limit   int
	spoiled bool // a message was over it, and the rest is discarded

	rest    []byte    // of a frame that has not come whole
	message []byte    // the fragments so far
	op      ws.OpCode // of that message; a continuation when there is none
}

// take handles each message and control frame that data completes. It may change data.
func (f *frames) take(source *bytes.Reader, data []byte, handle func(ws.OpCode, []byte) error) error {
	if f.spoiled {
		return nil
	}
	held := f.rest != nil
	if held {
		data = append(f.rest, data...)
	}
	for f.rest = nil; len(data) > 0; {
		source.Reset(data)
		header, err := f.readHeader(source)
		switch {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), err == nil && header.Length > int64(source.Len()):
			f.rest = data
			if !held {
				f.rest = bytes.Clone(data)
			}
			return nil
		case err != nil:
			return err
		}
		data = data[len(data)-source.Len():]
		if header.Masked {
			ws.Cipher(data[:header.Length], header.Mask, 0)
		}
		if err := f.join(header, data[:header.Length], handle); err != nil {
			return err
		}
		data = data[header.Length:]
	}
	return nil
}

func (f *frames) readHeader(source io.Reader) (ws.Header, error) {
	header, err := ws.ReadHeader(source)
	if err != nil {
		return header, err
	}
	if header.OpCode.IsData() && header.Length > int64(f.limit-len(f.message)) {
		f.spoiled, f.message = true, nil
		return header, ErrTooLong
	}
	state := f.side
	if f.op != ws.OpContinuation {
		state = state.Set(ws.StateFragmented)
	}
	return header, ws.CheckHeader(header, state)
}

func (f *frames) join(header ws.Header, payload []byte, handle func(ws.OpCode, []byte) error) error {
	if header.OpCode != ws.OpContinuation {
		if header.Fin {
			return handle(header.OpCode, payload)
		}
		f.op = header.OpCode
	}
	f.message = append(f.message, payload...)
	if !header.Fin {
		return nil
	}
	op, message := f.op, f.message
	f.op, f.message = ws.OpContinuation, nil
	return handle(op, message)
}
