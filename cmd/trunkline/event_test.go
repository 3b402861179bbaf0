package main

import (
	"strings"
	"testing"

	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestAnEventIsSetUpAndRunFromTheCommandLine(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		c.Amend(func(f *config.File) { f.SignIn = &config.SignIn{Issuer: "https://login.example", ClientID: "meet"} })
		c.StartAll()
		prints := func(code int, want string, args ...string) {
			t.Helper()
			var out strings.Builder
			got := run(t.Context(), append([]string{"event"}, append(args, "--config", c.File(), "--meeting", "Q1/all hands")...), &out, &out)
			if text := strings.Join(strings.Fields(out.String()), " ") + "$"; got != code || !strings.Contains(text, want) {
				t.Errorf("%q exits %d with %q, not %d with %q", args, got, text, code, want)
			}
		}
		prints(exitBadInput, "the limit is", "set", "--audience", strings.Repeat("a@x.example,", 2000)+"*")
		prints(0, "now live$", "show")
		prints(0, "now live", "set", "--open")
		prints(0, "speakers group:a *$", "set", "--speakers", "group:a *")
		prints(0, "speakers group:a, *$", "set", "--speakers", "group:a,*")
		prints(0, "now live speakers *$", "set", "--speakers", "*")
		prints(0, "now backstage", "set", "--no-open")
		prints(0, "now live$", "delete")
		prints(0, "/m/Q1%2Fall%20hands now backstage title Results starts Monday 1 February 2027, 16:00 +01:00 hosts a@x.example, group:Top team audience *$",
			"set", "--title", "Results", "--starts", "2027-02-01 16:00+01:00", "--hosts", "a@x.example, group:Top team", "--audience", "*")
		prints(exitBadInput, "is no rule", "set", "--hosts", "ada")
		prints(exitBadInput, "--starts takes", "set", "--starts", "soon")
		c.Crash("east-1")
		prints(0, "now live title Results", "live")
		prints(0, "now live title Results audience * not yet on east-1$", "set", "--starts=", "--hosts=")
		prints(0, "now backstage", "backstage")
		prints(0, "--audience now backstage not yet", "delete")
	})
}
