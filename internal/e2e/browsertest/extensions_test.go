package browsertest

import (
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

// The relay must read the two-byte form (RFC 8285) to tell the layers apart, and to pass the colour space on.
func TestASenderWithExtensionIdsAbove14IsSeen(t *testing.T) {
	w := rig.NewWorldOn(t, rig.StartChromium(t), rig.StartLoneRelay(t))
	red := w.Person()
	red.Do(`void (window.RTCPeerConnection = class extends RTCPeerConnection {
		setLocalDescription({ type, sdp }) {
			window.connection = this;
			return super.setLocalDescription({ type, sdp: sdp.replace(/(?<=^a=extmap:)\d+/gm, (id) => 20 + Number(id)) });
		}
	})`)
	red.Do("join({relays: [%s], token: %s}).then(startCamera).then(() => tune())", w.URL("east-1"), w.Token("red", token.Speaker))
	viewer := w.Join("viewer", token.Audience, "east-1")
	viewer.Watch("red", "camera", rig.Small)
	viewer.Plays("red", "red", rig.LowWidth)
	red.Expect(true, `/^a=extmap:[23]\d \S+:rtp-stream-id/m.test(connection.remoteDescription.sdp)`)
}
