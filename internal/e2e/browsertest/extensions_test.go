package browsertest

import (
	"sync/atomic"
	"testing"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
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

func TestTheGoClientGetsTheColourSpaceOfACanvas(t *testing.T) {
	w := rig.NewWorldOn(t, rig.StartChromium(t), rig.StartLoneRelay(t))
	w.Speaker("green", "east-1")
	var stated atomic.Bool
	viewer := rig.Must(relaytest.Join(t.Context(), client.Config{
		Relays: []string{w.URL("east-1")}, Token: w.Token("viewer", token.Audience),
		OnFrame: func(f client.Frame) { stated.CompareAndSwap(false, f.Key && f.Colour != protocol.ColourSpace{}) },
	}))(t)
	defer viewer.Close()
	relaytest.Await(t, "the camera", func() bool { return len(viewer.Sources()) > 0 })
	if err := viewer.SetView(t.Context(), protocol.View{Stage: &protocol.Tile{Source: viewer.Sources()[0].ID}}); err != nil {
		t.Fatal(err)
	}
	relaytest.Await(t, "a keyframe with a colour space", stated.Load)
}
