package link

import (
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/wire"
	"trunkline/internal/lab/netem"
)

// As when a new gateway is sent the directory.
func TestOnlyTheLostBytesOfABurstAreSentAgain(t *testing.T) {
	const messages, size = 1000, 100
	var sent int
	for seed := range uint64(20) {
		p := newPair(t, netem.Shape{Delay: 40 * time.Millisecond, Loss: 0.02, Burst: 1}, seed, true)
		p.run(time.Second)
		before := p.a.bytes[wire.Control]
		for range messages {
			p.a.SendMessage([]byte(strings.Repeat("x", size)), Urgent)
		}
		for p.a.Delivered() < p.a.Queued() && p.a.Alive(p.now) {
			p.run(time.Millisecond)
		}
		sent += p.a.bytes[wire.Control] - before
		if len(p.b.messages) != messages {
			t.Fatalf("seed %d: %d messages came", seed, len(p.b.messages))
		}
	}
	if overhead := float64(sent) / (20 * messages * size); overhead > 1.4 {
		t.Errorf("control was %.2f times the messages", overhead)
	}
}

func TestAPeerThatStallsIsNotSentABurstOverAndOver(t *testing.T) {
	const messages, size = 300, 100
	p := newPair(t, netem.Shape{Delay: 5 * time.Millisecond}, 1, true)
	p.run(time.Second)
	p.a.path.SetShape(netem.Shape{Delay: 300 * time.Millisecond})
	before := p.a.bytes[wire.Control]
	for range messages {
		p.a.SendMessage([]byte(strings.Repeat("x", size)), Urgent)
	}
	p.run(time.Second)
	if sent := p.a.bytes[wire.Control] - before; sent > 4*messages*size || len(p.b.messages) != messages {
		t.Errorf("%d messages came, in %d bytes", len(p.b.messages), sent)
	}
}

func TestAMessageThatManyWaitForIsNotHeldUpByALossBeforeIt(t *testing.T) {
	const delay, before, tries = 40 * time.Millisecond, 50, 200
	late := func(again bool) (count int) {
		p := newPair(t, netem.Shape{Delay: delay, Loss: 0.02, Burst: 1}, 1, true)
		for range tries {
			p.run(time.Second)
			p.b.messages = nil
			for range before + 1 {
				p.a.SendMessage(make([]byte, 200), Urgent)
			}
			if again {
				p.a.SendAgain(p.now)
			}
			if p.run(2 * delay); len(p.b.messages) <= before {
				count++
			}
		}
		return count
	}
	if with, without := late(true), late(false); with > tries/50 || without < tries/10 {
		t.Errorf("of %d, %d were late, and %d when sent once", tries, with, without)
	}
}
