package edge

import (
	"testing"

	"trunkline/protocol"
)

func TestASourceIsListedAsAHostsWhileItsSenderIsOne(t *testing.T) {
	w := newWorld(t)
	camera := w.addCamera(1, 1)
	for _, p := range []protocol.Publication{{Source: 1, Host: true}, {Source: 1}, {Source: 2, Host: true}} {
		w.run(100 * ms)
		p.MID, p.Kind, p.Incarnation = "0", protocol.Camera, 1
		camera.client.Publish([]protocol.Publication{p})
		w.run(100 * ms)
		if listed := w.directory[p.Source]; listed.ID != p.Source || listed.Host != p.Host {
			t.Errorf("%+v is listed as %+v", p, listed)
		}
	}
}
