package pagetest

import (
	"bufio"
	"fmt"
	"os/exec"
	"regexp"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/lab/realtime"
	"trunkline/internal/relay/relaytest"
)

// hostileName would load a picture and run a script if it were taken for markup.
const hostileName = `<img src=x onerror=alert(1)>&amp;`

// helpers see the page as a person does: by what is visible, and by the names of things.
const helpers = `void Object.assign(window, {
	visible: (selector) => [...document.querySelectorAll(selector)].filter((node) => node.checkVisibility()),
	button: (name, within = "body") => visible(within + " button").find((node) => (node.ariaLabel ?? node.innerText) === name),
	ready: (name) => [button(name, "#confirm") ?? button(name)].find((node) => node && !node.closest("[data-resting]")),
	says: (text) => document.body.innerText.includes(text),
	names: (selector) => visible(selector + " bdi").map((node) => node.textContent),
	picture: (selector) => visible(selector + ".playing canvas")[0]?.toDataURL(),
})`

func (open opener) page(url string) *tab {
	p := open(url)
	p.Do(helpers)
	p.Await("button('Join')")
	return p
}

// press clicks in the turn that finds the button ready, since the page may change between two scripts.
func (p *tab) press(name string) {
	p.T.Helper()
	p.Await("ready(%[1]s) && (ready(%[1]s).click(), true)", name)
}

// enter joins. It does what the page says if a relay is short of CPU, and after that refusal alone.
func (p *tab) enter() *tab {
	p.T.Helper()
	return p.enterBy("Join", "servers are busy")
}

// enterBy takes the words of the page's language.
func (p *tab) enterBy(join, busy string) *tab {
	p.T.Helper()
	const refusal = "await " + pageMeeting + ".join().catch(String)"
	p.press(join)
	p.Await("visible('#leave').length || says(%s) && ("+refusal+")?.includes(%s) && ready(%s)?.click()", busy, relaytest.ShortOfCPU, join)
	return p
}

// stageMoves waits until the stage has a name and a picture that changes.
func (p *tab) stageMoves(name string) {
	p.T.Helper()
	p.Await("names('#stage')[0] === %s && (window.before = picture('#stage .tile'))", name)
	p.Await("names('#stage')[0] === %s && (picture('#stage .tile') ?? before) !== before", name)
}

func (c *cluster) invitation(name string, role token.Role, relay string) string {
	return c.URL(relay) + "/#token=" + c.Token(name, role)
}

func TestAMeetingOnThePage(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	ada := open.page(c.invitation("Ada Okafor", token.Speaker, "east-1"))
	ada.Await("says('You join as Ada Okafor') && visible('video')[0]?.videoWidth && visible('select[name=camera]')[0]?.length === 3")
	ada.Expect("", "location.hash")
	ada.Screenshot("lobby")
	// The second of Chromium's fake cameras films depth, which no encoder takes.
	ada.Do("(() => { const [list] = visible('select[name=camera]'); list.selectedIndex = 2; window.chosen = list.value; list.onchange(); })()")
	ada.Await("visible('video')[0].srcObject?.getTracks()[0].getSettings().deviceId === chosen")
	ada.enter()

	other := open.prepared(c.invitation(hostileName, token.Speaker, "west-1"), onlyWebRTC)
	other.press("Turn camera off")
	other.Await("button('Turn camera on')")
	other.enter()
	other.stageMoves("Ada Okafor")
	ada.Await("names('#stage')[0] === %s && says('2 people')", hostileName)
	ada.Expect(0, "document.querySelectorAll('#room img').length")
	other.Screenshot("speaker")

	t.Log("by keyboard")
	ada.Act(chromedp.KeyEvent("m"))
	other.Await("visible('#stage [aria-label=muted]').length")
	ada.strike("M", "KeyM", true)
	other.Await("!visible('#stage [aria-label=muted]').length")
	ada.Act(chromedp.KeyEvent("v"))
	other.Await("names('#stage')[0] === 'Ada Okafor' && !picture('#stage .tile')")
	ada.strike("O", "KeyO", true)
	other.stageMoves("Ada Okafor")
	ada.strike("E", "KeyE", true)
	other.stageMoves("Ada Okafor’s screen")
	other.Screenshot("screen")
	for tabs := 0; rig.Eval[string](other.Tab, "document.activeElement.ariaLabel ?? ''") != "Pin Ada Okafor"; tabs++ {
		if other.Act(chromedp.KeyEvent(kb.Tab)); tabs > 20 {
			t.Fatal("the tab key does not reach the pin")
		}
	}
	other.Act(chromedp.KeyEvent(kb.Enter))
	other.stageMoves("Ada Okafor")
	other.Expect("Unpin Ada Okafor", "document.activeElement.ariaLabel")
	ada.Await("visible('#tiles [aria-label=\"Your screen\"] video')[0]?.videoWidth")
	ada.Screenshot("sharer")
	ada.press("Stop sharing your screen")
	other.Await("!says('screen')")

	t.Log("the relay that served the page is killed")
	home := c.relayOf(other)
	other.Do("new MutationObserver(() => (window.warned ||= says('Reconnecting…'))).observe(document.body, {subtree: true, childList: true})")
	c.Process("west-1").Kill()
	home.Kill() // which is another after a slow first answer
	other.Await("window.warned && says('via ') && !says(%s)", "via "+home.Name)
	other.stageMoves("Ada Okafor")

	ada.press("Leave the meeting")
	ada.Await("says('You have left')")
	other.Await("!says('Ada Okafor')")
	ada.press("Join again")
	ada.enter()
	other.Await("says('Ada Okafor')")
}

