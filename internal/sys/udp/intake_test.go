package udp

import (
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

func TestABusyIntakeTicksUntilItIsQuietOrForbidden(t *testing.T) {
	const tick = 4 * time.Millisecond
	from, to := listen(t, "127.0.0.1:0", Options{}), listen(t, "127.0.0.1:0", Options{})
	intake, err := NewIntake(watch(t), to)
	if err != nil {
		t.Fatal(err)
	}
	now, writer := mono.Now(), NewWriter()
	// span sends so many packets, reads them all, and then reads once more as the span ends.
	span := func(packets int, tick time.Duration) mono.Time {
		for range packets {
			writer.Send(from, Path{Remote: to.Addr()}, []byte("packet"))
		}
		writer.Flush()
		for giveUp := time.Now().Add(patience); packets > 0; {
			if time.Now().After(giveUp) {
				t.Fatalf("%d packets were not handed over", packets)
			}
			intake.Read(now.Add(busySpan/2), tick, false, func(read []Packet) { packets -= len(read) })
			intake.readAt = 0
		}
		now = now.Add(busySpan)
		return intake.Read(now, tick, false, func([]Packet) {})
	}
	span(0, tick)
	for _, step := range []struct {
		packets int
		tick    time.Duration
		ticking bool
	}{{busyPackets + 1, tick, true}, {1, tick, false}, {busyPackets + 1, tick, true}, {busyPackets + 1, 0, false}} {
		want := mono.Never
		next := span(step.packets, step.tick)
		if step.ticking {
			want = now.Add(tick)
		}
		if next != want || intake.Ticking() != step.ticking {
			t.Fatalf("%+v: next read at %v, not %v", step, next, want)
		}
	}
	now = now.Add(busySpan).Ceil(tick)
	if next := intake.Read(now.Add(tick/4), tick, true, func([]Packet) {}); next != now.Add(tick) || !intake.Ticking() {
		t.Fatalf("a quiet socket on the beat is next read at %v, not %v", next, now.Add(tick))
	}
}
