package receive

import (
	"testing"

	"trunkline/internal/base/media"
)

func TestAnH264KeyframeWaitsForItsParameterSets(t *testing.T) {
	const aggregate, sps, pps, idr = 24, 0x67, 0x68, 0x65
	for name, slices := range map[string][]byte{
		"a lone slice":      {idr, 0x88, 1},
		"aggregated slices": {aggregate, 0, 3, idr, 0x88, 1, 0, 3, idr, 0x08, 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.receiver = NewReceiver(Config{
				Slots: []Slot{{SSRC: slotSSRC, RTXSSRC: rtxSSRC}}, Formats: []Format{{Codec: media.H264, PayloadType: vp8Type, RTX: rtxType}},
				OriginID: originID, TransportSeqID: twccID, Send: func([]byte) {},
			}, r.playout)
			r.deliver(r.padding())
			frame := r.frame(source, keyByte, 2)
			frame[0].Payload, frame[1].Payload = []byte{aggregate, 0, 2, sps, 66, 0, 2, pps, 1}, slices
			if r.deliver(frame[1]); len(r.frames) > 0 {
				t.Fatal("it was handed up without them")
			}
			if r.deliver(asRepair(frame[0])); len(r.frames) != 1 || len(r.packets) != 2 {
				t.Errorf("after their repair %d frames and %d packets were handed up", len(r.frames), len(r.packets))
			}
		})
	}
}
