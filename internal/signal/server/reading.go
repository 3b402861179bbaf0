package server

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/gobwas/ws"

	"trunkline/internal/signal/signalling"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/polledws"
)

// reading is what a worker has read from a socket at one time. The Node gets a socket's readings in order, whichever workers made them.
type reading struct {
	socket *socket
	frames []frame
	at     mono.Time
	stale  bool // it may have waited out a stop of the worker
	err    error
}

// frame is a message, a ping or a pong.
type frame struct {
	signalling.Input
	op      ws.OpCode
	payload []byte
}

// add needs the socket's lock.
func (r *reading) add(op ws.OpCode, payload []byte) error {
	switch op { //nolint:exhaustive // the rest are messages
	case ws.OpClose:
		r.socket.queue(ws.OpClose, payload[:min(len(payload), 2)], true)
		return io.EOF
	case ws.OpPing, ws.OpPong:
		r.frames = append(r.frames, frame{op: op, payload: bytes.Clone(payload)})
	default:
		if op != ws.OpBinary || !r.socket.passToTunnel(r.at, payload) {
			r.frames = append(r.frames, frame{op: op, Input: signalling.Decode(payload)})
		}
	}
	return nil
}

func (r *reading) gone() bool { return r.err != nil && !errors.Is(r.err, polledws.ErrTooLong) }

func (r *reading) overrules() bool {
	return slices.ContainsFunc(r.frames, func(f frame) bool { return f.Message != nil && overrules(f.Input) })
}

// leave keeps a reading for the first loop, which its caller must wake. It needs the socket's lock.
func (s *Server) leave(r reading) {
	r.socket.unhandled.Add(1)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.left = append(s.left, r)
}

// handleOne gives the Node the oldest reading, unless that must take its turn among the joins.
func (s *Server) handleOne(now mono.Time) bool {
	if r := s.readings.pop(); s.queueJoin(r) {
		for _, f := range r.frames {
			if isPing(f) {
				r.socket.receive(now, &r, f.Input)
			}
		}
	} else {
		s.handle(now, r)
	}
	return !s.readings.empty()
}

func (s *Server) handle(now mono.Time, r reading) {
	k := r.socket
	k.unhandled.Add(-1)
	for _, f := range r.frames {
		switch {
		case f.Message != nil:
			k.receive(now, &r, f.Input)
		case f.op == ws.OpPong && k.challenge.answered(now, f.payload):
		case k.conn.ReceiveControl(now) && f.op == ws.OpPing:
			k.SendControl(now, ws.OpPong, f.payload)
		}
	}
	k.release(now, r.gone(), r.stale)
	if slices.ContainsFunc(r.frames, isReserve) {
		s.spreadSpare(k)
	}
	if r.gone() {
		delete(s.sockets, k)
		k.conn.Disconnected()
	} else if r.err != nil {
		k.conn.ReceiveTooLong(now)
	}
}
