package main

import (
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func eventCommands(t *testing.T, c *relaytest.Cluster) (prints func(code int, want string, args ...string)) {
	return func(code int, want string, args ...string) {
		t.Helper()
		var out strings.Builder
		got := run(t.Context(), append([]string{"event"}, append(args, "--config", c.File(), "--meeting", "Q1/all hands")...), &out, &out)
		if text := strings.Join(strings.Fields(out.String()), " ") + "$"; got != code || !strings.Contains(text, want) {
			t.Errorf("%q exits %d with %q, not %d with %q", args, got, text, code, want)
		}
	}
}

func TestAnEventIsSetUpAndRunFromTheCommandLine(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		c.Amend(func(f *config.File) { f.SignIn = &config.SignIn{Issuer: "https://login.example", ClientID: "meet"} })
		c.StartAll()
		prints := eventCommands(t, c)
		prints(exitBadInput, "the limit is", "set", "--audience", strings.Repeat("a@x.example,", 2000)+"*")
		prints(0, "now live$", "show")
		prints(0, "now live", "set", "--open")
		prints(0, "speakers group:a *$", "set", "--speakers", "group:a *")
		prints(0, "speakers group:a, *$", "set", "--speakers", "group:a,*")
		prints(0, "speakers ceo@x.example, cfo@x.example, group:Top team$", "set", "--speakers", "\ufeffceo@x.example\r,\r,\"cfo@x.example\"\r\ngroup:Top team\u200b")
		prints(exitBadInput, "is no rule", "set", "--speakers", "ceo\u200b@x.example")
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

func TestAnEventIsRunOnlyOnceMostVotersAreBack(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2}, relaytest.Region{Name: "west", Relays: 3})
		for _, relay := range c.Config.Relays[2:] {
			c.Crash(relay.Name)
		}
		time.Sleep(5 * time.Second)
		prints := eventCommands(t, c)
		prints(1, "nothing was done", "set", "--title", "Results", "--audience", "*")
		prints(1, "nothing was done", "live")
		prints(1, "nothing was done", "backstage")
		for _, relay := range c.Config.Relays[2:] {
			c.Restart(relay.Name)
		}
		time.Sleep(10 * time.Second)
		prints(0, "now live$", "show")
		prints(0, "now backstage title Results audience *$", "set", "--title", "Results", "--audience", "*")
		prints(0, "now live", "live")
		prints(0, "now backstage", "backstage")
	})
}

func TestAChangeThatAPartitionInterruptsIsNotCalledUndone(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		prints := eventCommands(t, c)
		prints(0, "now live$", "show")
		relaytest.Network(t).Cut(c.Config.Relays[0].Link.Listen.AddrPort)
		prints(1, "may or may not have been done", "backstage", "--url", c.HTTP("east-1"))
		prints(0, "now backstage", "backstage")
	})
}

func TestAnEventIsSetUpOnTheGreaterSideOfACut(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2}, relaytest.Region{Name: "west", Relays: 3})
		relaytest.Network(t).Cut(c.Config.Relays[0].Link.Listen.AddrPort, c.Config.Relays[1].Link.Listen.AddrPort)
		time.Sleep(5 * time.Second)
		prints := eventCommands(t, c)
		for _, title := range []string{"First", "Second"} {
			prints(0, "title "+title+" hosts id:"+title+" not yet on east-1, east-2$", "set", "--title", title, "--hosts", "id:"+title)
		}
		prints(0, "now live", "live")
		relaytest.Network(t).Cut()
		time.Sleep(15 * time.Second)
		prints(0, "now live title Second hosts id:Second$", "show")
	})
}

func TestAnEventGoesLiveAgainAndAgainBehindAProxy(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		c.StartAll()
		proxy := relaytest.Serve(t, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.Config.Relays[0].HTTP.Listen.String()}))
		for range 12 {
			for _, phase := range []string{"backstage", "live"} {
				eventCommands(t, c)(0, "now "+phase, phase, "--url", proxy)
			}
		}
	})
}
