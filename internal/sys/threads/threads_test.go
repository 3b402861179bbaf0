package threads

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestARushGetsAThreadForEachLoopUnlessTheQuotaIsReal(t *testing.T) {
	const most = 8
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	for contended, inRush := range map[bool]int{true: most, false: 2} {
		runtime.GOMAXPROCS(most)
		synctest.Test(t, func(t *testing.T) {
			expect := func(when string, want int) {
				time.Sleep(2*measureEvery + 1)
				if got := runtime.GOMAXPROCS(0); got != want {
					t.Errorf("contended %t: %d threads %s the rush, want %d", contended, got, when, want)
				}
			}
			quotas, over := make(chan float64), make(chan struct{})
			go Follow(t.Context(), func() int { return most }, quotas, func() bool { return contended })
			quotas <- 1
			expect("before", 2)
			for range rushGoroutines {
				go func() { <-over }()
			}
			expect("in", inRush)
			close(over)
			expect("after", 2)
		})
	}
}

func TestTheHeapGrowsFurthestUnderARealQuota(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer debug.SetGCPercent(debug.SetGCPercent(50))
	synctest.Test(t, func(t *testing.T) {
		var contended atomic.Bool
		quotas := make(chan float64)
		go Follow(t.Context(), func() int { return 1 }, quotas, contended.Load)
		for _, step := range []struct {
			cores     float64
			contended bool
			percent   uint64
		}{{1, true, 100}, {1, false, 150}, {1, true, 100}, {0, false, 50}} {
			contended.Store(step.contended)
			quotas <- step.cores
			synctest.Wait()
			percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}
			if metrics.Read(percent); percent[0].Value.Uint64() != step.percent {
				t.Errorf("%+v: GOGC is %d", step, percent[0].Value.Uint64())
			}
		}
	})
}
