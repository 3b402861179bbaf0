package browsertest

import (
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

// turnedCamera publishes a blue picture whose top left quarter is red, to be shown turned by window.rotation.
const turnedCamera = `(() => {
	const canvas = new OffscreenCanvas(320, 180), pen = canvas.getContext('2d');
	const track = new MediaStreamTrackGenerator({kind: 'video'}), writer = track.writable.getWriter();
	setInterval(() => {
		for (const [colour, share] of [['blue', 1], ['red', 0.5]]) { pen.fillStyle = colour; pen.fillRect(0, 0, 320 * share, 180 * share); }
		writer.write(new VideoFrame(canvas, {timestamp: performance.now() * 1000, rotation: window.rotation ?? 0}));
	}, 50);
	return meeting.publish('camera', track);
})()`

// likeFirefox takes the video orientation extension from a page.
const likeFirefox = `(() => {
	const {getCapabilities} = RTCRtpReceiver, {setRemoteDescription} = RTCPeerConnection.prototype;
	RTCRtpReceiver.getCapabilities = (kind) => ({...getCapabilities(kind), headerExtensions: []});
	RTCPeerConnection.prototype.setRemoteDescription = function ({type, sdp}) {
		return setRemoteDescription.call(this, {type, sdp: sdp.replace(/a=extmap:.*video-orientation\r\n/g, '')});
	};
})()`

// redCorners lists them clockwise from the top left, and then says whether the picture is tall.
const redCorners = `((c) => [[1, 1], [3, 1], [3, 3], [1, 3]].map(([x, y]) => +(c.getContext('2d').getImageData(x * c.width / 4, y * c.height / 4, 1, 1).data[0] > 128)).join('')
	+ (c.height > c.width))(document.querySelector('canvas'))`

func TestATurnedPictureIsUprightWithAndWithoutTheExtension(t *testing.T) {
	t.Parallel()
	if *rig.Firefox != "" {
		t.Skip("skipped: it cannot make such a track")
	}
	w := rig.NewWorld(t, rig.StartChromium(t))
	sender, with, without := w.Join("red", token.Speaker, "east-1"), w.Join("with", token.Audience, "west-1"), w.Person()
	without.Do(likeFirefox)
	without.Do("join({relays: [%s], token: %s})", w.URL("west-1"), w.Token("without", token.Audience))
	sender.Do(turnedCamera)
	for _, viewer := range []*rig.Tab{with, without} {
		viewer.Watch("red", "camera", rig.Small)
	}
	for _, turn := range []struct {
		degrees int
		want    string
	}{{90, "0100true"}, {180, "0010false"}, {0, "1000false"}} {
		sender.Do("void (window.rotation = %s)", turn.degrees)
		with.Await(redCorners + " === '" + turn.want + "'")
		without.Await(redCorners + " === '" + turn.want + "'")
	}
}
