package moderation

import (
	"bytes"
	"sync/atomic"
	"testing"

	"trunkline/internal/base/cluster"
	"trunkline/internal/membership"
	"trunkline/internal/store/moderation/decision"
)

// group is some stores on the machine's clock and disk, each of which takes all others to be in reach.
type group struct {
	stores [4]atomic.Pointer[Store]
	apart  atomic.Uint32 // the one that hears and says nothing
}

func (g *group) open(t *testing.T, config Config) *Store {
	t.Helper()
	sender := func(handle func(*Store, cluster.RelayID, []byte)) func(cluster.RelayID, []byte) {
		return func(to cluster.RelayID, payload []byte) {
			if other, apart := g.stores[to].Load(), cluster.RelayID(g.apart.Load()); other != nil && to != apart && config.Self != apart {
				go handle(other, config.Self, bytes.Clone(payload))
			}
		}
	}
	config.SendRulings, config.SendDecisions = sender((*Store).HandleRulings), sender((*Store).HandleDecisions)
	config.View = func() decision.View {
		return decision.View{Voters: membership.FirstVoters(config.Layout.Relays()), Era: 1, Founds: config.Self == 1, Layout: config.Layout, InTouch: true}
	}
	s, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	g.stores[config.Self].Store(s)
	return s
}
