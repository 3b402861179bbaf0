package pagetest

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/recording"
	"trunkline/internal/recording/recordingtest"
)

// showsOnly waits until the stage has moving pictures of these, and the page nobody else's.
func (p *tab) showsOnly(names ...string) {
	p.T.Helper()
	const pictures = "visible('#stage .tile.playing canvas').map((canvas) => canvas.toDataURL())"
	p.Await("names('#pictures').join() === %s.join() && (window.before = "+pictures+").length === %s", names, len(names))
	p.Await(pictures+".filter((now, i) => now !== before[i]).length === %s", len(names))
}

// choose sets the form for a scene, and leaves it to be sent.
func (p *tab) choose(layout string, people ...string) {
	p.T.Helper()
	p.Do("visible('#scene-layouts input').find(({ value }) => value === %s).click()", layout)
	p.Do("visible('#scene-people input:checked').forEach((box) => box.click())")
	for _, name := range people {
		p.Await("visible('#scene-people bdi').some((node) => node.textContent === %s && (node.click(), true))", name)
	}
}

// putOnAir presses again if the page says so, as it may while a leader is elected.
func (p *tab) putOnAir() {
	p.T.Helper()
	const outcome = "document.getElementById('scene-outcome').textContent"
	p.press("Put on air")
	p.Await("/^$|still have the last scene/.test(" + outcome + ") || /again/.test(" + outcome + ") && ready('Put on air').click()")
}

// tabTo presses Tab until the focus is on something.
func (p *tab) tabTo(selector string) {
	p.T.Helper()
	for tabs := 0; !rig.Eval[bool](p.Tab, "document.activeElement.matches(%s)", selector); tabs++ {
		if p.Act(chromedp.KeyEvent(kb.Tab)); tabs > 20 {
			p.T.Fatal("the tab key does not reach ", selector)
		}
	}
}

func TestAHostChoosesWhatIsOnAir(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	hana, ada, bo := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Ada", token.Speaker, "east-2"), c.attend(open, hostileName, token.Speaker, "west-1")
	for _, p := range []*tab{hana, ada, bo} {
		p.press("Turn camera on")
	}

	t.Log("by keyboard")
	hana.press("Close the panel")
	hana.Act(chromedp.KeyEvent("s"))
	hana.Await("says('On air: everybody on stage') && " + pageMeeting + ".host.people.listed.length === 3")
	hana.tabTo("#scene-layouts input")
	hana.Act(chromedp.KeyEvent(kb.ArrowDown), chromedp.KeyEvent(kb.Enter))
	hana.Await("says('Choose who is on air')")
	hana.tabTo("#scene-people [value='id-Ada']")
	hana.Act(chromedp.KeyEvent(" "), chromedp.KeyEvent(kb.Enter))
	ada.Await("says('You are on air')")
	bo.Await("says('You are off air')")

	gil := c.attend(open, "Gil", token.Audience, "west-1")
	gil.Do("new MutationObserver(() => (window.exposed ||= /Hana(?!\\u2069?’s screen| is sharing)/.test(document.body.textContent))).observe(document.body, {subtree: true, childList: true})")
	gil.showsOnly("Ada")
	hana.choose("panel", "Ada", hostileName)
	hana.putOnAir()
	gil.showsOnly("Ada", hostileName)
	hana.Await("names('#stage').join() === ['Ada', %s].join() && names('#tiles').join() === 'Hana (you)'", hostileName)
	hana.Expect(0, "document.querySelectorAll('#room img').length")
	gil.Screenshot("scene-panel")
	hana.Screenshot("scene-host")

	t.Log("the relay of the viewer and a panelist dies")
	c.asItsRelayDies(gil)
	gil.showsOnly("Ada", hostileName)

	hana.press("Share your screen")
	hana.Await("says('Your screen is off air') && [..." + pageMeeting + ".sources.values()].some(({ kind }) => kind === 'screen')")
	hana.choose("screen", "Ada")
	hana.putOnAir()
	gil.showsOnly("Hana’s screen", "Ada")
	gil.Screenshot("scene-screen")
	hana.Screenshot("scene-sharer")
	gil.Expect(false, "window.exposed")

	t.Log("with no scene, a face stays with its slides in full screen too")
	hana.choose("")
	hana.putOnAir()
	gil.Await("names('#stage').join() === 'Hana’s screen' && names('#tiles')[0] === 'Hana' && says('Ada')")
	gil.press("Full screen")
	gil.showsOnly("Hana’s screen", "Hana")
	gil.Screenshot("scene-none")
}

// played is each shot of the player, as its name and its colour.
const played = "visible('#replay-shots .tile').map((tile) => `${tile.querySelector('bdi').textContent}:${tile.matches('.playing') ? colour(tile.firstChild) : ''}`).join(' ')"

func TestThePlayerShowsARecordingsScenes(t *testing.T) {
	t.Parallel()
	show := recordingtest.NewScenes(t, time.Minute)
	show.Whole.Chapters = []recording.Note{{Text: "Ada"}, {At: 14500 * time.Millisecond, Text: "Ada again", Unseen: time.Second / 2}}
	inBothBrowsers(t, func(t *testing.T, open opener, chromium bool) {
		p := open.watching(serveShow(t, show, new(atomic.Bool)))
		p.Await("shown.dataset.at > 0 && !sound.paused")
		p.Do("key('k')")
		bo := " Bo:green"
		if !rig.Eval[bool](p.Tab, "(await VideoDecoder.isConfigSupported({ codec: 'avc1.42001e' })).supported") {
			bo = " Bo:"
		}
		panel := bo + " " + recordingtest.Panelist + ":"
		for _, want := range []struct {
			at    float64
			shots string
		}{{39.5, "Ada:red,green,blue" + panel}, {1, "Ada:red"}, {28, ":blue" + bo}, {13.5, ":blue"}, {5, "Ada:red" + panel}} {
			p.Do("seek(%s)", want.at)
			p.Await(played+" === %s", want.shots)
		}
		if chromium {
			p.Screenshot("replay-panel")
			p.onAPhone()
			p.Await(fitsItsWidth)
			p.Screenshot("replay-panel-phone")
		}
		p.Expect(0, "document.querySelectorAll('#replay-shots b').length")
		t.Log("it plays on from one scene to the next")
		p.Do("key('k')")
		p.Await(played+" === %s", ":blue"+bo)

		t.Log("a chapter that is pressed while paused has its speaker")
		p.Do("sound.pause(), visible('#replay-chapters button')[1].click()")
		p.Await(played + " === ':red'")
	})
}

func TestTheHoldingSlideOffersTheStartOnlyOnceSomethingWasLive(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	c.setUp("--title", "Results")
	hana := c.attend(open, "Hana", token.Host, "east-1")
	hana.press("Turn camera on")
	hana.press("Record")
	gil := c.attend(open, "Gil", token.Audience, "east-1")
	gil.Await(pageMeeting + ".recording && performance.getEntriesByType('resource').filter(({ name }) => name.endsWith('/v1/recordings')).length >= 2")
	gil.Expect(false, "Boolean(button('Watch from the start', '#room'))")
	hana.press("Go live")
	gil.Await("button('Watch from the start', '#room')")
	gil.Await("(await (await fetch('v1/recordings', { headers: { Authorization: %s } })).json()).recordings.length", "Bearer "+c.Token("Gil", token.Audience))
	c.run("event", "backstage")
	c.attend(open, "Ivo", token.Audience, "east-1").Await("visible('#holding').length && button('Watch from the start', '#room')")
}
