package signalling

import (
	"strconv"
	"testing"

	"trunkline/internal/base/media"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

func TestAnOverloadedRelayRefusesOnlyNewAttendees(t *testing.T) {
	w := readyWorld(t)
	w.load = 1
	refused := w.joinWith(protocol.Message{Token: w.token("ada"), Offer: "not even read"})
	refused.want(1, protocol.Overloaded)
	if hello := refused.got[0]; hello.Reason != protocol.Overloaded || !hello.Shut {
		t.Errorf("the hello was %+v", hello)
	}
	for n := range 50 {
		w.join(w.token(strconv.Itoa(n)), "stored").want(1, "")
	}
	w.joinWith(protocol.Message{Token: w.token("again"), Again: true}).want(1, "")
	for slots, reason := range []protocol.Reason{"", protocol.Overloaded} {
		offer := must(rtc.NewOffer(identity, rtc.Shape{VideoSlots: slots, Uplinks: []rtc.UplinkShape{{Codec: media.VP8, Layers: 1}}}))
		w.joinWith(protocol.Message{
			Token: w.token("sender"), Standby: true, Offer: offer.SDP,
			Publish: []protocol.Publication{{MID: offer.UplinkMIDs[0], Kind: protocol.Camera}},
		}).want(1, reason)
	}
	w.load = maxLoad
	w.join(w.token("ada"), "").want(1, "")
}

func (w *world) Crowded() bool { return false }
