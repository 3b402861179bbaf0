package mesh

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// stopped is a relay that has had so many gaps between its turns, and has been queued for a part of each.
func stopped(times int, gap, queuedInEach time.Duration, halts bool) *Mesh {
	layout := &cluster.Layout{Regions: []cluster.Region{{Name: "a", Relays: []cluster.Relay{{ID: 1, Name: "a0"}, {ID: 2, Name: "a1"}}}}}
	var queued time.Duration
	m := New(mono.Time(time.Hour), Config{
		Layout: layout, Self: 1, Random: rand.NewChaCha8([32]byte{}), Log: slog.New(slog.DiscardHandler),
		Queued: func() time.Duration { return queued },
	}, nil)
	m.company = protocol.Company{Relays: 2, Regions: 1}
	m.SetHalting(m.lastSettle, halts)
	for range times {
		queued += queuedInEach
		m.turnAfter(gap)
	}
	return m
}

func (m *Mesh) turnAfter(gap time.Duration) {
	m.lastSettle = m.lastSettle.Add(gap)
	m.detect(m.lastSettle, gap)
}

func TestAWaitForACoreIsNoStutter(t *testing.T) {
	const gap = 300 * time.Millisecond
	for queued, stutters := range map[time.Duration]bool{0: true, gap / 10: true, gap * 9 / 10: false, 3 * gap: false} {
		if m := stopped(10, gap, queued, false); m.Stranded(m.lastSettle) != stutters || m.Draining() != stutters {
			t.Errorf("queued for %v of each %v, it gives its trunks away: %t", queued, gap, m.Draining())
		}
	}
}

func TestOnlyLongStopsOfAQuotaAreAStutter(t *testing.T) {
	for gap, stutters := range map[time.Duration]bool{300 * time.Millisecond: false, 700 * time.Millisecond: true} {
		if m := stopped(20, gap, 0, true); m.Stranded(m.lastSettle) != stutters || m.Draining() != stutters {
			t.Errorf("with stops of %v it gives its trunks away: %t", gap, m.Draining())
		}
	}
}

func TestARelayThatHasJustWokenIsNoBetterPlaceThanAnyOther(t *testing.T) {
	m := stopped(1, time.Second, 0, false)
	if got := m.Company(); got.Relays != 0 {
		t.Errorf("after a long stop it says that it reaches %+v", got)
	}
	for range meetCluster / tick {
		m.turnAfter(tick)
	}
	if got := m.Company(); got.Relays != 2 {
		t.Errorf("once it runs steadily it says that it reaches %+v", got)
	}
}
