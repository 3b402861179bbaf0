package browsertest

import (
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/lab/netem"
)

// holdStandings keeps each "standing" from the library while the list heldStandings exists.
const holdStandings = `void (window.WebSocket = class extends WebSocket {
	set onmessage(take) {
		super.onmessage = take && ((event) => (window.heldStandings && event.data.includes('"standing"') ? heldStandings.push(() => take(event)) : take(event)));
	}
})`

// Red films green while it is muted, before it has heard of that. Its line holds those pictures until it sends red again.
func TestWhatABrowserSentDuringAMuteIsNotShownAfterIt(t *testing.T) {
	t.Parallel()
	// A busy encoder scales by a half or three quarters, and only green's widths are then multiples of 9.
	const sendsGreen = "connection() !== muted || (await stats('outbound-rtp', 'video')).some((s) => s.frameWidth %% 9 === 0)"
	w := rig.NewWorldOn(t, rig.StartBrowser(t), rig.StartRelays(t, "regions: {east: 1}"))
	red := w.Person()
	red.Do(holdStandings)
	line := putBehind(w, red, netem.Shape{})
	red.Do("join({relays: [%s], token: %s})", w.URL("east-1"), w.Token("red", token.Speaker))
	red.Do("startCamera(320)")
	host := w.Join("host", token.Host, "east-1")
	host.Watch("red", "camera", rig.Small)
	host.Plays("red", "red", 0)

	red.Do(`void Object.assign(window, {heldStandings: [], linePort: 0, muted: connection(),
		camera: connection().getSenders().find(({track}) => track)})`)
	host.Do("meeting.host.setMuted('red', true, 'camera')")
	host.Await("!sourceOf('red')")
	release := line.HoldUp()
	red.Do("void camera.replaceTrack(film('green', 288, 100)).catch(() => {})") // a new size makes a keyframe
	red.Await(sendsGreen)

	red.Do("void [heldStandings, delete window.heldStandings][0].forEach((take) => take())")
	red.Await("!meeting.published('camera')")
	host.Do("meeting.host.setMuted('red', false, 'camera')")
	red.Await("meeting.mayPublish('camera')")
	red.Do("meeting.publish('camera', new RTCPeerConnection().addTransceiver('video').receiver.track)") // it has no frames
	release()
	time.Sleep(time.Second / 2) // a page skips a picture that is followed at once
	red.Do("startCamera(320)")
	host.Plays("red", "red", 0)
}
