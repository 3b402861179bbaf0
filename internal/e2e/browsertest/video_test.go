package browsertest

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/lab/realtime"
)

func TestVideoDecodesAcrossSpeakerSwitchesInRealTime(t *testing.T) {
	t.Parallel()
	realtime.Judge(t, switchSpeakers)
}

func switchSpeakers(t *testing.T) (found error) {
	w := rig.NewWorld(t, rig.StartBrowser(t))
	speakers := map[string]*rig.Tab{"red": w.Speaker("red", "east-1"), "green": w.Speaker("green", "west-2")}
	viewer := w.Join("viewer", token.Audience, "west-1")
	viewer.Do("watch('stage', %s)", rig.Large)
	for round, colour := range []string{"red", "green", "red", "green", "red", "green"} {
		if round == 3 { // until now the speakers have shared one slot; from now on they change layer in their own
			viewer.Watch("red", "camera", rig.Small)
			viewer.Watch("green", "camera", rig.Small)
		}
		speakers[colour].Do("meeting.takeFloor()")
		viewer.Plays("stage", colour, rig.HighWidth)
	}
	viewer.Plays("red", "red", rig.LowWidth)
	found = viewer.Finding(0, "(await stats('inbound-rtp', 'video')).reduce((lost, s) => lost + s.packetsLost, 0)")
	viewer.Await("meeting.count === 3")

	speakers["green"].Do("meeting.leave()")
	speakers["green"].Expect("left", "ended")
	viewer.Await("!sourceOf('green') && !meeting.floor")
	return found
}

func TestLayersFollowTheSizeAndTheEncoder(t *testing.T) {
	t.Parallel()
	w := rig.NewWorld(t, rig.StartBrowser(t))
	red, viewer := w.Speaker("red", "east-1"), w.Join("viewer", token.Audience, "west-1")
	tour := func() {
		for _, stop := range [][2]int{{rig.Small, rig.LowWidth}, {rig.Large, rig.HighWidth}, {rig.Middling, rig.MediumWidth}, {rig.Large, rig.HighWidth}} {
			viewer.Watch("red", "camera", stop[0])
			viewer.Plays("red", "red", stop[1])
		}
	}
	tour()
	if *rig.Firefox == "" { // its temporal layers cannot be seen or set
		red.Expect([]string{"L1T3", "L1T3", "L1T3"}, "(await stats('outbound-rtp', 'video')).filter((s) => s.framesEncoded).map((s) => s.scalabilityMode)")
	}

	t.Log("the top layer stops and starts")
	red.Do("tune((layers) => (layers[2].active = false))")
	viewer.Plays("red", "red", rig.MediumWidth)
	viewer.Await("meeting.status(sourceOf('red').id)?.reason === 'layer_not_sent'")
	red.Do("tune((layers) => (layers[2].active = true))")
	viewer.Plays("red", "red", rig.HighWidth)
	viewer.Await("!meeting.status(sourceOf('red').id)")

	t.Log("the camera goes off, and a smaller one comes on")
	red.Do("meeting.publish('camera', null)")
	viewer.Await("!sourceOf('red')")
	red.Do("startCamera(640).then(() => tune())")
	viewer.Watch("red", "camera", rig.Large)
	viewer.Plays("red", "red", 640)
	viewer.Await("sourceOf('red').layers.length === 2 && !meeting.status(sourceOf('red').id)")
}

func TestAHiddenTabSendsButDoesNotWatch(t *testing.T) {
	t.Parallel()
	w := rig.NewWorld(t, rig.StartChromium(t))
	red, green := w.Speaker("red", "east-1"), w.Speaker("green", "west-1")
	red.Watch("green", "camera", rig.Small)
	green.Watch("red", "camera", rig.Small)
	red.Plays("green", "green", 0)

	cover(red)
	const received = "(await stats('inbound-rtp', 'video'))[0].framesReceived"
	red.Await("document.hidden && " + received + " === await new Promise((done) => setTimeout(async () => done(" + received + "), 1000))")
	w.Process(red.Relay()).Kill()
	red.Await("states.includes('reconnecting') && meeting.state === 'connected'")
	green.Plays("red", "red", 0)

	rig.Must(chromedp.Call(red.Ctx, page.BringToFront, cdp.Empty{}))(t)
	red.Plays("green", "green", 0)
}

// cover opens another tab in front of this one.
func cover(p *rig.Tab) { p.Do("void window.open('about:blank', '_blank', 'noopener')") }

func TestAStillScreenIsNotAStalledOneInRealTime(t *testing.T) {
	t.Parallel()
	realtime.Judge(t, watchAStillScreen)
}

