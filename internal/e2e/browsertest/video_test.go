package browsertest

import (
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"trunkline/internal/signal/token"
)

func TestVideoDecodesAcrossSpeakerSwitches(t *testing.T) {
	w := newWorld(t, startBrowser(t))
	speakers := map[string]*tab{"red": w.speaker("red", "east-1"), "green": w.speaker("green", "west-2")}
	viewer := w.join("viewer", token.Audience, "west-1")
	viewer.do("watch('stage', %s)", large)
	for round, colour := range []string{"red", "green", "red", "green", "red", "green"} {
		if round == 3 { // until now the speakers have shared one slot; from now on they change layer in their own
			viewer.watch("red", "camera", small)
			viewer.watch("green", "camera", small)
		}
		speakers[colour].do("meeting.takeFloor()")
		viewer.plays("stage", colour, highWidth)
	}
	viewer.plays("red", "red", lowWidth)
	viewer.expect(0, "(await stats('inbound-rtp', 'video')).reduce((lost, s) => lost + s.packetsLost, 0)")
	viewer.await("meeting.count === 3")

	speakers["green"].do("meeting.leave()")
	speakers["green"].expect("left", "ended")
	viewer.await("!sourceOf('green') && !meeting.floor")
}

func TestLayersFollowTheSizeAndTheEncoder(t *testing.T) {
	w := newWorld(t, startBrowser(t))
	red, viewer := w.speaker("red", "east-1"), w.join("viewer", token.Audience, "west-1")
	tour := func() {
		for _, stop := range [][2]int{{small, lowWidth}, {large, highWidth}, {middling, mediumWidth}, {large, highWidth}} {
			viewer.watch("red", "camera", stop[0])
			viewer.plays("red", "red", stop[1])
		}
	}
	tour()
	if *firefox == "" { // its temporal layers cannot be seen or set
		red.expect([]string{"L1T3", "L1T3", "L1T3"}, "(await stats('outbound-rtp', 'video')).filter((s) => s.framesEncoded).map((s) => s.scalabilityMode)")
	}

	t.Log("the top layer stops and starts")
	red.do("tune((layers) => (layers[2].active = false))")
	viewer.plays("red", "red", mediumWidth)
	viewer.await("meeting.status(sourceOf('red').id)?.reason === 'layer_not_sent'")
	red.do("tune((layers) => (layers[2].active = true))")
	viewer.plays("red", "red", highWidth)
	viewer.await("!meeting.status(sourceOf('red').id)")

	t.Log("the camera goes off, and a smaller one comes on")
	red.do("meeting.publish('camera', null)")
	viewer.await("!sourceOf('red')")
	red.do("startCamera(640).then(() => tune())")
	viewer.watch("red", "camera", large)
	viewer.plays("red", "red", 640)
	viewer.await("sourceOf('red').layers.length === 2 && !meeting.status(sourceOf('red').id)")
}

func TestAHiddenTabSendsButDoesNotWatch(t *testing.T) {
	w := newWorld(t, startChromium(t))
	red, green := w.speaker("red", "east-1"), w.speaker("green", "west-1")
	red.watch("green", "camera", small)
	green.watch("red", "camera", small)
	red.plays("green", "green", 0)

	red.cover()
	const received = "(await stats('inbound-rtp', 'video'))[0].framesReceived"
	red.await("document.hidden && " + received + " === await new Promise((done) => setTimeout(async () => done(" + received + "), 1000))")
	w.process(red.relay()).Kill()
	red.await("states.includes('reconnecting') && meeting.state === 'connected'")
	green.plays("red", "red", 0)

	must(chromedp.Call(red.ctx, page.BringToFront, cdp.Empty{}))(t)
	red.plays("green", "green", 0)
}

// cover opens another tab in front of this one.
func (p *tab) cover() { p.do("void window.open('about:blank', '_blank', 'noopener')") }

