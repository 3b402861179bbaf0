package pagetest

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

func TestALobbysScreenNeedsNobody(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	event := func(args ...string) string {
		t.Helper()
		command := exec.CommandContext(t.Context(), rig.Must(rig.Build())(t), append(append([]string{"event"}, args...), "--config", c.Fleet.ClusterFile(), "--meeting", rig.MeetingName)...)
		command.Stderr = os.Stderr
		return strings.TrimSpace(string(rig.Must(command.Output())(t)))
	}
	event("set", "--title", hostileName, "--audience", "*")
	link := event("screen", "--name", "Oslo lobby")
	event("set", "--audience", "*@example.com", "--speakers", "*")
	screen := open(strings.Replace(link, "#", "&language=es#", 1))
	screen.Do(helpers)
	const controls = "visible('button:not(#play-sound), input, select').length"
	screen.Await("visible('#holding-title')[0]?.innerText === %s", hostileName)
	screen.Expect("", "location.hash")
	screen.Screenshot("kiosk-waits")

	hold := func(host string) *tab {
		hana := open.page(c.invitation(host, token.Host, "east-2")).enter()
		hana.insist("goLive()")
		screen.stageMoves(host)
		screen.Expect(0.0, controls)
		return hana
	}
	hana := hold("Hana")
	screen.Screenshot("kiosk-live")
	hana.Do(pageMeeting + ".activity.post({kind: 'caption', language: 'en', text: 'Hello'})")
	hana.Do(pageMeeting + ".activity.post({kind: 'caption', language: 'es', text: 'Hola'})")
	screen.Await("says('Hola') && !says('Hello')")

	t.Log("on stage, it would get what is off air")
	hana.Do(pageMeeting + ".host.setRole('screen:Oslo lobby', 'speaker')")
	screen.Await("says('put this screen on stage') && !visible('canvas').length")
	hana.Do(pageMeeting + ".host.setRole('screen:Oslo lobby', 'audience')")
	screen.stageMoves("Hana")

	t.Log("it outlasts an ending, a reload and the relay that served it")
	hana.Do(pageMeeting + ".host.endMeeting().catch(() => {})")
	screen.Await("says('This event has ended')")
	screen.reload()
	screen.Await("says('This event has ended')")
	screen.Expect(0.0, controls)
	screen.Screenshot("kiosk-over")
	c.Process("east-1").Kill()
	event("set", "--starts", time.Now().Add(time.Hour).Format(time.RFC3339))
	hold("Hugo")

	event("screen", "--name", "Oslo lobby", "--revoke")
	screen.Await("says('has been revoked') && !visible('canvas').length")
}
