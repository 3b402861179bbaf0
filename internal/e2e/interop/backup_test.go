package interop

import (
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/webrtc/v4"
	"github.com/pion/webrtc/v4/pkg/media"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestMain(m *testing.M) {
	relaytest.RunIfChild()
	m.Run()
}

// The cascade's tests hold the deadlines, on virtual time. This one shows that no session had to time out.
func TestABackupEncoderTakesTheStage(t *testing.T) {
	needFFmpeg(t)
	for _, fault := range []string{"kill", "drain"} {
		t.Run(fault, func(t *testing.T) {
			cluster := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}, relaytest.Region{Name: "west", Relays: 1})
			var strike func()
			if fault == "kill" {
				strike = cluster.Spawn("east-1").Kill
			} else {
				cluster.Restart("east-1")
				home := cluster.Relays["east-1"]
				strike = func() { go home.Drain() }
			}
			for _, name := range []string{"east-2", "east-3", "west-1"} {
				cluster.Restart(name)
			}
			relaytest.Await(t, "a relay to be ready", cluster.Relays["west-1"].Ready)
			var onStage atomic.Uint32
			viewer := must(relaytest.Join(t.Context(), client.Config{
				Relays: []string{cluster.HTTP("west-1")}, Token: cluster.Token("viewer", token.Audience),
				View:    &protocol.View{Stage: &protocol.Tile{Layer: protocol.High}},
				OnFrame: func(frame client.Frame) { onStage.Store(uint32(frame.Source)) },
			}))
			t.Cleanup(viewer.Close)
			startFFmpeg(t, cluster, "east-1", "studio", 320)
			relaytest.Await(t, "the studio to be on stage", func() bool { return onStage.Load() != 0 })
			studio := onStage.Load()
			startFFmpeg(t, cluster, "east-2", "backup", 320)
			relaytest.Await(t, "both encoders' sources", func() bool { return len(viewer.Sources()) == 4 })
			time.Sleep(2*time.Second + rand.N(time.Second)) // to any phase of its keyframes

			began := time.Now()
			strike()
			relaytest.Await(t, "the backup to be on stage", func() bool { return onStage.Load() != studio })
			t.Logf("the backup was on stage after %v", time.Since(began).Round(time.Millisecond))
			if !slices.ContainsFunc(viewer.Sources(), func(s protocol.Source) bool { return uint32(s.ID) == studio }) {
				t.Error("the backup waited until the studio's session had ended")
			}
		})
	}
}

func TestAnEndedWHIPSessionTellsItsEncoder(t *testing.T) {
	cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
	host := must(relaytest.Join(t.Context(), client.Config{Relays: []string{cluster.HTTP("east-1")}, Token: cluster.Token("host", token.Host)}))
	t.Cleanup(host.Close)
	encoder := newPeer(t, dtls.SRTP_AEAD_AES_128_GCM)
	track := must(webrtc.NewTrackLocalStaticSample(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeVP8}, "video", "studio"))
	must(encoder.AddTransceiverFromTrack(track, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly}))
	offer := must(encoder.CreateOffer(nil))
	check(encoder.SetLocalDescription(offer))
	request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.HTTP("east-1")+"/whip/"+relaytest.Meeting, strings.NewReader(offer.SDP)))
	request.Header = http.Header{"Content-Type": {"application/sdp"}, "Authorization": {"Bearer " + cluster.Token("studio", token.Speaker)}}
	response, err := http.DefaultClient.Do(request)
	check(err)
	defer response.Body.Close()
	check(encoder.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: string(must(io.ReadAll(response.Body)))}))
	relaytest.Await(t, "the encoder to have the floor", func() bool {
		check(track.WriteSample(media.Sample{Data: make([]byte, 20), Duration: 10 * time.Millisecond}))
		return host.Floor() != 0
	})

	check(host.Remove(t.Context(), "studio"))
	// Without a close_notify, pion's consent would lapse and the state be "failed".
	relaytest.Await(t, "the encoder to close", func() bool { return encoder.ConnectionState() == webrtc.PeerConnectionStateClosed })
}
