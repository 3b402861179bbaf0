package pagetest

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/relay/relaytest"
)

// seat keeps an attendee in a meeting until it leaves or the test ends.
func (c *cluster) seat(meeting, subject, relay string) (leave func()) {
	claims := token.Claims{Meeting: meeting, Subject: subject, Role: token.Audience, Expires: time.Now().Add(time.Hour)}
	config := client.Config{Relays: []string{c.URL(relay)}, Token: rig.Must(token.Issue(c.Key, claims))(c.T), Slots: 1}
	watcher := rig.Must(relaytest.Watch(c.T.Context(), config))(c.T)
	leave = sync.OnceFunc(func() { watcher.Close() })
	c.T.Cleanup(leave)
	return leave
}

func (c *cluster) console(open opener, relay string) *tab {
	p := openConsole(open, c.URL(relay))
	p.signIn(rig.Must(token.IssueAdmin(c.Key, token.Read, time.Now().Add(time.Hour)))(c.T))
	return p
}

func TestTheConsoleKeepsTheChosenMeetingWhileItsRelaysAreDown(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 1}")
	c.seat("large", "Ada", "east-1")
	c.seat("large", "Bo", "east-1")
	c.seat("small", "Gil", "east-1")
	p := c.console(open, "east-1")
	p.Await("button('Ada') && says('small (1)')")
	p.fill("#meeting", "small")
	p.press("Gil")
	p.Await("says('Gil, audience')")

	// A meeting is unlisted between the death of its relay and its clients' return, which is too brief to catch.
	p.Do(`(() => {
		const { json } = Response.prototype;
		window.unlisted = true;
		Response.prototype.json = async function () {
			const body = await json.call(this);
			return unlisted && body.meetings ? { ...body, meetings: body.meetings.filter(({ name }) => name !== "small") } : body;
		};
	})()`)
	p.Await("!says('small (1)')")
	p.Expect("small", "visible('#meeting')[0].value")
	p.Do("unlisted = false")
	p.Await("says('small (1)')")
	p.Expect(true, "visible('#meeting')[0].value === 'small' && says('Gil, audience')")
}

func TestTheConsoleShowsNamesThatAPathCannotHold(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	names := []string{"..", ".", "-"}
	for _, name := range names {
		c.seat("..", name, "east-1")
	}
	p := c.console(open, "east-1")
	for _, name := range names {
		p.press(name)
		p.Await("visible('#attendee b')[0]?.textContent === %s", name)
	}
	p.Screenshot("console-dots")
}

func TestADoubleClickInTheDemoMakesOneFault(t *testing.T) {
	t.Parallel()
	p := openConsole(startChromium(t), strings.TrimSuffix(startDemo(t), "/"))
	p.Await("says('of 7')")
	p.Do("void (window.faults = [], window.ask = fetch, window.fetch = (url, how) => how?.method === 'POST' ? (faults.push(url), Promise.resolve(new Response())) : ask(url, how))")
	p.Do("void (button('Kill relay').style.cssText = 'position: fixed; inset: 50%% auto auto 50%%')") // so that no news moves it between two clicks
	at := p.hover("Kill relay")
	p.Act(chromedp.MouseClickXY(at[0], at[1]), chromedp.MouseClickXY(at[0], at[1], chromedp.ClickCount(2)))
	p.Do("[1, 2].forEach(() => button('Squeeze trunk').click())") // two taps
	p.Expect([]string{"../demo/kill", "../demo/squeeze"}, "faults")
}

