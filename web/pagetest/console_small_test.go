package pagetest

import (
	"testing"

	"github.com/chromedp/chromedp"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestTheConsoleSavesAReportOnceAndShowsAPhoneThatItsRelayIsDead(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	c.seat("large", "Ada", "east-1")
	p := c.console(open, "east-1")
	p.Await("button('Ada')")
	p.Do("void (window.saves = 0, HTMLAnchorElement.prototype.click = () => saves++)")
	p.Do("visible('#reported')[0].value = 'large '")
	p.Await("says('Saved large.csv') || void button('Save as CSV').click()")

	t.Log("a double click")
	p.Do("new Promise((pass) => setTimeout(pass, 600))")
	p.Do(`void (window.begun = 0, window.ask = fetch, window.fetch = (url, how) => (begun += /\/report(\?|$)/.test(url), ask(url, how)))`)
	p.Expect(1, "[1, 2].forEach(() => button('Save the page').click()), begun")
	p.Await("says('Saved large.html')")

	p.Act(chromedp.EmulateViewport(360, 700, chromedp.EmulateMobile))
	p.Await("innerWidth === 360 && (button('Save as CSV').scrollIntoView(), true)")
	c.Process("east-1").Kill()
	p.Await("says('This relay does not answer')")
	p.Expect(true, "scrollY > 700 && ((box) => box.top >= 0 && box.bottom < 700)(visible('#verdict')[0].getBoundingClientRect())")
	p.Await("says('No report: ') || void button('Save as CSV').click()")
	p.Expect(false, "says('Failed to fetch')")
}

func TestTheConsoleNamesTheOfficeRelayOfAViewer(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	speaker := rig.Must(relaytest.Speak(t.Context(), client.Config{Relays: []string{c.URL("east-1")}, Token: c.Token("Ada", token.Speaker), Slots: 1}))(t)
	defer speaker.Close()
	defer rig.Must(relaytest.Watch(t.Context(), client.Config{
		Relays: []string{c.URL("east-1")}, Token: c.Token("Gil", token.Audience), Slots: 1, View: &protocol.View{Stage: &protocol.Tile{Source: speaker.ID}},
	}))(t).Close()
	p := c.console(open, "east-1")
	p.press("Gil")
	p.Await("visible('.slot').length && !says('office relay')")

	// The API says so of a viewer in an office.
	p.Do(`void ((json) => (Response.prototype.json = async function () {
		const body = await json.call(this);
		for (const { relays } of Array.isArray(body.visits) ? body.visits : []) relays.at(-1).office = "Leeds";
		return body;
	}))(Response.prototype.json)`)
	p.Await("visible('.slot')[0].innerText.includes('Through the office relay of Leeds')")
}

func TestTheConsoleTakesItsTokenToAnotherRelay(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 2}")
	p := c.console(open, "east-1")
	p.Await("says('2 of 2')")
	c.Process("east-1").Kill()
	p.Await("says('Open east-2')")
	p.travel("visible('#others a')[0].click()", "cannot reach east-1")
	p.Expect("", "location.hash")
}
