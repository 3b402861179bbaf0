package pagetest

import (
	"net/http"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/relay/relaytest"
)

const logo = `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 64 64"><circle cx="32" cy="32" r="30" fill="#19b5a5"/>
<path d="M12 38q10-10 20 0t20 0M12 26q10-10 20 0t20 0" fill="none" stroke="#fff" stroke-width="5" stroke-linecap="round"/></svg>`

// setUp runs `trunkline event set`.
func (c *cluster) setUp(flags ...string) {
	c.T.Helper()
	c.run("event", "set", flags...)
}

// run runs one of the commands that act on the meeting.
func (c *cluster) run(noun, verb string, flags ...string) {
	c.T.Helper()
	args := append([]string{noun, verb, "--config", c.Fleet.ClusterFile(), "--meeting", rig.MeetingName}, flags...)
	if said, err := exec.CommandContext(c.T.Context(), rig.Must(rig.Build())(c.T), args...).CombinedOutput(); err != nil {
		c.T.Fatalf("%v: %s", err, said)
	}
}

// typeIn replaces a field's text.
func (p *tab) typeIn(field, text string) {
	p.Do("Object.assign(visible(%s)[0], { value: %s }).dispatchEvent(new Event('input', { bubbles: true }))", field, text)
}

func (p *tab) onAPhone() {
	p.Act(chromedp.EmulateViewport(390, 780, chromedp.EmulateMobile, chromedp.EmulateTouch, chromedp.EmulateScale(2)))
}

const fitsItsWidth = "visible('button').every((node) => node.closest('#tabs') || node.getBoundingClientRect().right <= 390)"

func TestAnEventIsRehearsedAndGoesLive(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	pictures := relaytest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "image/svg+xml")
		_, _ = w.Write([]byte(logo))
	}))
	c.setUp("--title", "Harborline: the year ahead", "--starts", time.Now().Add(20*time.Minute).Format(time.RFC3339), "--logo", pictures+"/logo.svg")
	gil := c.attend(open, "Gil Ávila", token.Audience, "east-2")
	gil.onAPhone()
	hana, ada := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Ada", token.Speaker, "east-3")
	ada.press("Turn camera on")
	hana.stageMoves("Ada")
	const holding = "says('Harborline: the year ahead') && visible('#holding-logo').length === 1"
	gil.Await(holding + " && says('Starting in') && says('3 people')")
	gil.Expect(true, "!says('Ada') && !says('Hana') && !button('Go live') && "+pageMeeting+".sources.size === 0")
	ada.Expect(true, "says('The audience cannot see or hear you') && !button('Go live')")
	hana.Screenshot("event-backstage")

	t.Log("the host changes the slide by keyboard, and looks at it")
	hana.Act(chromedp.KeyEvent(kb.End))
	hana.Await("visible('#event-title')[0]?.value === 'Harborline: the year ahead'")
	hana.Do("visible('#event-message')[0].focus()")
	hana.Act(chromedp.KeyEvent("Good morning. Save your questions for us." + kb.Enter))
	gil.Await("says('Good morning. Save your questions for us.')")
	hana.Expect(true, "Boolean(button('Unmute') && button('Turn camera on'))") // no letter was a shortcut
	hana.press("See what the audience sees")
	hana.Await(holding + " && says('Saved.')")
	hana.Screenshot("event-preview")
	gil.Screenshot("event-holding-phone")

	c.asItsRelayDies(hana, "Go live")
	gil.stageMoves("Ada")
	hana.stageMoves("Ada")
	gil.Expect(0, "visible('#holding').length")

	t.Log("the panel")
	hana.press("People")
	hana.typeIn("#find", "avila")
	hana.lists("Gil Ávila: In the audience")
	hana.typeIn("#find", "")
	gil.press("Raise your hand")
	hana.Await("button('Lower hand: Gil Ávila')")
	hana.Screenshot("event-live")
	hana.onAPhone()
	hana.Await(fitsItsWidth)
	hana.Screenshot("event-host-phone")
	hana.press("Lower hand: Gil Ávila")
	gil.Await("button('Raise your hand')")
	hana.press("Turn off camera: Ada")
	ada.Await("says('A host has turned off your camera')")

	t.Log("a host in the spotlight sees that, and takes a break")
	hana.press("Turn camera on")
	hana.press("Spotlight: Hana")
	hana.stageMoves("Hana")
	hana.press("Go backstage")
	hana.press("Take us backstage")
	gil.Await(holding + " && !says('Hana')")
}
