package browsertest

import (
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/lab/netem"
)

// rehearse has a host backstage, and a viewer in the audience.
func rehearse(t *testing.T) (w *rig.World, host, viewer *rig.Tab) {
	t.Parallel()
	w = rig.NewWorldOn(t, rig.StartBrowser(t), rig.StartLoneRelay(t))
	host = w.Join("host", token.Host, "east-1")
	host.Do("meeting.host.goBackstage()")
	return w, host, w.Join("viewer", token.Audience, "east-1")
}

// Red's line holds a green screen from the rehearsal until the meeting is live, and red hears of that last.
func TestAScreenThatWasSentBackstageIsNotShownOnceLive(t *testing.T) {
	w, host, viewer := rehearse(t)
	red := w.Person()
	red.Do(holdStandings)
	line := putBehind(w, red, netem.Shape{})
	red.Do("join({relays: [%s], token: %s})", w.URL("east-1"), w.Token("red", token.Speaker))
	red.Do("meeting.publish('screen', film('white', 320, 100))")
	host.Watch("red", "screen", rig.Small)
	host.Plays("red", "white", 0)

	red.Do("void Object.assign(window, {heldStandings: [], linePort: 0, rehearsed: connection()})")
	release := line.HoldUp()
	red.Do("void connection().getSenders().find(({track}) => track).replaceTrack(film('green', 288, 100))") // a new size makes a keyframe
	red.Await("connection() !== rehearsed || (await stats('outbound-rtp', 'video')).some((s) => s.frameWidth %% 9 === 0)")
	host.Do("meeting.host.goLive()")
	viewer.Await("!meeting.backstage")
	release()
	red.Do("startCamera(320)") // whose packets follow those
	viewer.Await("sourceOf('red')")
	if rig.Eval[bool](viewer, "Boolean(sourceOf('red', 'screen'))") && rig.Eval[bool](red, "connection() === rehearsed") {
		t.Fatal("the audience has the screen of the rehearsal")
	}

	red.Do("void [heldStandings, delete window.heldStandings][0].forEach((take) => take())")
	viewer.Watch("red", "screen", rig.Small)
	viewer.Plays("red", "white", 0)
}

func TestAStillScreenAndALaterOneAreShownAfterARehearsal(t *testing.T) {
	w, host, viewer := rehearse(t)
	red, green := w.Join("red", token.Speaker, "east-1"), w.Join("green", token.Speaker, "east-1")
	red.Do("startScreen(3600000)")
	host.Watch("red", "screen", rig.Small)
	host.Await("plays('red', 'white', 0, 1)")

	host.Do("meeting.host.goLive()")
	viewer.Watch("red", "screen", rig.Small)
	viewer.Await("plays('red', 'white', 0, 1)")
	green.Await("!meeting.backstage")
	green.Do("startScreen(200)")
	viewer.Watch("green", "screen", rig.Small)
	viewer.Plays("green", "white", 0)
}
