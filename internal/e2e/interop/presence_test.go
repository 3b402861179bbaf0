package interop

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/pion/ice/v4"
	"github.com/pion/webrtc/v4"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

// quietGuest is a WHIP or WHEP client that sends no media and, as libnice by default, no checks once it is connected.
type quietGuest struct {
	peer            *webrtc.PeerConnection
	socket          net.PacketConn
	session, signed string
}

func newQuietGuest(t *testing.T, c *relaytest.Cluster, endpoint, subject string) *quietGuest {
	g := &quietGuest{socket: must(net.ListenPacket("udp4", "127.0.0.1:0")), signed: c.TokenFor(subject, subject, token.Speaker)}
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.SetICEUDPMux(webrtc.NewICEUDPMux(nil, g.socket))
	settings.SetICETimeouts(time.Hour, time.Hour, 0)
	g.peer = must(webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{}))
	t.Cleanup(func() { _, _ = g.peer.Close(), g.socket.Close() })
	must(g.peer.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo))
	offer := must(g.peer.CreateOffer(nil))
	check(g.peer.SetLocalDescription(offer))
	_, session, answer := g.ask(http.MethodPost, c.HTTP("east-1")+"/"+endpoint+"/"+subject, "application/sdp", offer.SDP)
	g.session = session
	check(g.peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer}))
	relaytest.Await(t, "a connection", func() bool { return g.peer.ConnectionState() == webrtc.PeerConnectionStateConnected })
	return g
}

func (g *quietGuest) ask(method, url, kind, body string) (status int, location, text string) {
	request := must(http.NewRequest(method, url, strings.NewReader(body)))
	request.Header = http.Header{"Content-Type": {kind}, "Authorization": {"Bearer " + g.signed}}
	response, err := http.DefaultClient.Do(request)
	check(err)
	defer response.Body.Close()
	return response.StatusCode, response.Header.Get("Location"), string(must(io.ReadAll(response.Body)))
}

func (g *quietGuest) ended() bool {
	status, _, _ := g.ask(http.MethodPatch, g.session, "application/trickle-ice-sdpfrag", "a=end-of-candidates")
	return status == http.StatusNotFound
}

// The guests that vanish come later than the quiet ones, and earlier than those that close. So the order of their ends tells all.
func TestAGuestLastsWhileItAnswersAndEndsWhenItCloses(t *testing.T) {
	t.Parallel()
	c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
	for _, endpoint := range []string{"whip", "whep"} {
		t.Run(endpoint, func(t *testing.T) {
			t.Parallel()
			quiet := newQuietGuest(t, c, endpoint, endpoint+"-quiet")
			time.Sleep(time.Second)
			vanished := newQuietGuest(t, c, endpoint, endpoint+"-vanished")
			check(vanished.socket.Close())
			time.Sleep(time.Second)
			closed := newQuietGuest(t, c, endpoint, endpoint+"-closed")
			check(closed.peer.Close())
			relaytest.Await(t, "the end of the guest that closed", closed.ended)
			if status, _, _ := closed.ask(http.MethodDelete, closed.session, "", ""); status != http.StatusOK {
				t.Errorf("a DELETE after the close got %d", status)
			}
			if vanished.ended() {
				t.Error("a close took as long as a silence")
			}
			relaytest.Await(t, "the end of the guest that vanished", vanished.ended)
			if quiet.ended() {
				t.Error("the quiet guest was ended")
			}
		})
	}
}
