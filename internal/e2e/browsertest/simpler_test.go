package browsertest

import (
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

func TestPicturesKeepTheirSourceWithNoFrameCallbackOrVideoFrame(t *testing.T) {
	t.Parallel()
	w := rig.NewWorldOn(t, rig.StartBrowser(t), rig.StartLoneRelay(t))
	speakers := map[string]*rig.Tab{"red": w.Speaker("red", "east-1"), "green": w.Speaker("green", "east-1")}
	viewer := w.Person()
	viewer.Do("(delete window.VideoFrame, delete HTMLVideoElement.prototype.requestVideoFrameCallback)")
	viewer.Do("join({relays: [%s], token: %s, slots: 1})", w.URL("east-1"), w.Token("viewer", token.Audience))
	viewer.Do("watch('stage', %s)", rig.Small)
	for range 5 {
		for _, colour := range []string{"red", "green"} {
			speakers[colour].Do("meeting.takeFloor()")
			viewer.Plays("stage", colour, 0)
		}
	}
}

func TestTheLibraryPlaysStereoAndSendsMono(t *testing.T) {
	t.Parallel()
	w := rig.NewWorldOn(t, rig.StartChromium(t), rig.StartLoneRelay(t))
	listener, encoder := w.Join("listener", token.Speaker, "east-1"), w.Person()
	listener.Expect([]bool{false, false, false, true}, // camera, screen, microphone, and the screen's sound
		"connection().remoteDescription.sdp.split(/^m=/m).filter((section) => section.includes('a=recvonly')).map((section) => /[ ;]stereo=1/.test(section))")
	encoder.Do(`(({ setRemoteDescription: set }) => void (RTCPeerConnection.prototype.setRemoteDescription = function ({ type, sdp }) {
		return set.call(this, { type, sdp: sdp.replaceAll("useinbandfec=1", "$&;stereo=1") });
	}))(RTCPeerConnection.prototype)`)
	encoder.Do(`join({relays: [%s], token: %s}).then(() => {
		const context = new AudioContext(), out = context.createMediaStreamDestination(), tone = new OscillatorNode(context);
		tone.connect(new GainNode(context, { gain: 0.3 })).connect(new StereoPannerNode(context, { pan: -1 })).connect(out);
		tone.start();
		return meeting.publish("microphone", out.stream.getTracks()[0]);
	})`, w.URL("east-1"), w.Token("encoder", token.Speaker))
	listener.Do(`(() => {
		const context = new AudioContext(), splitter = context.createChannelSplitter(2), samples = new Float32Array(2048);
		const meters = [0, 1].map((channel) => splitter.connect(context.createAnalyser(), channel));
		for (const { track } of connection().getReceivers()) if (track.kind === "audio") context.createMediaStreamSource(new MediaStream([track])).connect(splitter);
		window.peaks = () => meters.map((meter) => (meter.getFloatTimeDomainData(samples), Math.max(...samples)));
	})()`)
	listener.Describe = "peaks()"
	listener.Await("(([left, right]) => left > 0.2 && right < left / 10)(peaks())")
}
