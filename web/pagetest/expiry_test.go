package pagetest

import (
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

// A token's life is enough to get in on a busy machine, and its end is sure once a relay's slack has passed too.
const tokenLife, tokenSlack = 30 * time.Second, 6 * time.Second

func TestALinkThatExpiresKeepsItsHolderInAndLetsNobodyElseIn(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	gil, late := open.page(c.URL("east-1")), open.page(c.URL("east-1"))
	expires := time.Now().Add(tokenLife)
	gil.fill("#token", c.TokenUntil("Gil", token.Audience, expires))
	gil.enter()
	late.fill("#token", c.TokenUntil("Bo", token.Audience, expires))
	late.Await("says('You join as Bo')")
	time.Sleep(time.Until(expires) + tokenSlack)

	late.press("Join")
	late.Await("says('has expired')")
	late.Screenshot("lobby-expired")
	c.asItsRelayDies(gil, "Raise your hand")
	hana := c.attend(open, "Hana", token.Host, c.relayOf(gil).Name)
	hana.lists("Hana: Host, microphone off", "Gil: In the audience, hand raised")
	hana.press("Record")
	gil.press("Watch from the start")
	gil.Await("says('cannot be watched')")
	gil.Expect(true, "says('expired') && !says('Try again')")
	gil.press("Leave the meeting")
	gil.press("Join again")
	gil.press("Join")
	gil.Await("says('has expired')")
}

func TestTheConsoleSignsOutWhenItsTokenExpires(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	p := openConsole(open, c.URL("east-1"))
	p.signIn(rig.Must(token.IssueAdmin(c.Key, token.Read, time.Now().Add(tokenLife)))(t))
	p.Await("says('east-1')")
	p.Await("says('expired') && button('Open the console') && !says('east')")
	p.Screenshot("console-expired")
}
