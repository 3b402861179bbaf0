package edge

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"trunkline/internal/backbone/cascade"
	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const loneSSRC, h264Payload = 77, 102

// newLoneCascade is the real cascade of a cluster of one.
func newLoneCascade(now mono.Time, emit func(cascade.Tap, feed.Event)) *cascade.Node {
	self := cluster.Relay{ID: cluster.IDOf("a0"), Name: "a0"}
	return cascade.New(now, mesh.Config{
		Layout: &cluster.Layout{Regions: []cluster.Region{{Name: "a", Relays: []cluster.Relay{self}}}}, Self: self.ID, Keys: []cluster.Key{{1}},
		Log: slog.New(slog.DiscardHandler), Random: rand.NewChaCha8([32]byte{}), Datagram: func(cluster.RelayID, []byte) {},
	}, emit)
}

// loneSender sends what a test makes by hand, as source 1, to a real shard and cascade.
type loneSender struct {
	t           *testing.T
	now         mono.Time
	node        *cascade.Node
	shard       *Shard
	client      *Client
	kind        protocol.Kind
	payloadType uint8
	events      []feed.Event

	passed  []*media.Packet // to the cascade
	frames  []*media.Frame  // from it
	nacked  []uint16
	asked   int // for a keyframe
	notices []protocol.Message
	checks  uint32 // by ICE
}

func newLoneSender(t *testing.T, kind protocol.Kind, encoder bool) *loneSender {
	s := &loneSender{t: t, now: mono.Time(time.Hour), kind: kind, payloadType: testPayload}
	if kind == protocol.Microphone {
		s.payloadType = opusPayload
	}
	s.node = newLoneCascade(s.now, func(_ cascade.Tap, event feed.Event) { s.events = append(s.events, event) })
	s.shard = NewShard(Config{Random: rand.New(rand.NewPCG(1, 2)), Request: func(r feed.Request) {
		if packet, ok := r.(*media.Packet); ok {
			s.passed = append(s.passed, packet)
		}
		s.node.Request(s.now, 0, r)
	}})
	s.client = s.shard.Attach(s.now, Session{
		Participant: "bob",
		Meeting:     room, Encoder: encoder, Tracks: []SendTrack{{MID: "0", Layers: []SendLayer{{SSRC: loneSSRC}}}},
		Up:     Formats{Codecs: slices.Concat(testFormats.Codecs, soundFormats.Codecs, []Format{{Codec: media.H264, PayloadType: h264Payload}})},
		Notify: func(n *Notice) { s.notices = append(s.notices, n.Message) },
	})
	s.client.Connect(s.now, &clearLink{rtcp: s.receive})
	s.client.Check = func() uint32 { s.checks++; return s.checks }
	s.publish()
	return s
}

// answerChecks answers the last that it has been sent.
func (s *loneSender) answerChecks() {
	s.settle()
	s.client.Answered(s.now, s.checks)
	s.settle()
}

func (s *loneSender) publish() {
	s.client.Publish([]protocol.Publication{{MID: "0", Kind: s.kind, Source: 1, Incarnation: 1}})
}

func (s *loneSender) receive(compound []byte) {
	packets, _ := rtcp.Unmarshal(slices.Clone(compound))
	for _, packet := range packets {
		if _, ok := packet.(*rtcp.PictureLossIndication); ok {
			s.asked++
		}
		if nack, ok := packet.(*rtcp.TransportLayerNack); ok {
			for _, pair := range nack.Nacks {
				s.nacked = append(s.nacked, pair.PacketList()...)
			}
		}
	}
}

func (s *loneSender) send(seq uint16, timestamp uint32, marker bool, payload ...byte) {
	header := rtp.Header{Version: 2, PayloadType: s.payloadType, SSRC: loneSSRC, SequenceNumber: seq, Timestamp: timestamp, Marker: marker}
	encoded, err := (&rtp.Packet{Header: header, Payload: payload}).Marshal()
	if err != nil {
		s.t.Fatal(err)
	}
	s.client.ReceiveRTP(s.now, encoded)
	s.settle()
}

func (s *loneSender) settle() {
	s.shard.Poll(s.now)
	s.node.Advance(s.now)
	for ; len(s.events) > 0; s.events = s.events[1:] {
		if frames, ok := s.events[0].(*feed.Frames); ok {
			s.frames = append(s.frames, frames.Recent[len(frames.Recent)-1])
		}
		s.shard.Handle(s.now, s.events[0])
	}
}

func (s *loneSender) run(d time.Duration) {
	for end := s.now.Add(d); s.now < end; s.settle() {
		s.now = min(end, s.now.Add(10*time.Millisecond))
	}
}
