package interop

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/ice/v4"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
	"github.com/pion/sdp/v3"
	"github.com/pion/webrtc/v4"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// tour is the order in which a viewer asks for layers: up, down and up again.
var tour = []protocol.Layer{protocol.Low, protocol.High, protocol.Medium, protocol.Low, protocol.High}

// framesPerStop is how many frames must play at each layer of the tour.
const framesPerStop = 20

func twoRegions(t *testing.T) *relaytest.Cluster {
	return relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}, relaytest.Region{Name: "west", Relays: 2})
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func TestPionAcrossRegions(t *testing.T) {
	for _, profile := range []dtls.SRTPProtectionProfile{dtls.SRTP_AEAD_AES_128_GCM, dtls.SRTP_AES128_CM_HMAC_SHA1_80} {
		t.Run(fmt.Sprint("SRTP profile ", profile), func(t *testing.T) {
			t.Parallel()
			cluster := twoRegions(t)
			source := publishFromPion(t, cluster, newPeer(t, profile))

			viewer := newPeer(t, profile)
			must(viewer.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly}))
			packets := make(chan *rtp.Packet, 10000)
			viewer.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
				for packet, _, err := track.ReadRTP(); err == nil; packet, _, err = track.ReadRTP() {
					packets <- packet
				}
			})
			signal := cluster.Dial("west-1")
			join(signal, viewer, protocol.Message{Token: cluster.Token("viewer", token.Audience)})

			player := player{t: t, source: source}
			for i, layer := range tour {
				signal.Must(protocol.Message{Type: protocol.SetView, View: &protocol.View{
					Version: uint64(i + 1), Stage: &protocol.Tile{Source: source, Layer: layer},
				}})
				timeout := time.After(relaytest.Patience)
				for player.layer != layer || player.frames < framesPerStop {
					select {
					case packet := <-packets:
						player.take(packet)
					case <-timeout:
						t.Fatalf("asked for %v, and have %d frames of %v", layer, player.frames, player.layer)
					}
				}
			}
		})
	}
}

// newPeer has pion's default codecs and interceptors, and stays on loopback.
func newPeer(t *testing.T, profile dtls.SRTPProtectionProfile) *webrtc.PeerConnection {
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4})
	settings.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	settings.SetSRTPProtectionProfiles(profile)
	// On loopback a start-up probe overflows the usual buffer, and the player takes the line to lose nothing.
	socket := must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	t.Cleanup(func() { _ = socket.Close() })
	check(socket.SetReadBuffer(4 << 20))
	settings.SetICEUDPMux(webrtc.NewICEUDPMux(nil, socket))
	peer := must(webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{}))
	t.Cleanup(func() { _ = peer.Close() })
	return peer
}

func join(signal *relaytest.Signal, peer *webrtc.PeerConnection, request protocol.Message) protocol.Message {
	offer := must(peer.CreateOffer(nil))
	check(peer.SetLocalDescription(offer))
	request.Type, request.Offer = protocol.Join, offer.SDP
	signal.Must(request)
	answer := signal.Expect(protocol.Answer)
	check(peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer.SDP}))
	return answer
}

func publishFromPion(t *testing.T, cluster *relaytest.Cluster, peer *webrtc.PeerConnection) protocol.SourceID {
	var tracks []*webrtc.TrackLocalStaticRTP
	for _, rid := range []string{"q", "h", "f"} {
		codec := webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeVP8}
		tracks = append(tracks, must(webrtc.NewTrackLocalStaticRTP(codec, "camera", "speaker", webrtc.WithRTPStreamID(rid))))
	}
	sender := must(peer.AddTransceiverFromTrack(tracks[0], webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly})).Sender()
	for _, track := range tracks[1:] {
		check(sender.AddEncoding(track))
	}
	answer := join(cluster.Dial("east-1"), peer, protocol.Message{
		Token: cluster.Token("speaker", token.Speaker), Publish: []protocol.Publication{{MID: "0", Kind: protocol.Camera}},
	})
	for layer, track := range tracks {
		go film(t.Context(), sender, track, protocol.Layer(layer))
	}
	return answer.Publish[0].Source
}

