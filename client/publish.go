package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"trunkline/internal/base/media"
	"trunkline/internal/clientcore"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// maxPayload keeps a packet within 1,200 bytes, with its header and extensions.
const maxPayload = 1172

// packetizer cuts one layer's frames into RTP payloads.
type packetizer struct {
	payloader     rtp.Payloader
	timestampBase uint32
	// framer, for H.264, opens each keyframe with the parameter sets, which a new relay has never had.
	framer *codec.Framer
}

func newPacketizers(tracks []clientcore.Track) map[protocol.Kind][]packetizer {
	all := map[protocol.Kind][]packetizer{}
	for _, track := range tracks {
		base := rand.Uint32()
		for range min(track.Layers, protocol.LayerCount) {
			layer := packetizer{payloader: &codecs.VP8Payloader{EnablePictureID: true}, timestampBase: base}
			if track.Codec == media.H264 {
				layer.payloader, layer.framer = &codecs.H264Payloader{DisableStapA: true}, new(codec.Framer)
			}
			all[track.Kind] = append(all[track.Kind], layer)
		}
	}
	return all
}

// cut returns the payloads of a frame. One that has only parameter sets has none.
func (p packetizer) cut(timestamp uint32, frame []byte) ([][]byte, error) {
	payloads := p.payloader.Payload(evenPayloadSize(len(frame)), frame)
	if p.framer == nil {
		return payloads, nil
	}
	for _, payload := range payloads {
		if _, ok := codec.Inspect(media.H264, payload); !ok {
			return nil, errors.New("the frame is not H.264 in Annex B form")
		}
	}
	var framed [][]byte
	for i, payload := range payloads {
		for _, piece := range p.framer.Take(nil, media.H264, payload, timestamp, i == len(payloads)-1) {
			framed = append(framed, piece.Payload)
		}
	}
	return framed, nil
}

// WriteFrame sends one encoded frame of one layer. captured counts from any start that the track's
// layers share. Frames are dropped without an error while the client changes relay, and until each
// layer's next keyframe after that: answer Config.OnKeyframeRequest.
func (c *Client) WriteFrame(kind protocol.Kind, layer protocol.Layer, captured time.Duration, frame []byte) error {
	if int(layer) >= len(c.senders[kind]) {
		return fmt.Errorf("this client has no %s track with a %s layer", kind, layer)
	}
	if kind == protocol.Microphone {
		return errors.New("send a microphone's packets with WriteSound")
	}
	if len(frame) == 0 {
		return errors.New("the frame is empty")
	}
	return c.write(func(now mono.Time) error {
		const ticksPer100Microseconds = 9
		p := c.senders[kind][layer]
		timestamp := p.timestampBase + uint32(captured.Microseconds()*ticksPer100Microseconds/100)
		payloads, err := p.cut(timestamp, frame)
		for i, payload := range payloads {
			c.core.WritePacket(kind, layer, timestamp, i == len(payloads)-1, payload, now)
		}
		return err
	})
}

// write runs send on the driver's goroutine, and waits until it has let go of the caller's bytes.
func (c *Client) write(send func(mono.Time) error) error {
	sent := make(chan error, 1)
	c.driver.post(func(now mono.Time) { sent <- send(now) })
	select {
	case err := <-sent:
		return err
	case <-c.Done():
		return c.Err()
	}
}

// evenPayloadSize cuts a frame into packets of about one size, which relays send more cheaply.
func evenPayloadSize(frameBytes int) uint16 {
	const descriptor = 4 // VP8's; H.264's is shorter
	packets := (frameBytes-1)/(maxPayload-descriptor) + 1
	if packets == 1 {
		return maxPayload
	}
	return uint16((frameBytes-1)/packets + 1 + descriptor)
}
