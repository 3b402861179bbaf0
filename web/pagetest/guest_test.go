package pagetest

import (
	"testing"

	"trunkline/internal/auth/token"
)

func TestAQuestionerIsAGuestUntilAHostMakesThemASpeaker(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	c.setUp("--title", "Results")
	hana, gil := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Gil", token.Audience, "east-1")
	hana.openTab("Chat")
	hana.say("Avoid the layoffs")
	hana.Await("visible('#chat li').length === 1")
	hana.press("Go live")
	hana.Await("button('Go backstage')")
	hana.say("Welcome")
	gil.press("Chat")
	gil.press("Raise your hand")
	hana.openTab("People")
	hana.Await("button('Bring on stage: Gil')")
	hana.Screenshot("guest-hand")
	hana.press("Bring on stage: Gil")
	gil.press("Turn camera on")
	hana.stageMoves("Gil")
	gil.Await("says('Welcome')")
	gil.Expect(true, "says('You are on stage') && !says('layoffs') && !says('screen') && !button('Share your screen')")
	hana.Await("says('Guest, microphone off')")
	hana.Screenshot("guest-host")
	gil.Screenshot("guest")

	t.Log("a guest waits out an interval with the audience, and comes back with the camera off")
	hana.press("Go backstage")
	hana.press("Take us backstage")
	gil.Await("says('We will be right back') && !button('Turn camera off')")
	hana.Await("says('Guest, once live')")
	hana.press("Go live")
	gil.Await("button('Turn camera on') && says('You are on stage')")

	hana.press("Make a speaker: Gil")
	hana.Await("says('reads all that was written there')")
	hana.press("Make them a speaker")
	gil.Await("says('layoffs')")
	gil.press("Share your screen")
	hana.stageMoves("Gil’s screen")
}

func TestPeopleComeOnStageAsTheyWereInvited(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 2}")
	c.setUp("--title", "Results")
	hana, ada := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Ada", token.Speaker, "east-2")
	open.page(c.invitation("Gus", token.Guest, "east-2")).enter()
	hana.press("Move to audience: Ada")
	ada.Await("says('A host has moved you to the audience')")
	hana.press("Bring on stage: Ada")
	ada.Await("button('Share your screen')")
	hana.lists("Ada: On stage, microphone off", "Gus: Guest, once live, microphone off", "Hana: Host, microphone off")
}
