// Package inquiry lets one relay ask another a question, over the datagrams of the backbone. So
// inspection needs no further port or credential, and sees the same partitions as the media.
// It drives package rpc for callers that wait. Questions must be safe to answer twice.
package inquiry

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/rpc"
	"trunkline/internal/sys/mono"
)

// MaxQuestion is in bytes.
const MaxQuestion = rpc.MaxQuestion

// Exchange asks and answers for one relay. Any goroutine may call its methods.
type Exchange struct {
	send   func(to cluster.RelayID, datagram []byte)
	answer func(ctx context.Context, from cluster.RelayID, question []byte) []byte

	mu       sync.Mutex
	endpoint *rpc.Endpoint
	timer    *time.Timer
}

// New returns an Exchange. send must neither block nor call back. answer runs on a goroutine of its own.
func New(send func(cluster.RelayID, []byte), answer func(context.Context, cluster.RelayID, []byte) []byte) *Exchange {
	e := &Exchange{send: send, answer: answer}
	e.endpoint = rpc.New(
		func(to cluster.RelayID, datagram []byte) { e.send(to, datagram) },
		func(_ mono.Time, call rpc.Call, question []byte) { go e.respond(call, question) })
	return e
}

// step gives the endpoint an input.
func (e *Exchange) step(input func(now mono.Time)) {
	e.mu.Lock()
	defer e.mu.Unlock()
	now := mono.Now()
	input(now)
	switch next := e.endpoint.Advance(now); {
	case next == mono.Never:
	case e.timer == nil:
		e.timer = time.AfterFunc(next.Sub(now), func() { e.step(func(mono.Time) {}) })
	default:
		e.timer.Reset(next.Sub(now))
	}
}

// Ask returns a relay's answer, and keeps trying until ctx ends.
func (e *Exchange) Ask(ctx context.Context, to cluster.RelayID, question []byte) ([]byte, error) {
	var answer rpc.Packed
	call, done := rpc.Call{Peer: to, ID: rand.Uint64()}, make(chan error, 1)
	e.step(func(now mono.Time) {
		e.endpoint.Ask(now, call, rpc.Question{Text: func() []byte { return question }, Done: func(_ mono.Time, packed rpc.Packed, err error) {
			answer = packed
			done <- err
		}})
	})
	select {
	case err := <-done:
		if err != nil {
			return nil, err
		}
		return answer.Unpack()
	case <-ctx.Done():
		e.step(func(mono.Time) { e.endpoint.Cancel(call) })
		return nil, ctx.Err()
	}
}

// Handle takes a datagram from another relay. It neither blocks nor keeps the datagram.
func (e *Exchange) Handle(from cluster.RelayID, datagram []byte) {
	e.step(func(now mono.Time) { e.endpoint.Receive(now, from, datagram) })
}

func (e *Exchange) respond(call rpc.Call, question []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), rpc.KeepFor)
	defer cancel()
	answer := rpc.Pack(e.answer(ctx, call.Peer, question))
	e.step(func(now mono.Time) { e.endpoint.Answer(now, call, answer) })
}
