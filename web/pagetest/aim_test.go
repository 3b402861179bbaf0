package pagetest

import (
	"testing"

	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

// aiming plays a mouse inside the page, so that a busy machine cannot come between a change and the click that follows it.
const aiming = `void Object.assign(window, {
	centreOf: (name) => (({ x, y, width, height }) => [x + width / 2, y + height / 2])((ready(name) ?? button(name)).getBoundingClientRect()),
	mouse: (type, [clientX, clientY]) => document.elementFromPoint(clientX, clientY).dispatchEvent(new PointerEvent(type, { clientX, clientY, detail: 1, bubbles: true, cancelable: true })),
	once: (holds, act) => new Promise((resolve) => new MutationObserver((_, observer) => {
		if (!holds()) return;
		observer.disconnect();
		resolve(act());
	}).observe(document.body, { subtree: true, childList: true, attributes: true })),
})`

const listChanged = "says('The list changed as you clicked')"

func (p *tab) centreOf(name string) [2]float64 {
	p.T.Helper()
	p.Await("ready(%s)", name)
	p.Do(aiming)
	return rig.Eval[[2]float64](p.Tab, "centreOf(%s)", name)
}

// settle waits until the page no longer takes its last change for one that the host may have missed.
func (p *tab) settle() { p.Do("new Promise((resolve) => setTimeout(resolve, 1500))") }

func TestAHostsClickDoesWhatItWasAimedAt(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana, ivo := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Ivo", token.Host, "east-1")
	c.attend(open, "Ada", token.Speaker, "east-1")
	c.attend(open, "Bo", token.Speaker, "east-1")
	abe := c.attend(open, "Abe", token.Audience, "east-1")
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
	hana.Do("(mouse('click', %s), new Promise((resolve) => setTimeout(() => resolve(mouse('click', %s)), 350)))", hana.centreOf("Mute: Ada"), hana.centreOf("Mute: Bo"))
	lists(muted, muted)
	hana.press("Allow to unmute: Ada")
	hana.press("Allow to unmute: Bo")
	lists(unmuted, unmuted)

	t.Log("two hosts mute one person, by mouse and by key")
	hana.Do("void (window.clicked = once(() => button('Allow to unmute: Ada'), () => mouse('click', %s)))", hana.centreOf("Mute: Ada"))
	ivo.press("Mute: Ada")
	hana.Do("clicked")
	hana.Expect(true, listChanged)
	hana.Screenshot("host-list-changed")
	hana.Do("void (window.clicked = once(() => button('Allow to unmute: Bo'), () => button('Allow to unmute: Bo').click()))")
	ivo.press("Mute: Bo")
	hana.Do("clicked")
	hana.settle()
	lists(muted, muted)

	t.Log("a row comes in above a pointer that has been resting")
	hana.press("Close the panel")
	hana.press("Host controls")
	hana.Await("!" + listChanged)
	hana.Do("void (window.clicked = once(() => button('Remove: Abe'), () => mouse('click', %s)))", hana.centreOf("Allow to unmute: Bo"))
	ivo.Do(pageMeeting + ".host.setRole('id-Abe', 'speaker')")
	hana.Do("clicked")
	hana.Expect(true, listChanged)
	hana.settle()

	t.Log("a row goes from above a pointer that is at work")
	at := hana.centreOf("Allow to unmute: Ada")
	hana.Do("void (window.moving = setInterval(() => mouse('pointermove', %[1]s), 100), mouse('pointermove', %[1]s))", at)
	abe.press("Leave the meeting")
	ivo.Do(pageMeeting + ".host.setRole('id-Abe', 'audience')")
	hana.Await(pageMeeting + ".host.people.listed.length === 4")
	hana.Screenshot("host-list-held")
	hana.Act(chromedp.MouseClickXY(at[0], at[1]))
	hana.Do("clearInterval(moving)")
	lists(unmuted, muted)
}

func TestAClickOnAPollOrAQuestionDoesWhatItWasAimedAt(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana, ivo := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Ivo", token.Host, "east-1")
	const activity = pageMeeting + ".activity"
	clickAfter := func(name, change, shows string) {
		t.Helper()
		hana.settle()
		hana.Do("void (window.clicked = once(() => "+shows+", () => mouse('click', %s)))", hana.centreOf(name))
		ivo.Do(activity + change)
		hana.Do("clicked")
		hana.Expect(true, listChanged)
	}
	ivo.Do(activity + ".post({ kind: 'poll', text: 'Can you hear us?', options: ['Yes', 'No'] }).then(({ id }) => (window.id = id))")
	hana.openTab("Polls")
	clickAfter("Close the poll", ".setState(id, 'closed')", "says('Open again')")
	hana.settle()
	hana.press("Open again")
	hana.Await("!says('closed') && !" + listChanged)
	clickAfter("Yes\n0%", ".post({ kind: 'poll', text: 'Will you resign?', options: ['Yes', 'No'] })", "says('resign')")

	ivo.Do(activity + ".post({ kind: 'question', text: 'Why?' }).then(({ id }) => (window.id = id))")
	hana.openTab("Q&A")
	clickAfter("Mark as answered", ".setState(id, 'answered')", "says('Open again')")
}
