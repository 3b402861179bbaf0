package pagetest

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/recording/recordingtest"
	"trunkline/internal/relay/relaytest"
)

// iPhone has Chromium lack what an iPhone in Low Power Mode lacks. It plays only elements that were touched during a tap.
const iPhone = `{
	delete AbortSignal.any;
	window.ManagedMediaSource = MediaSource;
	delete window.MediaSource;
	const media = HTMLMediaElement.prototype, { play } = media, touched = new WeakSet();
	const touch = (element) => window.event && ["click", "submit"].includes(event.type) && touched.add(element);
	Object.defineProperty(media, "autoplay", { set() { touch(this); } });
	window.played = new Set();
	media.play = function () {
		touch(this);
		return touched.has(this) ? (played.add(this), play.call(this)) : Promise.reject(new DOMException("", "NotAllowedError"));
	};
	window.sounding = () => [...played].filter((player) => player instanceof Audio && player.srcObject && !player.paused).length;
	window.locks = 0;
	navigator.wakeLock.request = async () => (locks++, { release: () => locks-- });
}`

func TestAnIPhonePlaysOnThroughACrashAndACall(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	ada := c.attend(open, "Ada", token.Speaker, "east-1")
	gil := open.prepared(c.invitation("Gil", token.Audience, "east-2"), iPhone).enter()
	ada.Await("says('2 people')")
	gil.Await("sounding() === 3 && locks === 1")

	home := rig.Eval[string](gil.Tab, pageMeeting+".relay.name")
	c.Process(home).Kill()
	gil.Await("says('via ') && !says(%s) && sounding() === 3", "via "+home)
	gil.Expect(false, "says('Turn on the meeting')")

	gil.Do("played.forEach((player) => player.pause())")
	gil.Await("sounding() === 3")
	ada.press("Turn camera on")
	gil.stageMoves("Ada")
	gil.press("Leave the meeting")
	gil.Await("locks === 0 && sounding() === 0")
}

func TestAPhoneHasTheTalkerAndThePresenterInSightAboveTheCaptions(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana := c.attend(open, "Hana", token.Host, "east-1")
	for i := range 5 {
		guest := client.Config{Relays: []string{c.URL("east-1")}, Token: c.Token(fmt.Sprint("Guest ", i), token.Speaker), Slots: 1}
		defer rig.Must(relaytest.Speak(t.Context(), guest))(t).Close()
	}
	zoe, gil := c.attend(open, "Zoe", token.Speaker, "east-1"), c.attend(open, "Gil", token.Audience, "east-1")
	gil.Act(chromedp.EmulateViewport(390, 750, chromedp.EmulateMobile, chromedp.EmulateTouch, chromedp.EmulateScale(2)))
	for _, p := range []*tab{hana, zoe} {
		p.press("Turn camera on")
	}
	hana.press("Share your screen")
	gil.stageMoves("Hana’s screen")
	gil.Await("says('1 of ') && !names('#tiles').includes('Zoe')")
	zoe.Await(pageMeeting + ".takeFloor().then(() => true, () => false)")
	gil.Await("names('#tiles').join() === 'Hana,Zoe'")

	hana.Do(pageMeeting + ".activity.post({ kind: 'caption', language: 'en', text: 'We grew by a fifth this year, and most of that was in the last quarter.' })")
	gil.press("Show captions")
	gil.Await("visible('.tile').every((tile) => tile.getBoundingClientRect().bottom <= visible('#caption-lines')[0].getBoundingClientRect().top)")
	gil.Await("button('Questions') && visible('#title')[0].clientWidth > 100")
	gil.Screenshot("phone-captions")
}

func TestAnIPhonePlaysARecording(t *testing.T) {
	t.Parallel()
	p := startChromium(t).blank(iPhone)
	p.Act(chromedp.Navigate(serveShow(t, recordingtest.NewShow(t, time.Minute), new(atomic.Bool))))
	p.Do(replayHelpers)
	p.press("Watch the recording")
	p.Await("sound.currentTime > 1 || void (sound.paused && button('Play')?.click())")
	p.Await("sound.disableRemotePlayback && shown.dataset.at > 0")
}
