package rewrite

import (
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
)

// A replayed frame is dated a millisecond after the last, so a long replay gets ahead of the slot's clock.
func TestAVideoSlotsTimestampsNeverGoBack(t *testing.T) {
	var r Video
	now := mono.Time(time.Hour)
	for frame := range uint32(3000) {
		before := r.Timestamp
		if r.NextFrame(now, StartOf(&media.Packet{Payload: []byte{0x41}, Header: media.Header{Codec: media.H264, Timestamp: 3000 * frame}}), frame == 0); frame > 0 && int32(r.Timestamp-before) <= 0 {
			t.Fatalf("frame %d is dated %d after %d", frame, r.Timestamp, before)
		}
	}
	now = now.Add(8 * time.Hour) // over half of the clock's round
	if r.NextFrame(now, StartOf(&media.Packet{Payload: []byte{0x41}, Header: media.Header{Codec: media.H264}}), true); r.Timestamp != r.Clock(now) {
		t.Errorf("after a long rest a frame is dated %d at %d", r.Timestamp, r.Clock(now))
	}
}

func TestASlotsClockRunsOnThroughAPauseThatWrapsIt(t *testing.T) {
	now := mono.Time(time.Hour)
	r, packet := NewVideo(rand.New(rand.NewPCG(1, 2))), &media.Packet{Payload: []byte{0x10, 0}}
	for _, pause := range []time.Duration{0, time.Second, 7 * time.Hour, 14 * time.Hour, 30 * 24 * time.Hour} {
		now = now.Add(pause)
		before, ticks := r.Timestamp, uint32(pause/time.Millisecond*(VideoClockRate/1000))
		if r.NextFrame(now, StartOf(packet), true); pause > 0 && r.Timestamp-before != ticks {
			t.Errorf("after %v the timestamp moved by %d, not %d", pause, r.Timestamp-before, ticks)
		}
	}
}
