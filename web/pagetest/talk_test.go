package pagetest

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

func (p *tab) write(field, text string) {
	p.T.Helper()
	p.Await("visible(%s).some((box) => (box.value = %s, box.focus(), true))", field, text)
}

// say writes in the box of the tab that is open, and presses Enter.
func (p *tab) say(text string) {
	p.T.Helper()
	p.write(".composer textarea", text)
	p.Act(chromedp.KeyEvent(kb.Enter))
}

func (p *tab) openTab(name string) {
	p.T.Helper()
	p.Await("visible('#tabs button').some((tab) => tab.textContent === %s && (tab.click(), true))", name)
}

func (p *tab) tick(label string) {
	p.T.Helper()
	p.Await("visible('#panel :is(label, summary)').some((node) => node.innerText.trim() === %s && (node.click(), true))", label)
}

func (p *tab) reads(within string, texts ...string) {
	p.T.Helper()
	p.Await("visible(%s).map(({ textContent }) => textContent).join('|') === %s.join('|')", within+" .said", texts)
}

func TestTheAudienceTakesPartThroughACrash(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	ada := open.page(c.invitation("Ada", token.Host, "east-1")).enter()
	gil := open.page(c.invitation("Gil", token.Audience, "east-2")).enter()
	cy := open.page(c.invitation("Cy", token.Captioner, "east-3")).enter()
	const markup = `<img src=x onerror="alert(1)"> & hello`

	t.Log("chat")
	ada.press("Chat")
	gil.press("Chat")
	gil.say(markup)
	ada.reads("#chat", markup)
	ada.tick("Send to the crew only")
	ada.say("Two minutes left")
	ada.reads("#chat", markup, "Two minutes left")
	gil.Await("window.home = document.getElementById('relay').textContent.match(/^via ([^,]*)/)?.[1]")
	c.Process(rig.Eval[string](gil.Tab, "home")).Kill()
	gil.say("Still here")
	ada.reads("#chat", markup, "Two minutes left", "Still here")
	gil.reads("#chat", markup, "Still here")
	ada.Screenshot("talk-chat-host")
	ada.press("Delete this message")
	ada.press("Delete")
	ada.tick("Chat settings")
	ada.tick("Only the stage may write")
	gil.reads("#chat", "Still here")
	gil.Await("says('limited the chat') && !visible('.composer').length")

	t.Log("questions")
	ada.openTab("Q&A")
	ada.tick("Q&A settings")
	ada.tick("Approve questions before they show")
	ada.say("What should we cover next time?")
	gil.openTab("Q&A")
	gil.reads("#questions", "What should we cover next time?")
	gil.tick("Ask anonymously")
	gil.say("Will there be layoffs?")
	gil.Await("says('gone to the hosts') && !says('layoffs')")
	ada.Await("names('#questions').join() === 'Anonymous,Ada'")
	ada.Screenshot("talk-questions-host")
	ada.press("Approve")
	gil.Await("says('layoffs') && !says('gone to the hosts')")
	gil.press("Upvote, 0 so far")
	gil.Await("button('Upvote, 1 so far')?.ariaPressed === 'true'")
	ada.Await("button('Upvote, 1 so far')")
	ada.press("Mark as answered")
	gil.Await("says('Answered')")

	t.Log("captions and reactions")
	cy.press("Write captions")
	cy.write("#caption-desk input", "en")
	cy.say("Good morning")
	gil.press("Show captions")
	cy.write("#caption-desk input", "fr")
	cy.say("Bonjour")
	gil.press("Settings")
	gil.Await("says('français')")
	gil.fill("[name=caption-language]", "fr")
	gil.press("Done")
	gil.Do(`void new MutationObserver(() => (window.shown += visible('#caption-lines, #bubbles').map(({ textContent }) => textContent)))
		.observe(document.getElementById('pictures'), { subtree: true, childList: true })`)
	cy.say("Voici les chiffres du trimestre, région par région.")
	cy.press("React")
	cy.press("Applaud")
	gil.Await("window.shown?.includes('Voici') && shown.includes('👏') && !shown.includes('morning')")
	gil.Screenshot("talk-audience")
	cy.Screenshot("talk-captioner")

	t.Log("a poll, on a phone")
	gil.Act(chromedp.EmulateViewport(390, 780, chromedp.EmulateMobile, chromedp.EmulateTouch, chromedp.EmulateScale(2)))
	gil.Screenshot("talk-phone-questions")
	ada.openTab("Polls")
	ada.tick("New poll")
	ada.write("#polls input", "Where should we meet?")
	ada.write("#polls textarea", "Lisbon\nSingapore\n\nToronto\n")
	ada.press("Open the poll")
	gil.openTab("Polls")
	for option := range 2 {
		gil.Await("(visible('.option')[%s]?.click(), visible('.option').length === 3)", option)
		gil.Await("visible('.option')[%s].ariaPressed === 'true'", option)
	}
	ada.Await("visible('.option').map(({ textContent }) => textContent).join() === %s && says('1 vote')", "Lisbon 0%,Singapore 100%,Toronto 0%")
	ada.press("Close the poll")
	gil.Await("says('1 vote, closed')")
	gil.AwaitValue([]string{}, "visible('#room button').filter((node) => Math.min(node.offsetWidth, node.offsetHeight) < 44).map((node) => node.ariaLabel ?? node.innerText)")
	gil.AwaitValue(390, "document.documentElement.scrollWidth")
	gil.Screenshot("talk-phone-poll")
}
