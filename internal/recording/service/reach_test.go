package service

import (
	"testing"

	"trunkline/internal/base/cluster"
)

func TestRelaysThatHaveLeftAreNotMissed(t *testing.T) {
	relays := []cluster.Relay{{ID: 1, Stage: cluster.Active}, {ID: 2, Stage: cluster.Leaving}, {ID: 3, Stage: cluster.Left}, {ID: 4, Stage: cluster.Left}}
	r := reach{layout: &cluster.Layout{Regions: []cluster.Region{{Relays: relays}}}, relays: relays[:1]}
	if r.missing() != 1 || !r.most() {
		t.Errorf("one of two members misses %d, and reaches half: %t", r.missing(), r.most())
	}
}
