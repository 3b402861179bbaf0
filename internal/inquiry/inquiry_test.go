package inquiry

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/rpc"
)

// pair joins relays 1 and 2 by a path that loses, repeats and reorders. It returns the first.
func pair(t *testing.T, loss float64, answer func(question []byte) []byte) *Exchange {
	var mu sync.Mutex
	var ends [3]*Exchange
	random := rand.New(rand.NewPCG(1, 2))
	for self := cluster.RelayID(1); self <= 2; self++ {
		ends[self] = New(func(to cluster.RelayID, datagram []byte) {
			if len(datagram) >= 1200 {
				t.Errorf("a datagram of %d bytes", len(datagram))
			}
			mu.Lock()
			defer mu.Unlock()
			for copies := 1 + random.IntN(10)/9; copies > 0 && random.Float64() >= loss; copies-- {
				time.AfterFunc(time.Duration(50+random.IntN(20))*time.Millisecond, func() { ends[to].Handle(self, datagram) })
			}
		}, func(_ context.Context, _ cluster.RelayID, question []byte) []byte { return answer(question) })
	}
	return ends[1]
}

func TestAnswersArriveWholeAndAreMadeOnce(t *testing.T) {
	for _, size := range []int{0, 1, rpc.PieceBytes, rpc.Window * rpc.PieceBytes, 60_000} {
		synctest.Test(t, func(t *testing.T) {
			want := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(want)
			var made atomic.Int32
			asker := pair(t, 0.05, func(question []byte) []byte { made.Add(1); return append(question, want...) })
			ctx, cancel := context.WithTimeout(t.Context(), rpc.KeepFor)
			defer cancel()
			question := bytes.Repeat([]byte("?"), MaxQuestion)
			if got, err := asker.Ask(ctx, 2, question); err != nil || !bytes.Equal(got, append(question, want...)) || made.Load() != 1 {
				t.Errorf("%d bytes: got %d, made %d times: %v", size, len(got), made.Load(), err)
			}
		})
	}
}

func TestManyQuestionsInARowAreAllAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, size := range []int{1, 3 * rpc.PieceBytes} {
			want := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(want)
			asker := pair(t, 0, func([]byte) []byte { return want })
			var askers sync.WaitGroup
			var failed atomic.Int32
			for range 128 {
				askers.Go(func() {
					for range 12 {
						ctx, cancel := context.WithTimeout(t.Context(), time.Second)
						if got, err := asker.Ask(ctx, 2, nil); err != nil || !bytes.Equal(got, want) {
							failed.Add(1)
						}
						cancel()
					}
				})
			}
			if askers.Wait(); failed.Load() > 0 {
				t.Errorf("%d answers of %d bytes did not come", failed.Load(), size)
			}
		}
	})
}

func TestSilenceEndsWithTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asker := pair(t, 1, nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := asker.Ask(ctx, 2, nil); !errors.Is(err, context.DeadlineExceeded) || asker.endpoint.Calls() != 0 {
			t.Errorf("got %v, with %d calls left", err, asker.endpoint.Calls())
		}
	})
}
