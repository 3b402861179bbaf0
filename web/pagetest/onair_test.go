package pagetest

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
)

const sendsNothing = "Boolean(button('Unmute') && button('Turn camera on') && button('Share your screen'))"

// atOnce has all clicks and keys seem to come at one instant, however busy the machine, until the call of inTime.
const atOnce = `(() => {
	Object.defineProperty(UIEvent.prototype, "timeStamp", { value: performance.now(), configurable: true });
	window.inTime = () => delete UIEvent.prototype.timeStamp;
})()`

func TestNobodyGoesOnAirUnawares(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	uma := c.attend(open, "Uma", token.Host, "east-1")
	typing := func(where, text string) {
		t.Helper()
		uma.Act(chromedp.KeyEvent(text))
		uma.Expect(true, sendsNothing)
		uma.Expect(text, "visible(%s)[0]?.value ?? ''", where)
		uma.Do("visible(%s).forEach((box) => (box.value = ''))", where)
	}
	typing("#find", "mavis")
	uma.point("Chat", 0)
	typing("#chat textarea", "welcome everyone")
	uma.point("Q&A", 0)
	typing("#questions textarea", "move on?")
	uma.Do("document.activeElement.blur()") // as when the row that had the focus is deleted
	typing("#questions textarea", "very much")
	uma.Act(chromedp.KeyEvent(kb.Escape))
	typing("#chat textarea", "i move")
	uma.Act(chromedp.KeyEvent(kb.Escape))

	t.Log("Space after a click, and Enter twice")
	uma.press("Unmute")
	uma.point("Mute", 0)
	uma.settle()
	uma.Act(chromedp.KeyEvent(" "))
	uma.Expect(true, sendsNothing)
	for on, off := range map[string]string{"Unmute": "Mute", "Turn camera on": "Turn camera off"} {
		uma.press(on)
		uma.Do("button(%s).focus(), "+atOnce, off)
		uma.Act(chromedp.KeyEvent(kb.Enter + kb.Enter))
		uma.Expect(true, sendsNothing)
		uma.Do("inTime()")
	}

	t.Log("a second tab")
	second := c.attend(open, "Uma", token.Host, "east-1")
	uma.noteTexts("standing")
	uma.press("Unmute")
	uma.press("Turn camera on")
	second.Await("says('Your microphone and camera are on in another tab') && " + tiles + " === 'Uma (you)' && picture('#stage .tile')")
	uma.press("Mute")
	uma.press("Turn camera off")
	second.Await("!says('another tab') && " + tiles + " === 'Uma (you), muted'")
	uma.Expect(false, "[...noted].join().includes('another tab')")
}

func TestThePageKnowsItsUserAmongSeveralIssuers(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	c.restartWith(func(f *config.File) {
		for _, issuer := range []string{"https://one.example", "https://two.example"} {
			f.Issuers = append(f.Issuers, config.Issuer{Issuer: issuer, Audience: "meet", JWKSURL: c.URL("east-1") + "/keys"})
		}
	})
	first, second := c.attend(open, "Uma", token.Host, "east-1"), c.attend(open, "Uma", token.Host, "east-1")
	first.press("Unmute")
	second.Await("says('Your microphone is on in another tab') && says('(you)') && !button('Remove: Uma')")
}
