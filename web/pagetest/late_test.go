package pagetest

import (
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

func TestACaptionThatComesMinutesLateIsNotShown(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana, gil := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Gil", token.Audience, "east-1")
	caption := func(text string) {
		hana.Do(pageMeeting+".activity.post({ kind: 'caption', language: 'en', text: %s })", text)
	}
	gil.noteTexts("caption-lines")
	caption("First")
	gil.Await("noted.join().includes('First')")
	gil.Do(`void ((activity, apply = activity.apply.bind(activity)) => (activity.apply = (notice) => apply({
		...notice, items: notice.items?.map((item) => item.text === "Stale" ? { ...item, at: item.at - 120000, participant: "other" } : item),
	})))(` + pageMeeting + ".activity)")
	gil.Do("void (window.came = [], " + pageMeeting + ".activity.on('item', ({ text }) => came.push(text)))")
	caption("Stale")
	caption("Fresh")
	gil.Await("noted.join().includes('Fresh')")
	gil.Expect("Stale,Fresh false", "came + ' ' + noted.join().includes('Stale')")
}

func TestAPageThatMovesSaysHowLongItHasHadNoPicture(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	ada, gil := c.attend(open, "Ada", token.Speaker, "east-1"), c.attend(open, "Gil", token.Audience, "east-2")
	ada.press("Turn camera on")
	gil.Await("visible('#stage .playing').length")
	gil.Do(`void ((send) => (WebSocket.prototype.send = function (text) {
		const { type, quiet_ms } = typeof text === "string" ? JSON.parse(text) : {}; // a slow handshake leads to HTTPS
		if (type === "join") window.joined ??= { quiet_ms, after: performance.now() };
		send.call(this, text);
	}))(WebSocket.prototype.send)`)
	ada.press("Turn camera off")
	gil.Await("!visible('#stage .playing').length")
	gil.Do("new Promise((pass) => setTimeout(pass, 1000))")
	c.Process(rig.Eval[string](gil.Tab, pageMeeting+".relay.name")).Kill()
	gil.Await("window.joined")
	gil.Expect(true, "joined.quiet_ms >= 500 && joined.quiet_ms < joined.after")
}

func TestALobbyThatWasHiddenThroughTheMeetingOffersItsRecording(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	c.setUp("--open", "--publish")
	gil := open.page(c.invitation("Gil", token.Audience, "east-1"))
	gil.Await("says('You join as Gil')")
	gil.Do("void Object.defineProperty(document, 'hidden', { value: true, configurable: true })")
	hana, ivo := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Ivo", token.Audience, "east-1")
	hana.press("Turn camera on")
	hana.press("Record")
	ivo.Await("visible('#replay-controls').length || void button('Watch from the start')?.click()")
	hana.Do(pageMeeting + ".host.endMeeting()")
	gil.Do("delete document.hidden")
	gil.Await("says('A host has ended') && button('Watch the recording')")
}
