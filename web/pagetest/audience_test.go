package pagetest

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

// listening gathers the page's players of sound, and all that it has a screen reader say.
const listening = `{
	const { play } = HTMLAudioElement.prototype;
	Object.assign(window, { players: [], told: [] });
	HTMLAudioElement.prototype.play = function () { return players.push(this), play.call(this); };
	new MutationObserver((changes) => changes.forEach(({ target, addedNodes: [line] }) => line && target.role === "log" && told.push(line.textContent)))
		.observe(document, { subtree: true, childList: true });
}`

func TestTheAudienceHasItsOwnControls(t *testing.T) {
	t.Parallel()
	withMouse := chromedp.Flag("blink-settings", "primaryHoverType=2,availableHoverTypes=2,primaryPointerType=4,availablePointerTypes=4")
	open, c := pagesIn(rig.StartChromium(t, withMouse)), startLoneRelay(t)
	gil := open.prepared(c.invitation("Gil", token.Audience, "east-1"), listening).enter()
	ada := open.prepared(c.invitation("Ada", token.Speaker, "east-1"), onlyWebRTC).enter()
	gil.stageMoves("Ada")
	gil.Screenshot("audience")

	t.Log("settings")
	gil.press("Settings")
	gil.Await("visible('#settings select').map(({ name }) => name).join() === 'output,page-language'")
	gil.Expect("Ctrl+Shift+H G F ← →", "visible('#settings kbd').map(({ innerText }) => innerText).join(' ')")
	gil.Screenshot("audience-settings")
	gil.Do("(() => { const [list] = visible('#settings select'); list.selectedIndex = 2; window.chosen = list.value; list.onchange(); })()")
	gil.fill("#settings .volume", "0.3")
	gil.Await("players.every(({ volume, sinkId }) => volume === 0.3 && sinkId === chosen)")
	gil.press("Done")

	t.Log("a pinned person shares a screen")
	gil.press("Pin Ada")
	ada.press("Share your screen")
	gil.stageMoves("Ada’s screen")
	gil.Expect([]string{"Ada is on stage.", "Ada is sharing a screen."}, "told")
	gil.Act(chromedp.KeyEvent("f"))
	gil.Await("document.fullscreenElement && !visible('#tiles').length && visible('#stage')[0].clientHeight === innerHeight")
	gil.Screenshot("full-screen")
	gil.Do("document.exitFullscreen()")
	gil.Await("button('Full screen') && visible('#tiles').length")

	t.Log("on a phone")
	gil.Act(chromedp.EmulateViewport(390, 780, chromedp.EmulateMobile, chromedp.EmulateTouch, chromedp.EmulateScale(2)))
	gil.Await("visible('#stage')[0].clientWidth === 390 && visible('#tiles .tile')[0].clientWidth <= 195")
	gil.AwaitValue([]string{}, "visible('#room button').filter((node) => Math.min(node.offsetWidth, node.offsetHeight) < 44).map((node) => node.ariaLabel)")
	gil.Screenshot("phone-slide")
	ada.Act(chromedp.EmulateViewport(340, 600, chromedp.EmulateMobile, chromedp.EmulateTouch, chromedp.EmulateScale(2)))
	ada.Screenshot("phone-speaker")
	ada.press("Stop sharing your screen")
	gil.stageMoves("Ada")
	gil.Expect("Ada has stopped sharing.", "told.at(-1)")

	gil.reload()
	gil.Await("button('Unpin Ada') && players.length && players.every(({ volume, sinkId }) => volume === 0.3 && sinkId)")
}

func TestTheAudienceIsOfferedSpeakersThatTheBrowserHides(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	const hidden = `{
		const { mediaDevices } = navigator, enumerate = mediaDevices.enumerateDevices.bind(mediaDevices), open = mediaDevices.getUserMedia.bind(mediaDevices);
		mediaDevices.getUserMedia = async (wish) => (window.stream = await open(wish));
		mediaDevices.enumerateDevices = async () => (window.stream ? enumerate() : [{ kind: "audiooutput", deviceId: "" }]);
	}`
	p := open.prepared(c.invitation("Gil", token.Audience, "east-1"), hidden).enter()
	p.Act(chromedp.EmulateViewport(390, 780, chromedp.EmulateMobile, chromedp.EmulateTouch, chromedp.EmulateScale(2)))
	p.press("Settings")
	p.Screenshot("phone-settings")
	p.press("Choose speakers")
	p.Await("visible('#settings select').map(({ name }) => name).join() === 'output,page-language' && !button('Choose speakers') && !stream.active")
}

func TestPagingByKeyKeepsTheFocus(t *testing.T) {
	t.Parallel()
	open := startChromium(t)
	p := open.page(startDemo(t))
	p.Act(chromedp.EmulateViewport(340, 600))
	p.Do("(() => { const [list] = visible('#room-choice'); list.selectedIndex = 1; list.onchange(); })()")
	p.enter()
	// The next speaker moves the tiles, so they are looked at as soon as the page has taken the key.
	p.Do("addEventListener('keydown', () => (window.turned = [says('2 of 2'), document.activeElement === visible('#tiles .pin')[0]]))")
	p.Await("says('1 of 2') && (visible('#tiles .pin')[0].focus(), true)")
	p.Act(chromedp.KeyEvent(kb.ArrowRight))
	p.Expect([]bool{true, true}, "turned")
}
