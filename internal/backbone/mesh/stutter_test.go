package mesh

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/sys/mono"
)

func TestAWaitForACoreIsNoStutter(t *testing.T) {
	const gap = 300 * time.Millisecond
	layout := &cluster.Layout{Regions: []cluster.Region{{Name: "a", Relays: []cluster.Relay{{ID: 1, Name: "a0"}, {ID: 2, Name: "a1"}}}}}
	for inEachGap, stutters := range map[time.Duration]bool{0: true, gap / 10: true, gap * 9 / 10: false, 3 * gap: false} {
		now, queued := mono.Time(time.Hour), time.Minute
		m := New(now, Config{
			Layout: layout, Self: 1, Random: rand.NewChaCha8([32]byte{}), Log: slog.New(slog.DiscardHandler),
			Queued: func() time.Duration { return queued },
		}, nil)
		for range 10 {
			now, queued = now.Add(gap), queued+inEachGap
			m.watchStutter(now, gap)
		}
		if m.Stranded(now) != stutters || m.draining != stutters {
			t.Errorf("queued for %v of each %v, it is stranded: %t, and gives its trunks away: %t", inEachGap, gap, m.Stranded(now), m.draining)
		}
	}
}
