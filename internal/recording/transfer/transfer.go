// Package transfer fetches large answers, such as a recording's pieces, from other relays over the backbone's bulk datagrams.
//
// The asker names the chunks that it wants, and keeps a window of them in flight from each relay. That grows while chunks come
// promptly, and shrinks when they wait or are lost, as they do behind live media. Questions must be safe to answer twice.
package transfer

import (
	"context"
	"errors"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/recording"
)

const (
	// MaxQuestion leaves room for a pull's numbers in a datagram of 1,200 bytes.
	MaxQuestion = 768
	chunkBytes  = 1152
	maxChunks   = 1 << 16
	maxPull     = 128
	// An answer is kept for keepFor after it was last asked for. New questions wait while maxKept are.
	keepFor = 3 * time.Second
	maxKept = 128
	// An urgent answer of more chunks than maxUrgent waits like any other.
	maxUrgent = 8
)

// The first byte of a datagram. The call's id follows it.
const (
	kindPull  = iota // the question, the chunks wanted
	kindChunk        // the answer's checksum, how many chunks it has, this one's number and bytes
	kindDone
)

// passed are the errors that keep their identity. An answer's last byte is a place in it, or is beyond it after an error's text.
var passed = []error{nil, recording.ErrNotFound, recording.ErrChanged}

// Serve answers a question, on a goroutine of its own. Its context ends when the asker gives up. Its answer is not changed.
type Serve func(ctx context.Context, from cluster.RelayID, question []byte) ([]byte, error)

// Send must neither block, call back nor keep the datagram.
type Send func(to cluster.RelayID, datagram []byte)

// Exchange asks and answers for one relay. Any goroutine may call its methods.
type Exchange struct {
	send, sendUrgently Send
	urgent             func(question []byte) bool
	serve              Serve

	mu      sync.Mutex
	answers map[call]*answer
	fetches map[call]*fetch
	paused  map[subject]*fetch
	paths   map[cluster.RelayID]*path
}

type call struct {
	peer cluster.RelayID
	id   uint64
}

type answer struct {
	bytes  []byte // nil while it is being made
	sum    uint32
	urgent bool
	wanted []int
	expiry *time.Timer
	cancel context.CancelFunc
}

// New returns an Exchange.
func New(send Send, serve Serve) *Exchange {
	return &Exchange{
		send: send, urgent: func([]byte) bool { return false }, serve: serve,
		answers: map[call]*answer{}, fetches: map[call]*fetch{}, paused: map[subject]*fetch{}, paths: map[cluster.RelayID]*path{},
	}
}

// Hasten has some questions, and short answers to them, sent another way. Call it before any other method.
func (e *Exchange) Hasten(urgent func(question []byte) bool, send Send) {
	e.urgent, e.sendUrgently = urgent, send
}

func (e *Exchange) sender(urgent bool) Send {
	if urgent {
		return e.sendUrgently
	}
	return e.send
}

// Handle takes a datagram from another relay. It neither blocks nor keeps the datagram.
func (e *Exchange) Handle(from cluster.RelayID, datagram []byte) {
	r := pack.NewReader(datagram)
	kind, c := r.Byte(), call{from, r.Uint64()}
	e.mu.Lock()
	defer e.mu.Unlock()
	switch f := e.fetches[c]; {
	case !r.OK():
	case kind == kindPull:
		e.pulled(c, &r)
	case kind == kindDone:
		e.forget(c)
	case kind == kindChunk && f != nil:
		e.receive(f, &r)
	}
}

func (e *Exchange) pulled(c call, r *pack.Reader) {
	question, wanted := slices.Clone(r.Bytes()), make([]int, r.UintUpTo(maxPull))
	for i := range wanted {
		wanted[i] = int(r.UintUpTo(maxChunks))
	}
	a := e.answers[c]
	if !r.OK() || a == nil && len(e.answers) >= maxKept {
		return
	}
	if a == nil {
		ctx, cancel := context.WithCancel(context.Background())
		a = &answer{urgent: e.urgent(question), cancel: cancel, expiry: time.AfterFunc(keepFor, func() {
			e.mu.Lock()
			defer e.mu.Unlock()
			e.forget(c)
		})}
		e.answers[c] = a
		go e.respond(ctx, c, a, question)
	}
	a.wanted = wanted
	a.expiry.Reset(keepFor)
	e.sendWanted(c, a)
}

func (e *Exchange) respond(ctx context.Context, c call, a *answer, question []byte) {
	bytes, err := e.serve(ctx, c.peer, question)
	if len(bytes) >= maxChunks*chunkBytes {
		err = errors.New("the answer is too large to send")
	}
	code := slices.IndexFunc(passed, func(known error) bool { return errors.Is(err, known) })
	if code < 0 {
		bytes, code = []byte(err.Error()), len(passed)
	}
	bytes = append(slices.Clip(bytes), byte(code))
	sum := crc32.ChecksumIEEE(bytes)
	e.mu.Lock()
	defer e.mu.Unlock()
	if ctx.Err() == nil {
		a.bytes, a.sum = bytes, sum
		e.sendWanted(c, a)
	}
}

func (e *Exchange) sendWanted(c call, a *answer) {
	count := (len(a.bytes) + chunkBytes - 1) / chunkBytes
	header := make(pack.Writer, 0, 1200).Byte(kindChunk).Uint64(c.id).Uint32(a.sum).Uint(uint64(count))
	for _, i := range a.wanted {
		if i < count {
			e.sender(a.urgent && count <= maxUrgent)(c.peer, header.Uint(uint64(i)).Fixed(a.bytes[i*chunkBytes:min(len(a.bytes), (i+1)*chunkBytes)]))
		}
	}
}

func (e *Exchange) forget(c call) {
	if a := e.answers[c]; a != nil {
		a.cancel()
		a.expiry.Stop()
		delete(e.answers, c)
	}
}
