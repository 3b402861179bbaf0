package activity

import (
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/protocol"
)

// deafen cuts the last region off for a time, while every relay seems to be in reach.
func (w *world) deafen(span time.Duration) {
	for _, h := range w.hosts {
		layout, reachable, neighbours := h.reach()
		h.node.config.Reach = func() (*cluster.Layout, []cluster.Relay, []cluster.Relay) { return layout, reachable, neighbours }
	}
	until := w.now.Add(span)
	w.apart = func(a, b *host) bool { return w.now < until && lastRegionApart(a, b) }
}

func TestAHostsDecisionIsNotAcknowledgedWhileARelayInReachLacksIt(t *testing.T) {
	for lag, reason := range map[time.Duration]protocol.Reason{time.Second: "", time.Minute: protocol.NoQuorum} {
		for i := range 2 {
			w := newWorld(t, 1, 3, 3, 3)
			chair, far := w.hosts[1].open("ann", protocol.Host), w.hosts[7].open("bo", protocol.Audience)
			id := chair.expect("", poll("yes", "no")).ID
			w.run(settle)
			w.deafen(lag)
			decisions := []protocol.Message{setState(id, protocol.ItemClosed), setRules(protocol.Rules{StageChat: true})}
			if reply := chair.ask(decisions[i]); reply.Reason != reason || reply.Applied != (reason != "") {
				t.Fatalf("with a lag of %v, %s gets %q", lag, decisions[i].Type, reply.Reason)
			}
			if reason == "" {
				far.expect(protocol.Forbidden, []protocol.Message{vote(id, 1, 0), chat("hello")}[i])
			}
		}
	}
}
