package edge

import (
	"testing"
	"time"

	"trunkline/internal/edge/transport"
	"trunkline/protocol"
)

func TestAnUnmuteAsksForAPictureThoughNoPacketHasEverCome(t *testing.T) {
	w := newWorld(t)
	w.takesMessages = true
	c := w.addCamera(1, 1)
	for layer := range c.layers {
		c.layers[layer].off = true
	}
	c.client.publisher.SequenceMessages = true
	c.client.Publish(nil)
	c.client.Publish([]protocol.Publication{{MID: "0", Kind: protocol.Screen, Source: 1, Incarnation: 1}})
	c.client.NextSequence(w.now, "0", nil)
	if w.run(2 * time.Second); len(c.keyframeMessages()) == 0 {
		t.Error("it was not asked")
	}
}

func TestAScreenWhoseFirstPacketsAreLostIsAskedForAPicture(t *testing.T) {
	w := newWorld(t)
	w.takesMessages = true
	c := w.addCamera(1, 1)
	for layer := range c.layers {
		c.layers[layer].off = true
	}
	c.client.Publish([]protocol.Publication{{MID: "0", Kind: protocol.Screen, Source: 2, Incarnation: 2}})
	for packets := range uint32(2) {
		c.client.ReceiveRTCP(w.now, transport.AppendSenderReport(nil, 4321, 1, 0, packets, 1000*packets))
		if w.run(2 * time.Second); len(c.keyframeMessages()) > 0 != (packets > 0) {
			t.Errorf("after a report of %d packets it was asked %d times", packets, len(c.keyframeMessages()))
		}
	}
}
