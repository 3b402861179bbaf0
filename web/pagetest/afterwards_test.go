package pagetest

import (
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/lab/mockprovider"
)

func TestAHostIsToldWhatAnEndingDoesToLinks(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	c.setUp("--title", "Results")
	invitation := c.invitation("Gil", token.Audience, "east-1")
	hana := c.attend(open, "Hana", token.Host, "east-1")
	hana.press("End the meeting")
	hana.Await("says('invitations still work')")
	hana.press("End it for everyone")
	hana.Await("says('The rehearsal is over')")
	hana.Screenshot("rehearsal-over")
	gil := open.page(invitation).enter()

	t.Log("the event goes live while the question is open")
	hana.press("Join again")
	hana.enter().press("Host controls")
	hana.press("End the meeting")
	hana.Await("says('invitations still work')")
	c.run("event", "live")
	hana.Await("!" + pageMeeting + ".keepsLinks")
	hana.press("End it for everyone")
	hana.Await("says('every personal link that has been sent stops')")
	hana.Screenshot("ending")
	gil.Expect(true, "Boolean("+inside+")")
	hana.press("End it for everyone")
	gil.Await("says('The meeting is over') && !button('Join again')")
}

func TestAfterAnEventItsLinkOffersWhatAHostHasPublished(t *testing.T) {
	t.Parallel()
	open, c, provider := startChromium(t), startLoneRelay(t), mockprovider.Start(t)
	c.restartWith(func(f *config.File) { f.SignIn = provider.SignIn })
	c.setUp("--title", "Results", "--record", "--hosts", "hana@firm.example", "--audience", "gil@firm.example")
	follow := func(name, says string) *tab {
		t.Helper()
		provider.Next(name)
		p := open(c.URL("east-1") + "/healthz")
		p.travel("location = '/m/"+rig.MeetingName+"'", says)
		return p
	}
	hana := follow("Hana", "You join as Hana").enter()
	hana.press("Go live")
	gil := follow("Gil", "You join as Gil").enter()
	gil.Await("button('Watch from the start')")

	t.Log("somebody is taken off the list")
	c.setUp("--audience", "ida@firm.example")
	gil.Await("says('You are no longer in the meeting') && says('sign in')")
	gil.Screenshot("unlisted")

	hana.Await("(await (await fetch('v1/recordings', { headers: { Authorization: 'Bearer ' + JSON.parse(sessionStorage['trunkline:/']).token } })).json()).recordings.length")
	hana.press("Host controls")
	hana.press("End the meeting")
	hana.press("End it for everyone")
	hana.Await("says('Only hosts can watch this') && button('Watch the recording')")
	hana.Screenshot("unpublished")
	ida := follow("Ida", "This event has ended")
	ida.settle()
	ida.Expect(0, "visible('button').length")

	hana.press("Publish")
	hana.press("Publish it")
	hana.Await("says('Published to everybody')")
	ida = follow("Ida", "Watch the recording")
	ida.Await("says('This event has ended') && visible('button').length === 1")
	ida.Screenshot("ended")
	hana = follow("Hana", "Published to everybody")
	hana.Await("button('Open it again') && !visible('#preview').length")
	hana.Screenshot("ended-host")
	hana.press("Hide")
	hana.Await("says('Only hosts can watch this')")
	ida.press("Watch the recording")
	ida.Await("says('you may no longer watch it')")
	ida.press("Close")

	t.Log("it is held again")
	c.run("event", "live")
	ida.Do("void Object.defineProperty(document, 'hidden', { value: false })")
	ida.enter()
}
