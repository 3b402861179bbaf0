package server_test

import (
	"strings"
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/media"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

func TestAResumeTokenServesOnlyItsOwnSubject(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		identity, _ := rtc.NewIdentity()
		offered, _ := rtc.NewOffer(identity, rtc.Shape{Uplinks: []rtc.UplinkShape{{Codec: media.VP8, Layers: 3}}})
		ada := c.Dial("east-1")
		ada.Must(protocol.Message{
			Type: protocol.Join, Token: c.Token("ada", token.Host), Offer: offered.SDP, Publish: []protocol.Publication{{MID: "0", Kind: protocol.Camera}},
		})
		hers := ada.Expect(protocol.Answer)

		reply := c.Dial("east-2").Ask(protocol.Message{Type: protocol.Join, Token: c.Token("bo", token.Speaker), Offer: offered.SDP, Resume: hers.Resume})
		if reply.Type == protocol.Ack {
			t.Errorf("bo has resumed ada's session, with the sources %+v; hers was %d, and she is closed as %s",
				reply.Publish, hers.Publish[0].Source, ada.Expect(protocol.Closed).Reason)
		}
		unsealed, _, _ := strings.Cut(hers.Resume, "~")
		reply = c.Dial("east-2").Ask(protocol.Message{Type: protocol.Join, Token: c.Token("bo", token.Speaker), Offer: offered.SDP, Resume: unsealed})
		wantReason(t, reply, protocol.BadToken)
		c.Dial("east-3").Must(protocol.Message{Type: protocol.Join, Token: c.Token("ada", token.Speaker), Offer: offered.SDP, Resume: hers.Resume})
	})
}
