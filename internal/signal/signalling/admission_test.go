package signalling

import (
	"errors"
	"strconv"
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/media"
	"trunkline/internal/store/moderation"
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
	w.load = maxLoad
	w.join(w.token("ada"), "").want(1, "")
}

func TestWhoOnlySendsIsRefusedLast(t *testing.T) {
	for _, test := range []struct {
		load      float64
		contended bool
		slots     int
		want      protocol.Reason
	}{{0.9, false, 0, ""}, {0.9, false, 1, protocol.Overloaded}, {1, true, 0, ""}, {1, true, 1, protocol.Overloaded}, {1, false, 0, protocol.Overloaded}} {
		w := readyWorld(t)
		w.load, w.contended = test.load, test.contended
		offer := must(rtc.NewOffer(identity, rtc.Shape{VideoSlots: test.slots, Uplinks: []rtc.UplinkShape{{Codec: media.VP8, Layers: 1}}}))
		w.joinWith(protocol.Message{
			Token: w.token("sender"), Standby: true, Offer: offer.SDP,
			Publish: []protocol.Publication{{MID: offer.UplinkMIDs[0], Kind: protocol.Camera}},
		}).want(1, test.want)
	}
}

func TestABusyRelayTakesAnEncoderButNoPlayer(t *testing.T) {
	w := readyWorld(t)
	w.load, w.node.config.Rulings = 0.9, everybodySpeaks{w}
	if _, err := w.play("hall"); !errors.Is(err, refusedOverloaded) {
		t.Errorf("a player gets %v", err)
	}
	offer := must(rtc.NewOffer(identity, rtc.Shape{Uplinks: []rtc.UplinkShape{{Codec: media.VP8, Layers: 1}}}))
	if _, err := w.node.Admit(w.now, GuestRequest{Meeting: "m", Token: w.token("studio"), Offer: offer.SDP}); err != nil {
		t.Errorf("an encoder gets %v", err)
	}
}

type everybodySpeaks struct{ *world }

func (everybodySpeaks) Standing(token.Claims) moderation.Standing {
	return moderation.Standing{Role: token.Speaker}
}
