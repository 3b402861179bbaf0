package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/recording"
)

// path has a round trip of 100 ms. Like a trunk's bulk queue, it drops what would wait for 2 s.
type path struct {
	loss     float64
	byteTime time.Duration

	mu          sync.Mutex
	random      *rand.Rand
	free        [2]time.Time
	longestWait time.Duration
}

func (p *path) connect(serve Serve) *Exchange {
	var ends [2]*Exchange
	p.random = rand.New(rand.NewPCG(1, 1))
	for from := range cluster.RelayID(2) {
		ends[from] = New(func(to cluster.RelayID, datagram []byte) {
			p.mu.Lock()
			defer p.mu.Unlock()
			wait := max(0, time.Until(p.free[to])) + time.Duration(len(datagram))*p.byteTime
			p.longestWait = max(p.longestWait, wait)
			if len(datagram) < 1200 && wait < 2*time.Second && p.random.Float64() >= p.loss {
				p.free[to], datagram = time.Now().Add(wait), bytes.Clone(datagram)
				time.AfterFunc(wait+50*time.Millisecond, func() { ends[to].Handle(from, datagram) })
			}
		}, serve)
	}
	return ends[0]
}

func TestAPieceCrossesLossyAndThinPaths(t *testing.T) {
	piece := make([]byte, 600_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(piece)
	for p, within := range map[*path]time.Duration{
		{loss: 0.01, byteTime: 20}: 1500 * time.Millisecond, {loss: 0.1, byteTime: 20}: 4 * time.Second, {byteTime: 8 * time.Microsecond}: 9 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			asker := p.connect(func(context.Context, cluster.RelayID, []byte) ([]byte, error) { return piece, nil })
			began := time.Now()
			got, err := asker.Get(t.Context(), 1, make([]byte, MaxQuestion))
			if took := time.Since(began); err != nil || !bytes.Equal(got, piece) || took > within || p.longestWait > 2*mostSpread {
				t.Errorf("loss %v, %v a byte: %d bytes in %v, behind a queue of %v: %v", p.loss, p.byteTime, len(got), took, p.longestWait, err)
			}
		})
	}
}

func TestErrorsReachTheAsker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failures := []error{fmt.Errorf("wrapped: %w", recording.ErrChanged), errors.New("the disk has failed")}
		asker := new(path).connect(func(_ context.Context, _ cluster.RelayID, which []byte) ([]byte, error) {
			return nil, failures[which[0]]
		})
		if _, err := asker.Get(t.Context(), 1, []byte{0}); !errors.Is(err, recording.ErrChanged) {
			t.Errorf("got %v", err)
		}
		if _, err := asker.Get(t.Context(), 1, []byte{1}); err == nil || err.Error() != failures[1].Error() {
			t.Errorf("got %v", err)
		}
	})
}
