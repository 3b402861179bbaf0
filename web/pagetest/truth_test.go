package pagetest

import (
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

// tiles describes all that a page shows, in order.
const tiles = "visible('#pictures .tile').map((tile) => tile.ariaLabel + (tile.querySelector('[aria-label=muted]').hidden ? '' : ', muted')).join('|')"

// attendAt keeps a person on the relay of their link. Until the tab has had an answer, no other can win a race against that.
func (c *cluster) attendAt(open opener, name string, role token.Role, relay string) *tab {
	const noAdvice = `{
		const { parse } = JSON;
		JSON.parse = (...given) => {
			const value = parse(...given);
			if (value?.type === "answer") sessionStorage.placed = true;
			return value?.type === "prefer" ? {} : value?.prefer ? { ...value, prefer: "" } : value;
		};
		window.WebSocket = new Proxy(WebSocket, {
			construct: (Plain, [url, ...rest]) => new Plain(sessionStorage.placed ? url : Object.assign(new URL(url), { host: location.host }), ...rest),
		});
	}`
	p := open.prepared(c.invitation(name, role, relay), onlyWebRTC+noAdvice).enter()
	p.Expect(relay, pageMeeting+".relay.name")
	return p
}

func TestASpeakerWhoSendsNothingStaysOnStage(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	early := c.attend(open, "Gil", token.Audience, "west-1")
	early.Await("says('Nobody is on stage yet')")
	ada := open.page(c.invitation("Ada", token.Speaker, "east-1")).enter()
	early.stageMoves("Ada")
	early.Do("new MutationObserver(() => (window.emptied ||= says('Nobody is on stage'))).observe(document.body, {subtree: true, childList: true})")
	ada.press("Mute")
	ada.press("Turn camera off")
	late := c.attend(open, "Olu", token.Audience, "west-2")
	for _, p := range []*tab{early, late} {
		p.Await(tiles + " === 'Ada, muted' && !picture('#stage .tile')")
	}
	early.Expect(false, "Boolean(window.emptied)")
	ada.Expect("Ada (you), muted", tiles)
	late.Screenshot("quiet-speaker")
	ada.press("Leave the meeting")
	late.Await("says('Nobody is on stage yet')")
}

func TestAPageThatCouldNotLeaveIsLeftForByTheNext(t *testing.T) {
	t.Parallel()
	for name, comeBack := range map[string]func(*cluster, opener, *tab) *tab{
		"a reload beside a stopped relay": func(c *cluster, _ opener, ada *tab) *tab {
			c.T.Cleanup(c.Process("east-1").Pause())
			ada.reload()
			return ada
		},
		"a new tab beside a stopped relay": func(c *cluster, open opener, ada *tab) *tab {
			c.T.Cleanup(c.Process("east-1").Pause())
			ada.Act(chromedp.Navigate("about:blank"))
			return open.page(c.invitation("Ada", token.Speaker, "east-1")).enter()
		},
		"a reload after a crash": func(_ *cluster, _ opener, ada *tab) *tab {
			ada.Do("void (WebSocket.prototype.send = Storage.prototype.setItem = () => {})")
			ada.reload()
			return ada
		},
	} {
		t.Run(name, func(t *testing.T) { leavesNobodyBehind(t, comeBack) })
	}
}

func leavesNobodyBehind(t *testing.T, comeBack func(*cluster, opener, *tab) *tab) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	ada, gil := c.attendAt(open, "Ada", token.Speaker, "east-1"), c.attendAt(open, "Gil", token.Audience, "east-2")
	gil.stageMoves("Ada")
	ada.awaitCopy()
	// A source that expires keeps its incarnation. One that is ended has that of the connection which ended it.
	gil.Do(`(() => {
		const { parse } = JSON;
		window.endedIn = [];
		JSON.parse = (...given) => ((value) => (endedIn.push(...Object.values(value?.gone_in ?? {})), value))(parse(...given));
	})()`)
	// So that she goes before she has failed over.
	ada.Do(`(({ send }) => void (WebSocket.prototype.send = function (text) { if (!text.includes('"join"')) send.call(this, text); }))(WebSocket.prototype)`)
	ada = comeBack(c, open, ada)
	ada.Await(inside)
	ada.press("Mute")
	ada.press("Turn camera off")
	ada.Await(tiles + " === 'Ada (you), muted'")
	gil.Await(tiles + " === 'Ada, muted' && " + pageMeeting + ".sources.size === 0 && " + pageMeeting + ".seats.length === 1")
	if ended := rig.Eval[[]int](gil.Tab, "endedIn"); !slices.Contains(ended, 2) {
		t.Errorf("her first sources were left to expire: the incarnations that ended are %v", ended)
	}
}

