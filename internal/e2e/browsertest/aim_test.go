package browsertest

import (
	"testing"

	"github.com/chromedp/chromedp"

	"trunkline/internal/signal/token"
)

// aiming plays a mouse inside the page, so that a busy machine cannot come between a change and the click that follows it.
const aiming = `void Object.assign(window, {
	centreOf: (name) => (({ x, y, width, height }) => [x + width / 2, y + height / 2])(button(name).getBoundingClientRect()),
	mouse: (type, [clientX, clientY]) => document.elementFromPoint(clientX, clientY).dispatchEvent(new PointerEvent(type, { clientX, clientY, detail: 1, bubbles: true, cancelable: true })),
	once: (holds, act) => new Promise((resolve) => new MutationObserver((_, observer) => {
		if (!holds()) return;
		observer.disconnect();
		resolve(act());
	}).observe(document.body, { subtree: true, childList: true, attributes: true })),
})`

const listChanged = "says('The list changed as you clicked')"

func (p *tab) centreOf(name string) [2]float64 {
	p.t.Helper()
	p.await("ready(%s)", name)
	p.do(aiming)
	return eval[[2]float64](p, "centreOf(%s)", name)
}

// settle waits until the page no longer takes its last change for one that the host may have missed.
func (p *tab) settle() { p.do("new Promise((resolve) => setTimeout(resolve, 1500))") }

func TestAHostsClickDoesWhatItWasAimedAt(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana, ivo := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Ivo", token.Host, "east-1")
	c.attend(open, "Ada", token.Speaker, "east-1")
	c.attend(open, "Bo", token.Speaker, "east-1")
	gil := c.attend(open, "Gil", token.Audience, "east-1")
	const muted, unmuted = ": On stage, muted by a host", ": On stage, microphone off"
	const first, second = "Hana: Host, microphone off", "Ivo: Host, microphone off"
	lists := func(ada, bo string) {
		t.Helper()
		for _, host := range []*tab{hana, ivo} {
			host.lists("Ada"+ada, "Bo"+bo, first, second)
		}
		hana.settle()
	}
	lists(unmuted, unmuted)

	t.Log("one person after another")
	hana.do("(mouse('click', %s), new Promise((resolve) => setTimeout(() => resolve(mouse('click', %s)), 350)))", hana.centreOf("Mute: Ada"), hana.centreOf("Mute: Bo"))
	lists(muted, muted)
	hana.press("Allow to unmute: Ada")
	hana.press("Allow to unmute: Bo")
	lists(unmuted, unmuted)

	t.Log("two hosts mute one person, by mouse and by key")
	hana.do("void (window.clicked = once(() => button('Allow to unmute: Ada'), () => mouse('click', %s)))", hana.centreOf("Mute: Ada"))
	ivo.press("Mute: Ada")
	hana.do("clicked")
	hana.expect(true, listChanged)
	hana.screenshot("host-list-changed")
	hana.do("void (window.clicked = once(() => button('Allow to unmute: Bo'), () => button('Allow to unmute: Bo').click()))")
	ivo.press("Mute: Bo")
	hana.do("clicked")
	hana.settle()
	lists(muted, muted)

	t.Log("a row comes in above a pointer that has been resting")
	hana.press("Done")
	hana.press("Host controls")
	hana.await("!" + listChanged)
	hana.do("void (window.clicked = once(() => button('Remove: Gil'), () => mouse('click', %s)))", hana.centreOf("Allow to unmute: Bo"))
	gil.press("Raise your hand")
	hana.do("clicked")
	hana.expect(true, listChanged)
	hana.settle()

	t.Log("a row goes from above a pointer that is at work")
	at := hana.centreOf("Allow to unmute: Ada")
	hana.do("void (window.moving = setInterval(() => mouse('pointermove', %[1]s), 100), mouse('pointermove', %[1]s))", at)
	gil.press("Lower your hand")
	hana.await(pageMeeting + ".host.people.listed.length === 4")
	hana.screenshot("host-list-held")
	hana.act(chromedp.MouseClickXY(at[0], at[1]))
	hana.do("clearInterval(moving)")
	lists(unmuted, muted)
}
