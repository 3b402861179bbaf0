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

func TestCaptionRefusesATranslationThatWouldFeedItself(t *testing.T) {
	entry := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}).Token("cap", token.Captioner)
	for flags, want := range map[string]string{"--from en": "its own captions", "--from pt --language pt-BR": "its own captions", "--from English": "takes a tag"} {
		var out strings.Builder
		code := run(t.Context(), append([]string{"caption", "--url", "http://127.0.0.1:1", "--token", entry}, strings.Fields(flags+" -- cat")...), &out, &out)
		if code != exitBadInput || !strings.Contains(out.String(), want) {
			t.Errorf("%s exits %d with %q", flags, code, &out)
		}
	}
}
