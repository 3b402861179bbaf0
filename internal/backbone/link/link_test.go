package link

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/base/tagged"
	"trunkline/internal/base/wire"
	"trunkline/internal/lab/netem"
)

var rough = netem.Shape{Delay: 40 * time.Millisecond, Jitter: time.Millisecond, Loss: 0.05, Burst: 3, Reorder: 0.05, Duplicate: 0.05}

// stream sends 1,000 of the largest packets a second, and returns how many it sent.
func stream(p *pair, d time.Duration) (count media.Seq) {
	for until := p.now.Add(d); p.now < until; p.run(5 * time.Millisecond) {
		for range 5 {
			count++
			p.a.SendMedia(p.now, &wire.MediaHeader{Header: media.Header{Seq: count}}, make([]byte, 1188))
		}
	}
	p.run(time.Second)
	return count
}

func TestEveryPacketArrivesOnceAndNoneIsSentTwice(t *testing.T) {
	for _, trunk := range []bool{true, false} {
		p := newPair(t, rough, 1, trunk)
		count := stream(p, 10*time.Second)
		for seq := media.Seq(1); seq <= count; seq++ {
			if got := len(p.b.arrived[seq]); got != 1 {
				t.Fatalf("trunk %v: packet %d arrived %d times", trunk, seq, got)
			}
		}
		size := wire.MediaStart + wire.MediaHeaderSize + 1188 + wire.TagSize
		if !trunk {
			size += padLengthSize
		}
		if want := int(count) * size; p.a.bytes[wire.Media] != want {
			t.Errorf("trunk %v: sent %d bytes of media, want %d", trunk, p.a.bytes[wire.Media], want)
		}
		if p.a.largest != wire.MaxDatagram {
			t.Errorf("trunk %v: the largest packet has %d bytes", trunk, p.a.largest)
		}
	}
}

func TestPacketsThatLeaveTogetherInARegionHaveOneSize(t *testing.T) {
	p := newPair(t, netem.Shape{}, 1, false)
	for seq, size := range []int{300, 0, 1000} {
		p.a.SendMedia(p.now, &wire.MediaHeader{Header: media.Header{Seq: media.Seq(seq)}}, make([]byte, size))
	}
	p.run(20 * time.Millisecond)
	if p.a.bytes[wire.Media] != 3*p.a.largest || p.b.payloadBytes != 1300 {
		t.Fatalf("sent %d bytes, at most %d at once, and delivered %d", p.a.bytes[wire.Media], p.a.largest, p.b.payloadBytes)
	}
}

func TestParityFollowsTheLoss(t *testing.T) {
	for loss, limits := range map[float64][2]float64{0: {0, 0.001}, 0.01: {0.08, 0.2}} {
		p := newPair(t, netem.Shape{Delay: 30 * time.Millisecond, Loss: loss}, 1, true)
		stream(p, 8*time.Second)
		p.a.bytes = [8]int{}
		stream(p, 5*time.Second)
		if share := float64(p.a.bytes[wire.FEC]) / float64(p.a.bytes[wire.Media]); share < limits[0] || share > limits[1] {
			t.Errorf("at a loss of %v, parity is %.3f of media", loss, share)
		}
	}
}

func TestMessagesArriveInOrder(t *testing.T) {
	for seed := range uint64(10) {
		p := newPair(t, rough, seed, seed%2 == 0)
		var sent []string
		for i := range 400 {
			sent = append(sent, fmt.Sprint(i, strings.Repeat("x", i*i%3000*(i%3))))
			p.a.SendMessage([]byte(sent[i]), i%5 == 0)
			p.run(time.Duration(i%4) * 10 * time.Millisecond)
		}
		p.run(15 * time.Second)
		if !slices.Equal(p.b.messages, sent) {
			t.Fatalf("seed %d: %d of %d messages, or out of order", seed, len(p.b.messages), len(sent))
		}
	}
}

