package ledger

import (
	"testing"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/lab/known"
)

func TestARelayLeavesInAStreamOfRulings(t *testing.T) {
	known.Bug(t, "bug-a-leave-waits-for-a-lull-in-rulings", "still holds rulings", func(t *testing.T) {
		w := withFullLogs(t, 1, 1, 6, 1)
		w.layout = w.layout.Only(func(cluster.Relay) bool { return true })
		leaver := w.relays[w.relays[0].node.replicas[partitionOf("all-hands")].Members()[0]-1]
		w.layout.Regions[0].Relays[leaver.ID-1].Stage = cluster.Leaving
		for _, r := range w.relays {
			r.node.Reload(w.layout)
		}
		for i := 0; !leaver.node.HandedOver(); i++ {
			if time.Duration(i)*step > 20*time.Second {
				t.Fatal("after 20 s it still holds rulings")
			}
			if _, err := w.relays[int(leaver.ID)%6].node.Write(w.now, Write{Question: removal(i), Yes: true}, func([]string, error) {}); err != nil {
				t.Fatal(err)
			}
			w.wait(0)
		}
	})
}
