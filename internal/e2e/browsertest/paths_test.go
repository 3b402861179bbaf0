package browsertest

import (
	"errors"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/realtime"
)

var errStayed = errors.New("it stayed until the relay hung up on its silent media, which takes 15 s")

// cutMedia cuts a tab's first media connection, and waits until the tab has left its relay for that reason.
// A browser's own ICE would take longer than the relay is given here, so that is kept from telling.
func cutMedia(w *rig.World, tab *rig.Tab, cut func(netem.Shape)) {
	tab.Do(`void Object.defineProperty(RTCPeerConnection.prototype, "connectionState", {get: () => "connected"})`)
	tab.Do("void (window.linePort = undefined)")
	began := time.Now()
	cut(netem.Shape{Loss: 1})
	tab.Await("meeting.state === 'connected' && meeting.relay.name !== 'east-1'")
	w.T.Logf("left after %v", time.Since(began))
}

func TestARelayWhoseMediaIsCutIsLeft(t *testing.T) {
	t.Parallel()
	w := rig.NewWorldOn(t, rig.StartChromium(t), rig.StartRelays(t, "regions: {east: 1, west: 1}\ntrunks: [{between: [east, west]}]"))
	red, uplink := joinBehind(w, "red", token.Speaker, netem.Shape{})
	red.Do("startCamera().then(() => tune())")
	viewer, downlink := joinBehind(w, "viewer", token.Audience, netem.Shape{})
	viewer.Watch("red", "camera", rig.Small)
	viewer.Plays("red", "red", 0)
	time.Sleep(8 * time.Second) // until the browser's ICE checks are as rare as they get
	cutMedia(w, viewer, downlink.SetShape)
	viewer.Plays("red", "red", 0)
	cutMedia(w, red, uplink.SetShape)
	viewer.Plays("red", "red", 0)
}

func TestASenderThatWatchesLeavesWhenOnlyItsWayUpIsCutInRealTime(t *testing.T) {
	t.Parallel()
	realtime.Judge(t, cutTheWayUp)
}

func cutTheWayUp(t *testing.T) (found error) {
	w := rig.NewWorldOn(t, rig.StartChromium(t), rig.StartRelays(t, "regions: {east: 1, west: 1}\ntrunks: [{between: [east, west]}]"))
	red, line := joinBehind(w, "red", token.Speaker, netem.Shape{})
	red.Do("startCamera().then(() => tune())")
	green := w.Join("green", token.Speaker, "west-1")
	green.Do("startCamera().then(() => tune())")
	red.Watch("green", "camera", rig.Small)
	green.Watch("red", "camera", rig.Small)
	red.Plays("green", "green", 0)
	time.Sleep(8 * time.Second) // until the browser's ICE checks are as rare as they get
	began := time.Now()
	if cutMedia(w, red, line.SetUpShape); time.Since(began) > 12*time.Second {
		found = errStayed
	}
	green.Plays("red", "red", 0)
	return found
}

// A browser's ICE checks are 2.5 s apart, and some browsers do not count them. paths.test.js has how long the library takes without.
func TestABrowserNeedsNoICECheckToLeaveACutInRealTime(t *testing.T) {
	t.Parallel()
	realtime.Judge(t, cutWithoutChecks)
}

func cutWithoutChecks(t *testing.T) (found error) {
	w := rig.NewWorldOn(t, rig.StartChromium(t), rig.StartRelays(t, "regions: {east: 1, west: 1}\ntrunks: [{between: [east, west]}]"))
	red, uplink := joinBehind(w, "red", token.Speaker, netem.Shape{})
	red.Do("startCamera().then(() => tune())")
	viewer, downlink := joinBehind(w, "viewer", token.Audience, netem.Shape{})
	viewer.Watch("red", "camera", rig.Small)
	viewer.Plays("red", "red", 0)
	for _, c := range []struct {
		tab *rig.Tab
		cut func(netem.Shape)
	}{{viewer, downlink.SetShape}, {red, uplink.SetUpShape}} {
		c.tab.Do(`void ((getStats) => (RTCPeerConnection.prototype.getStats = async function () {
			return new Map([...(await getStats.call(this))].map(([id, one]) => [id, {...one, requestsSent: undefined}]));
		}))(RTCPeerConnection.prototype.getStats)`)
		began := time.Now()
		if cutMedia(w, c.tab, c.cut); time.Since(began) > 12*time.Second {
			found = errStayed
		}
		viewer.Plays("red", "red", 0)
		t.Logf("played again after %v", time.Since(began))
	}
	return found
}
