// Package inquiry lets one relay ask another a question, over the datagrams of the backbone. So
// inspection needs no further port or credential, and sees the same partitions as the media.
//
// A question fits one datagram. The answer is compressed and cut into pieces, and the asker pulls
// them a window at a time, asking again for what was lost. Questions must be safe to answer twice.
package inquiry

import (
	"bytes"
	"compress/flate"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/config/cluster"
)

const (
	// MaxQuestion and pieceBytes leave room for a header in a datagram of 1,200 bytes.
	MaxQuestion = 1100
	pieceBytes  = 1100
	// window is how many pieces one request brings. They leave at once, ahead of a trunk's media.
	window = 16
	// maxPieces and maxAnswer bound an answer, as it is sent and as it is read.
	maxPieces = 1 << 15
	maxAnswer = 128 << 20
	// askAgain is above the round trip of most paths.
	askAgain = 300 * time.Millisecond
	// An answer is kept for keepFor after it was last asked for.
	keepFor = 5 * time.Second
	// A relay ignores new questions while it is making maxMaking answers, or keeps maxKeptPieces pieces.
	maxMaking     = 1024
	maxKeptPieces = 4 * maxPieces
)

// The first byte of a datagram.
const (
	kindRequest = iota // id, the first piece wanted, the question
	kindPiece          // id, its index, how many there are, its bytes
)

var compressors = sync.Pool{New: func() any {
	compressor, _ := flate.NewWriter(nil, flate.BestSpeed) // fails only for an unknown level
	return compressor
}}

// Exchange asks and answers for one relay. Any goroutine may call its methods.
type Exchange struct {
	send   func(to cluster.RelayID, datagram []byte)
	answer func(ctx context.Context, from cluster.RelayID, question []byte) []byte

	mu     sync.Mutex
	asking map[key]chan piece
	kept   map[key]*keptAnswer // nil while it is being made

	making, keptPieces int
}

type keptAnswer struct {
	datagrams [][]byte
	expiry    *time.Timer
}

type key struct {
	peer cluster.RelayID
	id   uint64
}

type piece struct {
	index, count uint64
	data         []byte
}

// New returns an Exchange. send must not block. answer runs on a goroutine of its own.
func New(send func(cluster.RelayID, []byte), answer func(context.Context, cluster.RelayID, []byte) []byte) *Exchange {
	return &Exchange{send: send, answer: answer, asking: map[key]chan piece{}, kept: map[key]*keptAnswer{}}
}

// Ask returns a relay's answer, and keeps trying until ctx ends.
func (e *Exchange) Ask(ctx context.Context, to cluster.RelayID, question []byte) ([]byte, error) {
	return e.AskWhileAnswered(ctx, to, question, math.MaxInt64)
}

// AskWhileAnswered is Ask that also gives up when no piece has come for patience.
func (e *Exchange) AskWhileAnswered(ctx context.Context, to cluster.RelayID, question []byte, patience time.Duration) ([]byte, error) {
	return e.ask(ctx, to, func() []byte { return question }, patience)
}

// AskAfresh is Ask for a question that states an age, and so is written anew for each try.
func (e *Exchange) AskAfresh(ctx context.Context, to cluster.RelayID, question func() []byte) ([]byte, error) {
	return e.ask(ctx, to, question, math.MaxInt64)
}

func (e *Exchange) ask(ctx context.Context, to cluster.RelayID, question func() []byte, patience time.Duration) ([]byte, error) {
	call, arrivals := key{to, rand.Uint64()}, make(chan piece, 2*window)
	e.mu.Lock()
	e.asking[call] = arrivals
	e.mu.Unlock()
	defer func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.asking, call)
	}()

	var pieces [][]byte
	var missing, requested int // the first piece that has not come, and the end of the last window
	retry := time.NewTimer(askAgain)
	defer retry.Stop()
	silence := time.NewTimer(patience)
	defer silence.Stop()
	for pieces == nil || missing < len(pieces) {
		if missing >= requested {
			text := question()
			if len(text) > MaxQuestion {
				return nil, fmt.Errorf("a question has at most %d bytes", MaxQuestion)
			}
			e.send(to, append(pack.Writer{kindRequest}.Uint(call.id).Uint(uint64(missing)), text...))
			requested = missing + window
			retry.Reset(askAgain)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-silence.C:
			return nil, context.DeadlineExceeded
		case <-retry.C:
			requested = 0
		case arrived := <-arrivals:
			silence.Reset(patience)
			if pieces == nil {
				pieces = make([][]byte, arrived.count)
			}
			if arrived.count != uint64(len(pieces)) {
				return nil, errors.New("the answer changed while it was being read")
			}
			for pieces[arrived.index] = arrived.data; missing < len(pieces) && pieces[missing] != nil; {
				missing++
			}
		}
	}
	return io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(slices.Concat(pieces...))), maxAnswer))
}

// Handle takes a datagram from another relay. It neither blocks nor keeps the datagram.
func (e *Exchange) Handle(from cluster.RelayID, datagram []byte) {
	r := pack.NewReader(datagram)
	kind, call, index := r.Byte(), key{from, r.Uint()}, r.Uint()
	e.mu.Lock()
	defer e.mu.Unlock()
	switch {
	case !r.OK():
	case kind == kindRequest:
		if kept, known := e.kept[call]; kept != nil {
			if kept.expiry.Stop() { // else it is about to go, and must go only once
				kept.expiry.Reset(keepFor)
			}
			e.sendWindow(from, kept.datagrams, index)
		} else if !known && index == 0 && e.making < maxMaking && e.keptPieces < maxKeptPieces {
			e.making++
			e.kept[call] = nil
			go e.respond(call, slices.Clone(r.Rest()))
		}
	case kind == kindPiece:
		if count := r.Uint(); r.OK() && index < count && count <= maxPieces && len(r.Rest()) > 0 {
			select {
			case e.asking[call] <- piece{index, count, slices.Clone(r.Rest())}:
			default:
			}
		}
	}
}

func (e *Exchange) sendWindow(to cluster.RelayID, datagrams [][]byte, first uint64) {
	for index := first; index < uint64(len(datagrams)) && index-first < window; index++ {
		e.send(to, datagrams[index])
	}
}

func (e *Exchange) respond(call key, question []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), keepFor)
	defer cancel()
	answer := compress(e.answer(ctx, call.peer, question))
	var datagrams [][]byte
	count := (len(answer) + pieceBytes - 1) / pieceBytes
	for data := range slices.Chunk(answer, pieceBytes) {
		datagrams = append(datagrams, append(pack.Writer{kindPiece}.Uint(call.id).Uint(uint64(len(datagrams))).Uint(uint64(count)), data...))
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.sendWindow(call.peer, datagrams, 0)
	e.making, e.keptPieces = e.making-1, e.keptPieces+count
	e.kept[call] = &keptAnswer{datagrams, time.AfterFunc(keepFor, func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.kept, call)
		e.keptPieces -= count
	})}
}

// compress never returns nothing, so that every answer has a piece.
func compress(data []byte) []byte {
	var compressed bytes.Buffer
	compressor := compressors.Get().(*flate.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(&compressed)
	_, _ = compressor.Write(data) // a bytes.Buffer never fails
	_ = compressor.Close()
	return compressed.Bytes()
}
