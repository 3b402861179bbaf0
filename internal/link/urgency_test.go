package link

import (
	"testing"
	"time"

	"trunkline/internal/lab/netem"
	"trunkline/internal/media"
	"trunkline/internal/wire"
)

func TestAFlurryOfUrgentMessagesIsNotMultiplied(t *testing.T) {
	const messages, size = 100, 30
	p := newPair(t, netem.Shape{Delay: 80 * time.Millisecond}, 1, true)
	p.run(time.Second)
	p.a.bytes = [8]int{}
	for range messages {
		p.a.SendMessage(make([]byte, size), Urgent)
		p.run(10 * time.Millisecond)
	}
	sent := p.a.bytes[wire.Control]
	if p.run(time.Second); len(p.b.messages) != messages || sent > 10*messages*size {
		t.Fatalf("%d messages arrived, for %d bytes of control", len(p.b.messages), sent)
	}
}

func TestABurstOfLossCostsOnlyOneRoundTrip(t *testing.T) {
	shape := netem.Shape{Delay: 60 * time.Millisecond}
	p := newPair(t, shape, 1, true)
	last := stream(p, 8*time.Second) // after which the trunk sends no parity ahead
	send := func(seq media.Seq) {
		p.a.SendMedia(p.now, &wire.MediaHeader{Header: media.Header{Seq: seq}}, make([]byte, 100))
		p.run(time.Microsecond)
	}
	p.a.path.SetShape(netem.Shape{Loss: 1})
	for i := range media.Seq(longBurst) {
		send(last + 1 + i)
	}
	p.a.path.SetShape(shape)
	send(last + 1 + longBurst)
	if p.run(3*shape.Delay + trunkAskDelay/2); len(p.b.arrived[last+1]) != 1 {
		t.Fatal("the burst has not been mended")
	}
}

func TestALossInAFlurryCostsOneRoundTrip(t *testing.T) {
	const before, after, gap = 30, 10, 2 * time.Millisecond
	shape := netem.Shape{Delay: 60 * time.Millisecond}
	p := newPair(t, shape, 1, true)
	p.run(time.Second)
	for i := range before + 1 + after {
		if p.a.path.SetShape(shape); i == before {
			p.a.path.SetShape(netem.Shape{Loss: 1})
		}
		p.a.SendMessage(make([]byte, maxRepeated), Urgent) // so large that no repeat mends the loss
		p.run(gap)
	}
	if p.run(3*shape.Delay + 2*resendSlack - after*gap); len(p.b.messages) != before+1+after {
		t.Fatalf("%d messages have arrived", len(p.b.messages))
	}
}
