package driver

import (
	crand "crypto/rand"
	"math/rand/v2"
	"sync"

	"trunkline/internal/edge/shard"
	"trunkline/internal/office"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/sys/udp"
)

// machine is an office.Hub or an office.Box.
type machine interface {
	Receive(now, arrived mono.Time, route office.Route, packet []byte)
	Advance(now mono.Time) mono.Time
	SendBy() mono.Time
	Close(now mono.Time)
}

// task runs a machine on the loop that reads the media port.
type task struct {
	outlet
	machine machine
	loop    *schedule.Loop
	remove  func(last func())

	mu     sync.Mutex
	posted []func(mono.Time)
}

func newRandom() *rand.ChaCha8 {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // it never fails
	return rand.NewChaCha8(seed)
}

// listen takes the packets that are for no client.
func (t *task) listen(shards *shard.Pool) {
	t.shards = shards
	shards.OnStray(func(packet udp.Packet) {
		t.machine.Receive(mono.Now(), packet.At, datagramRoute{&t.outlet, packet.Path}, packet.Data)
	})
}

// post may be called from any goroutine.
func (t *task) post(call func(mono.Time)) {
	t.mu.Lock()
	t.posted = append(t.posted, call)
	t.mu.Unlock()
	t.loop.Wake()
}

func (t *task) run(mono.Time) mono.Time {
	t.mu.Lock()
	posted := t.posted
	t.posted = nil
	t.mu.Unlock()
	now := mono.Now()
	for _, call := range posted {
		call(now)
	}
	next := t.machine.Advance(now)
	t.loop.WakeBy(t.machine.SendBy())
	t.writer.Flush()
	return next
}

func (t *task) stop() {
	t.shards.OnStray(nil)
	t.remove(func() {
		t.run(mono.Now())
		t.machine.Close(mono.Now())
		t.writer.Flush()
	})
}
