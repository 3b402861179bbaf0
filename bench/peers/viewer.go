package main

import (
	"fmt"
	"sync"

	"github.com/pion/interceptor"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"trunkline/internal/lab/synth"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const largestPacket = 1500

// viewer is an attendee. It checks each packet, and is also the interceptor that counts its feedback.
type viewer struct {
	interceptor.NoOp
	run  *run
	name string
	peer *webrtc.PeerConnection

	mu       sync.Mutex
	receipts receipts
	streams  []stream // by camera
	answered *speakerChange
	switched int
}

// stream is what has come of one camera.
type stream struct {
	asAsked bool
	seen    map[uint32]bool // in the window
}

func layerFor(camera, speaker int) protocol.Layer {
	if camera == speaker {
		return protocol.High
	}
	return protocol.Low
}

func newViewer(r *run, number int) (v *viewer, err error) {
	v = &viewer{run: r, name: fmt.Sprint("attendee-", number), streams: make([]stream, r.senders)}
	for i := range v.streams {
		v.streams[i].seen = map[uint32]bool{}
	}
	v.peer, err = r.newPeer(v, r.loss)
	if err == nil {
		v.peer.OnTrack(v.play)
	}
	return v, err
}

func (v *viewer) play(track *webrtc.TrackRemote, receiver *webrtc.RTPReceiver) {
	go func() { // pion's interceptors see sender reports only when they are read
		for buffer := make([]byte, largestPacket); ; {
			if _, _, err := receiver.Read(buffer); err != nil {
				return
			}
		}
	}()
	var packet rtp.Packet
	for buffer := make([]byte, largestPacket); ; {
		size, _, err := track.Read(buffer)
		if err != nil {
			return
		}
		if packet.Unmarshal(buffer[:size]) == nil && len(packet.Payload) > 0 {
			v.take(mono.Now(), packet.Payload)
		}
	}
}

func (v *viewer) take(now mono.Time, payload []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	var tag synth.Tag
	if tag.Read(payload) != nil || tag.Sender >= len(v.streams) {
		if v.run.inWindow(now) {
			v.receipts.wrong++
		}
		return
	}
	if change := v.run.speaker.Load(); change != v.answered && tag.Sender == change.camera && tag.Layer == protocol.High && tag.Key && tag.Last() {
		v.answered = change
		v.switched++
		v.receipts.switches.AddDuration(now.Sub(change.at))
	}
	s := &v.streams[tag.Sender]
	s.asAsked = tag.Layer == layerFor(tag.Sender, 0)
	switch {
	case !v.run.inWindow(tag.Captured):
	case !s.asAsked:
		v.receipts.wrong++
	case s.seen[tag.Seq]:
		v.receipts.repeated++
	default:
		s.seen[tag.Seq] = true
		v.receipts.intact++
		if tag.Layer == protocol.Low && !tag.Key {
			v.receipts.tiles.AddDuration(now.Sub(tag.Captured))
		} else if !tag.Key {
			v.receipts.stage.AddDuration(now.Sub(tag.Captured))
		}
	}
}

// served reports whether the last packet of each camera was of the layer that was first asked for.
func (v *viewer) served() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, s := range v.streams {
		if !s.asAsked {
			return false
		}
	}
	return true
}

// NewInterceptor implements interceptor.Factory.
func (v *viewer) NewInterceptor(string) (interceptor.Interceptor, error) { return v, nil }

// BindRTCPWriter implements interceptor.Interceptor.
func (v *viewer) BindRTCPWriter(next interceptor.RTCPWriter) interceptor.RTCPWriter {
	return interceptor.RTCPWriterFunc(func(packets []rtcp.Packet, attributes interceptor.Attributes) (int, error) {
		if v.run.inWindow(mono.Now()) {
			v.countFeedback(packets)
		}
		return next.Write(packets, attributes)
	})
}

func (v *viewer) countFeedback(packets []rtcp.Packet) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, packet := range packets {
		switch packet := packet.(type) {
		case *rtcp.TransportLayerCC:
			v.receipts.feedback++
		case *rtcp.TransportLayerNack:
			for _, pair := range packet.Nacks {
				v.receipts.nacks += len(pair.PacketList())
			}
		}
	}
}
