package pagetest

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/config/strictyaml"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/lab/mockprovider"
	"trunkline/internal/relay/relaytest"
)

// restartWith changes the cluster file.
func (c *cluster) restartWith(change func(*config.File)) {
	var file config.File
	rig.Must(strictyaml.ReadFile(c.Fleet.ClusterFile(), &file))(c.T)
	change(&file)
	rig.Must(0, file.Write(c.Fleet.ClusterFile()))(c.T)
	for _, relay := range c.Fleet.Relays {
		relay.Kill()
		rig.Must(0, relay.Start())(c.T)
	}
	for _, relay := range c.URLs() {
		relaytest.Await(c.T, relay, func() bool {
			code, _, _ := relaytest.Call(rig.Must(http.NewRequestWithContext(c.T.Context(), http.MethodGet, relay+"/readyz", nil))(c.T))
			return code == http.StatusOK
		})
	}
}

// travel runs a script that leads through other pages, to one that says something.
func (p *tab) travel(script, text string) {
	p.T.Helper()
	p.TurnUntil(fmt.Sprintf("document.body.innerText.includes(%q)", text), script)
	p.Do(helpers)
}

func TestOneLinkSignsPeopleIn(t *testing.T) {
	t.Parallel()
	open, c, provider := startChromium(t), startRelays(t, "regions: {east: 3}"), mockprovider.Start(t)
	provider.AskFirst()
	link := func(relay string) string { return c.URL(relay) + "/m/" + url.PathEscape(rig.MeetingName) }
	intranet := relaytest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(w, `<!doctype html><a href="%s">All-hands</a>`, link("east-1"))
	}))
	c.restartWith(func(f *config.File) { f.SignIn, f.FrameAncestors = provider.SignIn, []string{c.URL("east-2")} })
	c.setUp("--title", "The year ahead", "--hosts", "hana@firm.example", "--audience", "group:staff")
	const follow, press = "document.links[0].click()", "button('Sign in').click()"

	t.Log("a stranger")
	p := open(intranet)
	provider.Next("Eve", "choir")
	p.travel(follow, mockprovider.Prompt)
	p.travel(follow, "eve@firm.example, who is not invited")
	p.Screenshot("sign-in-refused")

	t.Log("another account, and the link's relay dies while the person is at the provider")
	p.Await("caches.match('./', { ignoreVary: true })")
	provider.Next("Hana Sato")
	p.travel(press, mockprovider.Prompt)
	c.Process("east-1").Kill()
	p.travel(follow, "You join as Hana Sato.")
	p.Expect(true, "says('The year ahead') && !location.href.includes('code')")
	p.press("Turn camera off")
	p.Screenshot("sign-in-lobby")
	p.enter()
	p.reload()
	p.Await("button('Go live')")
	p.Expect("id-hana", "JSON.parse(atob(JSON.parse(sessionStorage['trunkline:/']).token.split('.')[1])).sub")

	t.Log("in a frame")
	outer := open(c.URL("east-2") + "/healthz")
	void := c.Token("Gil", token.Audience) + "AAAA" // the tab has that, and a sign-in that no pop-up will pass on
	outer.Do("void (sessionStorage['trunkline:/'] = JSON.stringify({ token: %s, signingIn: { state: 'unfinished.x', verifier: 'v' } }))", void)
	outer.Do("document.body.append(Object.assign(document.createElement('iframe'), { src: %s }))", link("east-2"))
	const join = "frames[0].document.querySelector('#join')"
	outer.Await(join + "?.innerText === 'Sign in'")
	provider.AskNothing()
	provider.Next("Gil", "staff")
	outer.Do(join + ".click()")
	outer.Await("frames[0].document.body.innerText.includes('You join as Gil, to watch')")

	t.Log("in a frame, whose pop-up the provider cuts off")
	provider.Isolates.Store(true)
	outer = open(c.URL("east-2") + "/healthz")
	outer.Do("document.body.append(Object.assign(document.createElement('iframe'), { src: %s }))", link("east-2"))
	outer.Await(join + "?.innerText === 'Sign in'")
	provider.Next("Ida", "staff")
	outer.Do(join + ".click()")
	outer.Await("localStorage['trunkline-sign-in:/']")
	outer.Do(join + ".click()")
	outer.Await("frames[0].document.body.innerText.includes('You join as Ida, to watch')")

	t.Log("the frame is made anew, as when its parent is reloaded")
	const hand = "frames[0].document.querySelector('#room:not([hidden]) #hand')"
	outer.Do(join + ".click()")
	outer.Await(hand)
	outer.Do(hand + ".click()")
	outer.Await(hand + ".ariaLabel === 'Lower your hand'")
	outer.Do("((frame) => frame.replaceWith(frame.cloneNode()))(document.querySelector('iframe'))")
	outer.Await(hand + "?.ariaLabel === 'Lower your hand'")
}

func TestTheLinkOfACheckSignsPeopleIn(t *testing.T) {
	t.Parallel()
	open, c, provider := startChromium(t), startLoneRelay(t), mockprovider.Start(t)
	c.restartWith(func(f *config.File) { f.SignIn = provider.SignIn })
	c.setUp("--audience", "group:staff")
	provider.Next("Gil", "staff")
	intranet := relaytest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(w, `<!doctype html><a href="%s/check/%s">Test</a>`, c.URL("east-1"), url.PathEscape(rig.MeetingName))
	}))
	open(intranet).travel("document.links[0].click()", "You can watch from here")
}
