package relay

import (
	"net/netip"
	"sync"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion/line"
	"trunkline/internal/sys/mono"
)

// lines is the relay's line.Table, which its shards and its backbone use from their own goroutines.
type lines struct {
	mu     sync.Mutex
	table  *line.Table
	shards int
}

func (r *Relay) newLines() *lines {
	return &lines{table: line.NewTable(line.Config{
		Self: cluster.IDOf(r.name), Send: r.sender(lineChannel),
		Layout: func() *cluster.Layout { return r.cluster.Load().Layout },
	})}
}

// open returns a new shard's way to the table.
func (l *lines) open() line.Exchange {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shards++
	shard := l.shards
	return func(now mono.Time, usage []line.Usage) []line.Grant {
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

func (l *lines) Ration(now mono.Time, key netip.Prefix) units.Rate {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.table.Ration(now, key)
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
