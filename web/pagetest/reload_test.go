package pagetest

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

// countDevices lists in window.opened each device that the page asks for, from its first line on.
const countDevices = `{
	const { mediaDevices } = navigator, { getUserMedia } = mediaDevices;
	window.opened = [];
	mediaDevices.getUserMedia = (wish) => (opened.push(wish.video ? "camera" : "microphone"), getUserMedia.call(mediaDevices, wish));
}`

// watched opens a page whose requests for devices are listed, also after a reload.
func (open opener) watched(url string) *tab { return open.prepared(url, countDevices) }

func (p *tab) reload() {
	p.Act(chromedp.Reload())
	p.Do(helpers)
}

func (p *tab) fill(field, text string) {
	p.Do("(() => { const [field] = visible(%s); field.value = %s; (field.oninput ?? field.onchange)(); })()", field, text)
}

const inside = "button('Leave the meeting')"

func TestAReloadReturnsToTheMeetingAsItWas(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	host := open.page(c.invitation("Hana", token.Host, "east-1"))
	host.press("Turn camera off")
	host.enter()
	ada := open.watched(c.URL("west-1"))
	ada.fill("#token", c.invitation("Ada", token.Speaker, "west-1"))
	ada.press("Turn camera off")
	ada.reload()
	ada.Await("says('You join as Ada') && button('Mute') && button('Turn camera on')")
	ada.Expect([]string{"microphone"}, "opened")

	ada.enter()
	ada.press("Mute")
	ada.press("Raise your hand")
	ada.Await("button('Lower your hand')")
	ada.reload()
	ada.Await(inside + " && button('Lower your hand') && button('Unmute') && button('Turn camera on')")
	ada.Expect([]string{}, "opened")
	host.Await("button('Host controls').dataset.badge === '1'")

	ada.press("Turn camera on")
	host.stageMoves("Ada")
	ada.reload()
	ada.Await(inside + " && button('Turn camera off') && button('Unmute')")
	ada.Expect([]string{"camera"}, "opened")
	host.stageMoves("Ada")

	t.Log("coming back to the page is no reload")
	ada.Act(chromedp.Navigate(c.URL("west-1") + "/healthz"))
	ada.TurnUntil("Boolean(button('Join') && button('Turn camera off'))", "history.back()")

	t.Log("one who has left stays out")
	ada.enter()
	ada.press("Leave the meeting")
	ada.Await("says('You have left')")
	ada.reload()
	ada.Await("button('Join') && says('You join as Ada')")
}

func TestPeopleAreToldWhatHoldsForAsLongAsItDoes(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	host := open.page(c.invitation("Hana", token.Host, "east-1"))
	host.press("Turn camera off")
	host.enter()
	const controls = "(await import('./page/main.js')).meeting.host"
	gil := open.watched(c.invitation("Gil", token.Audience, "west-1")).enter()
	gil.Act(chromedp.EmulateViewport(340, 600, chromedp.EmulateMobile, chromedp.EmulateScale(2)))
	gil.Do("new MutationObserver(() => (window.warned ||= says('Reconnecting'))).observe(document.body, {subtree: true, childList: true})")
	host.Do(controls + ".setRole('Gil', 'speaker')")
	gil.press("Turn camera on")
	gil.press("Unmute")
	host.stageMoves("Gil")
	gil.Expect(false, "Boolean(window.warned)")

	host.press("Host controls")
	host.press("Spotlight: Gil")
	host.press("Mute: Gil")
	const told = "['You are on stage', 'spotlight', 'A host has muted you'].every((words) => visible('#standing')[0]?.innerText.includes(words))"
	gil.Await(told)
	gil.press("Unmute")
	gil.Await("says('A host has not allowed that')")
	gil.Screenshot("phone-notices")
	gil.Await(`says('A host has not allowed that') && visible('.pin').length > 0 && visible('#room button:not(.idle *)').every((node) => {
		const { x, y, width, height } = node.getBoundingClientRect();
		return node.contains(document.elementFromPoint(x + width / 2, y + height / 2));
	})`)
	gil.Await("!says('A host has not allowed that')")
	gil.Expect(true, told)

	gil.reload()
	gil.Await("says('You are on stage') && says('A host has muted you') && button('Turn camera off')")
	host.Do(controls + ".setMuted('Gil', false)")
	gil.Await("says('You may unmute again') && !says('muted you') && button('Unmute')")
	gil.Expect([]string{"camera"}, "opened")
	host.Do(controls + ".setMuted('Gil', true, 'camera')")
	gil.Await("says('A host has turned off your camera') && button('Turn camera on')")

	host.Do(controls + ".setRole('Gil', 'audience')")
	gil.Await("visible('#standing')[0]?.innerText === 'A host has moved you to the audience.'")
	gil.reload()
	gil.Await("says('A host has moved you to the audience')")
	gil.Expect([]string{}, "opened")
	gil.press("Close")
	gil.Await("!says('A host has moved you')")

	t.Log("removed, let back in, and put out with everybody")
	host.Do(controls + ".remove('Gil')")
	gil.Await("says('A host has removed you') && !button('Join again')")
	gil.reload()
	gil.Await("says('A host has removed you')")
	host.Do(controls + ".readmit('Gil')")
	gil.press("Join")
	gil.Await("says('You join as Gil')")
	gil.enter()
	host.Do(controls + ".endMeeting()")
	gil.Await("says('The meeting is over') && !button('Join again')")
}

func TestABadLinkIsNamedBeforeTheCameraStarts(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	good := c.Token("Ada", token.Speaker)
	for _, bad := range []struct{ token, words string }{
		{c.TokenUntil("Ada", token.Speaker, time.Now().Add(-time.Minute)), "has expired"},
		{good[:len(good)-8], "not valid"},
		{good[:len(good)/2], "cut short"},
		{"e30." + base64.RawURLEncoding.EncodeToString([]byte(`{"sub":"ada","exp":9999999999}`)) + ".c2ln", "meeting claim is missing"},
	} {
		p := open.watched(c.URL("east-1") + "/#token=" + bad.token)
		p.Await("says(%s)", bad.words)
		p.Screenshot("bad-link")
		p.Expect([]string{}, "opened")
		p.fill("#token", good)
		p.Await("says('You join as Ada') && !says(%s) && opened.length === 2", bad.words)
	}
}

func TestThePageAndTheLibraryWorkUnderAFolder(t *testing.T) {
	t.Parallel()
	w := rig.NewWorld(t, rig.StartBrowser(t))
	mux := http.NewServeMux()
	mux.Handle("/tools/meet/", http.StripPrefix("/tools/meet", httputil.NewSingleHostReverseProxy(rig.Must(url.Parse(w.URL("west-1")))(t))))
	proxy := httptest.NewServer(mux)
	t.Cleanup(proxy.Close)
	folder := proxy.URL + "/tools/meet"

	red := w.Person()
	red.Do("join({relays: [%s], token: %s}).then(() => startCamera())", folder, w.Token("red", token.Speaker))
	pagesIn(w.Open).page(folder + "#token=" + w.Token("viewer", token.Audience)).enter().stageMoves("red")
	openConsole(pagesIn(w.Open), folder).Await("button('Open the console')")
}
