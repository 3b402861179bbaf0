package send

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

// playScreen sends a screen of 80 kbps for a time. Its viewer repairs nothing, and asks for a keyframe
// once nothing waits and a packet of the last one, or since, is missing.
func (r *uplinkRig) playScreen(keyBytes int, d time.Duration) (keyframes int) {
	const frameMillis, feedbackMillis, deltaBytes = 200, 50, 2000
	l := &r.sender.tracks[0].layers[0]
	for end := r.now.Add(d); r.now < end; r.now = r.now.Add(time.Millisecond) {
		ms := r.now.Sub(start).Milliseconds()
		if ms%1000 == 0 && l.unsent == l.next && r.arrived[0] < r.written[0] {
			r.wantKey[0] = true
		}
		if ms%frameMillis == 0 && r.wantKey[0] {
			keyframes++
			r.written[0], r.arrived[0] = 0, -int(l.next-l.unsent)
			r.capture(protocol.Low, keyBytes/6)
		} else if ms%frameMillis == 0 {
			r.capture(protocol.Low, deltaBytes)
		}
		for ; len(r.inFlight) > 0 && r.inFlight[0].at <= r.now; r.inFlight = r.inFlight[1:] {
			r.arrivals.Record(r.inFlight[0].seq, r.inFlight[0].at)
		}
		for ms%feedbackMillis == 0 && r.arrivals.Pending() {
			r.sender.HandleRTCP(r.arrivals.Append(nil, 1, 0), r.now)
		}
		if r.sender.Deadline() <= r.now {
			r.sender.Advance(r.now)
		}
	}
	return keyframes
}

func TestAKeyframeThatTakesSecondsIsSentWhole(t *testing.T) {
	for _, capacity := range []units.Rate{400 * units.Kbps, units.Mbps, 4 * units.Mbps} {
		for _, keyBytes := range []int{100_000, 300_000, 1_000_000} {
			t.Run(fmt.Sprint(capacity, keyBytes), func(t *testing.T) {
				r := &uplinkRig{link: netem.NewLink(netem.Shape{Capacity: capacity, Queue: 100 * time.Millisecond, Delay: 10 * time.Millisecond}, 1, 1), now: start}
				hooks := Hooks{Keyframe: func(protocol.Kind, protocol.Layer, bool) { r.wantKey[0] = true }}
				r.sender = New([]Track{{Kind: protocol.Camera, Layers: 1}}, hooks, rand.New(rand.NewPCG(1, 1)))
				uplink := uplinks[0]
				uplink.Layers = []Encoding{{"", 0, 10}}
				r.sender.Open([]Uplink{uplink}, r, r.now)
				settling := r.playScreen(keyBytes, time.Minute)
				if more := r.playScreen(keyBytes, 10*time.Second); more > 0 || r.arrived[0] != r.written[0] {
					t.Errorf("after %d keyframes came %d more, and %d of %d packets since the last", settling, more, r.arrived[0], r.written[0])
				}
				t.Logf("%d keyframes", settling)
			})
		}
	}
}
