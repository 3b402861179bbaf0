package main

import (
	"strings"
	"testing"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestCaptionFailsWithATokenOfAnEndedMeeting(t *testing.T) {
	c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
	voided := c.Token("cap", token.Captioner)
	host, err := relaytest.Join(t.Context(), client.Config{Relays: []string{c.URL("east-1")}, Token: c.Token("ada", token.Host)})
	if err == nil {
		defer host.Close()
		err = host.EndMeeting(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	code := run(t.Context(), []string{"caption", "--url", c.URL("east-1"), "--token", voided, "--", "cat"}, &out, &out)
	if code == 0 || !strings.Contains(out.String(), "ended") {
		t.Errorf("it exits %d with %q", code, out.String())
	}
}
