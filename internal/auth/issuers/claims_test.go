package issuers_test

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// twoProviders is one relay that trusts https://0.test and https://1.test. issue signs a token of one of them.
func twoProviders(t *testing.T) (c *relaytest.Cluster, issue func(provider int, claims jwt.MapClaims) string) {
	c = relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
	var private []ed25519.PrivateKey
	for i := range 2 {
		public, key, _ := ed25519.GenerateKey(nil)
		private = append(private, key)
		provider := relaytest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: public}}})
		}))
		c.Amend(func(f *config.File) {
			f.Issuers = append(f.Issuers, config.Issuer{Issuer: fmt.Sprintf("https://%d.test", i), Audience: "video", JWKSURL: provider})
		})
	}
	c.StartAll()
	return c, func(provider int, claims jwt.MapClaims) string {
		claims["iss"], claims["aud"], claims["meeting"] = fmt.Sprintf("https://%d.test", provider), "video", relaytest.Meeting
		claims["exp"] = time.Now().Add(time.Hour).Unix()
		signed, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(private[provider])
		if err != nil {
			t.Fatal(err)
		}
		return signed
	}
}

func lobby(c *relaytest.Cluster, signed string) protocol.Message {
	return c.Dial("east-1").Ask(protocol.Message{Type: protocol.GetICEServers, Token: signed})
}

// docs/configuration.md: "Without `role` the holder is in the audience". A JWT's claim names are case-sensitive
// (RFC 7519), so a provider's own "Role" or "ROLE" is another claim.
func TestOnlyTheClaimCalledRoleGivesARole(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c, issue := twoProviders(t)
		for _, other := range []jwt.MapClaims{{"sub": "ada", "Role": "host"}, {"sub": "ada", "ROLE": "Engineer"}} {
			stated := fmt.Sprint(other)
			if reply := lobby(c, issue(0, other)); reply.Role != protocol.Audience {
				t.Errorf("%s gives %s%s %s, want audience", stated, reply.Role, reply.Reason, reply.Detail)
			}
		}
	})
}

func TestTwoProvidersUsersWithOneSubAreTwoPeople(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c, issue := twoProviders(t)
		ada, stranger := issue(0, jwt.MapClaims{"sub": "42"}), issue(1, jwt.MapClaims{"sub": "42"})
		rule := func(m protocol.Message) {
			must(c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &m))
		}
		join := protocol.Message{Type: protocol.Join, Token: ada, Offer: must(rtc.NewOffer(must(rtc.NewIdentity()), rtc.Shape{VideoSlots: 1})).SDP}
		line := c.Dial("east-1")
		line.Must(join)
		name := line.Expect(protocol.Standing).Participant

		rule(protocol.Message{Type: protocol.SetRole, Participant: name, Role: protocol.Speaker})
		if hers, theirs := lobby(c, ada).Role, lobby(c, stranger).Role; hers != protocol.Speaker || theirs != protocol.Audience {
			t.Errorf("once %s is on stage, she is %s and the stranger is %s", name, hers, theirs)
		}
		if reply := line.Ask(protocol.Message{Type: protocol.Renew, Token: stranger}); reply.Reason != protocol.BadToken {
			t.Errorf("renewing with the stranger's token gets %s %s", reply.Type, reply.Reason)
		}
		join.Token, join.Resume = stranger, line.Expect(protocol.Answer).Resume
		if reply := c.Dial("east-1").Ask(join); reply.Reason != protocol.BadToken {
			t.Errorf("the stranger's resume of her session gets %s %s", reply.Type, reply.Reason)
		}

		// A ruling on the sub alone, as earlier releases stored them, means both.
		rule(protocol.Message{Type: protocol.Remove, Participant: "42"})
		if closed, theirs := line.Expect(protocol.Closed).Reason, lobby(c, stranger).Reason; closed != protocol.Removed || theirs != protocol.Removed {
			t.Errorf("after a removal of the sub she is closed as %s, and the stranger gets %q", closed, theirs)
		}
		time.Sleep(2 * time.Millisecond) // rulings are dated in milliseconds
		rule(protocol.Message{Type: protocol.Readmit, Participant: name})
		if hers, theirs := lobby(c, ada).Reason, lobby(c, stranger).Reason; hers != "" || theirs != protocol.Removed {
			t.Errorf("after her readmission she gets %q, and the stranger %q", hers, theirs)
		}
	})
}
