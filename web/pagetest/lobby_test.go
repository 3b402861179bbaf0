package pagetest

import (
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

func TestTheLobbyFollowsTheHostsAndStartsNoDevice(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	hana := c.attend(open, "Hana", token.Host, "east-1")
	hana.Do(pageMeeting + ".host.setMuted('Sam', true, 'camera')")
	sam := open.watched(c.invitation("Sam", token.Speaker, "east-1"))
	sam.Await("says('A host has turned off your camera')")
	hana.Do(pageMeeting + ".host.setMuted('Sam', false, 'camera')")
	hana.press("Record")
	sam.Await("!says('A host has') && says('being recorded')")
	sam.Expect([]string{"microphone"}, "opened")
	sam.press("Turn camera on")
	sam.Await("visible('video')[0]?.videoWidth")

	t.Log("removed, and let back in")
	hana.Do(pageMeeting + ".host.remove('Sam')")
	sam.reload()
	sam.Await("says('A host has removed you')")
	sam.Expect(false, "says('paste it here') || visible('#token').length > 0")
	sam.Screenshot("lobby-removed")
	hana.Do(pageMeeting + ".host.readmit('Sam')")
	sam.Await("says('You join as Sam')")
	sam.Expect([]string{}, "opened")

	t.Log("somebody signs in after the end")
	hana.Do(pageMeeting + ".host.endMeeting()")
	sam.Await("says('A host has ended')")
	c.setUp("--starts", time.Now().Add(-10*time.Minute).Format("2006-01-02 15:04"))
	claims := token.Claims{Meeting: rig.MeetingName, Subject: "gil", Role: token.Audience, Expires: time.Now().Add(time.Hour), Generation: uint64(time.Now().UnixMilli())}
	gil := open(c.URL("east-1") + "/#token=" + rig.Must(token.Issue(c.Key, claims))(t))
	gil.Do(helpers)
	gil.Await("says('This event has ended') && !button('Join')")
}
