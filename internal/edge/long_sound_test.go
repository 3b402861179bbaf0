package edge

import (
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/edge/shedding"
	"trunkline/internal/edge/transport"
)

// sayBytes sends one loud packet of Opus of a length.
func (who *person) sayBytes(length int) {
	who.seq++
	packet := rtp.Packet{
		Header:  rtp.Header{Version: 2, PayloadType: opusPayload, SequenceNumber: who.seq, SSRC: micSSRC, Timestamp: who.soundClock()},
		Payload: make([]byte, length),
	}
	_ = packet.SetExtension(levelID, []byte{0x80 | byte(usual)})
	encoded, _ := packet.Marshal()
	who.client.ReceiveRTP(who.now, encoded)
}

// The longest Opus frame of RFC 6716 has 1,275 bytes and its first byte.
func TestALongAndAShortPacketOfSoundInOneFlush(t *testing.T) {
	p := newParty(t, 3, 3)
	p.talk(200*time.Millisecond, usual, usual)
	listener := p.people[2]
	listener.heard = nil
	p.people[0].sayBytes(20)
	p.people[1].sayBytes(1276)
	p.run(100 * time.Millisecond)
	if heard := listener.voices(); heard[101] != 1 {
		t.Errorf("the listener heard %v, and not the short packet once", heard)
	}
}

// A path that cannot carry the long packet must still carry all the others.
func TestNoPacketIsPaddedBeyondANarrowPath(t *testing.T) {
	const long = 1276
	for _, share := range []shedding.Share{shedding.All, 0.6} {
		p := newParty(t, 3, 3)
		listener, packets := p.people[2], 0
		listener.client.Link = &clearLink{rtcp: listener.sentRTCP, rtp: func(encoded []byte) {
			var packet rtp.Packet
			if err := packet.Unmarshal(encoded); err != nil || len(packet.Payload) != long && len(encoded)+tagLen > transport.MaxDatagram {
				t.Fatalf("a payload of %d bytes takes %d: %v", len(packet.Payload), len(encoded)+tagLen, err)
			}
			packets++
		}}
		listener.client.SetView(p.now, viewOf(1, 1))
		p.shard.Shed(p.now, share)
		for range 100 {
			p.people[0].sayBytes(1000)
			p.people[1].sayBytes(long)
			p.run(packetTime)
		}
		if packets < 200 {
			t.Errorf("only %d packets were sent", packets)
		}
	}
}
