package pagetest

import (
	"testing"

	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
)

// withoutExtras takes away all that the page can do without.
const withoutExtras = `{
	for (const name of ["VideoFrame", "CompressionStream", "DecompressionStream", "AudioContext"]) delete window[name];
	for (const name of ["localStorage", "sessionStorage"]) Object.defineProperty(window, name, { get() { throw new DOMException("", "SecurityError"); } });
	for (const [type, name] of [
		[HTMLVideoElement, "requestVideoFrameCallback"], [HTMLVideoElement, "cancelVideoFrameCallback"], [HTMLMediaElement, "setSinkId"],
		[RTCRtpTransceiver, "setCodecPreferences"], [RTCRtpReceiver, "getSynchronizationSources"], [RTCRtpReceiver, "jitterBufferTarget"],
		[Navigator, "serviceWorker"], [Navigator, "permissions"], [MediaDevices, "getDisplayMedia"], [Document, "fullscreenEnabled"], [Element, "requestFullscreen"],
	]) delete type.prototype[name];
}`

func TestABrowserThatLacksSomethingPlaysBySimplerMeans(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	ada := open.prepared(c.invitation("Ada", token.Speaker, "east-1"), withoutExtras).enter()
	bo := open.prepared(c.invitation("Bo", token.Speaker, "east-1"), "delete window.VideoFrame").enter()
	gil := open.prepared(c.invitation("Gil", token.Speaker, "east-1"), "delete Navigator.prototype.mediaDevices")
	gil.Await("says('Your browser does not let any page use the camera and the microphone')")
	ada.stageMoves("Bo")
	bo.stageMoves("Ada")
	ada.Await(soundReceived)
	ada.Expect(false, "Boolean(button('Share your screen'))")
	ada.press("Full screen")
	ada.Expect(true, "visible('#stage')[0].clientWidth === innerWidth")
	gil.enter().Await("picture('#stage .tile')")
}

func TestABrowserThatCannotPlayIsToldWhatItLacks(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	for script, lack := range map[string]string{
		"delete window.RTCPeerConnection; delete window.RTCRtpReceiver": "WebRTC",
		"delete RTCRtpReceiver.prototype.getContributingSources":        "getContributingSources",
		"RTCRtpReceiver.getCapabilities = () => ({ codecs: [] })":       "VP8 or H.264",
		"delete Array.prototype.toSorted":                               "toSorted",
	} {
		p := open.blank("delete window.VideoDecoder;" + script) // or it would play over HTTPS
		p.Act(chromedp.Navigate(c.invitation("Gil", token.Audience, "east-1")))
		p.Await("says('This browser cannot join') && says(%s)", lack)
	}
}

func TestABrowserThatPlaysNothingUnaskedNeedsOneClick(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startLoneRelay(t)
	const onlyInAClick = `{
		const { play } = HTMLMediaElement.prototype;
		HTMLMediaElement.prototype.play = function () { return window.event?.type === "click" ? play.call(this) : Promise.reject(new DOMException("", "NotAllowedError")); };
	}`
	open.page(c.invitation("Ada", token.Speaker, "east-1")).enter()
	gil := open.prepared(c.invitation("Gil", token.Audience, "east-1"), onlyInAClick).enter()
	gil.press("Turn on the meeting’s sound")
	gil.stageMoves("Ada")
	gil.Await("!says('Turn on the meeting')")
}
