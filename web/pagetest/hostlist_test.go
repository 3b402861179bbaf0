package pagetest

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

// rows is the hosts' list, as "name: state" in order.
const rows = "visible('#people-list li').map((row) => row.querySelector('bdi').textContent + ': ' + row.querySelector('p').textContent)"

// attend joins with no device on, under a subject that is not the name.
func (c *cluster) attend(open opener, name string, role token.Role, relay string) *tab {
	claims := token.Claims{Meeting: rig.MeetingName, Subject: "id-" + name, Name: name, Role: role, Expires: time.Now().Add(time.Hour)}
	p := open.page(c.URL(relay) + "/#token=" + rig.Must(token.Issue(c.Key, claims))(c.T))
	if role.MaySend() {
		p.press("Turn camera off")
		p.press("Mute")
	}
	p.enter()
	if role == token.Host {
		p.press("Host controls")
	}
	return p
}

func (p *tab) lists(want ...string) {
	p.T.Helper()
	p.Await(rows+".join('|') === %s.join('|')", want)
}

// clickTwice clicks where a button is, as a mouse does, or with counted unset as two taps do.
func (p *tab) clickTwice(name string, counted bool) {
	p.T.Helper()
	at := p.centreOf(name)
	if counted {
		p.Act(chromedp.MouseClickXY(at[0], at[1]))
		time.Sleep(600 * time.Millisecond) // a slow one, by which the rows have moved
		p.Act(chromedp.MouseClickXY(at[0], at[1], chromedp.ClickCount(2)))
	} else {
		p.Do("[1, 2].forEach(() => document.elementFromPoint(...%s).click())", at)
	}
}

func TestEveryHostHasTheSameTrueList(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	hana := c.attend(open, "Hana", token.Host, "east-1")
	ada, bo := c.attend(open, "Ada", token.Speaker, "west-1"), c.attend(open, "Bo", token.Speaker, "east-2")
	gil := c.attend(open, "Gil", token.Audience, "west-2")
	const host = "Hana: Host, microphone off"
	hana.lists("Ada: On stage, microphone off", "Bo: On stage, microphone off", host)
	hana.Expect(true, "!says('Allow to unmute') && !button('Remove: Hana')")

	gil.press("Raise your hand")
	hana.press("Bring on stage: Gil")
	hana.press("Mute: Ada")
	hana.press("Remove: Bo")
	hana.Await("ready('Remove')")
	hana.Screenshot("confirm")
	hana.press("Remove")
	bo.Await("says('A host has removed you')")
	gil.Await("says('You are on stage')")
	gil.press("Leave the meeting")
	ada.Await("says('A host has muted you')")
	ada.press("Raise your hand")
	list := []string{"Ada: On stage, hand raised, muted by a host", host, "Bo: Removed", "Gil: Not in the meeting, may speak"}
	hana.lists(list...)
	hana.Screenshot("host-list")

	t.Log("after a reload, and for a second host on a phone")
	hana.reload()
	hana.press("Host controls")
	hana.lists(list...)
	ivo := c.attend(open, "Ivo", token.Host, "west-3")
	ivo.Act(chromedp.EmulateViewport(340, 600, chromedp.EmulateMobile, chromedp.EmulateScale(2)))
	const second = "Ivo: Host, microphone off"
	ivo.lists(list[0], host, second, list[2], list[3])
	ivo.Screenshot("host-list-phone")
	ivo.Await("visible('#people button').every((node) => node.getBoundingClientRect().right <= 340)")
	ivo.press("Let back in: Bo")
	ivo.press("Allow to unmute: Ada")
	ivo.press("Move to audience: Gil")
	for _, each := range []*tab{hana, ivo} {
		each.lists("Ada: On stage, microphone off", host, second)
	}

	t.Log("a removal cannot reach one relay")
	resume := c.Process("west-2").Pause()
	hana.press("Remove: Ada")
	hana.press("Remove")
	hana.lists(host, second, "Ada: Removed")
	hana.Await("says('Not yet in force everywhere')")
	hana.Screenshot("host-list-unconfirmed")
	resume()
	hana.Await("!says('Not yet in force everywhere')")

	c.Process("west-2").Kill()
	hana.press("End the meeting")
	hana.press("End it for everyone")
	hana.Await("says('The meeting is over') && says('out of reach (west-2)')")
}

func TestADoubleClickDoesNothingDestructive(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	hana := c.attend(open, "Hana", token.Host, "east-1")
	for _, name := range []string{"Ada", "Bo"} {
		c.attend(open, name, token.Audience, "west-1").press("Raise your hand")
		hana.Await("button(%s)", "Remove: "+name)
	}
	for _, counted := range []bool{true, false} {
		for _, name := range []string{"Remove: Ada", "End the meeting"} {
			hana.clickTwice(name, counted)
			hana.clickTwice("Cancel", counted)
			hana.Await("!visible('#confirm').length && visible('#people').length")
		}
	}
	const host = "Hana: Host, microphone off"
	hana.lists(host, "Ada: In the audience, hand raised", "Bo: In the audience, hand raised")

	hana.clickTwice("Bring on stage: Ada", true)
	hana.lists("Ada: Guest, microphone off", host, "Bo: In the audience, hand raised")
	hana.Do("(ready('Remove: Bo').click(), button('Remove', '#confirm').click())") // too soon to be meant
	hana.clickTwice("Remove", true)
	hana.lists("Ada: Guest, microphone off", host, "Bo: Removed")

	hana.press("Close the panel")
	hana.press("Turn camera on")
	hana.clickTwice("Turn camera off", true)
	hana.Expect(false, "JSON.parse(sessionStorage['trunkline:/']).camera")
}
