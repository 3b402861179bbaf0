package receive

import (
	"testing"
	"time"
)

func TestNothingIsSentBeforeQuietUntil(t *testing.T) {
	for _, numbered := range []bool{true, false} {
		r, quietTicks := newRig(t), 0
		if !numbered {
			r.receiver.config.TransportSeqID = 0
		}
		for r.now.Sub(start) < 5*time.Second {
			r.deliver(r.frame(source, keyByte, 1)...)
			tick, quietUntil := r.receiver.Deadline(), r.receiver.QuietUntil()
			r.rtcp = nil
			if r.wait(tick.Sub(r.now)); tick < quietUntil {
				quietTicks++
				if len(r.rtcp) > 0 {
					t.Fatalf("numbered %v: it sent %v, %v early", numbered, r.rtcp, quietUntil.Sub(tick))
				}
			}
		}
		if numbered != (quietTicks == 0) || !numbered && quietTicks < 70 { // of 83, with a report each second
			t.Errorf("numbered %v: %d ticks were quiet", numbered, quietTicks)
		}
	}
}
