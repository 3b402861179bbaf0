package shard

import (
	"context"

	"trunkline/internal/base/inspect"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// read runs a function on a loop's goroutine. A loop that has stopped runs nothing, so ctx must end.
func read[T any](ctx context.Context, l *loop, function func(mono.Time) T) (result T, err error) {
	results := make(chan T, 1)
	l.post(func(now mono.Time) { results <- function(now) })
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

// Inspect says what the client is sent. Unlike its other methods, it waits for the shard.
func (c *Client) Inspect(ctx context.Context) (inspect.Reception, error) {
	return read(ctx, c.loop, func(now mono.Time) inspect.Reception {
		reception := c.edge.Inspect(now)
		if reception.Connected && c.tunnel != nil {
			reception.Silent = int(now.Sub(c.tunnel.heard).Seconds())
		} else if reception.Connected {
			reception.Silent = int(now.Sub(c.conn.Heard()).Seconds())
		}
		return reception
	})
}

// Tally counts the slots of all shards, one shard after another.
func (p *Pool) Tally(ctx context.Context) (inspect.Tally, error) {
	p.mu.Lock()
	loops := p.loops
	p.mu.Unlock()
	tally := &inspect.Tally{Degraded: map[protocol.Reason]int{}}
	for _, l := range loops {
		if _, err := read(ctx, l, func(now mono.Time) bool { l.shard.Tally(now, tally); return true }); err != nil {
			return inspect.Tally{}, err
		}
	}
	return *tally, nil
}

// Losses counts what the media socket has lost.
func (p *Pool) Losses() inspect.Socket {
	return inspect.Socket{Dropped: p.socket.Drops(), Unsent: p.socket.Unsent()}
}
