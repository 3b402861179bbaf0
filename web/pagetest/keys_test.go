package pagetest

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"trunkline/internal/auth/token"
)

// slowTimers keeps a letter from counting as alone, however busy the machine, until the call of inTime.
const slowTimers = `((later) => {
	window.setTimeout = (task, wait) => later(task, wait === 400 ? 60000 : wait);
	Object.defineProperty(UIEvent.prototype, "timeStamp", { value: performance.now(), configurable: true });
	window.inTime = () => ((window.setTimeout = later), delete UIEvent.prototype.timeStamp);
})(setTimeout.bind(window))`

// stoppedClock makes the keys that follow one line, however long they take.
const stoppedClock = `void Object.defineProperty(UIEvent.prototype, "timeStamp", { value: -1e6, configurable: true })`

// strike sends a key as some layout has it. A chord is with Ctrl and Shift.
func (p *tab) strike(key, code string, chord bool) {
	p.Do("void document.activeElement.dispatchEvent(new KeyboardEvent('keydown', { key: %s, code: %s, ctrlKey: %s, shiftKey: %s, bubbles: true, cancelable: true }))",
		key, code, chord, chord)
}

func TestNoLetterTurnsADeviceOnAndNoLineIsLost(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	ada := c.attend(open, "Ada", token.Speaker, "east-1")
	const box = "document.querySelector('#chat textarea')"
	unchanged := sendsNothing + " && Boolean(button('Raise your hand') && button('Show the gallery') && button('Full screen'))"
	typing := func(text string) {
		t.Helper()
		ada.Do(slowTimers)
		ada.Act(chromedp.KeyEvent(text))
		ada.Expect(text, box+".value")
		ada.Do("inTime()")
		ada.Expect(true, unchanged)
		ada.typeIn("#chat textarea", "")
	}
	ada.press("Chat")
	ada.point("React", 0)
	ada.point("Applaud", 0)
	typing("Many thanks")
	for _, text := range []string{"Very good", "hi all", "s", "g f"} {
		ada.Do("document.getElementById('pictures').focus()")
		typing(text)
	}

	t.Log("with the panel closed, a line waits for a second Enter")
	for _, text := range []string{"Many thanks", "hm, good", "so"} {
		ada.press("Close the panel")
		ada.settle()
		ada.settle()
		typing(text)
	}
	ada.press("Close the panel")
	ada.Do(slowTimers)
	ada.Act(chromedp.KeyEvent("my password"))
	ada.strike("Enter", "Enter", false)
	ada.Do("inTime()")
	ada.Expect(true, box+".value === 'my password' && says('Press Enter again')")
	ada.Act(chromedp.KeyEvent(kb.Enter))
	ada.Await("visible('#chat li').length === 1 && " + box + ".value.trim() === ''")
	ada.typeIn("#chat textarea", "")

	t.Log("typed slowly, a line raises no hand and leaves the view as it was")
	for _, line := range []struct{ first, shows, rest string }{{"h", "says('To raise or lower your hand')", "i"}, {"g", "button('Show the speaker')", "ood"}} {
		ada.press("Close the panel")
		ada.Do(stoppedClock)
		ada.Act(chromedp.KeyEvent(line.first))
		ada.Await(line.shows + " || button('Lower your hand')")
		ada.Act(chromedp.KeyEvent(line.rest))
		ada.Expect(line.first+line.rest, box+".value")
		ada.Await(unchanged)
		ada.typeIn("#chat textarea", "")
		ada.Do("void delete UIEvent.prototype.timeStamp")
	}

	t.Log("a letter alone turns off, and only a chord on, also on a Russian keyboard")
	ada.press("Close the panel")
	for _, key := range []struct{ letter, code, device string }{{"m", "KeyM", "microphone"}, {"м", "KeyV", "camera"}} {
		ada.strike(key.letter, key.code, false)
		ada.Await("says(%s)", "To turn on your "+key.device)
		ada.Expect(true, sendsNothing)
	}
	ada.strike("Ь", "KeyM", true)
	ada.strike("O", "KeyO", true)
	ada.Await("button('Mute') && button('Turn camera off')")
	ada.strike("ь", "KeyM", false)
	ada.Await("button('Unmute')")
	ada.strike("Р", "KeyH", true)
	ada.Await("button('Lower your hand')")
	ada.press("Chat")
	ada.Do("document.getElementById('pictures').focus()")
	ada.strike("v", "KeyV", false)
	ada.Await(sendsNothing)
	ada.Expect("", box+".value")

	t.Log("Safari's Enter that confirms a word")
	ada.typeIn("#chat textarea", "日本")
	ada.Do("void " + box + ".dispatchEvent(new KeyboardEvent('keydown', { key: 'Enter', keyCode: 229, bubbles: true, cancelable: true }))")
	ada.Expect("日本", box+".value")
	ada.press("Settings")
	ada.Screenshot("keys")
}
