package browsertest

import (
	"fmt"
	"net"
	"os"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/pion/turn/v5"

	"trunkline/internal/signal/token"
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

// onlyTURN has the browser use no way but through a TURN server.
const onlyTURN = `void (window.RTCPeerConnection = class extends RTCPeerConnection {
	constructor(options) { super({ ...options, iceTransportPolicy: "relay" }); }
})`

func TestTheOperatorsTURNServerIsUsed(t *testing.T) {
	const secret = "a secret that only this test knows"
	w := newWorld(t, startChromium(t))
	socket := must(net.ListenPacket("udp4", "127.0.0.1:0"))(t)
	server := must(turn.NewServer(turn.ServerConfig{
		Realm: "test", AuthHandler: turn.LongTermTURNRESTAuthHandler(secret, nil),
		PacketConnConfigs: []turn.PacketConnConfig{{
			PacketConn: socket, RelayAddressGenerator: &turn.RelayAddressGeneratorStatic{RelayAddress: net.IPv4(127, 0, 0, 1), Address: "127.0.0.1"},
		}},
	}))(t)
	t.Cleanup(func() { _ = server.Close() })
	t.Setenv("TURN_SECRET", secret)
	text := fmt.Appendf(must(os.ReadFile(w.fleet.ClusterFile()))(t), "ice_servers: [{urls: ['turn:%s'], secret_env: TURN_SECRET}]\n", socket.LocalAddr())
	if err := os.WriteFile(w.fleet.ClusterFile(), text, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, relay := range w.fleet.Relays { // every one, since the client may choose any
		relay.Kill()
		w.restart(relay.Name)
	}

	w.speaker("red", "east-1")
	viewer := w.person()
	viewer.do(onlyTURN)
	viewer.do("join({relays: [%s], token: %s})", w.url("west-1"), w.token("viewer", token.Audience))
	viewer.watch("red", "camera", small)
	viewer.plays("red", "red", lowWidth)
}

func TestAJoinFailsVisiblyWhereAllMediaIsBlocked(t *testing.T) {
	t.Parallel()
	w := newWorld(t, startBrowser(t))
	p := w.person()
	p.do(onlyTURN)
	p.expect("media_blocked", "join({relays: [%s], token: %s}).catch((error) => error.reason)", w.url("east-1"), w.token("viewer", token.Audience))
}
