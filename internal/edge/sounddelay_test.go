package edge

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// reportEncoding has a person say that each picture was captured this long before it is sent.
func (who *person) reportEncoding(encoding time.Duration) {
	report := func(ssrc, timestamp uint32, at mono.Time) {
		encoded, _ := (&rtcp.SenderReport{SSRC: ssrc, RTPTime: timestamp, NTPTime: uint64(time.Duration(at).Seconds() * (1 << 32))}).Marshal()
		who.client.ReceiveRTCP(who.now, encoded)
	}
	report(micSSRC, who.soundClock(), who.now)
	for i, e := range who.layers {
		report(uint32(100+i), e.sent[e.seq-1].Timestamp, e.nextAt.Add(-e.interval-encoding))
	}
}

func TestAVoiceWaitsAtItsHomeForALatePicture(t *testing.T) {
	const ms = time.Millisecond
	for encoding, want := range map[time.Duration]time.Duration{-200 * ms: 0, 30 * ms: 0, 200 * ms: 150 * ms, time.Hour: 500 * ms} {
		p := newParty(t, 2, 1)
		p.people[0].reportEncoding(encoding)
		p.talk(time.Second)
		passed := 0
		p.onSound = func(packet *media.Packet) {
			sound, _ := media.ParseSound(packet.Payload)
			if sound.Level != usual {
				return
			}
			passed++
			if waited := p.now.Sub(mono.Time(binary.BigEndian.Uint64(sound.Opus))); (waited - want).Abs() > 15*ms {
				t.Fatalf("with a picture %v late, a packet waited %v, want %v", encoding, waited, want)
			}
		}
		p.talk(time.Second, usual)
		if p.run(time.Second); passed != int(time.Second/packetTime) { // the last ones have no packet behind them
			t.Errorf("with a picture %v late, %d packets passed", encoding, passed)
		}
	}
}

func TestThePictureOfAVoiceThatIsHeardNeverJumpsBack(t *testing.T) {
	p := newParty(t, 3, 1)
	speaker, listener, other := p.people[0], p.people[1], p.people[2]
	watch := func(who *person, version uint64, layer protocol.Layer) {
		who.client.SetView(p.now, protocol.View{Version: version, Stage: &protocol.Tile{Source: speaker.id, Layer: layer}})
	}
	watch(listener, 1, protocol.Low)
	p.talk(3*time.Second, usual)
	watch(other, 1, protocol.High) // which leaves a keyframe in the cache
	p.talk(400*time.Millisecond, usual)
	watch(listener, 2, protocol.High)
	p.talk(2*time.Second, usual)
	var newest uint64
	for _, packet := range listener.seen {
		captured := binary.BigEndian.Uint64(packet.Payload[capturedAt:])
		if back := time.Duration(newest - captured); back > 80*time.Millisecond {
			t.Fatalf("the picture went back by %v", back)
		}
		newest = max(newest, captured)
	}
	if playing := listener.client.playing(speaker.id); playing != protocol.High {
		t.Errorf("it plays %v", playing)
	}
}

func TestAReportInTheMiddleOfABurstDelaysNoLaterSound(t *testing.T) {
	p := newParty(t, 2, 1)
	who := p.people[0]
	who.reportEncoding(0)
	p.talk(time.Second)
	who.reportEncoding(0)
	who.began = who.began.Add(-3 * time.Second) // its sound catches up after a stall
	p.talk(time.Second)
	who.reportEncoding(0)
	p.talk(time.Second)
	passed := 0
	p.onSound = func(packet *media.Packet) {
		if sound, _ := media.ParseSound(packet.Payload); sound.Level == usual {
			passed++
			if waited := p.now.Sub(mono.Time(binary.BigEndian.Uint64(sound.Opus))); waited > 15*time.Millisecond {
				t.Fatalf("a packet waited %v", waited)
			}
		}
	}
	if p.talk(time.Second, usual); passed == 0 {
		t.Error("no sound passed")
	}
}
