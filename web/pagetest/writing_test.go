package pagetest

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

func TestWhatIsWrittenOutlastsAReloadInAnOutage(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana, gil := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Gil", token.Audience, "east-1")
	gil.awaitCopy()
	gil.press("Questions")
	gil.tick("Ask anonymously")
	hana.openTab("Q&A")

	t.Log("the relay takes a question, whose answer never comes, and misses a chat line")
	gil.Do("((activity, post = activity.post.bind(activity)) => void (activity.post = (...given) => new Promise(() => post(...given).then(() => (window.saved = true), () => {}))))(" + pageMeeting + ".activity)")
	gil.say("Will there be layoffs?")
	gil.Await("window.saved")
	c.Process("east-1").Kill()
	gil.openTab("Chat")
	gil.say("Is anybody there?")
	gil.Await("says('Waiting to be sent: Is anybody there?')")
	gil.Screenshot("sending")
	gil.Act(chromedp.KeyEvent("Half a th"))
	gil.reload()
	gil.Await("says('keeps trying')")
	rig.Must(0, c.Process("east-1").Start())(t)
	gil.press("Chat")
	gil.reads("#chat", "Is anybody there?")
	gil.Await("!document.querySelector('.outbox p') && visible('textarea')[0].value.trim() === 'Half a th'")
	gil.openTab("Q&A")
	gil.say("And a rise?")
	hana.reads("#questions", "And a rise?", "Will there be layoffs?")
	hana.Expect("Anonymous,Anonymous", "names('#questions').join()")

	t.Log("on small phones")
	for _, size := range [][2]int64{{640, 340}, {320, 568}} {
		gil.Act(chromedp.EmulateViewport(size[0], size[1], chromedp.EmulateMobile, chromedp.EmulateTouch))
		gil.Await("visible('#questions .scroller')[0].clientHeight >= 96")
		gil.Screenshot("questions-" + map[int64]string{640: "sideways", 320: "small"}[size[0]])
	}
}

func TestTheSidePanelSaysWhatIsSo(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana, gil := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Gil", token.Audience, "east-1")

	t.Log("a poll that is prepared in an interval")
	hana.Do(pageMeeting + ".host.goBackstage()")
	gil.Await("says('We will be right back')")
	gil.reload()
	gil.Await("says('We will be right back')")
	hana.openTab("Polls")
	hana.tick("New poll")
	hana.write("#polls input", " ")
	hana.write("#polls textarea", "Lisbon\nToronto")
	hana.press("Open the poll")
	hana.Await("says('Write a question.') && says('Only the stage sees')")
	hana.typeIn("#polls input", "Where?")
	hana.reload()
	hana.press("Chat")
	hana.openTab("Polls")
	hana.Expect("Where? Lisbon\nToronto", "visible('#polls :is(input, textarea)').map(({ value }) => value).join(' ')")
	hana.press("Open the poll")
	hana.Await("says('stage only')")
	hana.press("Go live")
	hana.press("Open for everybody")
	gil.press("Polls")
	gil.reads("#polls", "Where?")
	hana.Await("!button('Open for everybody')")
	hana.Screenshot("poll-published")

	t.Log("a question that is deleted unseen, and a rule that is lifted")
	hana.Do(pageMeeting + ".activity.setRules({ approval: true, slow_seconds: 120 })")
	gil.openTab("Q&A")
	gil.say("Why?")
	gil.Await("says('gone to the hosts')")
	hana.openTab("Q&A")
	hana.press("Delete this question")
	hana.press("Delete")
	gil.Await("!says('gone to the hosts')")
	gil.openTab("Chat")
	gil.say("One")
	gil.say("Two")
	gil.Await("says('slowed the chat')")
	hana.Do(pageMeeting + ".activity.setRules({})")
	gil.Await("!says('slowed the chat') && visible('textarea')[0].value.trim() === 'Two'")

	t.Log("a host writes captions, and changes their region")
	hana.press("Write captions")
	hana.write("#caption-desk input", "en")
	hana.say("Good morning")
	gil.press("Settings")
	gil.Await("says('Language of captions')")
	gil.fill("[name=caption-language]", "en")
	gil.press("Done")
	gil.noteTexts("caption-lines")
	hana.write("#caption-desk input", "en-US")
	hana.say("Howdy")
	gil.Await("noted.join().includes('Howdy')")

	t.Log("and then writes for both regions")
	for _, caption := range [][2]string{{"en", "The lift"}, {"en-US", "The elevator"}, {"en", "The flat"}} {
		hana.Do(pageMeeting+".activity.post({ kind: 'caption', language: %s, text: %s })", caption[0], caption[1])
	}
	gil.Await("noted.join().includes('The flat')")
	gil.Expect(false, "noted.join().includes('elevator')")

	t.Log("somebody who was found leaves")
	hana.openTab("People")
	hana.typeIn("#find", "gil")
	hana.Await("says('In the audience') && says('1 found')")
	gil.press("Leave the meeting")
	hana.Await("!says('In the audience') && says('Nobody of that name')")
}

