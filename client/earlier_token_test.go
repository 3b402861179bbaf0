package client_test

import (
	"net/netip"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestATokenThatAClientHasHandedOutFindsNoOlderViewBeyondACut(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := twoRegions(t)
		first := newViewer(t, cluster, "west-1", follow)
		first.Close()
		var east []netip.AddrPort
		for _, relay := range cluster.Config.Relays[:3] {
			east = append(east, relay.Link.Listen.AddrPort)
		}
		relaytest.Network(t).Cut(east...)
		second := newViewer(t, cluster, "east-1", client.Config{Resume: first.ResumeToken(), View: follow.View})
		time.Sleep(10 * time.Second)
		changed := second.SetView(t.Context(), protocol.View{Stage: &protocol.Tile{Layer: protocol.Low}})

		found := cluster.Attend("west-2", protocol.Message{Type: protocol.Join, Token: cluster.Token("viewer", token.Audience), Resume: first.ResumeToken()}).
			Must(protocol.Message{Type: protocol.Recall})
		if found.View.Stage.Layer != protocol.Low {
			wantRefusal(t, changed, protocol.NoQuorum)
		}
	})
}
