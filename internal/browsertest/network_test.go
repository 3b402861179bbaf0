package browsertest

import (
	"testing"

	"github.com/chromedp/chromedp"

	"trunkline/internal/token"
)

// transport is how media travels, by the browser's own account.
const transport = `await meeting.stats().then((all) => {
	const { selectedCandidatePairId } = [...all.values()].find((s) => s.type === "transport");
	return all.get(all.get(selectedCandidatePairId).remoteCandidateId).protocol;
})`

func TestAMeetingWorksWhereUDPIsBlocked(t *testing.T) {
	const noUDP = "disable_non_proxied_udp" // the policy by which offices turn it off
	w := newWorld(t, startChromium(t, chromedp.Flag("webrtc-ip-handling-policy", noUDP), chromedp.Flag("force-webrtc-ip-handling-policy", noUDP)))
	red, viewer := w.speaker("red", "east-1"), w.join("viewer", token.Audience, "west-1")
	viewer.watch("red", "camera", large)
	viewer.plays("red", "red", highWidth)
	red.expect("tcp", transport)
	viewer.expect("tcp", transport)

	w.process("west-1").Kill()
	viewer.await("meeting.state === 'connected' && meeting.relay.name !== 'west-1'")
	viewer.plays("red", "red", highWidth)
}

func TestAJoinFailsVisiblyWhereAllMediaIsBlocked(t *testing.T) {
	w := newWorld(t, startBrowser(t))
	p := w.person()
	p.do(`void (window.RTCPeerConnection = class extends RTCPeerConnection {
		constructor(options) { super({ ...options, iceTransportPolicy: "relay" }); }
	})`)
	p.expect("media_blocked", "join({relays: [%s], token: %s}).catch((error) => error.reason)", w.url("east-1"), w.token("viewer", token.Audience))
}
