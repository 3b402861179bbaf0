package browsertest

import (
	"testing"

	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/signal/token"
)

// The relay must read the sender's in the two-byte form (RFC 8285) to tell its layers apart, and sends the viewer none.
func TestExtensionIdsAbove14StopNoPicture(t *testing.T) {
	w := rig.NewWorldOn(t, rig.StartChromium(t), rig.StartLoneRelay(t))
	red, viewer := w.Person(), w.Person()
	for _, tab := range []*rig.Tab{red, viewer} {
		tab.Do(`void (window.RTCPeerConnection = class extends RTCPeerConnection {
			setLocalDescription({ type, sdp }) {
				window.connection = this;
				return super.setLocalDescription({ type, sdp: sdp.replace(/(?<=^a=extmap:)\d+/gm, (id) => 20 + Number(id)) });
			}
		})`)
	}
	red.Do("join({relays: [%s], token: %s}).then(startCamera).then(() => tune())", w.URL("east-1"), w.Token("red", token.Speaker))
	viewer.Do("join({relays: [%s], token: %s})", w.URL("east-1"), w.Token("viewer", token.Audience))
	viewer.Watch("red", "camera", rig.Small)
	viewer.Plays("red", "red", rig.LowWidth)
	red.Expect(true, `/^a=extmap:[23]\d \S+:rtp-stream-id/m.test(connection.remoteDescription.sdp)`)
}
