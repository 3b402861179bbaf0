package pagetest

import (
	"testing"

	"trunkline/internal/auth/token"
)

// clip stands in for a shared tab. It has a tone on the left, and none on the right.
const clip = `void (navigator.mediaDevices.getDisplayMedia = async (wishes) => {
	const context = new AudioContext(), tone = new OscillatorNode(context), out = context.createMediaStreamDestination();
	tone.connect(new GainNode(context, { gain: 0.3 })).connect(new StereoPannerNode(context, { pan: -1 })).connect(out);
	tone.start();
	const picture = await navigator.mediaDevices.getUserMedia({ video: { width: 320, height: 180 } });
	return new MediaStream([...(wishes.audio ? out.stream.getTracks() : []), ...picture.getTracks()]);
})`

// ears has peaks() give the loudest sample on the left and on the right, of all voices that the page later plays.
const ears = `(() => {
	const context = new AudioContext(), { play } = HTMLMediaElement.prototype;
	const splitter = new ChannelSplitterNode(context), sides = [0, 1].map((side) => splitter.connect(new AnalyserNode(context), side));
	HTMLAudioElement.prototype.play = function () {
		if (this.srcObject && this.heard?.mediaStream !== this.srcObject) (this.heard = context.createMediaStreamSource(this.srcObject)).connect(splitter);
		return play.call(this);
	};
	const samples = new Float32Array(2048);
	window.peaks = () => sides.map((side) => (side.getFloatTimeDomainData(samples), Math.max(...samples)));
})()`

func TestASharedScreenIsHeardInStereo(t *testing.T) {
	t.Parallel()
	open, c := startChromium(t), startRelays(t, "regions: {east: 3}")
	ada := c.attend(open, "Ada", token.Speaker, "east-1")
	hana := open.page(c.invitation("Hana", token.Host, "east-2"))
	hana.Do(ears)
	hana.press("Turn camera off")
	hana.press("Mute")
	hana.enter().press("Host controls")
	const onTheLeft, silent = "(([left, right]) => left > 0.2 && right < 0.02)(peaks())", "peaks()[0] < 0.02"
	ada.Do(clip)
	ada.press("Share your screen")
	hana.Await(onTheLeft)
	hana.lists("Ada: On stage, microphone off", "Hana: Host, microphone off")
	hana.press("Mute: Ada")
	hana.Await(silent + " && " + pageMeeting + ".sources.size === 1")
	hana.press("Allow to unmute: Ada")
	hana.Await(onTheLeft)
	c.asItsRelayDies(ada)
	hana.stageMoves("Ada’s screen")
	hana.Await(onTheLeft)
	hana.press("Stop screen sharing: Ada")
	hana.Await(silent + " && " + pageMeeting + ".sources.size === 0")
}
