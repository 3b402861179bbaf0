package browsertest

import (
	"net/netip"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/browser"
	"trunkline/internal/lab/netem"
	"trunkline/internal/signal/token"
)

// joinBehind joins the only relay over a last mile.
func (w *world) joinBehind(name string, role token.Role, shape netem.Shape) (*tab, *browser.Line) {
	relay, _ := w.Relay("east-1")
	line := must(browser.OpenLine(netip.MustParseAddrPort(relay.Media.Listen.String()), shape, 1, 0))(w.t)
	w.t.Cleanup(line.Close)
	p := w.person()
	p.do("void (window.linePort = %s)", line.Port())
	p.do("join({relays: [%s], token: %s})", w.url("east-1"), w.token(name, role))
	return p, line
}

func TestASpeakerOnALossyLineIsAskedForKeyframesByMessage(t *testing.T) {
	const requestsByRTCP = "(await stats('outbound-rtp', 'video')).reduce((sum, s) => sum + s.pliCount + s.firCount, 0)"
	w := newWorldOn(t, startChromium(t), startRelays(t, "regions: {east: 1}"))
	red, line := w.joinBehind("red", token.Speaker, netem.Shape{Loss: 0.05})
	red.do("startCamera().then(() => tune())")
	red.await("(await stats('outbound-rtp', 'video')).some((s) => s.nackCount > 0)")
	line.SetShape(netem.Shape{})
	viewer := w.join("viewer", token.Audience, "east-1")
	viewer.watch("red", "camera", large)
	viewer.plays("red", "red", highWidth)
	before := eval[int](red, requestsByRTCP)
	for _, stop := range [][2]int{{small, lowWidth}, {large, highWidth}} {
		time.Sleep(2 * time.Second) // so that no keyframe is cached
		viewer.watch("red", "camera", stop[0])
		viewer.plays("red", "red", stop[1])
	}
	red.expect(before, requestsByRTCP)
}

func TestChromiumPlaysItsOwnThinnedVideoWithNoKeyframe(t *testing.T) {
	for _, codec := range []string{"VP8", "H264"} {
		t.Run(codec, func(t *testing.T) { playThinned(t, codec) })
	}
}

func playThinned(t *testing.T, codec string) {
	const (
		status    = "meeting.status(sourceOf('red').id)"
		video     = "(await stats('inbound-rtp', 'video')).find((s) => s.framesDecoded)"
		undecoded = video + ".framesReceived - " + video + ".framesDecoded"
	)
	w := newWorldOn(t, startChromium(t), startRelays(t, "regions: {east: 1}"))
	red := w.person()
	if !eval[bool](red, "RTCRtpSender.getCapabilities('video').codecs.some((format) => format.mimeType === %s)", "video/"+codec) {
		t.Skip("this browser cannot encode", codec)
	}
	red.do("join({relays: [%s], token: %s, codec: %s})", w.url("east-1"), w.token("red", token.Speaker), codec)
	red.do("startBusyCamera().then(() => tune((layers) => Object.assign(layers[0], {maxBitrate: 400_000, maxFramerate: 30, scalabilityMode: 'L1T3'})))")
	roomy := netem.Shape{Capacity: 2 * units.Mbps, Queue: time.Second, Delay: 10 * time.Millisecond}
	viewer, line := w.joinBehind("viewer", token.Audience, roomy)
	viewer.watch("red", "camera", small)
	viewer.await(video + "?.framesDecoded > 120")
	viewer.expect("video/"+codec, video+".codec")
	keyframes := eval[int](viewer, video+".keyFramesDecoded")
	playsOn := func() {
		t.Helper()
		viewer.await(video+".framesDecoded > %s", eval[int](viewer, video+".framesDecoded")+30)
		viewer.expect(keyframes, video+".keyFramesDecoded")
		viewer.await(undecoded + " < 8")
	}
	thin := roomy
	thin.Capacity = 380 * units.Kbps
	line.SetShape(thin)
	viewer.await(status + "?.thinned")
	playsOn()
	viewer.await("connection().getReceivers().every((r) => r.jitterBufferTarget >= 200)")
	line.SetShape(roomy)
	viewer.await("!" + status)
	playsOn()
}
