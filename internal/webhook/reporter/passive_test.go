package reporter

import (
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

// withoutWebhook restarts relays with no receiver.
func (w *world) withoutWebhook(names ...string) {
	for _, name := range names {
		w.host(name).passive = true
		w.powerCut(w.host(name).Relay)
	}
}

func TestMeetingsOnRelaysWithNoWebhookAreReported(t *testing.T) {
	inWorldOf(t, 2, 1, func(t *testing.T, w *world) {
		w.withoutWebhook("east-1", "east-2", "west-1")
		w.after(5*time.Second, w.meet("room", "east-1", 1))
		w.run(time.Minute)
		if first := w.host("east-1"); w.sent+len(first.outbox)+len(first.streams)+first.log.Len() > 0 {
			t.Error("a cluster with no webhook has sent, saved or logged something")
		}
		w.host("west-1").passive = false
		w.powerCut(w.host("west-1").Relay)
		w.after(15*time.Second, w.leave("room"))
		w.expect(t, 10*time.Second, wholeMeeting("room")...)
	})
}

func TestTheLastRelayWithAWebhookCanLeave(t *testing.T) {
	inWorldOf(t, 3, 0, func(t *testing.T, w *world) {
		w.after(5*time.Second, w.meet("room", "east-1", 1))
		w.after(5*time.Second, func() { w.withoutWebhook("east-1", "east-2") })
		w.after(15*time.Second, func() { w.layout.Regions[0].Relays[2].Stage = cluster.Leaving })
		for began := w.now; !w.host("east-3").node.HandedOver(w.now); w.run(tick) {
			if w.now.Sub(began) > 5*time.Second {
				t.Fatal("it has not handed over")
			}
		}
		w.layout.Regions[0].Relays[2].Stage = cluster.Active
		w.withoutWebhook("east-3")
		w.run(time.Minute)
		for _, h := range w.hosts {
			if !h.node.dormant {
				t.Error(h.Name, "still writes facts that nobody will read")
			}
		}
	})
}
