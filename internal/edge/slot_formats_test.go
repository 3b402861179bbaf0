package edge

import (
	"maps"
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

func TestEachSlotIsSentOnlyItsOwnFormats(t *testing.T) {
	h264, vp8, otherVP8 := Format{Codec: media.H264, PayloadType: h264Payload}, testFormats.Codecs[0], Format{Codec: media.VP8, PayloadType: 120}
	for _, listedFirst := range []bool{true, false} {
		w := newWorld(t)
		if w.addCameras(3); listedFirst {
			w.run(time.Second)
		}
		session, told := viewerSession(3), map[protocol.SourceID]protocol.Reason{}
		session.Down.Codecs, session.Down.TransportCC = []Format{h264, vp8, otherVP8}, 0
		for i, format := range session.Down.Codecs {
			session.Slots[i].Formats = []Format{format}
		}
		session.Notify = func(n *Notice) {
			if n.Type == protocol.Status {
				told[n.Source] = n.Reason
			}
		}
		played := map[protocol.SourceID]bool{}
		c := w.shard.Attach(w.now, session)
		c.Connect(w.now, &clearLink{rtcp: func([]byte) {}, rtp: func(encoded []byte) {
			var packet rtp.Packet
			if err := packet.Unmarshal(encoded); err != nil || packet.PayloadType != session.Slots[packet.SSRC%firstSlotSSRC].Formats[0].PayloadType {
				t.Fatalf("SSRC %d got payload type %d: %v", packet.SSRC, packet.PayloadType, err)
			}
			played[protocol.SourceID(packet.CSRC[0])] = true
		}})
		for version, view := range [][3]protocol.SourceID{{1, 2, 3}, {3, 1, 2}} {
			c.SetView(w.now, viewOf(uint64(version+1), view[0], view[1:]...))
			w.run(2 * time.Second)
			clear(played)
			w.run(time.Second)
			if want := map[protocol.SourceID]bool{view[0]: true, view[1]: true}; !maps.Equal(played, want) || told[view[0]] != "" || told[view[2]] != protocol.NoSlot {
				t.Errorf("of %v it plays %v, and was told %v", view, played, told)
			}
		}
	}
}

func TestEachAudioSlotIsSentItsOwnPayloadType(t *testing.T) {
	p := newParty(t, 2, 0)
	session, got := viewerSession(0), map[uint32]uint8{}
	session.Participant, session.Notify, session.Voices = "listener", func(*Notice) {}, []uint32{firstVoiceSRC, firstVoiceSRC + 1}
	session.Sound.Codecs = []Format{{Codec: media.Opus, PayloadType: 111}, {Codec: media.Opus, PayloadType: 109}}
	p.shard.Attach(p.now, session).Connect(p.now, &clearLink{rtcp: func([]byte) {}, rtp: func(encoded []byte) {
		var packet rtp.Packet
		if packet.Unmarshal(encoded) == nil {
			got[packet.SSRC] = packet.PayloadType
		}
	}})
	if p.talk(time.Second, usual, usual); !maps.Equal(got, map[uint32]uint8{firstVoiceSRC: 111, firstVoiceSRC + 1: 109}) {
		t.Errorf("its slots got %v", got)
	}
}
