package browsertest

import (
	"testing"

	"github.com/chromedp/chromedp"

	"trunkline/internal/signal/token"
)

// slowDevices has each device open only at the next call of openDevices, which resolves when the page has them.
const slowDevices = `{
	const { mediaDevices } = navigator, getUserMedia = mediaDevices.getUserMedia.bind(mediaDevices), waiting = [], tracks = [];
	const slowly = (wish) => new Promise((resolve) => waiting.push(async () => {
		const stream = await getUserMedia(wish);
		tracks.push(...stream.getTracks());
		resolve(stream);
	}));
	Object.assign(mediaDevices, { getUserMedia: slowly, getDisplayMedia: slowly });
	window.openDevices = () => Promise.all(waiting.splice(0).map((open) => open())).then(() => new Promise((resolve) => setTimeout(resolve)));
	window.liveDevices = () => tracks.filter(({ readyState }) => readyState === "live").length;
}`

// pageMeeting is the page's Meeting.
const pageMeeting = "(await import('./page/main.js')).meeting"

func startLoneRelay(t *testing.T) *cluster { return startRelays(t, "regions: {east: 1}") }

func TestADeviceThatIsCancelledWhileItOpensStaysOff(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	p := open.prepared(c.invitation("Ada", token.Speaker, "east-1"), slowDevices)
	staysOff := func(how string) {
		t.Log(how)
		p.do("openDevices()")
		p.expect(0, "liveDevices()")
		p.expect(true, "Boolean(button('Turn camera on') && button('Unmute'))")
	}
	p.await("says('Starting your camera')")
	p.screenshot("lobby-camera-starting")
	p.do("visible('.toggles button').forEach((node) => node.click())")
	staysOff("in the lobby, where they start by themselves")

	p.enter()
	p.do("visible('#camera, #microphone, #screen').forEach((node) => { node.click(); node.click(); })")
	staysOff("by button")
	p.act(chromedp.KeyEvent("mmvvss"))
	staysOff("by key")
	at := p.centreOf("Turn camera on")
	p.act(chromedp.MouseClickXY(at[0], at[1]), chromedp.MouseClickXY(at[0], at[1], chromedp.ClickCount(2)))
	staysOff("by a double click")

	p.act(chromedp.KeyEvent("vvv"))
	p.do("openDevices()")
	p.expect(1, "liveDevices()")
	p.await(pageMeeting + ".published('camera')?.readyState === 'live' && button('Turn camera off')")
}

// holdSends keeps back what the page sends to relays, until the call of releaseSends.
const holdSends = `(() => {
	const { send } = WebSocket.prototype, waiting = [];
	WebSocket.prototype.send = function (text) { waiting.push(() => send.call(this, text)); };
	window.releaseSends = () => { WebSocket.prototype.send = send; waiting.forEach((go) => go()); };
})()`

func TestNobodyGoesLiveWithoutBeingOfferedAPreview(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	p := open.prepared(c.url("east-1"), holdSends)
	p.do("(() => { const [field] = visible('#token'); field.value = %s; field.oninput(); visible('#join')[0].click(); })()", c.token("Ada", token.Speaker))
	p.screenshot("lobby-checking")
	p.do("releaseSends()")
	p.await("visible('#preview-video')[0]?.videoWidth && button('Join') || " + inside)
	p.expect(false, "Boolean("+pageMeeting+")")
	p.enter()
}
