package send

import (
	"testing"
	"time"

	"trunkline/internal/webrtc/feedback"
	"trunkline/protocol"
)

// FuzzFeedback checks that, whatever a relay says, the base layer goes on.
func FuzzFeedback(f *testing.F) {
	var arrivals feedback.Arrivals
	arrivals.Record(1, start)
	arrivals.Record(9, start.Add(time.Second))
	f.Add(arrivals.Append(nil, 1, 10))
	f.Add(feedback.AppendPLI(feedback.AppendNACK(nil, 1, 10, []uint16{1, 2}), 1, 20))
	f.Fuzz(func(t *testing.T, compound []byte) {
		r := newRig(t)
		r.Open(uplinks, r, start)
		r.Write(protocol.Camera, protocol.Low, 0, true, key, start)
		r.HandleRTCP(compound, start.Add(time.Millisecond))
		later := start.Add(time.Second)
		if r.Advance(later); !r.Write(protocol.Camera, protocol.Low, 1, true, key, later) {
			t.Error("a keyframe of the base layer was refused")
		}
	})
}