func TestALostUrgentMessageCostsNoRoundTrip(t *testing.T) {
	shape := netem.Shape{Delay: 80 * time.Millisecond}
	p := newPair(t, shape, 1, true)
	p.run(time.Second)
	p.a.path.SetShape(netem.Shape{Loss: 1})
	p.a.SendMessage([]byte("floor"), Urgent)
	p.run(time.Millisecond)
	p.a.path.SetShape(shape)
	p.run(shape.Delay + 2*urgentGap)
	if len(p.b.messages) != 1 {
		t.Fatalf("got %q", p.b.messages)
	}
}

func TestAOneWayCutEndsBothEnds(t *testing.T) {
	p := newPair(t, netem.Shape{Delay: 10 * time.Millisecond}, 1, true)
	p.run(5 * time.Second)
	if !p.a.Alive(p.now) || !p.b.Alive(p.now) || p.a.LeastRTT().Round(time.Millisecond) != 20*time.Millisecond {
		t.Fatalf("an idle link died, or has a round trip of %v", p.a.LeastRTT())
	}
	p.a.path.SetShape(netem.Shape{Loss: 1})
	p.run(2*Lease + 30*time.Millisecond)
	if p.a.Alive(p.now) || p.b.Alive(p.now) {
		t.Fatal("an end outlived its lease")
	}
}

func TestChangedAndReplayedPacketsChangeNothing(t *testing.T) {
	p := newPair(t, netem.Shape{Loss: 1}, 1, false)
	p.a.SendMedia(p.now, &wire.MediaHeader{Header: media.Header{Seq: 1}}, []byte("picture"))
	p.run(time.Millisecond)
	packet := p.a.last
	for i := range packet {
		changed := slices.Clone(packet)
		changed[i] ^= 1
		p.b.take(changed)
	}
	if p.b.LastHeard() != 0 {
		t.Fatal("a changed packet was taken")
	}
	p.b.take(packet)
	heard := p.b.LastHeard()
	p.run(100 * time.Millisecond)
	p.b.take(packet)
	if len(p.b.arrived[1]) != 1 || p.b.LastHeard() != heard {
		t.Fatalf("delivered %d times, or a replay renewed the lease", len(p.b.arrived[1]))
	}
}

func TestHandshakeNeedsTheKeyAndAFreshNonce(t *testing.T) {
	opener, _ := handshake(t)
	if _, err := ParseHello(opener.confirm, []cluster.Key{{2}}); !errors.Is(err, ErrForeignKey) {
		t.Errorf("under another key: %v", err)
	}
	replayed, err := ParseHello(opener.confirm, []cluster.Key{testKey})
	if reply, secrets := replayed.Respond(testHalf(3)); err != nil || reply != nil || secrets != nil {
		t.Errorf("a replayed confirm was acted on (%v)", err)
	}
}

// FuzzBodies seals what it is given, so that it reaches the parsers behind the cipher.
func FuzzBodies(f *testing.F) {
	f.Add(byte(wire.Control), []byte(tagged.Writer(nil).Uint32(controlStamp, 1).Uint32(controlEcho, 1).Uint(controlNextSeq, 9).
		Bytes(controlArrivals, []byte{0, 0, 2, 1}).Bytes(controlLosses, []byte{1, 0, 0, 0}).Bytes(controlChunk, []byte{1, 'x'})))
	f.Add(byte(wire.FEC), []byte{0, 0, 2, 1, 7, 7, 7})
	f.Add(byte(wire.Media), make([]byte, 40))
	f.Fuzz(func(t *testing.T, kind byte, body []byte) {
		if _, err := ParseHello(body, []cluster.Key{testKey}); err == nil {
			t.Fatal("an unsigned hello was taken")
		}
		p := newPair(t, netem.Shape{}, 1, true)
		p.b.SendMedia(p.now, &wire.MediaHeader{}, nil)
		p.run(time.Millisecond)
		body = body[:min(len(body), maxBody)]
		readable := min(len(body), map[wire.Type]int{wire.Media: 2 + wire.MediaHeaderSize, wire.FEC: wire.FECHeaderSize}[wire.Type(kind&7)])
		p.a.transmit(p.now, append(p.a.begin(wire.Type(kind&7)), body[:readable]...), body[readable:])
		p.run(200 * time.Millisecond)
		if p.b.largest > wire.MaxDatagram {
			t.Fatalf("sent %d bytes", p.b.largest)
		}
	})
}