// A test frame has a VP8 header, its layer, its number, and filler.
const (
	vp8HeaderSize = 10
	frameInterval = 33 * time.Millisecond
)

func testFrame(layer protocol.Layer, number uint32, key bool) []byte {
	frame := []byte{0x11, 0, 0, 0x9d, 0x01, 0x2a, 160, 0, 90, 0, byte(layer)}
	if key {
		frame[0] = 0x10
	}
	return append(binary.BigEndian.AppendUint32(frame, number), slices.Repeat([]byte{byte(number)}, 600+2500*int(layer))...)
}

// film sends one layer. It makes a keyframe first, and then only when asked.
func film(ctx context.Context, sender *webrtc.RTPSender, track *webrtc.TrackLocalStaticRTP, layer protocol.Layer) {
	var asked atomic.Bool
	go func() {
		for reports, _, err := sender.ReadSimulcastRTCP(track.RID()); err == nil; reports, _, err = sender.ReadSimulcastRTCP(track.RID()) {
			for _, report := range reports {
				if _, ok := report.(*rtcp.PictureLossIndication); ok {
					asked.Store(true)
				}
			}
		}
	}()
	tags := map[string]string{sdp.SDESMidURI: "0", sdp.SDESRTPStreamIDURI: track.RID()}
	extensions := sender.GetParameters().HeaderExtensions
	// The sequence numbers wrap early in the test.
	packetizer := rtp.NewPacketizer(1160, 0, 0, &codecs.VP8Payloader{EnablePictureID: true}, rtp.NewFixedSequencer(65480), 90000)
	for number := uint32(0); ctx.Err() == nil; number++ {
		for _, packet := range packetizer.Packetize(testFrame(layer, number, asked.Swap(false) || number == 0), 2970) {
			for _, extension := range extensions {
				if tag, ok := tags[extension.URI]; ok {
					check(packet.SetExtension(uint8(extension.ID), []byte(tag)))
				}
			}
			_ = track.WriteRTP(packet)
		}
		time.Sleep(frameInterval)
	}
}

// player checks what a decoder needs: whole frames in unbroken chains, on continuous counters.
type player struct {
	t      *testing.T
	source protocol.SourceID
	layer  protocol.Layer
	frames int // since the layer changed

	started          bool
	seq, picture     uint16
	timestamp, count uint32
	frame            []byte
}

func (p *player) take(packet *rtp.Packet) {
	if p.started && int16(packet.SequenceNumber-p.seq) <= 0 {
		return // a repair or a probe
	}
	if p.started && packet.SequenceNumber != p.seq+1 {
		p.t.Fatalf("sequence number %d follows %d", packet.SequenceNumber, p.seq)
	}
	p.started, p.seq = true, packet.SequenceNumber
	if len(packet.Payload) == 0 {
		return
	}
	if !slices.Equal(packet.CSRC, []uint32{uint32(p.source)}) {
		p.t.Fatalf("CSRCs %v, and the source is %d", packet.CSRC, p.source)
	}
	var vp8 codecs.VP8Packet
	p.frame = append(p.frame, must(vp8.Unmarshal(packet.Payload))...)
	if !packet.Marker {
		return
	}
	key, layer, number := p.frame[0]&1 == 0, protocol.Layer(p.frame[vp8HeaderSize]), binary.BigEndian.Uint32(p.frame[vp8HeaderSize+1:])
	switch {
	case layer > protocol.High || !slices.Equal(p.frame, testFrame(layer, number, key)):
		p.t.Fatalf("frame %d of %v is damaged", number, layer)
	case !key && (p.frames == 0 || layer != p.layer || number != p.count+1):
		p.t.Fatalf("frame %d of %v is no keyframe, and follows frame %d of %v", number, layer, p.count, p.layer)
	case p.frames > 0 && (vp8.PictureID != (p.picture+1)&0x7fff || int32(packet.Timestamp-p.timestamp) <= 0):
		p.t.Fatalf("picture %d at %d follows picture %d at %d", vp8.PictureID, packet.Timestamp, p.picture, p.timestamp)
	case layer != p.layer:
		p.frames = 0
	}
	p.frames++
	p.layer, p.count, p.picture, p.timestamp, p.frame = layer, number, vp8.PictureID, packet.Timestamp, nil
}
