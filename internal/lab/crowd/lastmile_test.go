package crowd

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/witness"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func TestALossStallsSignallingAndWhatFollowsIt(t *testing.T) {
	const delay, detour, gap, messages = 12 * time.Millisecond, 30 * time.Millisecond, 50 * time.Millisecond, 4000
	l := newLane(netem.Shape{Delay: delay, Loss: 0.02}, rand.New(rand.NewPCG(1, 2)))
	var last mono.Time
	extras := map[time.Duration]int{}
	for i := range messages {
		sent := mono.Time(i) * mono.Time(gap)
		extras[l.signal(sent, detour, &last).Sub(sent)-delay-detour]++
	}
	if stalls := extras[stall]; stalls < 55 || stalls > 105 || extras[stall-gap] < stalls*9/10 || extras[0] < messages-5*stalls {
		t.Errorf("the extra delays were %v", extras)
	}
}

func TestParcelsArriveInTheOrderOfTheirInstants(t *testing.T) {
	var l lane
	var got []mono.Time
	for _, at := range []mono.Time{10, 30, 20, 40, 25, 60, 50} {
		if l.put(parcel{at: at}); at >= 40 {
			got = append(got, l.take().at)
		}
	}
	for l.next() != mono.Never {
		got = append(got, l.take().at)
	}
	if len(got) != 7 || !slices.IsSorted(got) {
		t.Errorf("got %v", got)
	}
}

func TestLagAndDropsVoidARun(t *testing.T) {
	for want, plant := range map[string]func(*Strain){
		"":                   func(s *Strain) { s.Lag.AddDuration(lagLimits.worst / 2) },
		"dropped 3":          func(s *Strain) { s.Drops = 3 },
		"attendees ran late": func(s *Strain) { s.Lag.AddN(30, 20) },
		"requests ran late":  func(s *Strain) { s.RequestLag.AddDuration(2 * lagLimits.usual) },
		"senders ran late":   func(s *Strain) { s.SenderLag.AddDuration(2 * lagLimits.worst) },
		"feedback ran late":  func(s *Strain) { s.FeedbackLag.AddDuration(2 * feedbackLimits.usual) },
	} {
		var strain Strain
		strain.Lag.AddN(1, 1000)
		strain.SenderLag.AddN(1, 1000)
		plant(&strain)
		if got := strain.Health().Void; !strings.Contains(got, want) || (got == "") != (want == "") {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

const answer = "v=0\r\nm=video 9\r\na=extmap:6 " + protocol.OriginExtension + "\r\na=ssrc-group:FID 11 12\r\na=ssrc:12 cname:x\r\na=ssrc:11 cname:x\r\n" +
	"m=video 9\r\na=ssrc:21 cname:x\r\n"

func mediaPacket(t testing.TB) []byte {
	packet := rtp.Packet{Header: rtp.Header{Version: 2, Marker: true, PayloadType: 96, SequenceNumber: 5, SSRC: 12, CSRC: []uint32{77}}}
	_ = packet.SetExtension(4, []byte{0, 1})
	_ = packet.SetExtension(6, []byte{1, 2, 3, 4})
	encoded, err := packet.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func TestHeadersAreReadBeforeDecryption(t *testing.T) {
	l := readLayout(answer)
	var got witness.Offer
	l.describe(&got, mediaPacket(t))
	want := witness.Offer{RTP: true, Repair: true, SSRC: 12, Seq: 5, Source: 77, Origin: 0x01020304}
	if got != want || !slices.Equal(l.slots, []uint32{11, 21}) {
		t.Errorf("got %+v on slots %v", got, l.slots)
	}
}

func FuzzHeader(f *testing.F) {
	f.Add(answer, mediaPacket(f))
	f.Fuzz(func(t *testing.T, answer string, packet []byte) {
		l := readLayout(answer)
		var offer witness.Offer
		if l.describe(&offer, packet); offer.Source != 0 && !offer.RTP {
			t.Errorf("got %+v", offer)
		}
	})
}

func TestALaneForeseesEachLoss(t *testing.T) {
	l := newLane(netem.Shape{Delay: time.Millisecond, Jitter: time.Millisecond, Loss: 0.02, Burst: 2, Reorder: 0.1}, rand.New(rand.NewPCG(1, 2)))
	l.foresee()
	for i := range 10000 {
		foreseen := l.untilLoss == 0
		if lost := l.send(mono.Time(i), nil).Outcome == netem.Lost; lost != foreseen {
			t.Fatalf("packet %d: lost is %t, foreseen is %t", i, lost, foreseen)
		}
	}
}

func TestAnAcknowledgementIsUrgentOnlyWhereAFaultOrARequestAwaitsIt(t *testing.T) {
	l := newLane(netem.Shape{}, rand.New(rand.NewPCG(1, 2)))
	c := &call{}
	l.put(parcel{at: 7, kind: text, call: c, message: &protocol.Message{Type: protocol.Ack}})
	for keen, want := range map[bool]mono.Time{false: mono.Never, true: 7} {
		if l.keenOnAcks = keen; l.nextUrgent() != want {
			t.Errorf("keen %v: due at %v, want %v", keen, l.nextUrgent(), want)
		}
	}
	if l.keenOnAcks, c.handsOver = false, true; l.nextUrgent() != 7 {
		t.Errorf("that of a handover is due at %v", l.nextUrgent())
	}
	if c.handsOver, l.parcels[0].message.Item = false, new(protocol.Item); l.nextUrgent() != 7 {
		t.Errorf("that of a post is due at %v", l.nextUrgent())
	}
}
