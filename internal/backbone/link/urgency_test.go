package link

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/base/wire"
	"trunkline/internal/congestion"
	"trunkline/internal/lab/netem"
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
	last := stream(p, 8*time.Second) // after which the trunk sends no FEC ahead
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

func TestAMessageAfterALargeOneIsStillRepeated(t *testing.T) {
	shape := netem.Shape{Delay: 80 * time.Millisecond}
	p := newPair(t, shape, 1, true)
	p.run(time.Second)
	p.a.SendMessage(make([]byte, maxRepeated), Urgent)
	p.run(time.Microsecond)
	p.a.path.SetShape(netem.Shape{Loss: 1})
	p.a.SendMessage(make([]byte, 30), Urgent)
	p.run(time.Microsecond)
	p.a.path.SetShape(shape)
	if p.run(shape.Delay + 2*urgentGap); len(p.b.messages) != 2 {
		t.Fatalf("%d of 2 messages have arrived", len(p.b.messages))
	}
}

func TestATrunkWhoseReportsAreFarBehindCarriesBaseLayersOnly(t *testing.T) {
	shape := netem.Shape{Delay: 40 * time.Millisecond}
	p := newPair(t, shape, 1, true)
	granted := func(after time.Duration) media.LayerSet {
		wants := []congestion.Want{{Wanted: media.AllLayers}}
		for ; after > 0; after -= trunkHeartbeat {
			p.run(trunkHeartbeat)
			wants[0].Rates = [3]units.Rate{units.Kbps, units.Kbps, units.Kbps}
			p.a.Allocate(wants, 0)
		}
		return wants[0].Granted
	}
	before := granted(time.Second)
	for range 3 { // in steps that the link survives
		shape.Delay += 200 * time.Millisecond
		p.b.path.SetShape(shape)
		granted(300 * time.Millisecond)
	}
	if during, after := granted(500*time.Millisecond), granted(2*blindSpan); before != media.AllLayers || during != 1 || after != media.AllLayers {
		t.Errorf("granted %b, then %b, and on what is only a longer route %b", before, during, after)
	}
}
