package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/sdp/v3"
	"github.com/pion/webrtc/v4"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/synth"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const videoClock = 90000

// film is the media of scenarios/one-relay.yaml.
var film = scenario.Media{
	Layers: []units.Rate{150 * units.Kbps, 500 * units.Kbps, 1500 * units.Kbps}, FPS: []int{15, 30, 30},
	FrameVariation: 0.3, KeyframeRatio: 6,
}

var rids = [protocol.LayerCount]string{"q", "h", "f"}

// camera is a sender of three VP8 layers.
type camera struct {
	number int
	peer   *webrtc.PeerConnection
	out    *webrtc.RTPTransceiver
	layers [protocol.LayerCount]layer
}

type layer struct {
	track     *webrtc.TrackLocalStaticRTP
	keyWanted atomic.Bool
	sent      atomic.Int64 // packets, in the window
}

func (c *camera) name() string { return fmt.Sprint("camera-", c.number) }

func newCamera(r *run, number int) (c *camera, err error) {
	c = &camera{number: number}
	c.peer, err = r.newPeer(nil, 0)
	if err != nil {
		return nil, err
	}
	for i, rid := range rids {
		track, err := webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeVP8}, c.name(), c.name(), webrtc.WithRTPStreamID(rid))
		if err != nil {
			return nil, err
		}
		c.layers[i].track = track
		if i == 0 {
			c.out, err = c.peer.AddTransceiverFromTrack(track, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly})
		} else {
			err = c.out.Sender().AddEncoding(track)
		}
		if err != nil {
			return nil, err
		}
	}
	start := sync.OnceFunc(func() {
		for i := range c.layers {
			go c.listen(protocol.Layer(i), r.keyDelay)
			go c.send(r, protocol.Layer(i))
		}
	})
	c.peer.OnConnectionStateChange(func(state webrtc.PeerConnectionState) {
		if state == webrtc.PeerConnectionStateConnected {
			start()
		}
	})
	return c, nil
}

// listen notes the keyframe requests for one layer, each after a delay. An answer that came at once would trip
// LiveKit's throttle on requests, and cost it a second at each switch.
func (c *camera) listen(level protocol.Layer, delay time.Duration) {
	ssrc := uint32(c.out.Sender().GetParameters().Encodings[level].SSRC)
	for {
		reports, _, err := c.out.Sender().ReadSimulcastRTCP(rids[level])
		if err != nil {
			return
		}
		for _, report := range reports {
			switch report.(type) {
			case *rtcp.PictureLossIndication, *rtcp.FullIntraRequest:
				if slices.Contains(report.DestinationSSRC(), ssrc) {
					time.AfterFunc(delay, func() { c.layers[level].keyWanted.Store(true) })
				}
			}
		}
	}
}

// send films one layer. The cameras' clocks are spread evenly over a frame of the lowest.
func (c *camera) send(r *run, level protocol.Layer) {
	l := &c.layers[level]
	encoder := synth.NewEncoder(film, c.number, level, rand.New(rand.NewPCG(uint64(c.number), uint64(level))))
	packet := rtp.Packet{Header: rtp.Header{Version: 2}}
	tags := map[string]string{sdp.SDESMidURI: c.out.Mid(), sdp.SDESRTPStreamIDURI: rids[level]}
	for _, extension := range c.out.Sender().GetParameters().HeaderExtensions {
		if tag, ok := tags[extension.URI]; ok {
			if err := packet.SetExtension(uint8(extension.ID), []byte(tag)); err != nil {
				r.fail(err)
			}
		}
	}
	period := time.Second / time.Duration(film.FPS[protocol.Low])
	due := time.Duration(mono.Now()).Truncate(period) + 2*period + period*time.Duration(c.number)/time.Duration(r.senders)
	for ; r.ctx.Err() == nil; due += encoder.Interval() {
		time.Sleep(due - time.Duration(mono.Now()))
		if l.keyWanted.Swap(false) {
			encoder.RequestKeyframe()
		}
		now := mono.Now()
		payloads := encoder.Encode(0, now).Payloads
		if r.inWindow(now) {
			l.sent.Add(int64(len(payloads)))
		}
		packet.Timestamp = uint32(due.Microseconds() * videoClock / 1e6)
		for i, payload := range payloads {
			packet.SequenceNumber++
			packet.Marker, packet.Payload = i == len(payloads)-1, payload
			if err := l.track.WriteRTP(&packet); err != nil {
				r.fail(err)
			}
		}
	}
}
