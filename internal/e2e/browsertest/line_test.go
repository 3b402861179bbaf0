package browsertest

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/units"
	"trunkline/internal/lab/browser"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/realtime"
)

// putBehind gives a person's next connection a last mile to the only relay.
func putBehind(w *rig.World, p *rig.Tab, shape netem.Shape) *browser.Line {
	relay, _ := w.Relay("east-1")
	line := rig.Must(browser.OpenLine(netip.MustParseAddrPort(relay.Media.Listen.String()), shape, 1, 0))(w.T)
	w.T.Cleanup(line.Close)
	p.Do("void (window.linePort = %s)", line.Port())
	return line
}

// joinBehind joins the only relay over a last mile.
func joinBehind(w *rig.World, name string, role token.Role, shape netem.Shape) (*rig.Tab, *browser.Line) {
	p := w.Person()
	line := putBehind(w, p, shape)
	p.Do("join({relays: [%s], token: %s})", w.URL("east-1"), w.Token(name, role))
	return p, line
}

func TestASpeakerOnALossyLineIsAskedForKeyframesByMessageInRealTime(t *testing.T) {
	t.Parallel()
	realtime.Judge(t, askOnALossyLine)
}

func askOnALossyLine(t *testing.T) (found error) {
	const requestsByRTCP = "(await stats('outbound-rtp', 'video')).reduce((sum, s) => sum + s.pliCount + s.firCount, 0)"
	w := rig.NewWorldOn(t, rig.StartChromium(t), rig.StartRelays(t, "regions: {east: 1}"))
	red, line := joinBehind(w, "red", token.Speaker, netem.Shape{Loss: 0.05})
	red.Do("startCamera().then(() => tune())")
	red.Await("(await stats('outbound-rtp', 'video')).some((s) => s.nackCount > 0)")
	line.SetShape(netem.Shape{})
	viewer := w.Join("viewer", token.Audience, "east-1")
	viewer.Watch("red", "camera", rig.Large)
	viewer.Plays("red", "red", rig.HighWidth)
	before := rig.Eval[int](red, requestsByRTCP)
	for _, stop := range [][2]int{{rig.Small, rig.LowWidth}, {rig.Large, rig.HighWidth}} {
		time.Sleep(2 * time.Second) // so that no keyframe is cached
		viewer.Watch("red", "camera", stop[0])
		viewer.Plays("red", "red", stop[1])
	}
	found = red.Finding(before, requestsByRTCP)
	return found
}

func TestChromiumPlaysItsOwnThinnedVideoWithNoKeyframeInRealTime(t *testing.T) {
	t.Parallel()
	for _, codec := range []string{"VP8", "H264"} {
		t.Run(codec, func(t *testing.T) {
			t.Parallel()
			realtime.Judge(t, func(t *testing.T) error { return playThinned(t, codec) })
		})
	}
}

func playThinned(t *testing.T, codec string) (found error) {
	const (
		status    = "meeting.status(sourceOf('red').id)"
		video     = "(await stats('inbound-rtp', 'video')).find((s) => s.framesDecoded)"
		undecoded = "((s) => s.framesReceived - s.framesDecoded)(" + video + ")"
	)
	w := rig.NewWorldOn(t, rig.StartChromium(t), rig.StartRelays(t, "regions: {east: 1}"))
	red := w.Person()
	if !rig.Eval[bool](red, "RTCRtpSender.getCapabilities('video').codecs.some((format) => format.mimeType === %s)", "video/"+codec) {
		t.Skip("this browser cannot encode", codec)
	}
	red.Do("join({relays: [%s], token: %s, codec: %s})", w.URL("east-1"), w.Token("red", token.Speaker), codec)
	red.Do("startBusyCamera().then(() => tune((layers) => Object.assign(layers[0], {maxBitrate: 400_000, maxFramerate: 30, scalabilityMode: 'L1T3'})))")
	roomy := netem.Shape{Capacity: 2 * units.Mbps, Queue: time.Second, Delay: 10 * time.Millisecond}
	viewer, line := joinBehind(w, "viewer", token.Audience, roomy)
	viewer.Watch("red", "camera", rig.Small)
	viewer.Await(video + "?.framesDecoded > 120")
	viewer.Expect("video/"+codec, video+".codec")
	keyframes := rig.Eval[int](viewer, video+".keyFramesDecoded")
	// A busy browser skips frames as it catches up. The least of several samples leaves out those that only wait.
	skipped := rig.Eval[int](viewer, undecoded)
	for range 4 {
		time.Sleep(50 * time.Millisecond)
		skipped = min(skipped, rig.Eval[int](viewer, undecoded))
	}
	if skipped >= 30 {
		found = fmt.Errorf("%d frames were not decoded before anything was thinned", skipped)
	}
	playsOn := func() {
		t.Helper()
		viewer.Await(video+".framesDecoded > %s", rig.Eval[int](viewer, video+".framesDecoded")+30)
		found = errors.Join(found, viewer.Finding(keyframes, video+".keyFramesDecoded"))
		viewer.Await(undecoded+" < %s", skipped+8)
	}
	thin := roomy
	thin.Capacity = 380 * units.Kbps
	line.SetShape(thin)
	viewer.Await(status + "?.thinned")
	playsOn()
	viewer.Await("connection().getReceivers().every((r) => r.jitterBufferTarget >= 200)")
	line.SetShape(roomy)
	viewer.Await("!" + status)
	playsOn()
	return found
}
