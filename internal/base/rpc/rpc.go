// Package rpc is a question from one relay to another and its answer, as a state machine over datagrams.
//
// A question fits one datagram. The answer is compressed and cut into pieces, and the asker pulls
// them a window at a time, asking again for what was lost. Questions must be safe to answer twice.
package rpc

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/ordered"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

const (
	// MaxQuestion leaves room for a header in a datagram of 1,200 bytes.
	MaxQuestion = 1100
	// PieceBytes does too.
	PieceBytes = 1100
	// Window is how many pieces one request brings. They leave at once, ahead of a trunk's media.
	Window = 16
	// maxPieces and maxAnswer bound an answer, as it is sent and as it is read.
	maxPieces = 1 << 15
	maxAnswer = 128 << 20
	// AskAgain is above the round trip of most paths.
	AskAgain = 300 * time.Millisecond
	// KeepFor is how long an answer is kept after it was last asked for.
	KeepFor = 5 * time.Second
	// maxDoublings is how often a Patience stretches.
	maxDoublings = 3
	// A relay ignores new questions while it is making maxMaking answers, or keeps maxKeptPieces pieces.
	maxMaking     = 1024
	maxKeptPieces = 4 * maxPieces
)

// The first byte of a datagram.
const (
	kindRequest = iota // id, the first piece wanted, the question
	kindPiece          // id, its index, how many there are, its bytes
)

// ErrSilent ends a call whose patience has run out.
var ErrSilent = errors.New("the relay does not answer")

// Call names a question by the relay at its other end.
type Call struct {
	Peer cluster.RelayID
	ID   uint64
}

// Question is what Ask needs.
type Question struct {
	// Text is called for each try.
	Text func() []byte
	// Patience is how long no piece may come. Zero is for ever.
	Patience time.Duration
	// Stretches doubles Patience each time that the peer has been silent, until it answers sooner. So a far one is heard at last.
	Stretches bool
	// Done is called once, unless the call is cancelled. It may call back.
	Done func(now mono.Time, answer Packed, err error)
}

// Endpoint asks and answers for one relay. After any input, call Advance.
type Endpoint struct {
	send  func(to cluster.RelayID, datagram []byte)
	asked func(now mono.Time, call Call, question []byte)

	asking ordered.Map[Call, *asking]
	kept   map[Call]*kept // nil while it is being made
	due    mono.Time
	// doublings has the peers for which a Patience Stretches now.
	doublings map[cluster.RelayID]int

	making, keptPieces int
}

type asking struct {
	Question
	pieces             [][]byte
	missing, requested int // the first piece that has not come, and the end of the last window
	retryAt, heardAt   mono.Time
	doublings          int // of its Patience
}

type kept struct {
	datagrams [][]byte
	until     mono.Time
}

// New returns an Endpoint. Each call of asked must lead to one of Answer, at once or later. It may keep the question.
func New(send func(cluster.RelayID, []byte), asked func(now mono.Time, call Call, question []byte)) *Endpoint {
	return &Endpoint{send: send, asked: asked, kept: map[Call]*kept{}, due: mono.Never, doublings: map[cluster.RelayID]int{}}
}

// Ask starts a call. Its id must not repeat, even after a restart.
func (e *Endpoint) Ask(now mono.Time, call Call, question Question) {
	a := &asking{Question: question, heardAt: now}
	if a.Stretches {
		a.doublings = e.doublings[call.Peer]
	}
	e.asking.Set(call, a)
	e.request(now, call, a)
}

// Cancel forgets a call.
func (e *Endpoint) Cancel(call Call) { e.asking.Delete(call) }

// Calls counts those under way.
func (e *Endpoint) Calls() int { return e.asking.Len() }

func (e *Endpoint) request(now mono.Time, call Call, a *asking) {
	text := a.Text()
	if len(text) > MaxQuestion {
		e.finish(now, call, nil, fmt.Errorf("a question has at most %d bytes", MaxQuestion))
		return
	}
	a.requested, a.retryAt = a.missing+Window, now.Add(AskAgain)
	e.due = min(e.due, a.deadline())
	e.send(call.Peer, append(pack.Writer{kindRequest}.Uint(call.ID).Uint(uint64(a.missing)), text...))
}

func (a *asking) deadline() mono.Time {
	if a.Patience == 0 {
		return a.retryAt
	}
	return min(a.retryAt, a.heardAt.Add(a.Patience<<a.doublings))
}

func (e *Endpoint) finish(now mono.Time, call Call, answer Packed, err error) {
	if a := e.asking.Get(call); a != nil {
		e.asking.Delete(call)
		a.Done(now, answer, err)
	}
}

