package pagetest

import (
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

const camerasListed = "[..." + pageMeeting + ".sources.values()].filter(({ kind }) => kind === 'camera')"

func TestTheStageFollowsTheFloorToAPersonsOlderCamera(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	gil := c.attend(open, "Gil", token.Audience, "east-1")
	var devices []*tab
	for range 2 {
		ada := c.attend(open, "Ada", token.Speaker, "east-1")
		ada.press("Turn camera on")
		devices = append(devices, ada)
		gil.Await(camerasListed+".length === %s", len(devices))
	}
	for _, i := range []int{1, 0, 1} {
		devices[i].Do(pageMeeting + ".takeFloor()")
		gil.Await(pageMeeting+".showing(document.querySelector('#stage canvas')) === "+camerasListed+"[%s].id", i)
	}
}

func TestTheStageReturnsToAFloorThatHasRecovered(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	gil := c.attend(open, "Gil", token.Audience, "east-1")
	var devices []*tab
	var cameras []int
	for range 2 {
		ada := c.attend(open, "Ada", token.Speaker, "east-1")
		ada.Do("((replace) => void (RTCRtpSender.prototype.replaceTrack = function (track) { if (track?.kind === 'video') window.film = (on) => replace.call(this, on ? track : null); return replace.call(this, track); }))(RTCRtpSender.prototype.replaceTrack)")
		ada.press("Turn camera on")
		gil.Await(camerasListed+".length === %s", len(devices)+1)
		devices, cameras = append(devices, ada), append(cameras, rig.Eval[int](gil.Tab, camerasListed+".at(-1).id"))
	}
	const shows = pageMeeting + ".showing(document.querySelector('#stage canvas')) === %s"
	for i, device := range devices {
		device.Do(pageMeeting + ".takeFloor()")
		gil.Await(shows, cameras[i])
		device.Do("film(false)")
		gil.Await(shows, cameras[1-i])
		device.Do("film(true)")
		gil.Await(shows, cameras[i])
	}
}