// watchAStillScreen returns an error if the viewer gets a notice, as it does from relays that have stood still.
func watchAStillScreen(t *testing.T) error {
	const frameEvery = 5 * time.Second
	w := rig.NewWorld(t, rig.StartBrowser(t))
	red, early := w.Speaker("red", "east-1"), w.Join("early", token.Audience, "east-2")
	red.Do("startScreen(%s)", frameEvery.Milliseconds())
	early.Watch("red", "screen", rig.Large)
	early.Await("plays('red', 'white', 1280, 1) && !meeting.status(sourceOf('red', 'screen').id)")
	early.Do("void meeting.on('change', () => (window.told ??= meeting.status(sourceOf('red', 'screen')?.id)))")

	late := w.Join("late", token.Audience, "west-1")
	late.Watch("red", "screen", rig.Large)
	late.Await("plays('red', 'white', 1280, 1)")
	time.Sleep(frameEvery)
	early.Await("plays('red', 'white', 1280, 3)")
	told := rig.Eval[any](early, "window.told")
	early.Expect([]string{"low", "medium"}, "sourceOf('red', 'screen').layers")

	red.Do("meeting.publish('screen', null)")
	late.Await("!sourceOf('red', 'screen') && sourceOf('red', 'camera')")
	if told != nil {
		return fmt.Errorf("the viewer was told %v", told)
	}
	return nil
}

// A canvas makes a frame only when it is drawn on, and each new connection needs one.
func TestACanvasAtRestIsShownAfterItsSenderJoinsAndMoves(t *testing.T) {
	t.Parallel()
	const never = time.Hour
	w := rig.NewWorldOn(t, rig.StartChromium(t), rig.StartRelays(t, "regions: {east: 3}"))
	red := w.Person()
	red.Do("Promise.all([join({relays: [%s], token: %s}), startScreen(%s)])", w.URL("east-1"), w.Token("red", token.Speaker), never.Milliseconds())
	seenByANewcomer := func(name string) {
		t.Helper()
		viewer := w.Join(name, token.Audience, red.Relay())
		viewer.Watch("red", "screen", rig.Large)
		viewer.Await("plays('red', 'white', 1280, 1) && !meeting.status(sourceOf('red', 'screen').id)")
		viewer.Do("meeting.leave()")
	}
	seenByANewcomer("early")
	first := red.Relay()
	w.Process(first).Kill()
	red.Await("meeting.state === 'connected' && meeting.relay.name !== %s", first)
	seenByANewcomer("late")
}

func TestH264AndAnAttendeeWithoutIt(t *testing.T) {
	t.Parallel()
	w := rig.NewWorld(t, rig.StartBrowser(t))
	red := w.Person()
	if !rig.Eval[bool](red, "RTCRtpSender.getCapabilities('video').codecs.some((format) => format.mimeType === 'video/H264')") {
		t.Skip("skipped: this browser has no H.264 encoder")
	}
	red.Do("join({relays: [%s], token: %s, codec: 'H264'})", w.URL("east-1"), w.Token("red", token.Speaker))
	red.Do("startCamera().then(() => tune())")
	speakers := map[string]*rig.Tab{"red": red, "green": w.Speaker("green", "east-2")}

	viewer := w.Join("viewer", token.Audience, "west-1")
	viewer.Do("watch('stage', %s)", rig.Large)
	for _, colour := range []string{"red", "green", "red"} { // one slot changes codec
		speakers[colour].Do("meeting.takeFloor()")
		viewer.Plays("stage", colour, rig.HighWidth)
	}
	viewer.Expect([]string{"video/H264"}, "(await stats('inbound-rtp', 'video')).filter((s) => s.framesDecoded).map((s) => s.codec)")
	viewer.Do("watch('stage', %s)", rig.Small)
	viewer.Plays("stage", "red", rig.LowWidth)

	lacking := w.Person()
	lacking.Do(`(() => {
		const { codecs, headerExtensions } = RTCRtpReceiver.getCapabilities("video");
		RTCRtpReceiver.getCapabilities = () => ({ headerExtensions, codecs: codecs.filter((format) => format.mimeType !== "video/H264") });
	})()`)
	lacking.Do("join({relays: [%s], token: %s})", w.URL("west-2"), w.Token("lacking", token.Audience))
	lacking.Watch("red", "camera", rig.Small)
	lacking.Watch("green", "camera", rig.Small)
	lacking.Await("meeting.status(sourceOf('red').id)?.reason === 'codec_unsupported'")
	lacking.Plays("green", "green", rig.LowWidth)
}
