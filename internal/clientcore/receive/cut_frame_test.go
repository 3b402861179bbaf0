package receive

import (
	"slices"
	"testing"

	"github.com/pion/rtp"
)

func TestAFrameThatTheRelayCutsShortIsNotJoinedToTheNext(t *testing.T) {
	for name, c := range map[string]struct {
		next byte
		keys []bool // of the frames that are handed up
	}{
		"a keyframe":    {keyByte, []bool{true, true, false}},
		"another frame": {deltaByte, []bool{true}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			var keys []bool
			r.playout.hooks.Frame = func(f *Frame) { keys = append(keys, f.Key) }
			dated := func(timestamp uint32, packets []*rtp.Packet) []*rtp.Packet {
				for _, packet := range packets {
					packet.Timestamp = timestamp
				}
				return packets
			}
			r.deliver(dated(3000, r.frame(source, keyByte, 2))...)
			cut := dated(6000, r.frame(source, deltaByte, 2))
			cut[1].Marker = false
			r.deliver(cut...)
			r.origins[source] += 200
			r.deliver(dated(96000, r.frame(source, c.next, 3))...)
			r.deliver(dated(99000, r.frame(source, deltaByte, 2))...)
			if !slices.Equal(keys, c.keys) {
				t.Errorf("frames were handed up as keyframes: %v, not %v", keys, c.keys)
			}
		})
	}
}
