package pagetest

import (
	"testing"

	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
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

func TestADeviceThatIsCancelledWhileItOpensStaysOff(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	p := open.prepared(c.invitation("Ada", token.Speaker, "east-1"), slowDevices)
	staysOff := func(how string) {
		t.Log(how)
		p.Do("openDevices()")
		p.Expect(0, "liveDevices()")
		p.Expect(true, "Boolean(button('Turn camera on') && button('Unmute'))")
	}
	p.Await("says('Starting your camera')")
	p.Screenshot("lobby-camera-starting")
	p.Do("visible('.toggles button').forEach((node) => node.click())")
	staysOff("in the lobby, where they start by themselves")

	p.enter()
	p.Do("visible('#camera, #microphone, #screen').forEach((node) => { node.click(); node.click(); })")
	staysOff("by button")
	chords := func(letters string) {
		for _, letter := range letters {
			p.strike(string(letter), "Key"+string(letter), true)
		}
	}
	chords("MMOOEE")
	staysOff("by key")
	at := p.centreOf("Turn camera on")
	p.Act(chromedp.MouseClickXY(at[0], at[1]), chromedp.MouseClickXY(at[0], at[1], chromedp.ClickCount(2)))
	staysOff("by a double click")

	chords("OOO")
	p.Do("openDevices()")
	p.Expect(1, "liveDevices()")
	p.Await(pageMeeting + ".published('camera')?.readyState === 'live' && button('Turn camera off')")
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
	p := open.prepared(c.URL("east-1"), holdSends)
	p.Do("(() => { const [field] = visible('#token'); field.value = %s; field.oninput(); visible('#join')[0].click(); })()", c.Token("Ada", token.Speaker))
	p.Screenshot("lobby-checking")
	p.Do("releaseSends()")
	p.Await("visible('#preview-video')[0]?.videoWidth && button('Join') || " + inside)
	p.Expect(false, "Boolean("+pageMeeting+")")
	p.enter()
}
