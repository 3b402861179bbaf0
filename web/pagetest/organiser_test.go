package pagetest

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"trunkline/internal/config"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/lab/mockprovider"
	"trunkline/internal/lab/needs"
	"trunkline/internal/sys/ffmpeg"
)

// keepFiles has the page's downloads and new tabs end in variables, and notes each thing that an export says of itself.
const keepFiles = `(() => {
	const [blobs, make] = [new Map(), URL.createObjectURL];
	Object.assign(window, { files: {}, told: new Set(), open: () => ({ location: { replace: (url) => (window.opened = url) } }) });
	URL.createObjectURL = (blob) => ((url) => (blobs.set(url, blob), url))(make(blob));
	HTMLAnchorElement.prototype.click = function () { files[this.download.replace(/.*[-.]([a-z]+\.csv|html|webm)$/, "$1")] = blobs.get(this.href); };
	new MutationObserver(() => document.body.innerText.match(/Making the file|Downloading/g)?.forEach((words) => told.add(words))).observe(document.body, { subtree: true, childList: true });
})()`

// slowListing keeps the list of recordings from the page until it asks to publish one.
const slowListing = `void ((ask, published = Promise.withResolvers()) => (window.fetch = async (url, how) => {
	if (String(url).endsWith("/published")) published.resolve();
	if (String(url).endsWith("/recordings")) await published.promise;
	return ask(url, how);
}))(fetch)`

const focused = `(document.activeElement.ariaLabel ?? (document.activeElement.labels?.[0] ?? document.activeElement).innerText).trim()`

// typeAt moves the focus by keyboard to the control whose name begins so, and types there.
func (p *tab) typeAt(name, keys string) {
	p.T.Helper()
	p.Await("visible('button, label').some((node) => (node.ariaLabel ?? node.innerText).startsWith(%s)) && !visible('dialog[data-resting]').length", name)
	for tabs := 0; !rig.Eval[bool](p.Tab, "document.activeElement.matches('button, input, textarea') && "+focused+".startsWith(%s)", name); tabs++ {
		if tabs == 100 {
			p.T.Fatalf("the keyboard does not reach %q", name)
		}
		p.Act(chromedp.KeyEvent(kb.Tab))
	}
	p.Act(chromedp.KeyEvent(keys))
}

func (p *tab) key(names ...string) {
	p.T.Helper()
	for _, name := range names {
		p.typeAt(name, kb.Enter)
	}
}

