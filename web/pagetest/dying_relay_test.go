package pagetest

import (
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/lab/fleet"
)

// noteTexts gathers in window.noted, from now on, each text that an element has.
func (p *tab) noteTexts(id string) {
	p.Do(`(() => {
		const node = document.getElementById(%s);
		window.noted = [node.textContent];
		new MutationObserver(() => noted.includes(node.textContent) || noted.push(node.textContent)).observe(node, { childList: true });
	})()`, id)
}

// insist has a host repeat a ruling that could not be decided, as the page asks while relays are away.
func (p *tab) insist(ruling string) {
	p.T.Helper()
	p.Await(pageMeeting + ".host." + ruling + ".catch((error) => ['no_quorum', 'unconfirmed', 'disconnected'].includes(error.reason) ? false : Promise.reject(error))")
}

func (c *cluster) relayOf(p *tab) *fleet.Relay {
	return c.Process(rig.Eval[string](p.Tab, pageMeeting+".relay.name"))
}

// asItsRelayDies presses buttons when the page's relay has stopped, kills that, and waits for the page to be on another.
func (c *cluster) asItsRelayDies(p *tab, buttons ...string) {
	c.T.Helper()
	for _, name := range buttons {
		p.Await("ready(%s)", name)
	}
	relay := c.relayOf(p)
	relay.Pause()
	p.Await("%[1]s.every(ready) && (%[1]s.forEach((name) => ready(name).click()), true)", append([]string{}, buttons...))
	relay.Kill()
	p.Await("says('via ') && !says(%s)", "via "+relay.Name)
}

func TestAHostsMuteOutlivesTheHostsRelay(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	hana, ada := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Ada", token.Speaker, "west-1")
	hana.noteTexts("people-problem")
	c.asItsRelayDies(hana, "Mute: Ada")
	ada.Await("says('A host has muted you')")
	hana.Await("button('Allow to unmute: Ada')")
	hana.Expect([]string{""}, "noted")
}

func TestAHostIsToldWhenNoRelayCanSayWhoLacksAnEnding(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana := c.attend(open, "Hana", token.Host, "east-1")
	hana.Do(`(() => { // the reply is lost
		const { send } = WebSocket.prototype;
		WebSocket.prototype.send = function (text) {
			if (text.includes("end_meeting")) this.onmessage = null;
			send.call(this, text);
		};
	})()`)
	hana.press("End the meeting")
	hana.press("End it for everyone")
	hana.Await("says('The meeting is over') && says('Some servers may be out of reach')")
}

func TestWhatIsAskedWithNoRelayIsDoneOrReported(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana, ada := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Ada", token.Speaker, "east-1")
	hana.Await("ready('Mute: Ada')")
	c.Process("east-1").Kill()
	for _, p := range []*tab{hana, ada} {
		p.Await("says('Reconnecting')")
	}
	ada.press("Raise your hand")
	ada.Expect(true, "Boolean(button('Lower your hand'))")
	hana.press("Mute: Ada")
	hana.press("Move to audience: Ada")
	hana.press("Close the panel")
	hana.Await("/Mute: Ada.*Try again.*Move to audience: Ada.*Try again/.test(document.body.innerText) && says('Reconnecting…')")
	hana.Screenshot("host-action-failed")
	if err := c.Process("east-1").Start(); err != nil {
		t.Fatal(err)
	}
	hana.press("Host controls")
	hana.lists("Ada: On stage, hand raised, microphone off", "Hana: Host, microphone off")
	hana.Expect(true, "visible('#people-problem')[0].innerText.includes('Mute: Ada')")
	ada.Expect(true, "Boolean(button('Lower your hand'))")
}

func TestStoppingAsTheRelayDiesShowsNoError(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	gil, ada := c.attend(open, "Gil", token.Audience, "east-1"), c.attend(open, "Ada", token.Speaker, "west-1")
	ada.press("Unmute")
	ada.press("Share your screen")
	gil.Await(pageMeeting + ".sources.size === 3") // with the screen's sound
	ada.noteTexts("notice")
	c.asItsRelayDies(ada, "Mute", "Stop sharing your screen")
	ada.Expect([]string{}, "noted.filter((words) => !['', 'Connection lost. Reconnecting…'].includes(words))")
	gil.Await(pageMeeting + ".sources.size === 0")
}

func TestAHandKeepsItsPlaceInAFailoverAndDropsOnStage(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	hana := c.attend(open, "Hana", token.Host, "east-1")
	gil, bo := c.attend(open, "Gil", token.Audience, "west-1"), c.attend(open, "Bo", token.Audience, "east-2")
	const host, hand = "Hana: Host, microphone off", ": In the audience, hand raised"
	gil.press("Raise your hand")
	hana.lists(host, "Gil"+hand)
	bo.press("Raise your hand")
	hana.lists(host, "Gil"+hand, "Bo"+hand)
	first := c.relayOf(gil)
	c.asItsRelayDies(gil)
	if err := first.Start(); err != nil {
		t.Fatal(err)
	}
	time.Sleep(5 * time.Second) // by when the hosts have forgotten what the dead relay told them
	hana.lists(host, "Gil"+hand, "Bo"+hand)

	gil.Do(holdSends)
	c.relayOf(gil).Kill()
	hana.insist("setRole('id-Gil', 'speaker')")
	gil.Do("releaseSends()")
	gil.Await("says('You are on stage') && button('Raise your hand')")
	hana.lists("Gil: On stage, microphone off", host, "Bo"+hand)
}

func TestALinkOutlivesItsRelay(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	waiting := open.page(c.invitation("Gil", token.Audience, "east-1"))
	uninvited := open.page(c.URL("east-1"))
	returning := c.attend(open, "Bo", token.Audience, "east-1")
	returning.reload()
	returning.Await(inside)
	c.Process("east-1").Kill()
	waiting.enter()
	uninvited.fill("#token", c.Token("Ada", token.Audience))
	uninvited.enter()

	returning.Await("says('via ') && !says('via east-1')")
	returning.press("Leave the meeting")
	returning.press("Join again")
	returning.enter()
}

func TestThePagesHeadCountHoldsThroughACrash(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	bo := c.attend(open, "Bo", token.Audience, "east-1")
	first := c.relayOf(bo)
	leave := c.seat(rig.MeetingName, "Gil", first.Name)
	bo.Await("says('2 people')")
	bo.noteTexts("count")

	first.Pause()
	leave()
	first.Kill()
	bo.Await("says('via ') && !says(%s)", "via "+first.Name)
	time.Sleep(500 * time.Millisecond) // Gil comes back when Bo's new relay has counted Bo alone
	for _, name := range []string{"Gil", "Ada"} {
		c.seat(rig.MeetingName, name, c.relayOf(bo).Name)
	}
	bo.Await("says('3 people')")
	bo.Expect([]string{"2 people", "3 people"}, "noted")
}
