package edge

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/feed"
	"trunkline/protocol"
)

// keptLink keeps all that it is given.
type keptLink struct {
	*countingLink
	kept   [][]byte
	shared int // payloads that were prepared
}

func (l *keptLink) SendRTCP(packet []byte) { l.kept = append(l.kept, slices.Clone(packet)) }

func (l *keptLink) SendRTP(header, payload []byte) {
	l.kept = append(l.kept, slices.Concat(header, payload))
	if &header[:len(header)+1][len(header)] != &payload[0] {
		l.shared++
	}
	l.countingLink.SendRTP(header, payload)
}

// A lone viewer's frames are not prepared, so all of them take the queue.
func TestSteadyFramesLeaveAsTheSameBytesAsQueuedOnes(t *testing.T) {
	stage := &audience{stage: newWorld(t)}
	stage.stage.addCameras(5)
	start, random := stage.stage.now, rand.New(rand.NewPCG(5, 6))
	var spans [][]timedEvent
	for i := range 40 {
		for _, c := range stage.stage.cameras {
			for layer := range c.layers {
				c.layers[layer].key = c.layers[layer].key || random.IntN(4) == 0
				c.layers[layer].temporal = c.id%2 == 0
			}
		}
		spans = append(spans, stage.record(time.Duration(200+i)*ms))
	}
	play := func(viewers int, busy bool) *keptLink {
		a := &audience{now: start, shard: NewShard(Config{Random: rand.New(rand.NewPCG(1, 2)), Request: func(feed.Request) {}})}
		a.shard.SetBusy(busy)
		links := make([]*keptLink, viewers)
		for i := range links {
			session := viewerSession(5)
			session.Notify, links[i] = func(*Notice) {}, &keptLink{countingLink: &countingLink{at: &a.now}}
			a.links, a.clients = append(a.links, links[i].countingLink), append(a.clients, a.shard.Attach(a.now, session))
			a.clients[i].Connect(a.now, links[i])
		}
		for _, c := range stage.stage.cameras {
			a.shard.Handle(a.now, stage.stage.directory[c.id])
		}
		for i, events := range spans {
			ids := []protocol.SourceID{1, 2, 3, 4, 5, 1, 2, 3, 4}[i/7%5:]
			for _, c := range a.clients {
				if i%7 == 0 {
					c.SetView(a.now, viewOf(uint64(i+1), ids[0], ids[1:4]...))
				}
			}
			if i%5 == 4 { // the shard is late
				a.now = a.now.Add(time.Duration(4*i) * ms)
			}
			a.play(events)
		}
		return links[0]
	}
	for _, busy := range []bool{false, true} {
		queued, steady := play(1, busy), play(2, busy)
		if queued.shared > 0 || steady.shared < len(steady.kept)/2 || len(steady.kept) < 1500 {
			t.Errorf("busy: %t: %d and %d of %d packets were prepared", busy, queued.shared, steady.shared, len(steady.kept))
		}
		if !slices.EqualFunc(queued.kept, steady.kept, bytes.Equal) {
			t.Errorf("busy: %t: the %d and %d packets differ", busy, len(queued.kept), len(steady.kept))
		}
	}
}
