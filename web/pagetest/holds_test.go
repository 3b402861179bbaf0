package pagetest

import (
	"testing"

	"trunkline/internal/auth/token"
)

func TestAHostWithTooFewServersHoldsASpeakerAndLiftsThat(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	hana, ada := c.attend(open, "Hana", token.Host, "west-1"), c.attend(open, "Ada", token.Speaker, "west-2")
	const host = "Hana: Host, microphone off"
	hana.lists("Ada: On stage, microphone off", host)
	var resumes []func()
	for _, name := range []string{"east-1", "east-2", "east-3"} {
		resumes = append(resumes, c.Process(name).Pause())
	}
	hana.press("Mute: Ada")
	ada.Await("says('A host has muted you')")
	hana.Await("says('On hold, until more servers are in reach') && says('That is a hold')")
	hana.Screenshot("hold")
	hana.press("Allow to unmute: Ada")
	ada.Await("says('You may unmute again')")
	hana.lists("Ada: On stage, microphone off", host)
	hana.Expect(false, "says('On hold') || says('Nothing was done')")

	hana.press("Move to audience: Ada")
	ada.Await("says('A host has moved you to the audience')")
	for _, resume := range resumes {
		resume()
	}
	hana.Await("!says('On hold')")
	hana.lists(host, "Ada: In the audience")
}