// Receive takes a datagram from another relay, and does not keep it.
func (e *Endpoint) Receive(now mono.Time, from cluster.RelayID, datagram []byte) {
	r := pack.NewReader(datagram)
	switch kind, call, index := r.Byte(), (Call{from, r.Uint()}), r.Uint(); {
	case !r.OK():
	case kind == kindRequest:
		if k, known := e.kept[call]; k != nil {
			e.sendWindow(now, from, k, index)
		} else if !known && index == 0 && e.making < maxMaking && e.keptPieces < maxKeptPieces {
			e.making++
			e.kept[call] = nil
			e.asked(now, call, slices.Clone(r.Rest()))
		}
	case kind == kindPiece:
		if count := r.Uint(); r.OK() && index < count && count <= maxPieces && len(r.Rest()) > 0 {
			e.receivePiece(now, call, int(index), int(count), r.Rest())
		}
	}
}

func (e *Endpoint) receivePiece(now mono.Time, call Call, index, count int, data []byte) {
	a := e.asking.Get(call)
	if a == nil {
		return
	}
	if a.Stretches && a.pieces == nil && now.Sub(a.heardAt) < a.Patience {
		delete(e.doublings, call.Peer)
	}
	a.heardAt = now
	if a.pieces == nil {
		a.pieces = make([][]byte, count)
	}
	if count != len(a.pieces) {
		e.finish(now, call, nil, errors.New("the answer changed while it was being read"))
		return
	}
	for a.pieces[index] = slices.Clone(data); a.missing < count && a.pieces[a.missing] != nil; {
		a.missing++
	}
	if a.missing == count {
		e.finish(now, call, slices.Concat(a.pieces...), nil)
	} else if a.missing >= a.requested {
		e.request(now, call, a)
	}
}

// Answer ends a question that was asked here.
func (e *Endpoint) Answer(now mono.Time, call Call, answer Packed) {
	k, count := new(kept), (len(answer)+PieceBytes-1)/PieceBytes
	for data := range slices.Chunk(answer, PieceBytes) {
		k.datagrams = append(k.datagrams, append(pack.Writer{kindPiece}.Uint(call.ID).Uint(uint64(len(k.datagrams))).Uint(uint64(count)), data...))
	}
	e.kept[call], e.making, e.keptPieces = k, e.making-1, e.keptPieces+count
	e.sendWindow(now, call.Peer, k, 0)
}

func (e *Endpoint) sendWindow(now mono.Time, to cluster.RelayID, k *kept, first uint64) {
	k.until = now.Add(KeepFor)
	e.due = min(e.due, k.until)
	for index := first; index < uint64(len(k.datagrams)) && index-first < Window; index++ {
		e.send(to, k.datagrams[index])
	}
}

// Advance acts on the time, and returns when it must next be called.
func (e *Endpoint) Advance(now mono.Time) mono.Time {
	if now < e.due {
		return e.due
	}
	e.due = mono.Never
	for call, k := range e.kept {
		if k != nil && now >= k.until {
			delete(e.kept, call)
			e.keptPieces -= len(k.datagrams)
		} else if k != nil {
			e.due = min(e.due, k.until.Ceil(time.Second))
		}
	}
	var overdue []Call // since Done may change the map
	for call, a := range e.asking.All() {
		if now >= a.deadline() {
			overdue = append(overdue, call)
		} else {
			e.due = min(e.due, a.deadline())
		}
	}
	for _, call := range overdue {
		if a := e.asking.Get(call); a != nil && a.Patience > 0 && now.Sub(a.heardAt) >= a.Patience<<a.doublings {
			if a.Stretches {
				e.doublings[call.Peer] = min(a.doublings+1, maxDoublings)
			}
			e.finish(now, call, nil, ErrSilent)
		} else if a != nil {
			e.request(now, call, a)
		}
	}
	return e.due
}

// Packed is an answer as it travels. It is never empty, so that every answer has a piece.
type Packed []byte

var compressors = sync.Pool{New: func() any {
	compressor, _ := flate.NewWriter(nil, flate.BestSpeed) // fails only for an unknown level
	return compressor
}}

// Pack compresses an answer.
func Pack(answer []byte) Packed {
	var compressed bytes.Buffer
	compressor := compressors.Get().(*flate.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(&compressed)
	_, _ = compressor.Write(answer) // a bytes.Buffer never fails
	_ = compressor.Close()
	return compressed.Bytes()
}

// Unpack undoes Pack.
func (p Packed) Unpack() ([]byte, error) {
	return io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(p)), maxAnswer))
}