func TestAnEventIsHeldFromTheOrganisersPageToItsReplay(t *testing.T) {
	t.Parallel()
	_, err := ffmpeg.Find()
	needs.Program(t, err)
	open, c, provider := startChromium(t), startRelays(t, "regions: {east: 3}"), mockprovider.Start(t)
	provider.SignIn.Organisers = []string{"group:comms"}
	c.restartWith(func(f *config.File) { f.SignIn = provider.SignIn })
	visit := func(link, says, name string, groups ...string) *tab {
		t.Helper()
		provider.Next(name, groups...)
		p := open(c.URL("east-2") + "/healthz")
		p.travel("location = '"+link+"'", says)
		return p
	}
	visit("/organise", "eve@firm.example, who is not an organiser", "Eve", "choir")
	olga := visit(c.URL("east-1")+"/organise", "You have no events yet", "Olga Lund", "comms")
	olga.Do(keepFiles)
	olga.Screenshot("organiser-empty")
	olga.typeAt("Title of a new event", "The year ahead "+hostileName+kb.Enter)
	olga.Await("document.activeElement.innerText === %s", "The year ahead "+hostileName)
	olga.typeAt("Speakers", `"Ada" <ada@firm.example>;`)
	olga.typeAt("Audience", "staff")
	olga.key("Save the lists")
	olga.Await(`says('"staff" is no rule')`)
	olga.typeAt("Audience", kb.Home+"group:")
	olga.key("Save the lists")
	olga.Await("says('Saved.')")
	link := rig.Eval[string](olga.Tab, "visible('input[readonly]')[0].value")
	visit("/organise", "You have no events yet", "Pat", "comms")
	host := func() *tab {
		t.Helper()
		olga.Do("window.opened = ''")
		olga.key("Join as a host")
		olga.Await("opened")
		p := open.page(rig.Eval[string](olga.Tab, "opened"))
		p.press("Turn camera off")
		return p.enter()
	}

	t.Log("a rehearsal goes live, and is reset")
	stage := host()
	stage.press("Go live")
	olga.Await("says('being recorded') && says('Live')")
	olga.key("Reset after a rehearsal")
	olga.Await("says('This event is live')")
	olga.key("Reset it")
	olga.Await("says('It is as new') && says('Only hosts can watch this')")
	stage.Await("says('The meeting is over')")
	olga.Do("visible('.replays button')[0].focus()")
	olga.key("Delete", "Delete it")
	olga.Await("says('There are none yet')")

	t.Log("the event, in which the relay of the organiser's page, the host and the speaker dies")
	stage = host()
	ada, gil := visit(link, "You join as Ada", "Ada").enter(), visit(link, "You join as Gil", "Gil", "staff").enter()
	stage.press("Go live")
	gil.stageMoves("Ada")
	gil.press("Questions")
	gil.typeIn("#questions textarea", "=What of "+hostileName+"?")
	gil.Do("visible('#questions form')[0].requestSubmit()")
	olga.Await("/ · (0:(1[6-9]|[2-5]\\d)|[1-9]:\\d\\d) · being recorded/.test(document.body.innerText)") // past the piece from 0:12, whose picture is looked at below
	c.Process("east-1").Kill()
	gil.stageMoves("Ada")
	olga.Await("/ · (0:(2[5-9]|[3-5]\\d)|[1-9]:\\d\\d) · being recorded/.test(document.body.innerText)")
	stage.press("Host controls")
	stage.press("End the meeting")
	stage.press("End it for everyone")
	ada.Await("says('The meeting is over')")
	olga.Await("says('Ended') && says('Only hosts can watch this') && !says('being ')")

	t.Log("it is trimmed and cut")
	const sound, length = "document.querySelector('#replay-sound')", "Number(document.querySelector('#replay-position').max)"
	olga.key("Preview and cut")
	olga.Await("document.querySelector('#replay-picture').dataset.at && button('Start here')")
	olga.key("Pause")
	whole := rig.Eval[float64](olga.Tab, length)
	// A busy camera leaves gaps and changes its size, so the picture that must outlast a cut is one that is there. The black one is 128 wide.
	const picture = "(({ dataset, width }) => ({ at: Number(dataset.at), width }))(document.querySelector('#replay-picture'))"
	olga.Describe = "[" + picture + ", window.sample, document.body.innerText]"
	olga.Do("(" + sound + ".currentTime = 12, " + sound + ".play())")
	olga.Await("(window.sample = " + picture + ").at > 12 && sample.width !== 128 && (window.first = sample.at)")
	olga.Await("(window.sample = " + picture + ").at > Math.max(first, 12.3) && sample.width !== 128 && (" + sound + ".pause(), true)")
	at := func(left, seconds float64, name, says string) {
		t.Helper()
		olga.Await("Math.abs("+length+" - %s) < 0.01", left) // so the player has taken in the last cut
		olga.Do(sound+".currentTime = %s", seconds)
		olga.key(name)
		olga.Await("says(%s) && !says('Saving')", says)
	}
	at(whole, 1, "Start here", "The start, up to 0:02")
	at(whole-2, 5, "Cut from here", "Cut from 0:07 to here")
	at(whole-2, 9, "Cut from 0:07", "0:06 to 0:12")
	olga.Await("Math.abs("+length+" - %s) < 0.01", whole-8)
	olga.Do("(button('End here').click(), button('Undo').click())") // while the first is being saved
	olga.Await("says('Undone.') && !says('The end, from')")
	// The player may yet have to take that in, so the seek and the press are one step.
	olga.Await("Math.abs("+length+" - %s) < 0.01 && ("+sound+".currentTime = 9, "+sound+".currentTime === 9) && (button('End here').click(), true)", whole-8)
	olga.Await("says('The end, from 0:16') && !says('Saving')")
	olga.Await(length + " === 8")
	olga.key("Undo")
	olga.Await("!says('The end, from') && Math.abs("+length+" - %s) < 0.01", whole-8)
	olga.Await(sound + ".duration > sample.at - 8 && (" + sound + ".currentTime = sample.at - 8 + 0.01)") // the sound keeps its former end until it has a later piece
	olga.Await("(({ at, width }) => Math.abs(at - (sample.at - 8)) < 0.1 && width === sample.width)(" + picture + ")")
	olga.Screenshot("organiser-cutting")
	olga.Do(slowListing)
	olga.key("Close", "Publish", "Publish it")
	olga.Await("says('Published to everybody') && says('2 cuts') && document.activeElement.innerText === 'Hide'")

	t.Log("somebody who missed it watches, while it is cut again")
	lee := visit(c.URL("east-3")+link[len(c.URL("east-1")):], "Watch the recording", "Lee", "staff")
	lee.press("Watch the recording")
	lee.Await("Math.abs("+length+" - %s) < 0.01 && "+sound+".currentTime > 1", whole-8)
	olga.key("Preview and cut", "Restore: The start")
	olga.Await("says('Restored.')")
	olga.key("Close")
	lee.Await("Math.abs("+length+" - %s) < 0.01", whole-6)
	lee.Await("%s - document.querySelector('#replay-picture').dataset.at < 2", whole-6)
	lee.Screenshot("organiser-replay")

	olga.key("Download WebM", "Get the attendance list")
	olga.Await("files['attendance.csv']")
	olga.key("Get the questions")
	olga.Await("files['questions.csv']")
	olga.key("Get the report")
	olga.AwaitWithin(10*rig.Patience, "files.webm || !/Making the file|Downloading/.test(document.body.innerText)") // an export has the lowest priority
	olga.Await("files.html && files.webm && told.has('Making the file') && told.has('Downloading')")
	olga.Expect(true, "/^id-gil,Gil,audience,.*,gil@firm.example,$/m.test(await files['attendance.csv'].text()) && /^id-lee,Lee,replay,.*,lee@firm.example,2/m.test(await files['attendance.csv'].text())")
	olga.Expect(true, "(await files['questions.csv'].text()).includes(%s) && (await files.html.text()).includes('Watched the replay')", "'=What of "+hostileName)
	olga.Expect(true, `Math.abs(await new Promise((resolve) => Object.assign(document.createElement("video"), { src: URL.createObjectURL(files.webm), onloadedmetadata: ({ target }) => resolve(target.duration) })) - %s) < 0.1`, whole-6)
	olga.Act(chromedp.EmulateViewport(1280, 1650))
	olga.Screenshot("organiser")
	olga.onAPhone()
	olga.Await(fitsItsWidth)
	olga.Screenshot("organiser-phone")

	olga.key("Hide")
	lee.Await("says('you may no longer watch it')")
	olga.key("Delete this event", "Delete it all")
	olga.Await("says('You have no events yet') && !document.querySelector('#organiser img')")
}

func TestTheDemoHasAnOrganiserWhoInvitesByLinks(t *testing.T) {
	t.Parallel()
	open := startChromium(t)
	p := open.page(startDemo(t))
	p.travel("location = visible('#organise-link')[0].href", "You have no events yet")
	p.typeAt("Title of a new event", "Results"+kb.Enter)
	p.typeAt("Somebody who cannot sign in", "Gil"+kb.Enter)
	p.Await("document.activeElement.value?.includes('#token=') && !says('Link for everybody') && !location.hash")
	p.Screenshot("organiser-demo")
	open.page(rig.Eval[string](p.Tab, "document.activeElement.value")).Await("says('You join as Gil') && says('Results')")
}
