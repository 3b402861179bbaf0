package pagetest

import (
	"testing"

	"trunkline/internal/auth/token"
)

// smallScreen shares a camera's small picture in place of a screen, which costs less.
const smallScreen = "void (navigator.mediaDevices.getDisplayMedia = () => navigator.mediaDevices.getUserMedia({ video: { width: 320, height: 180 } }))"

func TestTheNewestScreenHasTheStageForANewcomerToo(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startCluster(t)
	ada, bo := c.attend(open, "Ada", token.Speaker, "east-1"), c.attend(open, "Bo", token.Speaker, "east-2")
	gil := c.attend(open, "Gil", token.Audience, "west-1")
	share := func(p *tab, name string) {
		p.Do(smallScreen)
		p.press("Share your screen")
		gil.Await("names('#stage')[0] === %s", name+"’s screen")
	}
	stages := func(p *tab, name string) {
		t.Helper()
		p.Await("names('#pictures').filter((name) => name.endsWith('screen')).length === 2")
		p.Expect(name+"’s screen", "names('#stage')[0]")
	}
	share(ada, "Ada")
	share(bo, "Bo")
	stages(c.attend(open, "Jo", token.Audience, "west-2"), "Bo")
	ada.press("Stop sharing your screen")
	gil.Await("!says('Ada’s screen')")
	share(ada, "Ada")
	stages(c.attend(open, "Kim", token.Audience, "west-3"), "Ada")
	c.asItsRelayDies(bo) // which makes the older screen no newer
	gil.reload()
	stages(gil, "Ada")
}

func TestNobodyIsToldOfASpotlightThatAScreenHides(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana, ada := c.attend(open, "Hana", token.Host, "east-1"), c.attend(open, "Ada", token.Speaker, "east-1")
	bo := c.attend(open, "Bo", token.Speaker, "east-1")
	ada.press("Turn camera on")
	hana.press("Spotlight: Ada")
	const shown = "says('You are in the spotlight, for everybody')"
	ada.Await(shown)
	bo.Do(smallScreen)
	bo.press("Share your screen")
	for _, p := range []*tab{ada, hana} {
		p.Await("names('#stage')[0] === 'Bo’s screen'")
	}
	ada.Expect(true, "!"+shown+" && says('spotlight')")
	hana.Await("says('in the spotlight after the shared screen')")
	ada.Screenshot("spotlight-behind-screen")
	bo.press("Stop sharing your screen")
	ada.Await(shown)
}

func TestMoreCanvasesThanARelayTakesLeaveTheStagePlaying(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	gil := c.attend(open, "Gil", token.Audience, "east-1")
	gil.Do("((meeting) => { for (let source = 1; source <= 70; source++) meeting.show(document.createElement('canvas'), { source, layer: 'low' }); })(" + pageMeeting + ")")
	open.page(c.invitation("Ada", token.Speaker, "east-1")).enter()
	gil.stageMoves("Ada")
	gil.Expect("no_slot", pageMeeting+".status(70).reason")
}
