package edge

import (
	"testing"
	"time"

	"trunkline/protocol"
)

// Chromium's encoder drops frames from its pattern, and its decoder holds back one that follows no sync frame of a lower layer.
func TestARestingSourcesFramesAreSentAsOneTemporalLayer(t *testing.T) {
	s := newSlides(t, viewerSession(1))
	for layer := range protocol.High {
		s.layers[layer].temporal = true
	}
	for slide := range 2 * len(threeLevels) {
		drawn := s.draw(protocol.Low, protocol.Medium)
		s.rest(time.Second)
		if sent := s.viewer.slots[0].vp8; s.shows(drawn) != protocol.Medium || sent.TID != 0 || sent.Y != 0 {
			t.Fatalf("slide %d is shown at layer %d, and was sent in temporal layer %d", slide, s.shows(drawn), sent.TID)
		}
	}
}
