package pagetest

import (
	"testing"

	"trunkline/internal/signal/token"
)

func TestTheStageFollowsTheFloorToAPersonsOlderCamera(t *testing.T) {
	t.Parallel()
	const cameras = "[..." + pageMeeting + ".sources.values()].filter(({ kind }) => kind === 'camera')"
	open, c := startChromium(t), startLoneRelay(t)
	gil := c.attend(open, "Gil", token.Audience, "east-1")
	var devices []*tab
	for range 2 {
		ada := c.attend(open, "Ada", token.Speaker, "east-1")
		ada.press("Turn camera on")
		devices = append(devices, ada)
		gil.Await(cameras+".length === %s", len(devices))
	}
	for _, i := range []int{1, 0, 1} {
		devices[i].Do(pageMeeting + ".takeFloor()")
		gil.Await(pageMeeting+".showing(document.querySelector('#stage canvas')) === "+cameras+"[%s].id", i)
	}
}