func TestAStillScreenIsNotAStalledOne(t *testing.T) {
	const frameEvery = 5 * time.Second
	w := newWorld(t, startBrowser(t))
	red, early := w.speaker("red", "east-1"), w.join("early", token.Audience, "east-2")
	red.do("startScreen(%s)", frameEvery.Milliseconds())
	early.watch("red", "screen", large)
	early.await("plays('red', 'white', 1280, 1) && !meeting.status(sourceOf('red', 'screen').id)")
	early.do("void meeting.on('change', () => (window.told ??= meeting.status(sourceOf('red', 'screen')?.id)))")

	late := w.join("late", token.Audience, "west-1")
	late.watch("red", "screen", large)
	late.await("plays('red', 'white', 1280, 1)")
	time.Sleep(frameEvery)
	early.await("plays('red', 'white', 1280, 3)")
	early.expect(nil, "window.told")
	early.expect([]string{"low", "medium"}, "sourceOf('red', 'screen').layers")

	red.do("meeting.publish('screen', null)")
	late.await("!sourceOf('red', 'screen') && sourceOf('red', 'camera')")
}

// A canvas makes a frame only when it is drawn on, and each new connection needs one.
func TestACanvasAtRestIsShownAfterItsSenderJoinsAndMoves(t *testing.T) {
	t.Parallel()
	const never = time.Hour
	w := newWorldOn(t, startChromium(t), startRelays(t, "regions: {east: 3}"))
	red := w.person()
	red.do("Promise.all([join({relays: [%s], token: %s}), startScreen(%s)])", w.url("east-1"), w.token("red", token.Speaker), never.Milliseconds())
	seenByANewcomer := func(name string) {
		t.Helper()
		viewer := w.join(name, token.Audience, red.relay())
		viewer.watch("red", "screen", large)
		viewer.await("plays('red', 'white', 1280, 1) && !meeting.status(sourceOf('red', 'screen').id)")
		viewer.do("meeting.leave()")
	}
	seenByANewcomer("early")
	first := red.relay()
	w.process(first).Kill()
	red.await("meeting.state === 'connected' && meeting.relay.name !== %s", first)
	seenByANewcomer("late")
}

func TestH264AndAnAttendeeWithoutIt(t *testing.T) {
	w := newWorld(t, startBrowser(t))
	red := w.person()
	if !eval[bool](red, "RTCRtpSender.getCapabilities('video').codecs.some((format) => format.mimeType === 'video/H264')") {
		t.Skip("skipped: this browser has no H.264 encoder")
	}
	red.do("join({relays: [%s], token: %s, codec: 'H264'})", w.url("east-1"), w.token("red", token.Speaker))
	red.do("startCamera().then(() => tune())")
	speakers := map[string]*tab{"red": red, "green": w.speaker("green", "east-2")}

	viewer := w.join("viewer", token.Audience, "west-1")
	viewer.do("watch('stage', %s)", large)
	for _, colour := range []string{"red", "green", "red"} { // one slot changes codec
		speakers[colour].do("meeting.takeFloor()")
		viewer.plays("stage", colour, highWidth)
	}
	viewer.expect([]string{"video/H264"}, "(await stats('inbound-rtp', 'video')).filter((s) => s.framesDecoded).map((s) => s.codec)")
	viewer.do("watch('stage', %s)", small)
	viewer.plays("stage", "red", lowWidth)

	lacking := w.person()
	lacking.do(`(() => {
		const { codecs, headerExtensions } = RTCRtpReceiver.getCapabilities("video");
		RTCRtpReceiver.getCapabilities = () => ({ headerExtensions, codecs: codecs.filter((format) => format.mimeType !== "video/H264") });
	})()`)
	lacking.do("join({relays: [%s], token: %s})", w.url("west-2"), w.token("lacking", token.Audience))
	lacking.watch("red", "camera", small)
	lacking.watch("green", "camera", small)
	lacking.await("meeting.status(sourceOf('red').id)?.reason === 'codec_unsupported'")
	lacking.plays("green", "green", lowWidth)
}
