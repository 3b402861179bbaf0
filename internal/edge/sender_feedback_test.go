package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func (c *camera) keyframeMessages() []protocol.Message {
	return slices.DeleteFunc(slices.Clone(c.notices), func(m protocol.Message) bool { return m.Type != protocol.Keyframe })
}

// awaitedCamera has a viewer that has just begun to wait for a keyframe of its high layer.
func awaitedCamera(t *testing.T, takesMessages bool, loss float64) *camera {
	w := newWorld(t)
	w.takesMessages = takesMessages
	c := w.addCamera(1, 1)
	c.loss = loss
	w.run(3 * time.Second)
	c.loss = 0
	w.addViewer(viewerSession(1), netem.Shape{}).watch(1)
	w.run(100 * ms)
	return c
}

func TestOnlyALossySenderThatTakesMessagesIsAskedByOne(t *testing.T) {
	for _, test := range []struct {
		takes    bool
		loss     float64
		messages int
	}{{true, 0.02, 1}, {true, 0, 0}, {false, 0.02, 0}} {
		c := awaitedCamera(t, test.takes, test.loss)
		if messages, plis := c.keyframeMessages(), len(c.layers[protocol.High].asked); len(messages) != test.messages || plis != 1-test.messages {
			t.Errorf("%+v: it got %d requests by RTCP, and %v", test, plis, messages)
		}
	}
}

func TestNoRequestFollowsAMessageUntilASecondAfterItWasTaken(t *testing.T) {
	c := awaitedCamera(t, true, 0.02)
	high := &c.layers[protocol.High]
	ofHigh := func() int {
		return len(slices.DeleteFunc(c.keyframeMessages(), func(m protocol.Message) bool { return m.MID != "0" || m.RID != "2" }))
	}
	c.run(4 * time.Second) // the signalling connection stalls
	c.client.KeyframeTaken(c.now, "0", "2")
	if c.run(time.Second); ofHigh() != 1 || len(high.asked) != 0 {
		t.Fatalf("it got %d messages and %d requests by RTCP", ofHigh(), len(high.asked))
	}
	// It made no keyframe, so the next request takes the other way.
	if c.run(200 * ms); ofHigh() != 1 || len(high.asked) != 1 {
		t.Fatalf("then it got %d messages and %d requests by RTCP", ofHigh(), len(high.asked))
	}
}

// Its page may only be blocked, while its encoder goes on.
func TestASenderThatLeavesAMessageUntakenIsKeptAndAskedByRTCP(t *testing.T) {
	c := awaitedCamera(t, true, 0.02)
	high := &c.layers[protocol.High]
	if c.run(4 * time.Second); len(high.asked) != 0 {
		t.Fatalf("it got %d requests by RTCP in a stall of 4 s", len(high.asked))
	}
	if c.run(2 * time.Second); len(high.asked) != 1 {
		t.Fatalf("then it got %d", len(high.asked))
	}
	c.run(3 * time.Second)
	messages := len(c.keyframeMessages())
	c.addViewer(viewerSession(1), netem.Shape{}).watch(1)
	if c.run(100 * ms); len(high.asked) != 2 || len(c.keyframeMessages()) != messages || c.client.Err() != nil {
		t.Errorf("after another viewer it has had %d requests by RTCP and %v, and has the error %v", len(high.asked), c.keyframeMessages(), c.client.Err())
	}
}
