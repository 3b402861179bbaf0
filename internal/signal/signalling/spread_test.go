package signalling

import (
	"fmt"
	"slices"
	"testing"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/signal/placement"
	"trunkline/protocol"
)

func TestAHelloListsTheRelayThatItPrefersFromAnywhereInTheRegion(t *testing.T) {
	const others = 3 * nearRelays
	w := readyWorld(t)
	file := w.node.config.Cluster()
	region := &file.Layout.Regions[0]
	for i := range others {
		name := fmt.Sprint("other-", i)
		region.Relays = append(region.Relays, cluster.Relay{ID: cluster.IDOf(name), Name: name})
		file.Relays = append(file.Relays, config.Relay{Name: name, HTTP: config.HTTP{URL: "https://" + name}})
	}
	w.node.board = placement.New(placement.Config{Send: func(cluster.RelayID, []byte) {}, Random: w.node.config.Random})
	w.node.Reload()
	for _, other := range region.Relays[1:] {
		board := placement.New(placement.Config{Send: func(_ cluster.RelayID, report []byte) { w.node.ReceivePlacement(w.now, other.ID, report) }})
		board.SetNeighbours(region.Relays[:1], 1)
		board.Poll(w.now, placement.State{Fit: true, Serving: true})
	}
	preferred := map[string]bool{}
	for range 400 {
		p := &peer{world: w}
		w.node.Open(w.now, p)
		hello := p.got[0]
		if hello.Prefer == "" {
			continue
		}
		preferred[hello.Prefer] = true
		if !slices.Contains(hello.Relays, protocol.Relay{Name: hello.Prefer, URL: "wss://" + hello.Prefer + protocol.Path}) || len(hello.Relays) > nearRelays+1 {
			t.Fatalf("it prefers %s, and lists %v", hello.Prefer, hello.Relays)
		}
	}
	if len(preferred) != others {
		t.Errorf("newcomers were sent to %d of %d relays", len(preferred), others)
	}
}
