package lull

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

func TestOnlyAFreshSwitchPutsACollectionOff(t *testing.T) {
	now := mono.Time(time.Hour)
	if collecting.delay(mono.Time(time.Millisecond), 0) != 0 || collecting.delay(now, now.Add(-collecting.from)) != 0 {
		t.Error("it waits with no switch under way")
	}
	delays := map[time.Duration]bool{}
	for range 100 {
		d := collecting.delay(now, now.Add(-collecting.from/4))
		if delays[d] = true; d < collecting.from*3/4 || d > collecting.to-collecting.from/4 {
			t.Fatalf("it waits %v", d)
		}
	}
	if len(delays) == 1 {
		t.Error("all relays would collect together")
	}
}

var garbage []byte

func TestGarbageIsCollectedAfterASwitchThoughSwitchesNeverEnd(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	live := make([]byte, 40<<20)
	runtime.GC()
	if due() {
		t.Fatal("a collection is due just after one")
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	garbage = make([]byte, len(live)/2)
	garbage = nil

	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	start := time.Now()
	running.Go(func() { Collect(ctx, mono.Now) })
	for due() && time.Since(start) < time.Minute {
		time.Sleep(10 * time.Millisecond)
	}
	took := time.Since(start)
	stop()
	running.Wait()
	if runtime.ReadMemStats(&after); after.NumGC != before.NumGC+1 || took < collecting.from {
		t.Errorf("%d collections in %v", after.NumGC-before.NumGC, took)
	}
	runtime.KeepAlive(live)
}
