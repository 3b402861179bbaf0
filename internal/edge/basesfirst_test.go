package edge

import (
	"testing"
	"time"

	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

func TestAfterAMoveHigherLayersWaitForTheBaseLayers(t *testing.T) {
	for name, c := range map[string]struct{ deafFor, from, until time.Duration }{
		"one request is lost":      {500 * ms, time.Second, 2400 * ms},
		"the sender never answers": {time.Minute, basesFirstSpan, basesFirstSpan + 1200*ms},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.addCameras(2)
			w.addViewer(viewerSession(2), netem.Shape{}).watch(1, 2)
			w.run(3 * time.Second)
			session, start := viewerSession(2), w.now
			session.Resumed, w.cameras[1].deaf = true, true
			v := w.addViewer(session, netem.Shape{})
			v.watch(1, 2)
			w.run(500 * ms)
			w.cameras[1].deaf = c.deafFor > 500*ms
			w.run(5 * time.Second)
			first := map[protocol.Layer]time.Duration{}
			for _, frame := range v.frames(1, start) {
				if _, seen := first[frame.layer]; !seen {
					first[frame.layer] = frame.at.Sub(start)
				}
			}
			if low, high := first[protocol.Low], first[protocol.High]; low == 0 || low > 500*ms || high < c.from || high > c.until {
				t.Errorf("the stage's base layer started after %v, and its high one after %v", low, high)
			}
		})
	}
}