func TestASpeakerWhoReloadsHearsWithNoClick(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	// Chromium may count the clicks before a reload, and counts a test's scripts. This page allows only what a fresh one does.
	const strictly = `{
		const { play } = HTMLAudioElement.prototype, { mediaDevices } = navigator, open = mediaDevices.getUserMedia.bind(mediaDevices);
		let captures = false;
		window.players = new Set();
		mediaDevices.getUserMedia = (wish) => open(wish).finally(() => (captures = true));
		HTMLAudioElement.prototype.play = function () {
			players.add(this);
			return captures ? play.call(this) : Promise.reject(new DOMException("", "NotAllowedError"));
		};
	}`
	ada := open.prepared(c.invitation("Ada", token.Speaker, "east-1"), onlyWebRTC+strictly).enter()
	ada.reload()
	ada.Await(inside + " && " + pageMeeting + ".published('microphone')")
	ada.Await("players.size === 3 && [...players].every(({ paused }) => !paused) && !says('Turn on the meeting')")
}

func TestAHostIsGivenOneAnswer(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	hana := c.attendAt(open, "Hana", token.Host, "east-1")
	hana.press("Turn camera off")
	names := []string{"Ada", "Bo", "Cy", "Di"}
	for _, name := range names {
		c.attendAt(open, name, token.Audience, "east-1").press("Raise your hand")
	}
	hana.press("Host controls")
	const problem = "document.querySelector('#people-problem').innerText"

	t.Log("a double click or tap on the confirmation, over whichever row")
	for i, name := range names[1:] {
		hana.press("Remove: " + name)
		hana.Await("ready('Remove')")
		hana.Do(aiming)
		hana.Do(`((at) => [1, %s].forEach((detail) => document.elementFromPoint(...at).dispatchEvent(
			new PointerEvent("click", { clientX: at[0], clientY: at[1], detail, bubbles: true, cancelable: true }))))(centreOf("Remove"))`, 1+i%2)
		hana.Await("button(%s)", "Let back in: "+name)
		hana.Expect("", problem)
		hana.settle()
	}

	t.Log("a ruling that cannot be decided")
	hana.Do("(async ({ host }) => { const { setRole } = host; host.setRole = (...given) => (window.ruled = setRole.apply(host, given)); })(" + pageMeeting + ")")
	resumes := []func(){c.Process("east-2").Pause(), c.Process("east-3").Pause()}
	c.awaitVoters(hana, false)
	hana.press("Bring on stage: Ada")
	hana.Expect("no_quorum", "ruled.catch(({ reason }) => reason)")
	hana.Await("button('Bring on stage: Ada') && says('Nothing was done')")
	for _, resume := range resumes {
		resume()
	}
	time.Sleep(5 * time.Second) // in which what was refused must not come about
	c.awaitVoters(hana, true)
	hana.press("Bring on stage: Ada")
	hana.Await("!says('Not yet in force everywhere') && button('Move to audience: Ada')")
	hana.Expect("", problem)
}

func TestAnEndingThatIsNotSavedIsNotCalledComplete(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	hana := c.attendAt(open, "Hana", token.Host, "east-1")
	hana.press("Host controls")
	hana.press("End the meeting")
	t.Cleanup(c.Process("east-3").Pause())
	resume := c.Process("east-2").Pause()
	c.awaitVoters(hana, false)
	hana.press("End it for everyone")
	hana.Await("says('Nothing was done') && !says('The meeting is over')")
	resume()
	time.Sleep(5 * time.Second) // in which what was refused must not come about
	c.awaitVoters(hana, true)
	hana.press("End the meeting")
	hana.press("End it for everyone")
	hana.Await("says('The meeting is over') && says('out of reach')")
}

func TestASpotlightOutlastsItsCameraAndItsPage(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	hana, ada := c.attend(open, "Hana", token.Host, "east-2"), c.attendAt(open, "Ada", token.Speaker, "east-1")
	const spotlit = "says('You are in the spotlight')"
	hana.press("Spotlight: Ada")
	ada.Await(spotlit)
	ada.press("Turn camera off")
	hana.Await("names('#stage')[0] === 'Ada' && !picture('#stage .tile') && button('End spotlight: Ada')")
	ada.press("Turn camera on")
	ada.Await(spotlit)
	ada.Do("void (WebSocket.prototype.send = () => {})") // so the next page ends this one's session
	ada.reload()
	hana.Await(pageMeeting + ".sources.size === 2 && " + pageMeeting + ".floorPinned")
	ada.Await(spotlit)
	hana.stageMoves("Ada")

	t.Log("it can be ended while she is away, and a move to the audience ends it")
	ada.press("Leave the meeting")
	hana.press("End the spotlight")
	hana.Await("!says('spotlight')")
	ada.press("Join again")
	ada.Await("says('You join as')")
	ada.enter()
	hana.press("Spotlight: Ada")
	hana.Await("says('in the spotlight')")
	hana.press("Move to audience: Ada")
	hana.Await("says('In the audience') && !says('spotlight')")
}
