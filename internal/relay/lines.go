package relay

import (
	"net/netip"
	"sync"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion/sharedlink"
	"trunkline/internal/sys/mono"
)

// lines is the relay's sharedlink.Table, which its shards and its backbone use from their own goroutines.
type lines struct {
	mu     sync.Mutex
	table  *sharedlink.Table
	shards int
}

func (r *Relay) newLines() *lines {
	return &lines{table: sharedlink.NewTable(sharedlink.Config{
		Self: cluster.IDOf(r.name), Send: r.sender(lineChannel),
		Layout: func() *cluster.Layout { return r.cluster.Load().Layout },
	})}
}

// open returns a new shard's way to the table.
func (l *lines) open() sharedlink.Exchange {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shards++
	shard := l.shards
	return func(now mono.Time, usage []sharedlink.Usage) []sharedlink.Grant {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.table.Exchange(now, shard, usage)
	}
}

func (l *lines) Yield(now mono.Time, key netip.Prefix) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.table.Yield(now, key)
}

func (l *lines) Budget(now mono.Time, key netip.Prefix) units.Rate {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.table.Budget(now, key)
}

func (l *lines) Expect(now mono.Time, key netip.Prefix, capacity units.Rate) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.table.Expect(now, key, capacity)
}

func (l *lines) receive(from cluster.RelayID, payload []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.table.Receive(mono.Now(), from, payload)
}
