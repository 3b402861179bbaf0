package issuers_test

import (
	"strings"
	"testing"

	"github.com/golang-jwt/jwt/v5"

	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

func joinWith(signed string) protocol.Message {
	return protocol.Message{Type: protocol.Join, Token: signed, Offer: must(rtc.NewOffer(must(rtc.NewIdentity()), rtc.Shape{VideoSlots: 1})).SDP}
}

func TestATokenThatRenewsASessionCanResumeIt(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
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
	})
}

func TestStagingTheHolderOfAnOwnTokenStagesNoProvidersUser(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c, issue := twoProviders(t)
		line := c.Dial("east-1")
		line.Must(joinWith(c.Token("42", token.Audience)))
		staging := protocol.Message{Type: protocol.SetRole, Participant: line.Expect(protocol.Standing).Participant, Role: protocol.Speaker}
		must(c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &staging))
		if role := lobby(c, issue(0, jwt.MapClaims{"sub": "42"})).Role; role != protocol.Audience {
			t.Errorf("the provider's user is %s", role)
		}
		line.Next("a place on stage", func(m protocol.Message) bool { return m.Type == protocol.Standing && m.Role == protocol.Speaker })
	})
}

// keepProviders reloads the relay with the first few of them.
func keepProviders(t *testing.T, c *relaytest.Cluster, count int) {
	stated := *c.Config
	stated.Issuers = stated.Issuers[:count]
	if err := c.Relays["east-1"].Reload(&stated); err != nil {
		t.Fatal(err)
	}
}

func TestRulingsOnTheHolderOfAnOwnTokenHoldAsProvidersComeAndGo(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		for _, name := range []string{"42", "trunkline#42"} {
			for _, providers := range []int{0, 2} {
				c, _ := twoProviders(t)
				keepProviders(t, c, providers)
				line, own := c.Dial("east-1"), c.Token("42", token.Audience)
				line.Must(joinWith(own))
				must(c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: protocol.Remove, Participant: name}))
				closed := line.Expect(protocol.Closed).Reason
				keepProviders(t, c, 2-providers)
				if refused := lobby(c, own).Reason; closed != protocol.Removed || refused != protocol.Removed {
					t.Errorf("with %d providers, removing %s closes as %q, and then refuses as %q", providers, name, closed, refused)
				}
			}
		}
	})
}

func TestASecondProviderGivesThoseWhoArePresentTheirFullNames(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c, issue := twoProviders(t)
		for want, signed := range map[string]string{"trunkline#42": c.Token("42", token.Audience), "https://0.test#42": issue(0, jwt.MapClaims{"sub": "42"})} {
			keepProviders(t, c, 1)
			before, after, join := c.Dial("east-1"), c.Dial("east-1"), joinWith(signed)
			before.Must(join)
			join.Resume = before.Expect(protocol.Answer).Resume
			keepProviders(t, c, 2)
			if closed := before.Expect(protocol.Closed); !strings.Contains(closed.Detail, "full names") {
				t.Fatalf("it kept its bare name until: %s", closed.Detail)
			}
			after.Must(join)
			if name := after.Expect(protocol.Standing).Participant; name != want {
				t.Errorf("it resumes as %s, want %s", name, want)
			}
		}
	})
}

func TestARemovalByAHashedFullNameClosesAConnectionUnderTheSub(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c, _ := twoProviders(t)
		keepProviders(t, c, 1)
		line, sub := c.Dial("east-1"), strings.Repeat("L", 125)
		line.Must(joinWith(c.Token(sub, token.Audience)))
		must(c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: protocol.Remove, Participant: token.FullName(token.OwnIssuer, sub)}))
		if reason := line.Expect(protocol.Closed).Reason; reason != protocol.Removed {
			t.Errorf("it is closed as %q", reason)
		}
	})
}
