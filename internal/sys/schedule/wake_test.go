package schedule

import (
	"sync/atomic"
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

func TestATaskCanWakeTheLoopWithinATick(t *testing.T) {
	for _, scarce := range []bool{false, true} {
		l := start(t)
		l.call(func() { l.timing.Tick, l.timing.Scarce = time.Hour, scarce })
		send, packets, _ := listen(t, l)
		send("packet")
		await(t, "a tick to begin", func() bool { return packets.Load() == 1 && l.ticking.Load() })
		var turns atomic.Int64
		l.Add(Task{Run: func(now mono.Time) mono.Time {
			turns.Add(1)
			l.WakeBy(now.Add(time.Millisecond))
			return now.Add(time.Millisecond)
		}})
		await(t, "its turns", func() bool { return turns.Load() > 20 })
	}
}