func TestTheConsoleOpensWhatWasPointedAtAndKnowsWhenItIsStale(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	leave := c.seat("large", "Bo", "east-1")
	c.seat("large", "Cy", "east-1")
	c.seat("large", "Di", "east-1")
	c.seat("small", "Priya", "east-1")
	p := c.console(open, "east-1")
	p.Await("button('Cy') && says('small (1)')")
	p.Do("button('Cy').focus()")
	c.seat("large", "Ada", "east-1")
	p.Await("button('Ada')")
	p.Expect("Cy", "document.activeElement.textContent")

	p.Do("void (performance.now = () => 0)") // so the pointer never rests
	at := p.hover("Di")
	leave()
	p.Await("!visible('#attendees li:not([data-gone]) button').includes(button('Bo'))")
	p.Expect("Di", "document.elementFromPoint(...%s).textContent", at)
	p.Act(chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, 0, 0))
	p.Await("!button('Bo')")

	t.Log("a menu that is closed holds nothing, though it has the focus")
	p.Do("visible('#meeting')[0].focus()")
	leave = c.seat("brief", "Eve", "east-1")
	p.Await("says('brief (1)')")
	leave()
	p.Await("!says('brief')")

	p.fill("#search", "priya")
	p.press("Priya, in small")
	p.Await("says('Priya, audience')")

	t.Log("its relay hangs while the operator works")
	p.Await("button('Priya')")
	p.Do("void setInterval(() => button('Priya')?.click(), 1000)") // it goes with the sign-out
	c.Process("east-1").Pause()
	p.Await("says('This relay does not answer')")
	p.Screenshot("console-stale")
	p.press("Sign out")
	p.Expect(false, "document.body.textContent.includes('Priya')")
}

func TestTheConsoleKeepsAPersonUnderThePointerWhileThePageGrows(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	for _, name := range []string{"Ada", "Bo", "Cy"} {
		c.seat(rig.MeetingName, name, "east-1")
	}
	p := c.console(open, "east-1")
	p.Await("button('Cy')")
	p.Do("void (performance.now = () => 0)") // so the pointer never rests
	at := p.hover("Cy")
	p.Do(`(() => {
		const { json } = Response.prototype;
		Response.prototype.json = async function () {
			const body = await json.call(this);
			for (const person of body.people ?? []) person.now = { kind: "freeze", reason: "at length ".repeat(30) };
			for (let id = 1; body.sources && id < 20; id++) body.sources.push({ id, kind: "camera", participant: "Speaker " + id });
			return body;
		};
	})()`)
	p.Await("button('Speaker 19') && says('Frozen now')")
	p.Screenshot("console-aimed")
	p.Expect("Cy", "document.elementFromPoint(...%s).textContent", at)
	p.Act(chromedp.MouseEvent(input.DispatchMouseEventTypeMouseMoved, 0, 0))
	p.Await("centreOf('Cy')[1] > %s + 100", at[1])
}

func TestTheConsolesSearchFollowsEveryMeeting(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	for i := range 7 {
		c.seat("large", fmt.Sprint("Anna Almberg ", i), "east-1")
	}
	p := c.console(open, "east-1")
	p.Await("button('Anna Almberg 0')")
	p.fill("#search", "Priya")
	p.Await("says('Nor in any other meeting')")
	c.seat("small", "Priya", "east-1")
	p.Await("button('Priya, in small') && !says('Nor in any')")
	c.seat("small", "Anna Berg", "east-1")
	p.fill("#search", "Anna Berg")
	p.Await("button('Anna Almberg 0') && button('Anna Berg, in small')")
	c.seat("large", "Berg, Anna", "east-1")
	p.Await("visible('#attendees button')[0].textContent === 'Berg, Anna'")
}

func TestTheConsoleCallsNothingWellByOldFigures(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	p := c.console(open, "east-1")
	p.Await("says('All is well')")
	t.Log("the tab is shown again after a minute")
	p.Expect(true, `(() => {
		const { now } = Date;
		Date.now = () => now() + 61_000;
		document.dispatchEvent(new Event("visibilitychange"));
		return !says("All is well") && /These figures are 6\d s old/.test(document.body.innerText);
	})()`)
	p.Await("says('All is well') && !says('These figures')")
	p.Do("void (AbortSignal.timeout = () => new AbortController().signal)") // so only the age can tell
	c.Process("east-1").Pause()
	p.Await("says('These figures are') && !says('All is well')")
}
