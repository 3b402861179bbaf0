package browsertest

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"trunkline/internal/signal/token"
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
	p.act(chromedp.Reload())
	p.do(helpers)
}

func (p *tab) fill(field, text string) {
	p.do("(() => { const [field] = visible(%s); field.value = %s; (field.oninput ?? field.onchange)(); })()", field, text)
}

const inside = "button('Leave the meeting')"

func TestAReloadReturnsToTheMeetingAsItWas(t *testing.T) {
	open, c := startChromium(t), startCluster(t)
	host := open.page(c.invitation("Hana", token.Host, "east-1"))
	host.press("Turn camera off")
	host.enter()
	ada := open.watched(c.url("west-1"))
	ada.fill("#token", c.invitation("Ada", token.Speaker, "west-1"))
	ada.press("Turn camera off")
	ada.reload()
	ada.await("says('You join as Ada') && button('Mute') && button('Turn camera on')")
	ada.expect([]string{"microphone"}, "opened")

	ada.enter()
	ada.press("Mute")
	ada.press("Raise your hand")
	ada.await("button('Lower your hand')")
	ada.reload()
	ada.await(inside + " && button('Lower your hand') && button('Unmute') && button('Turn camera on')")
	ada.expect([]string{}, "opened")
	host.await("button('Host controls').dataset.hands === '1'")

	ada.press("Turn camera on")
	host.stageMoves("Ada")
	ada.reload()
	ada.await(inside + " && button('Turn camera off') && button('Unmute')")
	ada.expect([]string{"camera"}, "opened")
	host.stageMoves("Ada")

	t.Log("coming back to the page is no reload")
	ada.act(chromedp.Navigate(c.url("west-1") + "/healthz"))
	ada.do("history.back()")
	time.Sleep(time.Second) // a script cannot be run while the page changes
	ada.await("button('Join') && button('Turn camera off')")

	t.Log("one who has left stays out")
	ada.enter()
	ada.press("Leave the meeting")
	ada.await("says('You have left')")
	ada.reload()
	ada.await("button('Join') && says('You join as Ada')")
}

func TestPeopleAreToldWhatHoldsForAsLongAsItDoes(t *testing.T) {
	open, c := startChromium(t), startCluster(t)
	host := open.page(c.invitation("Hana", token.Host, "east-1"))
	host.press("Turn camera off")
	host.enter()
	const controls = "(await import('./page/main.js')).meeting.host"
	gil := open.watched(c.invitation("Gil", token.Audience, "west-1")).enter()
	gil.act(chromedp.EmulateViewport(340, 600, chromedp.EmulateMobile, chromedp.EmulateScale(2)))
	gil.do("new MutationObserver(() => (window.warned ||= says('Reconnecting'))).observe(document.body, {subtree: true, childList: true})")
	host.do(controls + ".setRole('Gil', 'speaker')")
	gil.press("Turn camera on")
	gil.press("Unmute")
	host.stageMoves("Gil")
	gil.expect(false, "Boolean(window.warned)")

	host.press("Host controls")
	host.press("Spotlight: Gil")
	host.press("Mute: Gil")
	const told = "['You are on stage', 'spotlight', 'A host has muted you'].every((words) => visible('#standing')[0]?.innerText.includes(words))"
	gil.await(told)
	gil.press("Unmute")
	gil.await("says('A host has not allowed that')")
	gil.screenshot("phone-notices")
	gil.expect(true, `visible('.pin').length > 0 && visible('#room button:not(.idle *)').every((node) => {
		const { x, y, width, height } = node.getBoundingClientRect();
		return node.contains(document.elementFromPoint(x + width / 2, y + height / 2));
	})`)
	gil.await("!says('A host has not allowed that')")
	gil.expect(true, told)

	gil.reload()
	gil.await("says('You are on stage') && says('A host has muted you') && button('Turn camera off')")
	host.do(controls + ".setMuted('Gil', false)")
	gil.await("says('You may unmute again') && !says('muted you') && button('Unmute')")
	gil.expect([]string{"camera"}, "opened")
	host.do(controls + ".setMuted('Gil', true, 'camera')")
	gil.await("says('A host has turned off your camera') && button('Turn camera on')")

	host.do(controls + ".setRole('Gil', 'audience')")
	gil.await("visible('#standing')[0]?.innerText === 'A host has moved you to the audience.'")
	gil.reload()
	gil.await("says('A host has moved you to the audience')")
	gil.expect([]string{}, "opened")

	t.Log("removed, let back in, and put out with everybody")
	host.do(controls + ".remove('Gil')")
	gil.await("says('A host has removed you') && !button('Join again')")
	gil.reload()
	gil.await("says('A host has removed you')")
	host.do(controls + ".readmit('Gil')")
	gil.press("Join")
	gil.await("says('You join as Gil')")
	gil.enter()
	host.do(controls + ".endMeeting()")
	gil.await("says('The meeting is over') && !button('Join again')")
}

func TestABadLinkIsNamedBeforeTheCameraStarts(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	good := c.token("Ada", token.Speaker)
	for _, bad := range []struct{ token, words string }{
		{c.tokenUntil("Ada", token.Speaker, time.Now().Add(-time.Minute)), "has expired"},
		{good[:len(good)-8], "not valid"},
		{good[:len(good)/2], "cut short"},
	} {
		p := open.watched(c.url("east-1") + "/#token=" + bad.token)
		p.await("says(%s)", bad.words)
		p.screenshot("bad-link")
		p.expect([]string{}, "opened")
		p.fill("#token", good)
		p.await("says('You join as Ada') && !says(%s) && opened.length === 2", bad.words)
	}
}

func TestThePageAndTheLibraryWorkUnderAFolder(t *testing.T) {
	w := newWorld(t, startBrowser(t))
	mux := http.NewServeMux()
	mux.Handle("/tools/meet/", http.StripPrefix("/tools/meet", httputil.NewSingleHostReverseProxy(must(url.Parse(w.url("west-1")))(t))))
	proxy := httptest.NewServer(mux)
	t.Cleanup(proxy.Close)
	folder := proxy.URL + "/tools/meet"

	red := w.person()
	red.do("join({relays: [%s], token: %s}).then(() => startCamera())", folder, w.token("red", token.Speaker))
	w.open.page(folder + "#token=" + w.token("viewer", token.Audience)).enter().stageMoves("red")
	openConsole(w.open, folder).await("button('Open the console')")
}
