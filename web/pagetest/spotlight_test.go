package pagetest

import (
	"testing"

	"trunkline/internal/auth/token"
)

func TestALatecomerHasTheSpotlitPersonWhoseCameraIsOff(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana, sam := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Sam", token.Speaker, "east-1")
	hana.press("Turn camera on")
	sam.press("Turn camera on")
	hana.press("Spotlight: Sam")
	sam.Await("says('You are in the spotlight')")
	sam.press("Turn camera off")
	hana.Await("![..." + pageMeeting + ".sources.values()].some(({ kind, name }) => kind === 'camera' && name === 'Sam')")
	gil := c.attend(open, "Gil", token.Audience, "east-1")
	gil.Await("says('Sam') && picture('.tile')")
	gil.Expect("Sam", "names('#stage')[0]")
	sam.Expect(true, "says('You are in the spotlight')")
	hana.Expect(false, "says('once their camera is on')")

	hana.press("End spotlight: Sam")
	sam.Await("!says('You are in the spotlight')")
	hana.Do(pageMeeting + ".takeFloor()")
	gil.Await("names('#stage')[0] === 'Hana'")
}
