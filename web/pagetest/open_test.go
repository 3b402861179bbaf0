package pagetest

import (
	"testing"

	"trunkline/internal/lab/known"
	"trunkline/internal/signal/token"
)

func TestALatecomerHasTheSpotlitPersonWhoseCameraIsOff(t *testing.T) {
	known.Bug(t, "bug-a-spotlight-with-no-camera", `is "Hana", not Sam`, func(t *testing.T) {
		open, c := startChromium(t), startLoneRelay(t)
		hana, sam := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Sam", token.Speaker, "east-1")
		hana.press("Turn camera on")
		sam.press("Turn camera on")
		hana.press("Spotlight: Sam")
		sam.Await("says('You are in the spotlight')")
		sam.press("Turn camera off")
		hana.Await("says('once their camera is on')")
		gil := c.attend(open, "Gil", token.Audience, "east-1")
		gil.Await("says('Sam') && picture('.tile')")
		gil.Expect("Sam", "names('#stage')[0]")
	})
}
