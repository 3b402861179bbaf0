package pagetest

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func openConsole(open opener, site string) *tab {
	p := open(site + "/console")
	p.Do(helpers)
	return p
}

func (p *tab) signIn(bearer string) {
	p.Await("button('Open the console')")
	p.Do("visible('#token')[0].value = %s", bearer)
	p.press("Open the console")
}

func TestTheConsoleSeesFilesThatDifferWithinOneEpoch(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	p := openConsole(open, c.URL("west-1"))
	p.signIn(rig.Must(token.IssueAdmin(c.Key, token.Read, time.Now().Add(time.Hour)))(t))
	p.Await("says('All is well')")

	trunkless, _, _ := bytes.Cut(rig.Must(os.ReadFile(c.Fleet.ClusterFile()))(t), []byte("trunks:"))
	c.Process("west-2").Kill()
	if err := errors.Join(os.WriteFile(c.Fleet.ClusterFile(), trunkless, 0o600), c.Process("west-2").Start()); err != nil {
		t.Fatal(err)
	}
	p.Await("says('cluster files differ')")
}

func TestTheConsoleNeedsATokenAndKeepsTextAsText(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	person := func(name string, role token.Role, relay string) client.Config {
		return client.Config{Relays: []string{c.URL(relay)}, Token: c.Token(name, role)}
	}
	speaker := rig.Must(relaytest.Speak(t.Context(), person(hostileName, token.Speaker, "east-1")))(t)
	defer speaker.Close()
	watcher := person(hostileName+"/?#", token.Audience, "west-2")
	watcher.Slots, watcher.View = 1, &protocol.View{Stage: &protocol.Tile{Source: speaker.ID, Layer: protocol.Medium}}
	defer rig.Must(relaytest.Watch(t.Context(), watcher))(t).Close()

	p := openConsole(open, c.URL("west-1"))
	p.signIn(c.Token("host", token.Host))
	p.Await("says('is not an admin token') && !says('east')")
	p.Screenshot("console-sign-in")
	p.signIn(rig.Must(token.IssueAdmin(c.Key, token.Read, time.Now().Add(time.Hour)))(t))
	p.Await("says('6 of 6') && says('How ' + %s + ' flows from east-1') && visible('#map .hop.medium').length", hostileName)
	p.press(hostileName + "/?#")
	p.Await("/medium\\s+east-1 .*⇒ .*west-2/.test(visible('.slot')[0]?.innerText)")
	p.Expect(0, "document.querySelectorAll('img').length + visible('.demo').length")
	p.Expect(404, "(await fetch('../demo/kill', {method: 'POST'})).status")

	c.Process("east-2").Kill()
	p.Await("says('west-1 cannot reach east-2') && visible('#map .relay.bad').length === 1")
	p.Act(chromedp.EmulateViewport(360, 700, chromedp.EmulateMobile))
	p.Screenshot("console-phone")
	p.Await("document.documentElement.scrollWidth <= 360")
	c.Process("west-1").Kill()
	p.Await("says('This relay does not answer')")
	p.press("Sign out")
	p.Await("button('Open the console') && !says('east')")
}

// awaitInAFault has the demo inflict a fault until an expression is true. Each lasts some seconds, which a busy machine can miss.
func (p *tab) awaitInAFault(inflict, holds string) {
	p.T.Helper()
	const longestFault = 16_000 // milliseconds
	p.Do("window.inflictedAt = 0")
	p.AwaitWithin(3*rig.Patience, "Date.now() - inflictedAt > %s ? void (inflictedAt = Date.now(), "+inflict+") : "+holds, longestFault)
}

// squeezing presses the demo's button for some trunks.
func squeezing(trunks string) string {
	return "[" + trunks + "].forEach((trunk) => (visible('#squeezed')[0].value = trunk, button('Squeeze trunk').click()))"
}

func TestTheDemosButtonsShowTreesHealAndLayersShed(t *testing.T) {
	t.Parallel()
	p := openConsole(startChromium(t), strings.TrimSuffix(startDemo(t), "/"))
	p.Act(chromedp.EmulateViewport(1400, 1000))
	p.Await("says('of 7') && visible('#map .hop').length >= 3 && says('held')")

	const relay = "visible('#map .relay').find((node) => node.textContent.startsWith('europe-1'))"
	const hops = "visible('#map .hop').map((node) => node.textContent).join()"
	p.awaitInAFault("visible('#victim')[0].value = 'europe-1', button('Kill relay').click()",
		relay+".matches('.bad') && /→ europe-2/.test("+hops+") && !"+hops+".includes('europe-1')")
	p.Await(relay + ".matches('.good')")

	p.Do("visible('#attendees button').find((person) => person.title.startsWith('attendee')).click()")
	p.awaitInAFault(squeezing("0, 1, 2"), // so that every attendee is behind one, for some speaker
		"visible('#map .tag.warning').length && visible('#map .hop.shed').length && /The trunk from .* has no room/.test(visible('#attendee')[0].innerText)")
	p.Screenshot("console")
}

func TestTheConsoleSaysWhyATreeTakesALongerWay(t *testing.T) {
	t.Parallel()
	p := openConsole(startChromium(t), strings.TrimSuffix(startDemo(t), "/"))
	p.Await("says('of 7') && visible('#map .hop').length >= 3 && !says('a longer way')")
	p.awaitInAFault(squeezing("0"), "/a longer way, because (america → europe|europe → america) has no room for it/.test(visible('#map-why')[0]?.innerText) && says('avoided')")
	p.Screenshot("console-detour")
}