func TestALineForTheStageIsNotMadePublicUnasked(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana, sam := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Sam", token.Speaker, "east-1")
	sam.press("Chat")
	hana.Do(pageMeeting + ".host.goBackstage()")
	sam.Await("says('never sees what you write')")
	sam.typeIn("#chat textarea", "Skip the")
	hana.Do(pageMeeting + ".host.goLive()")
	sam.reload()
	sam.press("Chat")
	sam.Await("visible('#chat :checked').length === 1")
	sam.say("Skip the figures")
	sam.Await("says('Crew only') && visible('#chat :checked').length === 0")
	sam.tick("Send to the crew only")
	hana.press("Move to audience: Sam")
	sam.Await("says('moved you to the audience')")
	sam.say("Skip the layoffs")
	sam.Await("says('may post backstage') && visible('textarea')[0].value.trim() === 'Skip the layoffs'") // Enter's character can come after the refusal
	sam.tick("Send to the crew only")
	sam.say("Thank you")
	sam.reads("#chat", "Thank you")
}

func TestWhatIsBegunBackstageIsNotMadePublicUnasked(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana, gil := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Gil", token.Audience, "east-1")
	const items = "['question', 'poll', 'caption'].flatMap((kind) => activity.items(kind))"
	hana.Do("void (window.activity = " + pageMeeting + ".activity)")
	gil.Do("void (window.activity = " + pageMeeting + ".activity)")
	hana.Do(pageMeeting + ".host.goBackstage()")
	hana.Await("button('Go live')")
	hana.openTab("Q&A")
	hana.typeIn("#questions textarea", "Layoffs?")
	hana.openTab("Polls")
	hana.tick("New poll")
	hana.typeIn("#polls input", "Who goes?")
	hana.write("#polls textarea", "Sales\nLegal")
	hana.press("Write captions")
	hana.typeIn("#caption-desk textarea", "Skip the figures")
	hana.press("Go live")
	hana.Await("!button('Go live')")
	hana.press("Send the caption")
	hana.openTab("Polls")
	hana.press("Open the poll")
	hana.Await("says('0 votes')")
	hana.openTab("Q&A")
	hana.Screenshot("begun-backstage")
	hana.press("Ask")
	hana.Await(items + ".length === 3")
	hana.Expect("", items+".filter((item) => !item.backstage).map((item) => item.text).join()")

	t.Log("its writer chooses otherwise")
	hana.Do(pageMeeting + ".host.goBackstage()")
	hana.Await("button('Go live')")
	hana.typeIn("#questions textarea", "Any news?")
	hana.press("Go live")
	hana.Await("says('Send to the crew only')")
	hana.tick("Send to the crew only")
	hana.press("Ask")
	gil.Await(items + ".length")
	gil.Expect("Any news?", items+".map((item) => item.text).join()")
}

func TestVotesOutlastAReloadInAnOutage(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana, gil := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Gil", token.Audience, "east-1")
	hana.Do(pageMeeting + ".activity.post({ kind: 'poll', text: 'Where?', options: ['Lisbon', 'Toronto'] })")
	hana.Do(pageMeeting + ".activity.post({ kind: 'question', text: 'Why?' })")
	gil.awaitCopy()
	gil.press("Questions")
	gil.reads("#questions", "Why?")
	c.Process("east-1").Kill()
	gil.Do("visible('.upvote')[0].click()")
	gil.openTab("Polls")
	gil.Do("visible('.option').forEach((option) => option.click())")
	gil.Expect("false,true", "visible('.option').map((option) => option.ariaPressed).join()")
	gil.Await("says('Your vote is waiting')")
	gil.Screenshot("vote-waits")
	for range 2 {
		gil.reload()
		gil.Await("says('keeps trying')")
	}
	rig.Must(0, c.Process("east-1").Start())(t)
	hana.Do("void (window.activity = " + pageMeeting + ".activity)")
	hana.Await("['poll', 'question'].map((kind) => activity.items(kind)[0]?.votes).join(' ') === '0,1 1'")
	gil.Await("JSON.parse(sessionStorage.getItem('trunkline:/')).voting.length === 0")
}

