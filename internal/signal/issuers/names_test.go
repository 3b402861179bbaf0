package issuers_test

import (
	"testing"

	"github.com/golang-jwt/jwt/v5"

	"trunkline/internal/lab/known"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/signal/token"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

func joinWith(signed string) protocol.Message {
	return protocol.Message{Type: protocol.Join, Token: signed, Offer: must(rtc.NewOffer(must(rtc.NewIdentity()), rtc.Shape{VideoSlots: 1})).SDP}
}

func TestATokenThatRenewsASessionCanResumeIt(t *testing.T) {
	c, issue := twoProviders(t)
	providers, own := issue(0, jwt.MapClaims{"sub": "42"}), c.Token("42", token.Audience)
	for first, second := range map[string]string{providers: own, own: providers} {
		line, join := c.Dial("east-1"), joinWith(first)
		line.Must(join)
		join.Resume = line.Expect(protocol.Answer).Resume
		if renewed := line.Ask(protocol.Message{Type: protocol.Renew, Token: second}); renewed.Type == protocol.Ack {
			join.Token, join.Resume = second, renewed.Resume
		}
		c.Dial("east-1").Must(join)
	}
}

func TestStagingTheHolderOfAnOwnTokenStagesNoProvidersUser(t *testing.T) {
	known.Bug(t, "bug-bare-name-reaches-a-providers-user", "the provider's user is speaker", func(t *testing.T) {
		c, issue := twoProviders(t)
		line := c.Dial("east-1")
		line.Must(joinWith(c.Token("42", token.Audience)))
		staging := protocol.Message{Type: protocol.SetRole, Participant: line.Expect(protocol.Standing).Participant, Role: protocol.Speaker}
		must(c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &staging))
		if role := lobby(c, issue(0, jwt.MapClaims{"sub": "42"})).Role; role != protocol.Audience {
			t.Errorf("the provider's user is %s", role)
		}
	})
}
