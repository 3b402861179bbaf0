package edge

import (
	"testing"
	"time"

	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// slides is a screen of two layers that sends only when it is told to, or asked for a keyframe.
type slides struct {
	*camera
	viewer *viewer
	shed   protocol.Layer // it makes no keyframe of that
}

func newSlides(t *testing.T, session Session) *slides {
	w := newWorld(t)
	s := &slides{camera: w.addCameraWith(1, 1, []SendLayer{{RID: "0"}, {RID: "1"}}), shed: noLayer}
	s.client.Publish([]protocol.Publication{{MID: "0", Kind: protocol.Screen, Source: 2, Incarnation: 1}})
	for i := range s.layers {
		s.layers[i].off = true
	}
	s.viewer = w.addViewer(session, netem.Shape{})
	s.viewer.watch(2)
	s.rest(100 * ms)
	s.draw(protocol.Low, protocol.Medium)
	s.rest(5 * time.Second)
	return s
}

func (s *slides) draw(layers ...protocol.Layer) mono.Time {
	for _, layer := range layers {
		s.encode(&s.layers[layer], int(layer))
	}
	return s.now
}

func (s *slides) rest(d time.Duration) {
	for end := s.now.Add(d); s.now < end; {
		s.run(50 * ms)
		for layer := range protocol.High {
			if s.layers[layer].key && layer != s.shed {
				s.draw(layer)
			}
		}
	}
}

// shows returns the layer of the viewer's picture, or noLayer if that was made before an instant.
func (s *slides) shows(since mono.Time) protocol.Layer {
	if played := s.viewer.played; len(played) > 0 && played[len(played)-1].captured >= since {
		return played[len(played)-1].layer
	}
	return noLayer
}

func TestALayerThatLacksTheLastSlideCatchesUp(t *testing.T) {
	s := newSlides(t, viewerSession(1))
	drawn := s.draw(protocol.Low)
	s.rest(2 * time.Second)
	if layer := s.shows(drawn); layer != protocol.Medium {
		t.Fatalf("the slide is shown at layer %d", layer)
	}
	asked := len(s.layers[0].asked) + len(s.layers[1].asked)
	if s.rest(10 * time.Second); len(s.layers[0].asked)+len(s.layers[1].asked) != asked {
		t.Error("the layers go on chasing each other")
	}
}

func TestViewersLeaveALayerThatCannotCatchUp(t *testing.T) {
	s := newSlides(t, viewerSession(1))
	s.shed = protocol.Medium
	drawn := s.draw(protocol.Low)
	s.rest(3 * time.Second)
	told := s.viewer.statuses(2)
	if layer := s.shows(drawn); layer != protocol.Low || len(told) == 0 || told[len(told)-1].Reason != protocol.LayerNotSent {
		t.Fatalf("the slide is shown at layer %d, after %v", layer, told)
	}
	s.shed = noLayer
	drawn = s.draw(protocol.Low, protocol.Medium)
	if s.rest(5 * time.Second); s.shows(drawn) != protocol.Medium {
		t.Errorf("the next slide is shown at layer %d", s.shows(drawn))
	}
}

func TestFramesOfOtherLayersDoNotPutOffThatNotice(t *testing.T) {
	s := newSlides(t, viewerSession(1))
	s.shed = protocol.Medium
	drawn := s.draw(protocol.Low)
	s.rest(1500 * ms)
	s.draw(protocol.Low)
	if s.rest(1500 * ms); s.shows(drawn) != protocol.Low {
		t.Errorf("the slide is shown at layer %d", s.shows(drawn))
	}
}
