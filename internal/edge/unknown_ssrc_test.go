package edge

import (
	"testing"
	"time"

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
