package browsertest

import (
	"fmt"
	"net"
	"os"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/pion/turn/v5"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

// transport is how media travels, by the browser's own account.
const transport = `await meeting.stats().then((all) => {
	const { selectedCandidatePairId } = [...all.values()].find((s) => s.type === "transport");
	return all.get(all.get(selectedCandidatePairId).remoteCandidateId).protocol;
})`

func TestAMeetingWorksWhereUDPIsBlocked(t *testing.T) {
	t.Parallel()
	const noUDP = "disable_non_proxied_udp" // the policy by which offices turn it off
	w := rig.NewWorld(t, rig.StartChromium(t, chromedp.Flag("webrtc-ip-handling-policy", noUDP), chromedp.Flag("force-webrtc-ip-handling-policy", noUDP)))
	red, viewer := w.Speaker("red", "east-1"), w.Join("viewer", token.Audience, "west-1")
	viewer.Watch("red", "camera", rig.Large)
	viewer.Plays("red", "red", rig.HighWidth)
	red.Expect("tcp", transport)
	viewer.Expect("tcp", transport)

	w.Process("west-1").Kill()
	viewer.Await("meeting.state === 'connected' && meeting.relay.name !== 'west-1'")
	viewer.Plays("red", "red", rig.HighWidth)
}

// onlyTURN has the browser use no way but through a TURN server.
const onlyTURN = `void (window.RTCPeerConnection = class extends RTCPeerConnection {
	constructor(options) { super({ ...options, iceTransportPolicy: "relay" }); }
})`

// startTURN gives a cluster a TURN server, which clients reach over "udp" or "tcp".
func startTURN(w *rig.World, over string) {
	const secret = "a secret that only this test knows"
	t, relayed := w.T, &turn.RelayAddressGeneratorStatic{RelayAddress: net.IPv4(127, 0, 0, 1), Address: "127.0.0.1"}
	config := turn.ServerConfig{Realm: "test", AuthHandler: turn.LongTermTURNRESTAuthHandler(secret, nil)}
	var address net.Addr
	if over == "tcp" {
		listener := rig.Must(net.Listen("tcp4", "127.0.0.1:0"))(t)
		address, config.ListenerConfigs = listener.Addr(), []turn.ListenerConfig{{Listener: listener, RelayAddressGenerator: relayed}}
	} else {
		socket := rig.Must(net.ListenPacket("udp4", "127.0.0.1:0"))(t)
		address, config.PacketConnConfigs = socket.LocalAddr(), []turn.PacketConnConfig{{PacketConn: socket, RelayAddressGenerator: relayed}}
	}
	server := rig.Must(turn.NewServer(config))(t)
	t.Cleanup(func() { _ = server.Close() })
	t.Setenv("TURN_SECRET", secret)
	text := fmt.Appendf(rig.Must(os.ReadFile(w.Fleet.ClusterFile()))(t), "ice_servers: [{urls: ['turn:%s?transport=%s'], secret_env: TURN_SECRET}]\n", address, over)
	if err := os.WriteFile(w.Fleet.ClusterFile(), text, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, relay := range w.Fleet.Relays { // every one, since the client may choose any
		relay.Kill()
		restart(w.Cluster, relay.Name)
	}
}

func TestTheOperatorsTURNServerIsUsed(t *testing.T) {
	w := rig.NewWorld(t, rig.StartChromium(t))
	startTURN(w, "udp")
	w.Speaker("red", "east-1")
	viewer := w.Person()
	viewer.Do(onlyTURN)
	viewer.Do("join({relays: [%s], token: %s})", w.URL("west-1"), w.Token("viewer", token.Audience))
	viewer.Watch("red", "camera", rig.Small)
	viewer.Plays("red", "red", rig.LowWidth)
}

func TestAJoinFailsVisiblyWhereAllMediaIsBlocked(t *testing.T) {
	t.Parallel()
	w := rig.NewWorld(t, rig.StartBrowser(t))
	p := w.Person()
	p.Do(onlyTURN)
	p.Expect("media_blocked", "join({relays: [%s], token: %s}).catch((error) => error.reason)", w.URL("east-1"), w.Token("viewer", token.Audience))
}
