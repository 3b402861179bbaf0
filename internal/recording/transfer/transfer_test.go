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

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
)

// line has a round trip of 100 ms. Like a trunk's bulk queue, it drops what would wait for 2 s.
type line struct {
	loss     float64
	byteTime time.Duration
	// beat, if set, is how often the asker gets to run.
	beat time.Duration

	mu          sync.Mutex
	random      *rand.Rand
	free        [2]time.Time
	longestWait time.Duration
}

func (p *line) connect(serve Serve) *Exchange {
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
				if p.beat > 0 && to == 0 {
					wait = time.Until(time.Now().Add(wait).Truncate(p.beat).Add(p.beat))
				}
				time.AfterFunc(wait+50*time.Millisecond, func() { ends[to].Handle(from, datagram) })
			}
		}, serve)
	}
	return ends[0]
}

func TestAPieceCrossesLossyAndThinPaths(t *testing.T) {
	piece := make([]byte, 600_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(piece)
	for p, within := range map[*line]time.Duration{
		{loss: 0.01, byteTime: 20}: 1500 * time.Millisecond, {loss: 0.1, byteTime: 20}: 4 * time.Second, {byteTime: 8 * time.Microsecond}: 9 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			asker := p.connect(func(context.Context, cluster.RelayID, []byte) ([]byte, error) { return piece, nil })
			began := time.Now()
			got, err := asker.Get(t.Context(), 1, make([]byte, MaxQuestion))
			if took := time.Since(began); err != nil || !bytes.Equal(got, piece) || took > within || p.longestWait > 400*time.Millisecond {
				t.Errorf("loss %v, %v a byte: %d bytes in %v, behind a queue of %v: %v", p.loss, p.byteTime, len(got), took, p.longestWait, err)
			}
		})
	}
}

func TestErrorsReachTheAsker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failures := []error{fmt.Errorf("wrapped: %w", recording.ErrChanged), errors.New("the disk has failed")}
		asker := new(line).connect(func(_ context.Context, _ cluster.RelayID, which []byte) ([]byte, error) {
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

func TestAFetchThatRunsOutOfTimeGoesOnWhereItWas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		piece := make([]byte, 600_000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(piece)
		asker := (&line{byteTime: 8 * time.Microsecond}).connect(func(context.Context, cluster.RelayID, []byte) ([]byte, error) { return piece, nil })
		for range 6 {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			got, _ := asker.Get(ctx, 1, nil)
			cancel()
			if bytes.Equal(got, piece) {
				return
			}
		}
		t.Error("it has not crossed")
	})
}

func TestOnlyAShortAnswerToAnUrgentQuestionIsHastened(t *testing.T) {
	for _, size := range []int{100, 100_000} {
		synctest.Test(t, func(t *testing.T) {
			var ends [2]*Exchange
			for from := range cluster.RelayID(2) {
				ends[from] = New(func(cluster.RelayID, []byte) {}, func(context.Context, cluster.RelayID, []byte) ([]byte, error) { return make([]byte, size), nil })
				ends[from].Hasten(func(question []byte) bool { return len(question) > 0 }, func(to cluster.RelayID, datagram []byte) { go ends[to].Handle(from, bytes.Clone(datagram)) })
			}
			for _, question := range []string{"", "urgent"} {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				if _, err := ends[0].Get(ctx, 1, []byte(question)); (err == nil) != (question != "" && size == 100) {
					t.Errorf("%d bytes for %q: %v", size, question, err)
				}
				cancel()
			}
		})
	}
}

func TestFetchesThatShareAThinPathGetEachChunkOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, count = 1_500_000, 4
		p, began := &line{byteTime: 8 * time.Microsecond}, time.Now()
		asker := p.connect(func(context.Context, cluster.RelayID, []byte) ([]byte, error) { return make([]byte, size), nil })
		var fetches sync.WaitGroup
		for range count {
			fetches.Go(func() { _, _ = asker.Get(t.Context(), 1, nil) }) // it tries until it has all
		}
		fetches.Wait()
		if took, least := time.Since(began), size*count*p.byteTime; took > least*11/10 {
			t.Errorf("they took %v, of which the path needs %v", took, least)
		}
	})
}

func TestACrowdedMachineIsNotTakenForAFullPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 10_000_000
		p, began := &line{byteTime: 20}, time.Now()
		asker := p.connect(func(context.Context, cluster.RelayID, []byte) ([]byte, error) { return make([]byte, size), nil })
		time.AfterFunc(150*time.Millisecond, func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.beat = 190 * time.Millisecond
		})
		_, _ = asker.Get(t.Context(), 1, nil) // it tries until it has all
		if took := time.Since(began); took > 8*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}
