package main

import (
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestATokenClaimsItsMeetingsGenerationOnlyIfMostVotersAnswer(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		const meeting = "a/b&c"
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		claim := func(flags ...string) uint64 {
			signed := command(t, append([]string{"token", "--config", c.File(), "--meeting", meeting, "--subject", "ada"}, flags...), 0)
			claims, err := token.Verify(c.Config.Key, strings.TrimSpace(signed), time.Now())
			if err != nil {
				t.Fatal(err)
			}
			return claims.Generation
		}
		first := claim()
		if _, err := c.Relays["east-2"].Moderation().Rule(t.Context(), meeting, &protocol.Message{Type: protocol.EndMeeting}); err != nil {
			t.Fatal(err)
		}
		if second, offline := claim(), claim("--offline"); first == 0 || second <= first || offline != 0 {
			t.Errorf("tokens claim %d, then %d after an ending, and %d offline", first, second, offline)
		}
		want := claim()
		for _, name := range []string{"east-3", "east-1"} {
			c.Crash(name)
			time.Sleep(5 * time.Second)
			if got := claim(); got != want {
				t.Errorf("without %s a token claims %d, not %d", name, got, want)
			}
			want = 0
		}
	})
}

func TestATokenClaimsNoGenerationIfTheFileListsNoRelay(t *testing.T) {
	if exact, least := (generationFlag{}).generationOf(t.Context(), new(config.Cluster), "", "m"); exact+least != 0 {
		t.Errorf("it claims %d and %d", exact, least)
	}
}

func TestATokenStatesTheHighestGenerationOfBothSidesOfACut(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		relaytest.Network(t).Cut(c.Config.Relays[0].Link.Listen.AddrPort)
		if _, err := c.Relays["east-2"].Moderation().Rule(t.Context(), "m", &protocol.Message{Type: protocol.EndMeeting}); err != nil {
			t.Fatal(err)
		}
		if exact, least := (generationFlag{}).generationOf(t.Context(), c.Config, "", "m"); least != 0 || exact != c.Relays["east-2"].Moderation().Generation("m") {
			t.Errorf("it claims %d and %d", exact, least)
		}
	})
}