func TestACaptionThatIsSentBackstageStaysThereThoughItArrivesLive(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana, cat := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Cat", token.Captioner, "east-1")
	hana.Do("void (window.activity = " + pageMeeting + ".activity)")
	hana.Do(pageMeeting + ".host.goBackstage()")
	cat.Await("says('We will be right back')")
	cat.press("Write captions")

	t.Log("the posts of the desk and of the library are held up")
	cat.Do(`void ((send) => {
		const held = [];
		window.release = () => { WebSocket.prototype.send = send; held.forEach((go) => go()); };
		WebSocket.prototype.send = function (data) { String(data).includes('"post"') ? held.push(() => send.call(this, data)) : send.call(this, data); };
	})(WebSocket.prototype.send)`)
	cat.say("Testing")
	cat.Do("void " + pageMeeting + ".activity.post({ kind: 'caption', language: 'en', text: 'One, two' })")
	hana.Do(pageMeeting + ".host.goLive()")
	cat.Await("!says('We will be right back')")
	cat.Do("release()")
	cat.say("Welcome")
	hana.Await("activity.items('caption').length === 3")
	hana.Expect("Welcome", "activity.items('caption').filter((item) => !item.backstage).map((item) => item.text).join()")
}

func TestQuestionsOfAnOutageStayApartAndAsAnonymousAsTheyWere(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana, gil := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Gil", token.Audience, "east-1")
	const questions = "(" + pageMeeting + ").activity.items('question').map(({ name = 'nobody', text }) => `${name}: ${text}`).sort().join()"
	gil.press("Questions")
	c.Process("east-1").Kill()
	for _, text := range []string{"Layoffs?", "Lunch?"} {
		gil.tick("Ask anonymously")
		gil.say(text)
	}
	time.Sleep(22 * time.Second) // as long as two requests wait for a relay
	gil.Screenshot("questions-wait")
	gil.Act(chromedp.KeyEvent(kb.Enter))
	rig.Must(0, c.Process("east-1").Start())(t)
	gil.Await("!document.querySelector('.outbox p') && says('Layoffs?') && says('Lunch?')")
	hana.Await(questions + ".includes('Layoffs?') && " + questions + ".includes('Lunch?')")
	hana.Expect("Gil: Lunch?,nobody: Layoffs?", questions)

	t.Log("one that is refused does not come back into a box that would name its asker")
	hana.Do(pageMeeting + ".activity.setRules({ named_only: true })")
	gil.Do("((box) => { box.checked = true; visible('textarea')[0].value = 'Pay?'; visible('.composer')[0].requestSubmit(); box.checked = false; })([...document.querySelectorAll('#questions > .check input')].at(-1))")
	gil.Await("says('Not sent: Pay?') && visible('textarea')[0].value === ''")
	gil.typeIn("#questions textarea", "Parking?")
	gil.press("Edit")
	gil.Await("says('Not sent: Parking?') && visible('textarea')[0].value === 'Pay?' && visible('#questions > .check :checked').length === 1")
	gil.Screenshot("question-refused")
}

func TestWhatWaitsForAMeetingThatHasEndedIsGivenBack(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana, gil := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Gil", token.Audience, "east-1")
	gil.Do(`void ((send) => (WebSocket.prototype.send = function (data) { if (!String(data).includes('"post"')) send.call(this, data); }))(WebSocket.prototype.send)`)
	gil.press("Questions")
	gil.tick("Ask anonymously")
	gil.say("Layoffs?")
	gil.Await("says('Waiting to be sent: Layoffs?')")
	hana.Do("void " + pageMeeting + ".host.endMeeting()")
	gil.Await("says('The meeting is over') && says('Layoffs?')")
	gil.Screenshot("given-back")
}