func TestAHostRunsTheMeeting(t *testing.T) {
	t.Parallel()
	open, c := startBrowser(t), startCluster(t)
	host := open.page(c.invitation("Hana", token.Host, "east-1"))
	host.press("Turn camera off")
	host.enter()
	guest := open.page(c.invitation("Gil", token.Audience, "west-1")).enter()
	guest.Expect(true, "!button('Unmute') && !button('Host controls')")

	guest.press("Raise your hand")
	host.Await("says('Gil has raised a hand')")
	host.press("Host controls")
	host.press("Bring on stage: Gil")
	guest.Await("says('You are on stage') && button('Raise your hand')")
	guest.press("Turn camera on")
	guest.press("Unmute")
	host.stageMoves("Gil")

	host.press("Mute: Gil")
	guest.Await("says('A host has muted you') && button('Unmute')")
	host.Await("says('Guest, muted')")
	host.Screenshot("host")
	guest.press("Unmute")
	guest.Await("says('A host has not allowed that') && button('Unmute')")
	host.press("Allow to unmute: Gil")
	guest.Await("says('You may unmute again')")
	guest.press("Unmute")
	host.Await("button('Mute: Gil') && !says('Guest, ')")

	host.press("Remove: Gil")
	host.press("Remove")
	guest.Await("says('A host has removed you')")
	host.Await("!names('#pictures').includes('Gil')")
	c.Process("west-1").Kill()
	guest = open.page(c.invitation("Gil", token.Audience, "west-2"))
	guest.press("Join")
	guest.Await("says('A host has removed you')")

	other := open.page(c.invitation("Olu", token.Audience, "west-3")).enter()
	host.press("End the meeting")
	host.press("End it for everyone")
	host.Await("says('The meeting is over')")
	other.Await("says('The meeting is over')")
}

func TestThePageSaysWhyItCannotJoin(t *testing.T) {
	t.Parallel()
	open, c := startBrowser(t), startCluster(t)
	p := open.page(c.URL("east-1"))
	p.Expect(404, "(await fetch('tickets', {method: 'POST'})).status")
	p.press("Join")
	p.Await("says('not an invitation link')")
	p.Do("(() => { const [field] = visible('input'); field.value = %s; field.oninput(); })()", c.invitation("Eve", token.Audience, "east-1")+"x")
	p.press("Join")
	p.Await("says('This invitation is not valid')")
}

// startDemo returns the link that the demo prints.
func startDemo(t *testing.T) string {
	link, _ := startDemoProcess(t)
	return link
}

func startDemoProcess(t *testing.T) (link string, pid int) {
	command := exec.Command(rig.Must(rig.Build())(t), "demo", "--listen", "127.0.0.1:0", "--for", "5m")
	output := rig.Must(command.StdoutPipe())(t)
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait() // on a busy machine its run is void
	})
	return regexp.MustCompile(`http://\S+`).FindString(rig.Must(bufio.NewReader(output).ReadString('\n'))(t)), command.Process.Pid
}

func TestTwoTabsMeetInTheDemoInRealTime(t *testing.T) { realtime.Judge(t, meetInTheDemo) }

// meetInTheDemo returns an error if a tab has left the region that it was given, as it does when the relays there have just stood still.
func meetInTheDemo(t *testing.T) error {
	open := startBrowser(t)
	link := startDemo(t)
	first, second := open.page(link).enter(), open.page(link).enter()
	const region = "(await import('./page/main.js')).meeting.relay.region"
	here, there := rig.Eval[string](first.Tab, region), rig.Eval[string](second.Tab, region)
	first.stageMoves("Guest 2")
	second.stageMoves("Guest 1")
	first.Screenshot("demo")
	if here == there {
		return fmt.Errorf("both tabs are in %s", here)
	}
	return nil
}

func TestTheCrowdFitsAPhone(t *testing.T) {
	t.Parallel()
	open := startChromium(t)
	p := open.page(startDemo(t))
	p.Act(chromedp.EmulateViewport(340, 600, chromedp.EmulateMobile, chromedp.EmulateScale(2)))
	const fits = "document.documentElement.scrollWidth <= 340 && visible('button').every((node) => node.getBoundingClientRect().right <= 340)"
	p.Screenshot("phone-lobby")
	p.Await(fits)
	p.Do("(() => { const [list] = visible('#room-choice'); list.selectedIndex = 1; list.onchange(); })()")
	p.enter()
	p.Await("/4\\d people/.test(document.body.innerText) && picture('#stage .tile') && !button('Mute') && !button('Unmute')")
	p.Await("names('#stage')[0] !== %s && picture('#stage .tile')", rig.Eval[string](p.Tab, "names('#stage')[0]"))
	p.Screenshot("phone")
	p.Await(fits)

	p.Await("says('1 of 2') && visible('#tiles .playing').length === 2")
	before := rig.Eval[[]string](p.Tab, "names('#tiles')")
	p.press("Next page")
	p.Await("says('2 of 2') && visible('#tiles .playing').length === 2 && !names('#tiles').some((name) => %s.includes(name))", before)
	p.Act(chromedp.EmulateViewport(1280, 720))
	p.press("Show the gallery")
	p.Await("visible('.tile').length === 4 && visible('#tiles .playing').length === 4")
	p.Screenshot("gallery")
}
