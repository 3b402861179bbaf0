package edge

import (
	"bytes"
	"testing"
	"time"

	"trunkline/internal/edge/transport"
	"trunkline/internal/lab/netem"
	"trunkline/internal/webrtc/feedback"
	"trunkline/protocol"
)

func TestRTCPIsChargedForAllThatItNames(t *testing.T) {
	for name, report := range map[string][]byte{
		"arrivals": {0x8f, transport.TypeTransport, 0, 5, 0, 0, 0, 1, 0, 0, 0, 2, 0, 0, 0x1f, 0xff, 0, 0, 0, 0, 0x1f, 0xff, 0, 0},
		"entries":  append([]byte{0x80 | transport.FormatFIR, transport.TypePayloadSpecific, 0, 2 + 2*100}, make([]byte, 8+8*100)...),
		"reports":  feedback.AppendPLI(nil, 1, 1),
	} {
		w := newWorld(t)
		w.addCameras(1)
		v := w.addViewer(viewerSession(1), netem.Shape{})
		v.watch(1)
		w.run(3 * time.Second)
		wanted := inner[bool](v.client, "subscriber.slots.0.keys.wanted")
		// heeds sends a datagram full of the report, and tells whether a request at its end is read.
		heeds := func() bool {
			*wanted = false
			v.sendRTCP(feedback.AppendPLI(bytes.Repeat(report, 1200/len(report)), 1, firstSlotSSRC))
			return *wanted
		}
		for range 500 {
			heeds()
		}
		if heeds() {
			t.Errorf("500 datagrams full of %s have not used up its allowance", name)
		}
		w.run(time.Second)
		if v.sendRTCP(feedback.AppendPLI(nil, 1, firstSlotSSRC)); !*wanted {
			t.Errorf("a second after the %s it is still ignored", name)
		}
	}
}

// Each unit of an aggregate that is too large becomes a packet of its own, for every relay and viewer.
func TestAnAggregateIsChargedForEachOfItsUnits(t *testing.T) {
	s := newLoneSender(t, protocol.Camera, false)
	s.payloadType = h264Payload
	aggregate := append([]byte{24}, bytes.Repeat([]byte{0, 2, 0x41, 0x1a}, 340)...)
	s.send(0, 3000, false, 0x67, 0x42, 0xe0, 0x1f, 0x80)
	for seq := range uint16(1000) {
		s.now = s.now.Add(time.Millisecond)
		s.send(seq+1, 3000, false, aggregate...)
	}
	if most := MaxSendRate.Bytes(time.Second+sendBurst)/leastCharge + 340; len(s.passed) == 0 || len(s.passed) > most {
		t.Errorf("in a second %d packets were passed on, of at most %d", len(s.passed), most)
	}
}

// A meeting keeps only so many packets of sound for its listeners' next flushes.
func TestAFloodOfSoundDrownsNoOtherVoice(t *testing.T) {
	p := newParty(t, 3, 3)
	p.shard.SetBusy(true)
	flood := func(d time.Duration) {
		for range d / packetTime {
			for range 100 {
				p.people[1].sayBytes(20)
			}
			p.talk(packetTime, usual, usual)
		}
	}
	flood(time.Second)
	p.people[2].voices()
	flood(2 * time.Second)
	if heard := p.people[2].voices()[101]; heard < 95 {
		t.Errorf("%d of its 100 packets were heard", heard)
	}
}

// Each verdict reads all that is kept of the screen, and each new one is a message to every relay.
func TestAFloodOfReportsAtRestBringsFewVerdicts(t *testing.T) {
	s := newLoneSender(t, protocol.Screen, false)
	s.send(1, 3000, true, 0x10, 0)
	s.report(1)
	stale := func() bool { return s.client.meeting.directory.Listed[0].Stale != 0 }
	changes := 0
	for i := range uint32(1000) {
		s.run(time.Millisecond)
		was := stale()
		s.client.ReceiveRTCP(s.now, transport.AppendSenderReport(nil, loneSSRC, 1<<62, 6000, 1+i%2, 0))
		if s.settle(); stale() != was {
			changes++
		}
	}
	if changes > 10 {
		t.Errorf("in a second the verdict changed %d times", changes)
	}
	if s.report(2); !stale() {
		t.Error("after the flood a lost slide does not show")
	}
	if s.report(1); stale() {
		t.Error("after the flood a whole slide is stale")
	}
}
