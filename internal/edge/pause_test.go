package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func (c *camera) setWatched(watched bool) {
	c.shard.Handle(c.now, feed.HighWatched{Source: media.KeyOf(room, c.id), Incarnation: 1, Watched: watched})
	c.run(ms)
}

func (c *camera) expectPauses(want ...protocol.Type) {
	c.Helper()
	var told []protocol.Type
	for _, m := range c.notices {
		if (m.Type == protocol.PauseLayer || m.Type == protocol.ResumeLayer) && m.RID == "2" {
			told = append(told, m.Type)
		}
	}
	if !slices.Equal(told, want) {
		c.Fatalf("the sender was told %v, not %v", told, want)
	}
}

// pausedCamera has been told that it may pause its high layer, and has done so if it heeds that.
func pausedCamera(t *testing.T, heeds bool) (*camera, *encoder) {
	t.Helper()
	w := newWorld(t)
	w.takesMessages = true
	c := w.addCamera(1, 1)
	w.run(3 * time.Second)
	c.setWatched(false)
	c.expectPauses(protocol.PauseLayer)
	high := &c.layers[protocol.High]
	high.off = heeds
	w.run(5 * time.Second)
	return c, high
}

func TestAPausedLayerComesBackWithOneKeyframe(t *testing.T) {
	c, high := pausedCamera(t, true)
	v := c.addViewer(viewerSession(1), netem.Shape{})
	c.setWatched(true)
	c.expectPauses(protocol.PauseLayer, protocol.ResumeLayer)
	v.watch(1)
	c.run(100 * ms)
	high.off, high.key = false, true
	c.run(100 * ms)
	v.expect(1, protocol.High, "")
	if c.run(2 * time.Second); len(high.asked) > 0 || len(v.statuses(1)) > 0 {
		t.Errorf("it cost %d more keyframes, and the notices %+v", len(high.asked), v.statuses(1))
	}
}

func TestAPausedLayerThatDoesNotComeBackHasStopped(t *testing.T) {
	c, _ := pausedCamera(t, true)
	v := c.addViewer(viewerSession(1), netem.Shape{})
	c.setWatched(true)
	v.watch(1)
	c.run(2 * time.Second)
	v.expect(1, protocol.Medium, protocol.LayerNotSent)
}

func TestASenderThatPausesNothingIsAskedAtOnce(t *testing.T) {
	c, high := pausedCamera(t, false)
	c.setWatched(true)
	c.shard.Handle(c.now, feed.KeyframeWanted{Source: media.KeyOf(room, 1), Incarnation: 1, Layer: protocol.High})
	if c.run(2 * ms); len(high.asked) != 1 {
		t.Errorf("it was asked %d times", len(high.asked))
	}
}

func TestAPauseEndsWithItsPublication(t *testing.T) {
	c, _ := pausedCamera(t, true)
	c.client.Publish(nil)
	c.run(ms)
	c.expectPauses(protocol.PauseLayer, protocol.ResumeLayer)
}

func TestANewSpeakersKeyframesAreAskedForAheadOfTheClaim(t *testing.T) {
	p := newParty(t, 1, 0)
	var expected []time.Duration
	began, request := p.now, p.request
	p.request = func(r feed.Request) {
		if _, ok := r.(feed.ExpectSpeaker); ok {
			expected = append(expected, p.now.Sub(began))
		}
		request(r)
	}
	if p.talk(300*ms, usual); len(expected) != 1 || len(p.floors) > 0 {
		t.Errorf("the speaker was expected at %v, and the floor went to %v", expected, p.floors)
	}
	if p.talk(3*time.Second, usual); len(expected) != 1 || len(p.floors) != 1 {
		t.Errorf("the speaker was expected at %v, and the floor went to %v", expected, p.floors)
	}
}
